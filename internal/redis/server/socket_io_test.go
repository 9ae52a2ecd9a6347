package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
)

func TestRepeatedPollMissesNoEntry(t *testing.T) {
	const poll = "XREAD BLOCK 5000 COUNT 100 STREAMS s $"
	for _, test := range []struct {
		library  string
		gap      time.Duration
		expected string
	}{
		{"ioredis", time.Millisecond, `{"s" [["1-0"...`},
		{"node-redis", time.Millisecond, `{"s" [["1-0"...`},
		{"ioredis", 50 * time.Millisecond, "_nil"},
		{"", time.Millisecond, "_nil"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			client := s.dial(test.library)
			client.Expect(poll, "_nil")
			s.dial("").Expect("XADD s 1-0 f v", `"1-0"`)
			time.Sleep(test.gap)
			client.Expect(poll, test.expected)
		})
	}
}

// The commands are those of TestRepeatedPollMissesNoEntry, which expects the opposite reply.
func TestSecondCallerOfAPollingLoopStartsAtItsCall(t *testing.T) {
	const poll = "XREAD BLOCK 5000 COUNT 100 STREAMS s $"
	var reply resptest.Reply
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("ioredis")
		client.Expect(poll, "_nil")
		s.dial("").Expect("XADD s 1-0 f v", `"1-0"`)
		client.Send(poll)
		reply = client.Receive()
	})
	knownbug.ExpectFailure(t, "journal/bugs/blocking-reads/r47_xread_returns_entry_from_before_call.md", `precedes the call`, func() error {
		if !reply.Matches("_nil") {
			return fmt.Errorf("the entry in %v precedes the call", reply)
		}
		return nil
	})
}

func TestRoomWithBracesReachesThePatternOfItsNamespace(t *testing.T) {
	f := newFixture(t)
	adapter, exact := resptest.Dial(t, f.server.Address), resptest.Dial(t, f.server.Address)
	adapter.Call("PSUBSCRIBE", "socket.io*")
	exact.Call("SUBSCRIBE", "socket.io#/#{acme}general#")
	f.client.Expect("PUBLISH socket.io{acme}other ignored", ":0")
	f.client.Expect("PUBLISH socket.io#/#{acme}general# event", ":2")
	adapter.ExpectReplies(`["pmessage" "socket.io*" "socket.io#/#{acme}general#" "event"]`)
	exact.ExpectReplies(`["message" "socket.io#/#{acme}general#" "event"]`)
}

func TestRepeatedReadOutsideAPollingLoopStartsAtItsCall(t *testing.T) {
	for _, test := range []struct{ earlierCommand, read string }{
		{"PING", "XREAD BLOCK 5000 STREAMS {bar}s $"},
		{"PING", "XREAD BLOCK 5000 COUNT 100 STREAMS {bar}idle {bar}s $ $"},
		{"PING", "XREAD BLOCK 5000 COUNT 100 STREAMS {foo}idle {bar}s $ $"},
		{"GET k", "XREAD BLOCK 5000 COUNT 100 STREAMS {bar}s $"},
		{"XREAD BLOCK 1 COUNT 100 STREAMS {bar}s $", "XREAD BLOCK 5000 COUNT 100 STREAMS {bar}s $"},
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Minute) }) // The tails' requests must end within the bubble.
			s := startVirtualServer(t, server.Config{})
			client := s.dial("ioredis")
			client.Expect(test.earlierCommand, "...")
			client.Expect(test.read, "_nil")
			s.dial("").Expect("XADD {bar}s 1-0 f v", `"1-0"`)
			client.Expect(test.read, "_nil")
		})
	}
}
