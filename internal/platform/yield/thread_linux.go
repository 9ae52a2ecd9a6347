package yield

import "syscall"

// ReleaseCPU lets the threads run that the kernel has queued behind the caller's.
func ReleaseCPU() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
