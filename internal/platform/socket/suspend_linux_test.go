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

	"sunkv/internal/testing/testwait"
)

func connectSuspendable(t *testing.T) (*Socket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	s := NewSuspendable(accepted, nil)
	t.Cleanup(func() {
		s.Close()
		client.Close()
	})
	return s, client
}

// echoInput suspends s whenever it is idle, and sends the error of its last read to ended.
func echoInput(s *Socket, ended chan<- error) {
	for buffer := make([]byte, 1000); !s.Suspend(func() { echoInput(s, ended) }); {
		byteCount, err := s.Read(buffer)
		if err != nil {
			ended <- err
			return
		}
		_, _ = s.Write(buffer[:byteCount])
	}
}

func TestSuspendedSocketMissesNoInput(t *testing.T) {
	s, client := connectSuspendable(t)
	go echoInput(s, make(chan error, 1))
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	// The last size exceeds the kernel's buffers, so the backlog has to wait for them.
	for round := range 2001 {
		sent := bytes.Repeat([]byte{byte(round)}, []int{1, 999, 1000, 1001, 2000}[rand.N(5)]+round/2000<<24)
		_, writeErr := client.Write(sent)
		received := make([]byte, len(sent))
		if _, err := io.ReadFull(client, received); err != nil || writeErr != nil || !bytes.Equal(received, sent) {
			t.Fatalf("the echo of %d bytes in round %d differs, with the errors %v and %v", len(sent), round, writeErr, err)
		}
	}
}

func TestEveryEndOfInputResumesASocket(t *testing.T) {
	for name, test := range map[string]struct {
		endInput    func(*Socket, net.Conn)
		expectedErr error
	}{
		"close":    {func(s *Socket, _ net.Conn) { s.Close() }, net.ErrClosed},
		"deadline": {func(s *Socket, _ net.Conn) { _ = s.SetReadDeadline(time.Now().Add(time.Millisecond)) }, os.ErrDeadlineExceeded},
		"input and disconnect": {func(_ *Socket, client net.Conn) {
			_, _ = client.Write([]byte("last"))
			client.Close()
		}, io.EOF},
	} {
		t.Run(name, func(t *testing.T) {
			s, client := connectSuspendable(t)
			resumed, ended := make(chan struct{}, 1), make(chan error, 1)
			testwait.Until(t, "the socket is suspended", func() bool {
				_, _ = client.Write([]byte("a"))
				_, _ = s.Read(make([]byte, 100))
				return s.Suspend(func() { resumed <- struct{}{} })
			})
			test.endInput(s, client)
			testwait.Until(t, "the socket is resumed", func() bool { return len(resumed) == 1 })
			go echoInput(s, ended)
			testwait.Until(t, "a read has failed", func() bool { return len(ended) == 1 })
			if err := <-ended; !errors.Is(err, test.expectedErr) {
				t.Errorf("the last read returned %v, expected %v", err, test.expectedErr)
			}
		})
	}
}
