package server

import (
	"net"
	"testing"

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
	server := &Server{memory: memoryBudget{limit: DefaultMaxBufferBytes}}
	unread := newSocket(connection, &server.memory)
	if _, err := unread.Write(make([]byte, 2*maxBacklogBytes)); err != nil {
		t.Fatal(err)
	}
	server.memory.add(DefaultMaxBufferBytes)
	go unread.waitForCapacity()
	testwait.Until(t, "the connection is paused", func() bool { return server.memory.pausedCount.Load() == 1 })
	if server.memory.add(-DefaultMaxBufferBytes); server.memory.isScarce() || !server.IsMemoryScarce() {
		t.Fatalf("IsMemoryScarce is %v with %d buffered bytes: expected true below the threshold", server.IsMemoryScarce(), server.BufferedBytes())
	}
	unread.Close()
	testwait.Until(t, "no connection is paused", func() bool { return !server.IsMemoryScarce() })
}
