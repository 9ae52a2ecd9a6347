package fanout_test

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timestampReader reads a TCP connection with the kernel's receive timestamps.
type timestampReader struct {
	// arrivalTime is when the data of the last Read reached the socket. It stays zero on macOS.
	arrivalTime time.Time

	raw syscall.RawConn
	// receive is bound once, so that Read allocates no closure.
	receive   func(descriptor uintptr) bool
	buffer    []byte
	byteCount int
	err       error
}

func newTimestampReader(b *testing.B, connection net.Conn) *timestampReader {
	r, control := new(timestampReader), make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{}))))
	r.raw, _ = connection.(syscall.Conn).SyscallConn()
	err := r.raw.Control(func(descriptor uintptr) {
		r.err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
	})
	if err = cmp.Or(err, r.err); err != nil {
		b.Fatal(err)
	}
	r.receive = func(descriptor uintptr) bool {
		var controlBytes int
		if r.byteCount, controlBytes, _, _, r.err = unix.Recvmsg(int(descriptor), r.buffer, control, 0); controlBytes == len(control) {
			r.arrivalTime = time.Unix((*unix.Timeval)(unsafe.Pointer(&control[unix.CmsgLen(0)])).Unix())
		}
		return !errors.Is(r.err, unix.EAGAIN)
	}
	return r
}

func (r *timestampReader) Read(buffer []byte) (int, error) {
	r.buffer = buffer
	if err := r.raw.Read(r.receive); err != nil || r.byteCount <= 0 {
		return 0, cmp.Or(err, r.err, io.EOF)
	}
	return r.byteCount, nil
}
