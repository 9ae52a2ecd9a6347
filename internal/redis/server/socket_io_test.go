package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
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

func TestSessionWriteOutlastsAFailover(t *testing.T) {
	f := newFixture(t)
	f.client.Expect("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	for key, expected := range map[string]time.Duration{"sio:session:1": 8 * time.Second, "session:1": server.DefaultDeadline} {
		f.client.Send("SET " + key + " v PX 120000")
		write := f.takeSubmission(true)
		if timeout := write.request.Deadline.Sub(f.clock.Now()); timeout != expected {
			t.Errorf("SET %s has a timeout of %v, expected %v", key, timeout, expected)
		}
		f.execute(write)
		f.client.ExpectReplies("+OK")
	}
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

func TestRepeatedPollOfSeveralShardsMissesNoEntry(t *testing.T) {
	const poll = "XREAD BLOCK 5000 STREAMS {foo}idle {bar}s $ $"
	for gap, expected := range map[time.Duration]string{time.Millisecond: `{"{bar}s" [["1-0"...`, 50 * time.Millisecond: "_nil"} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			client := s.dial("node-redis")
			client.Expect(poll, "_nil")
			s.dial("").Expect("XADD {bar}s 1-0 f v", `"1-0"`)
			time.Sleep(gap)
			client.Expect(poll, expected)
		})
	}
}

func TestFailedSessionWriteIsAnError(t *testing.T) {
	f := newFixture(t)
	f.client.Expect("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	f.client.Send("SET sio:session:1 hKNzaWS0YWJj PX 120000")
	f.takeSubmission(true).done(kv.Response{Err: kv.ErrOutcomeUnknown})
	f.client.ExpectReplies("-UNKNOWN...")
}
