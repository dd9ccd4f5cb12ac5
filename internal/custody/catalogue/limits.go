package catalogue

// MaxExceptionsPerList is the length at which a station truncates each list of exceptions. It is part of
// the wire format: the base assumes that a list of this length omits files.
const MaxExceptionsPerList = 1000
