//go:build !linux

package yield

// ReleaseCPU does nothing outside Linux.
func ReleaseCPU() {}
