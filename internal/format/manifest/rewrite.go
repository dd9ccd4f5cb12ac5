package manifest

// A header and a trailer take at most minRewriteBytes plus the known bytes divided by rewriteDivisor.
const (
	minRewriteBytes = 12 << 10
	rewriteDivisor  = 128
)

// IsRewrite reports whether the patches of d replace more than a header and a trailer. The base keeps the acked
// increments that such a version would overwrite.
func (d *Delta) IsRewrite() bool {
	return d.KnownBytes-d.CountReferencedBytes() > minRewriteBytes+d.KnownBytes/rewriteDivisor
}
