package server

import (
	"net"
	"testing"

	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/testing/testwait"
)

func TestPausedConnectionIsReportedBelowTheThreshold(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// Nothing reads the other end.
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	const maxBufferBytes = 512 << 20
	server := &Server{backend: backend.New(backend.Config{MaxBufferBytes: maxBufferBytes})}
	unread := server.newSocket(connection)
	if _, err := unread.Write(make([]byte, 2*budget.MaxBacklogBytes)); err != nil {
		t.Fatal(err)
	}
	server.backend.Memory.Add(maxBufferBytes)
	go unread.waitForCapacity()
	testwait.Until(t, "the connection is paused", func() bool { return server.pausedConnectionCount.Load() == 1 })
	server.backend.Memory.Add(-maxBufferBytes)
	if server.backend.Memory.IsScarce() || !server.IsMemoryScarce() {
		t.Fatalf("IsMemoryScarce is %v with %d buffered bytes: expected true below the threshold", server.IsMemoryScarce(), server.BufferedBytes())
	}
	unread.Close()
	testwait.Until(t, "no connection is paused", func() bool { return !server.IsMemoryScarce() })
}
