package socket

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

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

// poller is an edge-triggered epoll instance, for which its workers wait in the leader/followers pattern. The leader promotes
// the follower without waking it, and then runs the ready connections itself. A request to an idle node thus wakes one thread.
type poller struct {
	descriptor int
	workers    workerpool.Pool
	// A poller has two waiters. The leader has one, and the other is follower while a worker waits on it, or else spare.
	follower, spare atomic.Pointer[epollWaiter]

	mutex sync.Mutex
	// connections is indexed by descriptor.
	connections []*polledConn
	events      [eventsPerCall]unix.EpollEvent
	tasks       []func()
}

var startPollers = sync.OnceValues(func() (pollers []*poller, err error) {
	for len(pollers)*processorsPerPoller < runtime.GOMAXPROCS(0) {
		p := new(poller)
		if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return nil, err
		}
		var waiters [2]*epollWaiter
		for index := range waiters {
			if waiters[index], err = newEpollWaiter(p); err != nil {
				return nil, err
			}
		}
		p.spare.Store(waiters[0])
		p.workers.Submit(waiters[1].leaderTask)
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

// dispatchEvents waits as the leader on waiter. It continues as the follower for as long as no other worker is that.
func (p *poller) dispatchEvents(waiter *epollWaiter) {
	for isLeader := true; waiter != nil; waiter, isLeader = p.spare.Swap(nil), false {
		waiter.waitForEvents(isLeader)
		p.enqueueReadyConnections()
		if follower := p.follower.Swap(nil); follower != nil {
			p.spare.Store(waiter)
			follower.arm()
		} else {
			p.workers.Enqueue(waiter.leaderTask)
		}
		p.workers.RunSlice()
	}
}

// enqueueReadyConnections queues the callbacks of the suspended connections that have input. A late event of a reused descriptor
// only causes a needless system call.
func (p *poller) enqueueReadyConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for eventCount := eventsPerCall; eventCount == eventsPerCall; {
		eventCount = readEvents(p.descriptor, p.events[:])
		for _, event := range p.events[:eventCount] {
			if c := p.connections[event.Fd]; c != nil {
				if resume := c.recordEvent(event.Events&^unix.EPOLLOUT != 0, event.Events&shortReadEvents != 0); resume != nil {
					p.tasks = append(p.tasks, resume)
				}
			}
		}
	}
	p.workers.Enqueue(p.tasks...)
	p.tasks = slices.Delete(p.tasks, 0, len(p.tasks))
}
