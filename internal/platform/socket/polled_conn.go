package socket

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sunkv/internal/platform/workerpool"
)

// direction is the state of a polledConn's reads, or of its writes.
type direction struct {
	// hasEvent reports that a system call may get further than the last one.
	hasEvent atomic.Bool
	// deadline is nil if there is none.
	deadline atomic.Pointer[time.Time]
}

// polledConn is a TCP connection outside the runtime's poller, so that it can wait for input without a goroutine. One read
// and one write may run at a time.
type polledConn struct {
	descriptor int
	// descriptorMutex keeps Close from releasing descriptor during a system call.
	descriptorMutex sync.RWMutex
	isClosed        atomic.Bool
	input, output   direction
	// hasShortReads is set once a read that does not fill its buffer may leave input in the kernel.
	hasShortReads atomic.Bool

	// mutex guards resume, and each change that ends a wait.
	mutex sync.Mutex
	// resume is nil unless the connection is suspended.
	resume  func()
	changed sync.Cond

	workers                     *workerpool.Pool
	onClose                     func()
	localAddress, remoteAddress net.Addr
}

// recordEvent ends all waits. It returns the callback of a suspended connection if isInput is set, and otherwise nil.
func (c *polledConn) recordEvent(isInput, causesShortReads bool) (resume func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if causesShortReads {
		c.hasShortReads.Store(true)
	}
	if isInput {
		c.input.hasEvent.Store(true)
		resume, c.resume = c.resume, nil
	}
	c.output.hasEvent.Store(true)
	c.changed.Broadcast()
	return resume
}

func (c *polledConn) interruptWaits(isInput bool) {
	if resume := c.recordEvent(isInput, false); resume != nil {
		c.workers.Submit(resume)
	}
}

func (c *polledConn) isIdle() bool {
	return !c.input.hasEvent.Load() && !c.hasShortReads.Load() && c.input.deadline.Load() == nil && !c.isClosed.Load()
}

// repeatCall runs call after each event of state, until it is done or the deadline passes.
func (c *polledConn) repeatCall(state *direction, call func(descriptor uintptr) (isDone bool)) error {
	for {
		state.hasEvent.Store(false)
		deadline := state.deadline.Load()
		if deadline != nil && time.Until(*deadline) <= 0 {
			return os.ErrDeadlineExceeded
		}
		c.descriptorMutex.RLock()
		isClosed := c.isClosed.Load()
		isDone := !isClosed && call(uintptr(c.descriptor))
		c.descriptorMutex.RUnlock()
		if isDone {
			return nil
		} else if isClosed {
			return net.ErrClosed
		}
		c.waitForEvent(state, deadline)
	}
}

func (c *polledConn) waitForEvent(state *direction, deadline *time.Time) {
	if deadline != nil {
		defer time.AfterFunc(time.Until(*deadline), func() { c.interruptWaits(state == &c.input) }).Stop()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !state.hasEvent.Load() {
		c.changed.Wait()
	}
}

func (c *polledConn) Read(buffer []byte) (int, error) { return New(c, nil).Read(buffer) }

func (c *polledConn) Write(data []byte) (writtenBytes int, err error) {
	waitErr := c.repeatCall(&c.output, func(descriptor uintptr) bool {
		var byteCount int
		for ; writtenBytes < len(data); writtenBytes += byteCount {
			if byteCount, err = writeDescriptor(descriptor, data[writtenBytes:]); err != nil {
				return !errors.Is(err, syscall.EAGAIN)
			}
		}
		return true
	})
	return writtenBytes, cmp.Or(waitErr, err)
}

func (c *polledConn) CloseWrite() (err error) {
	controlErr := rawPolledConn{c}.Control(func(descriptor uintptr) { err = syscall.Shutdown(int(descriptor), syscall.SHUT_WR) })
	return cmp.Or(controlErr, err)
}

func (c *polledConn) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	defer c.interruptWaits(true)
	c.onClose()
	c.descriptorMutex.Lock()
	defer c.descriptorMutex.Unlock()
	return syscall.Close(c.descriptor)
}

func (c *polledConn) LocalAddr() net.Addr  { return c.localAddress }
func (c *polledConn) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *polledConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	c.setDeadline(&c.input, deadline)
	return nil
}

func (c *polledConn) SetWriteDeadline(deadline time.Time) error {
	c.setDeadline(&c.output, deadline)
	return nil
}

func (c *polledConn) setDeadline(state *direction, deadline time.Time) {
	if deadline.IsZero() {
		state.deadline.Store(nil)
		return
	}
	state.deadline.Store(&deadline)
	c.interruptWaits(state == &c.input)
}

func (c *polledConn) SyscallConn() (syscall.RawConn, error) { return rawPolledConn{c}, nil }

// rawPolledConn implements syscall.RawConn.
type rawPolledConn struct{ conn *polledConn }

func (r rawPolledConn) Read(call func(uintptr) bool) error {
	return r.conn.repeatCall(&r.conn.input, call)
}

func (r rawPolledConn) Write(call func(uintptr) bool) error {
	return r.conn.repeatCall(&r.conn.output, call)
}

func (r rawPolledConn) Control(call func(uintptr)) error {
	return r.conn.repeatCall(new(direction), func(descriptor uintptr) bool {
		call(descriptor)
		return true
	})
}
