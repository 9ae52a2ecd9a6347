package socket

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// rawReadSocket is a Socket whose Read does not tell the scheduler of its system call.
type rawReadSocket struct {
	*Socket
	// readBuffer is bound once, so that a read allocates nothing. It fills buffer, and sets byteCount and readErr.
	readBuffer func(descriptor uintptr) bool
	buffer     []byte
	byteCount  int
	readErr    error
}

// NewWithRawReads is New for a connection with rare and small messages. Reading it does not wake the runtime's monitor
// thread, which preempts goroutines, so its reader must not compute for long. The caller bounds the backlog.
func NewWithRawReads(connection net.Conn) net.Conn {
	s := New(connection, func(int) {})
	if s.raw == nil {
		return s
	}
	r := &rawReadSocket{Socket: s}
	r.readBuffer = func(descriptor uintptr) bool {
		// A nonblocking read is never interrupted.
		r.byteCount, r.readErr = readDescriptor(descriptor, r.buffer)
		return !errors.Is(r.readErr, syscall.EAGAIN)
	}
	return r
}

// Read must not run concurrently with itself.
func (s *rawReadSocket) Read(buffer []byte) (int, error) {
	s.buffer = buffer
	waitErr := s.raw.Read(s.readBuffer)
	byteCount, err := s.byteCount, s.readErr
	s.buffer = nil
	switch {
	case waitErr != nil:
		return 0, waitErr
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: s.LocalAddr().Network(), Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err}
	case byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return byteCount, nil
}
