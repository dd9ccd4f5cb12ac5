package emulator

import "courier/internal/evaluation/emulator/part"

// readMachineUsage returns zeros: macOS has no /proc.
func readMachineUsage(string) part.Usage { return part.Usage{} }

// readProcessCPUSeconds returns 0: macOS has no /proc.
func readProcessCPUSeconds(int64) float64 { return 0 }

// chooseLoopbackHost returns the only one that macOS has.
func chooseLoopbackHost() string { return "127.0.0.1" }
