package mono

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack equals the resolution of the runtime's timers. deploy/sunkv.service repeats it.
const timerSlack = time.Millisecond

// CoalesceTimers lets the kernel end the sleeps of all threads up to timerSlack late, except that of Sleep. After each
// blocking system call, the runtime's monitor thread would otherwise poll every 70 µs. With cgo it has no effect.
func CoalesceTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
