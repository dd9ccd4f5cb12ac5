package vfs

import "io"

// A ChangeMonitor sees nothing: macOS has no inotify.
type ChangeMonitor struct{}

// StartWatch does nothing.
func (*ChangeMonitor) StartWatch(FS, string) {}

// FinishWatch returns [ChangeUnknown].
func (*ChangeMonitor) FinishWatch(func(io.ReaderAt) bool) ChangeEvidence { return ChangeUnknown }

// StopWatch does nothing.
func (*ChangeMonitor) StopWatch() {}

// Close does nothing.
func (*ChangeMonitor) Close() error { return nil }
