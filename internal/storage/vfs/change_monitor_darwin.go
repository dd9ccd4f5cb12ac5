package vfs

// A ChangeMonitor sees nothing: macOS has no inotify.
type ChangeMonitor struct{}

// StartWatch does nothing.
func (*ChangeMonitor) StartWatch(FS, string) {}

// StopWatch returns [ChangeUnknown].
func (*ChangeMonitor) StopWatch() ChangeEvidence { return ChangeUnknown }

// Close does nothing.
func (*ChangeMonitor) Close() error { return nil }
