package socket

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollWaiter parks one goroutine in the runtime's poller, where it holds no thread, until the waiter is armed and its poller
// has events. It is an epoll instance with a one-shot registration of the poller's.
type epollWaiter struct {
	poller     *poller
	descriptor int
	raw        syscall.RawConn
	// leaderTask and checkEvent are bound once, so that a wait allocates nothing.
	leaderTask func()
	checkEvent func(descriptor uintptr) (isDone bool)

	// These fields belong to the waiting goroutine.
	isLeader, hasParked bool
}

func newEpollWaiter(p *poller) (w *epollWaiter, err error) {
	w = &epollWaiter{poller: p}
	w.leaderTask, w.checkEvent = func() { p.dispatchEvents(w) }, w.consumeEvent
	if w.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if err = errors.Join(unix.SetNonblock(w.descriptor, true), unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_ADD, p.descriptor, &unix.EpollEvent{})); err != nil {
		return nil, err
	}
	w.raw, err = os.NewFile(uintptr(w.descriptor), "epoll").SyscallConn()
	return w, err
}

// arm lets the poller's present or next event end the wait. It is safe for concurrent use.
func (w *epollWaiter) arm() {
	// Modifying a registration allocates nothing in the kernel, so only an invalid descriptor makes it fail.
	if err := unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, w.poller.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}); err != nil {
		panic(fmt.Errorf("arm epoll descriptor %d: %w", w.descriptor, err))
	}
}

// waitForEvents arms w if isLeader is set, and otherwise makes it the poller's follower, which the leader arms.
func (w *epollWaiter) waitForEvents(isLeader bool) {
	w.isLeader, w.hasParked = isLeader, false
	if err := w.raw.Read(w.checkEvent); err != nil {
		panic(fmt.Errorf("wait for epoll descriptor %d: %w", w.descriptor, err))
	}
}

func (w *epollWaiter) consumeEvent(uintptr) (isDone bool) {
	if w.hasParked {
		var events [1]unix.EpollEvent
		return readEvents(w.descriptor, events[:]) > 0
	}
	// The runtime discards the events that precede this first call, so w must not be armed earlier.
	if w.hasParked = true; w.isLeader {
		w.arm()
	} else {
		w.poller.follower.Store(w)
	}
	return false
}

// readEvents returns the number of events that it has stored. It does not wait, and so is never interrupted.
func readEvents(descriptor int, events []unix.EpollEvent) int {
	eventCount, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return int(eventCount)
}
