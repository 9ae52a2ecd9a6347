package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

func TestWritesDoNotWaitForTheReader(t *testing.T) {
	dialed, accepted := connectPair(t)
	writer, reader := New(dialed, func(int) {}), New(accepted, nil)
	_ = reader.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read without data returned %v, expected a timeout", err)
	}
	_ = reader.SetReadDeadline(time.Time{})

	data := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for offset, length := 0, 1; offset < len(data); offset, length = offset+length, 2*length {
		if _, err := writer.Write(data[offset:min(offset+length, len(data))]); err != nil {
			t.Fatal(err)
		}
	}
	go func() {
		writer.WaitForBacklog(func(int64) bool { return false })
		writer.Close()
	}()
	if received, err := io.ReadAll(reader); err != nil || !bytes.Equal(received, data) {
		t.Fatalf("received %d bytes and error %v, expected the %d written bytes", len(received), err, len(data))
	}
}
