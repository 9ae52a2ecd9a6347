package socket

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// rawReadSocket is a Socket whose Read does not tell the scheduler of its system call.
type rawReadSocket struct{ *Socket }

// NewWithRawReads is New for a connection with rare and small messages. Reading it does not wake the runtime's monitor
// thread, which preempts goroutines, so its reader must not compute for long. The caller bounds the backlog.
func NewWithRawReads(connection net.Conn) net.Conn {
	s := New(connection, func(int) {})
	if s.raw == nil {
		return s
	}
	return rawReadSocket{s}
}

func (s rawReadSocket) Read(buffer []byte) (byteCount int, err error) {
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		// A nonblocking read is never interrupted.
		byteCount, err = readDescriptor(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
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
