package catalogue

// MaxExceptionsPerList is the length at which a station truncates each list of exceptions. It is part of
// the wire format: the base assumes that a list of this length omits files.
const MaxExceptionsPerList = 1000

// MaxNamedMembers limits the pending members of bundles that a station's catalogue names. Every node that serves the station stores it.
const MaxNamedMembers = 1 << 14
