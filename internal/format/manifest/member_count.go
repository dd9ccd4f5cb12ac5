package manifest

// MaxMemberCount limits the members of a bundle.
const MaxMemberCount = 1 << 14

// ComputeBundleBlockBytes returns [Header.BlockBytes] for a bundle of memberCount members. The block size carries that
// count, because relays of release 0.4.0 refuse a further field, and store and forward any block size.
func ComputeBundleBlockBytes(memberCount int) uint32 {
	return uint32(DefaultBlockBytes + 1 - memberCount)
}

// CountFiles returns the number of files that the payload stands for: the members of a bundle, and otherwise 1.
func (h Header) CountFiles() int {
	if count := DefaultBlockBytes + 1 - int(h.BlockBytes); h.ID.IsBundle() && 0 < count && count <= MaxMemberCount {
		return count
	}
	return 1
}
