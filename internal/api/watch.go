package api

// Watch counts the paths in a watched directory that are not accepted, by state.
type Watch struct {
	Directory     Path `json:"directory"`
	ChangingFiles int  `json:"changing_files"`
	RefusedFiles  int  `json:"refused_files"`
	FailedFiles   int  `json:"failed_files"`
	IgnoredFiles  int  `json:"ignored_files"`
}
