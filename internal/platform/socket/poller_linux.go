package socket

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"sunkv/internal/platform/workerpool"
)

const (
	// processorsPerPoller bounds the contention for a poller's queue.
	processorsPerPoller = 4
	eventsPerCall       = 256

	failureEvents = unix.EPOLLERR | unix.EPOLLHUP
	// After shortReadEvents, a read can leave input or the end of the stream in the kernel without filling its buffer.
	shortReadEvents = failureEvents | unix.EPOLLRDHUP | unix.EPOLLPRI
)

// poller is an edge-triggered epoll instance. Its goroutine waits for that in the runtime's poller, and so holds no thread.
type poller struct {
	descriptor int
	workers    workerpool.Pool

	mutex sync.Mutex
	// connections is indexed by descriptor.
	connections []*polledConn
}

var startPollers = sync.OnceValues(func() (pollers []*poller, err error) {
	for len(pollers)*processorsPerPoller < runtime.GOMAXPROCS(0) {
		p := new(poller)
		if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
			err = unix.SetNonblock(p.descriptor, true)
		}
		if err != nil {
			return nil, err
		}
		go p.dispatchEvents()
		pollers = append(pollers, p)
	}
	return pollers, nil
})

// register makes a poller report the events of c, and sets its workers and onClose.
func (c *polledConn) register() error {
	pollers, err := startPollers()
	if err != nil {
		return err
	}
	p := pollers[c.descriptor%len(pollers)]
	c.workers, c.onClose = &p.workers, func() { p.setConnection(c.descriptor, nil) }
	p.setConnection(c.descriptor, c)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | shortReadEvents | unix.EPOLLET, Fd: int32(c.descriptor)}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, c.descriptor, &event)
}

func (p *poller) setConnection(descriptor int, c *polledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if missingCount := descriptor + 1 - len(p.connections); missingCount > 0 {
		p.connections = slices.Grow(p.connections, missingCount)[:descriptor+1]
	}
	p.connections[descriptor] = c
}

// dispatchEvents never returns. A late event of a reused descriptor only causes a needless system call.
func (p *poller) dispatchEvents() {
	raw, _ := os.NewFile(uintptr(p.descriptor), "epoll").SyscallConn() // It fails only for a nil file.
	events, tasks := make([]unix.EpollEvent, eventsPerCall), make([]func(), 0, eventsPerCall)
	panic(raw.Read(func(descriptor uintptr) (isDone bool) {
		for {
			// Without a timeout, the call is never interrupted.
			eventCount, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), eventsPerCall, 0, 0, 0)
			tasks = p.recordEvents(events[:eventCount], tasks[:0])
			p.workers.Submit(tasks...)
			clear(tasks)
			if eventCount < eventsPerCall {
				return false
			}
		}
	}))
}

// recordEvents appends to tasks the callbacks of the suspended connections that have input.
func (p *poller) recordEvents(events []unix.EpollEvent, tasks []func()) []func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		if c := p.connections[event.Fd]; c != nil {
			if resume := c.recordEvent(event.Events&^unix.EPOLLOUT != 0, event.Events&shortReadEvents != 0); resume != nil {
				tasks = append(tasks, resume)
			}
		}
	}
	return tasks
}
