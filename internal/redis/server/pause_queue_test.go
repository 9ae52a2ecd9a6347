package server_test

import (
	"net"
	"testing"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

// pausingListener calls pause before its first Accept.
type pausingListener struct {
	net.Listener
	pause func()
}

func (l *pausingListener) Accept() (net.Conn, error) {
	if l.pause != nil {
		l.pause()
		l.pause = nil
	}
	return l.Listener.Accept()
}

func TestWritesInTheListenerQueueAreRefusedAfterAShortPause(t *testing.T) {
	for name, durations := range map[string][]time.Duration{
		"one pause":              {server.DefaultDeadline},
		"a shorter second pause": {server.DefaultDeadline, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			running := servertest.StartServer(t, server.Config{})
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			var clients []*resptest.Client
			for range 8 {
				client := resptest.Dial(t, listener.Addr().String())
				client.Send("PING", "SET k stale", "MULTI", "ONCE k token", "INCR k", "EXEC")
				clients = append(clients, client)
			}
			go func() {
				_ = running.Serve(&pausingListener{Listener: listener, pause: func() {
					for _, duration := range durations {
						running.SimulatePause(duration, func() {})
					}
				}})
			}()
			for _, client := range clients {
				client.ExpectReplies("+PONG", "-UNAVAILABLE...", "+OK", "+QUEUED", "+QUEUED", "[+OK :1]")
				client.Expect("SET other fresh", "+OK")
			}
		})
	}
}
