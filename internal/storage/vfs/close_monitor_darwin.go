package vfs

// nullMonitor knows of no close: macOS has no inotify.
type nullMonitor struct{}

func (osFS) MonitorCloses() CloseMonitor { return nullMonitor{} }

func (nullMonitor) WasClosed(string) bool    { return false }
func (nullMonitor) Retain(func(string) bool) {}
func (nullMonitor) Close() error             { return nil }
