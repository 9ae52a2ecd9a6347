package socket

import (
	"net"
	"runtime"
	"testing"
	"time"
)

func TestPollingContinuesWhenACallbackBlocksOrExits(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// Each poller gets many more such callbacks than it has waiters.
	for index := range 16 * runtime.GOMAXPROCS(0) {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		server, resumed, testEnded := NewSuspendable(accepted, nil), make(chan struct{}), t.Context().Done()
		server.isDrained = true
		if !server.Suspend(func() {
			if close(resumed); index%2 == 0 {
				runtime.Goexit()
			}
			<-testEnded
		}) {
			t.Fatalf("Suspend refused connection %d, which has no input", index)
		}
		client.Close()
		select {
		case <-resumed:
		case <-time.After(time.Minute):
			t.Fatalf("connection %d was not resumed within a minute", index)
		}
		server.Close()
	}
}
