package fleet

// FileState is the position of a file in its life cycle, as one node knows it.
type FileState string

// The states of a file. The values appear in the output of commands.
const (
	// FileAccepted: the station has durably stored the file.
	FileAccepted FileState = "accepted"
	// FileProtected: the file survives the loss of the station and of as many relays as its loss tolerance.
	FileProtected FileState = "protected"
	// FileDelivered: the base has verified and stored the file.
	FileDelivered FileState = "delivered"
	// FileExpired: an operator gave the file up.
	FileExpired FileState = "expired"
	// FileSourceLost: the station no longer has an intact copy of the undelivered file.
	FileSourceLost FileState = "source-lost"
	// FileRefused: the station had no space; the source is untouched.
	FileRefused FileState = "refused"
	// FileFailed: the file was not accepted for a reason that is reported with it.
	FileFailed FileState = "failed"
	// FileChanging: a watched file has not stayed unchanged for its settle time.
	FileChanging FileState = "changing"
	// FilePartial: an increment of a growing file, or bytes that the base lacks, on their way. Only a query
	// by state or reason lists them.
	FilePartial FileState = "partial"
	// FileReconciling: a restored station has asked whether the base has an old watched file. It is not accepted.
	FileReconciling FileState = "reconciling"
	// FileIgnored: a watched path is excluded for a reason that is reported with it.
	FileIgnored FileState = "ignored"
	// FileSkipped: the path is not a regular file.
	FileSkipped FileState = "skipped"
	// FilePlanned: a dry run found the file.
	FilePlanned FileState = "planned"
)
