package socket

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// rawReader is the state of Socket.Read.
type rawReader struct {
	// readBuffer is fillBuffer, bound once so that a read allocates nothing.
	readBuffer func(descriptor uintptr) bool
	buffer     []byte
	byteCount  int
	readErr    error
	// isDrained is set if the last read succeeded without filling its buffer.
	isDrained bool
}

func (r *rawReader) fillBuffer(descriptor uintptr) (isDone bool) {
	// A nonblocking read is never interrupted.
	r.byteCount, r.readErr = readDescriptor(descriptor, r.buffer)
	return !errors.Is(r.readErr, syscall.EAGAIN)
}

// Read must not run concurrently with itself. It does not tell the scheduler of its system call: see WakeMonitor.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Read(buffer)
	}
	s.buffer = buffer
	waitErr := s.raw.Read(s.readBuffer)
	byteCount, err := s.byteCount, s.readErr
	s.buffer, s.isDrained = nil, waitErr == nil && err == nil && byteCount > 0 && byteCount < len(buffer)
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
