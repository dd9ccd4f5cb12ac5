package api

// ConflictReason is the [File.Reason] of a delivered version whose path was unavailable.
const ConflictReason = "in versions/: the path is unavailable"
