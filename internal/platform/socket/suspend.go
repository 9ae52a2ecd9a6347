package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// NewSuspendable is New for a Socket that replaces connection, and can wait for input without a goroutine. Only a TCP
// connection on Linux ever becomes idle. See journal/reader-pool.md.
func NewSuspendable(connection net.Conn, countBacklog func(byteCount int)) *Socket {
	plain := New(connection, countBacklog)
	if _, isTCP := connection.(*net.TCPConn); !isTCP {
		return plain
	}
	polled := &polledConn{descriptor: -1, onClose: func() {}, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr()}
	polled.changed.L = &polled.mutex
	// Both calls leave descriptor negative if they fail, for example at the limit of open files.
	_ = plain.raw.Control(func(descriptor uintptr) { polled.descriptor, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if polled.descriptor < 0 {
		return plain
	}
	if polled.register() != nil {
		polled.Close()
		return plain
	}
	connection.Close()
	s := New(polled, countBacklog)
	s.polled = polled
	return s
}

// IsIdle reports that the last Read took all input, that no more has been noticed, and that there is no read deadline.
// It must not run concurrently with Read.
func (s *Socket) IsIdle() bool { return s.polled != nil && s.isDrained && s.polled.isIdle() }

// Suspend reports whether the socket IsIdle. If so, resume runs on a worker once that changes.
func (s *Socket) Suspend(resume func()) bool {
	if s.polled == nil {
		return false
	}
	s.polled.mutex.Lock()
	defer s.polled.mutex.Unlock()
	if s.IsIdle() {
		s.polled.resume = resume
	}
	return s.polled.resume != nil
}

// StartTask runs task concurrently, on the socket's workers if it has any.
func (s *Socket) StartTask(task func()) {
	if s.polled != nil {
		s.polled.workers.Submit(task)
	} else {
		go task()
	}
}
