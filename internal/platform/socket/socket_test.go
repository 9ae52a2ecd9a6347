package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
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

// slowConn models a full send buffer of 4 MiB on Linux, which drains at bytesPerSecond until stopTime.
type slowConn struct {
	net.Conn
	bytesPerSecond, acceptedBytes            int
	startTime, stopTime, deadline, closeTime time.Time
}

func (c *slowConn) countFreeBytes() int {
	return int(min(time.Since(c.startTime), c.stopTime.Sub(c.startTime)).Seconds()*float64(c.bytesPerSecond)) - c.acceptedBytes
}

func (c *slowConn) Write(data []byte) (writtenBytes int, err error) {
	for {
		byteCount := min(len(data)-writtenBytes, c.countFreeBytes())
		if c.acceptedBytes, writtenBytes = c.acceptedBytes+byteCount, writtenBytes+byteCount; writtenBytes == len(data) {
			return writtenBytes, nil
		}
		for c.countFreeBytes() < 4<<20/3 {
			if time.Sleep(100 * time.Millisecond); !time.Now().Before(c.deadline) {
				return writtenBytes, os.ErrDeadlineExceeded
			}
		}
	}
}

func (c *slowConn) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *slowConn) Close() error {
	c.closeTime = time.Now()
	return nil
}

func TestStallTimeoutBeginsWithTheLastProgress(t *testing.T) {
	for _, bytesPerSecond := range []int{1000, 25_000} {
		synctest.Test(t, func(t *testing.T) {
			connection := &slowConn{bytesPerSecond: bytesPerSecond, startTime: time.Now(), stopTime: time.Now().Add(4 * StallTimeout)}
			writer := New(connection, nil)
			if _, err := writer.Write(make([]byte, 8<<20)); err != nil {
				t.Fatal(err)
			}
			writer.WaitForBacklog(func(int64) bool { return false })
			if delay := connection.closeTime.Sub(connection.stopTime); delay < StallTimeout || delay > StallTimeout+2*time.Second {
				t.Errorf("at %d bytes per second, the connection closed %v after its last progress, expected %v", bytesPerSecond, delay, StallTimeout)
			}
		})
	}
}
