package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"sunkv/internal/platform/socket"
)

// acceleratedConnection divides the time until each write deadline by 1,000.
type acceleratedConnection struct{ net.Conn }

func (c acceleratedConnection) SetWriteDeadline(deadline time.Time) error {
	if !deadline.IsZero() {
		deadline = time.Now().Add(time.Until(deadline) / 1000)
	}
	return c.Conn.SetWriteDeadline(deadline)
}

func TestDialedConnectionOutlastsAFullSendBuffer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialer := New(Config{})
	defer dialer.Close()
	connection, err := dialer.dial(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.abort()
	plain := connection.Conn.(*socket.Socket)
	plain.Conn = acceleratedConnection{plain.Conn}
	const sentBytes = 48 << 20
	if _, err := connection.Write(make([]byte, sentBytes)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(10 * socket.StallTimeout / 1000)
	// A hedged dial can leave other connections, which are already aborted.
	for receivedBytes := int64(0); receivedBytes == 0; {
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		receivedBytes, err = io.CopyN(io.Discard, accepted, sentBytes)
		if accepted.Close(); err != nil && receivedBytes > 0 {
			t.Fatalf("the connection ended after %d of %d bytes: %v", receivedBytes, sentBytes, err)
		}
	}
}
