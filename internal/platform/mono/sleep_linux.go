package mono

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timerFile is a timerfd in the runtime's network poller. It is never read: the poller is edge-triggered, and setting
// the timer clears its expirations.
type timerFile struct {
	raw      syscall.RawConn
	deadline time.Time
	// poll is armUnlessExpired, bound once so that Sleep allocates nothing.
	poll func(descriptor uintptr) bool
}

var timerFiles = sync.Pool{New: func() any {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	timer := &timerFile{}
	timer.raw, _ = os.NewFile(uintptr(descriptor), "timerfd").SyscallConn() // It fails only for a nil file.
	timer.poll = timer.armUnlessExpired
	return timer
}}

// armUnlessExpired returns false if it has set the timer. Its system call does not tell the scheduler, which would wake
// the runtime's monitor thread.
func (t *timerFile) armUnlessExpired(descriptor uintptr) bool {
	remaining := time.Until(t.deadline)
	if remaining <= 0 {
		return true
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
	_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno != 0
}

// Sleep pauses the goroutine for at least duration. time.Sleep would be up to 1 ms late, because the runtime waits in
// epoll_wait, whose timeout is in milliseconds.
func Sleep(duration time.Duration) {
	deadline := time.Now().Add(duration)
	if timer, ok := timerFiles.Get().(*timerFile); ok {
		if timer.deadline = deadline; timer.raw.Read(timer.poll) == nil {
			timerFiles.Put(timer)
		}
	}
	time.Sleep(time.Until(deadline)) // It returns at once unless the timerfd failed.
}
