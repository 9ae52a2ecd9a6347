package server_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
)

// publishingScript counts its runs in the key k, and publishes 1 MiB to the channel that follows it.
const publishingScript = "EVAL redis.call('incr',KEYS[1]);return(redis.call('publish',ARGV[1],string.rep('x',2^20))) 1 k "

// startLookupOutage returns a subscriber of the channel c, whose subscription no query can find until endLookupOutage.
func startLookupOutage(t *testing.T) (s *virtualServer, subscriber *resptest.Client) {
	s = startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 50 * time.Millisecond })
	subscriber = s.dial("")
	subscriber.Call("SUBSCRIBE", "c")
	s.HasNoDirectory.Store(true)
	return s, subscriber
}

// endLookupOutage returns the number of messages that subscriber receives.
func endLookupOutage(s *virtualServer, subscriber *resptest.Client) (messageCount int) {
	s.HasNoDirectory.Store(false)
	time.Sleep(time.Second)
	s.dial("").Expect("PUBLISH c end", ":1")
	for subscriber.Receive().Elements[2].Text != "end" {
		messageCount++
	}
	return messageCount
}

func TestBacklogOfHeldMessagesRefusesItsConnectionsScripts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, subscriber := startLookupOutage(t)
		client, other := s.dial(""), s.dial("")
		expectBlockReply := func(sender *resptest.Client, token, expected string) {
			t.Helper()
			sender.Send("MULTI", "ONCE k "+token, "INCR k", "PUBLISH c m", "EXEC")
			sender.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "+QUEUED", expected)
		}
		expectBlockReply(client, "applied", "[+OK :1 :0]")
		for range 16 {
			client.Expect(publishingScript+"c", ":0")
		}
		client.Expect(publishingScript+"c", "-UNAVAILABLE request was not applied: the node holds 16777216 bytes...")
		expectBlockReply(client, "applied", "[+OK :1 :0]")
		expectBlockReply(client, "new", "-UNAVAILABLE request was not applied...")
		client.Expect("EVAL return(redis.call('incr',KEYS[1])) 1 k", ":18")
		expectBlockReply(other, "other", "[+OK :19 :0]")
		if messageCount := endLookupOutage(s, subscriber); messageCount != 18 {
			t.Errorf("%d messages arrived, expected 18", messageCount)
		}
		expectBlockReply(client, "new", "[+OK :20 :1]")
	})
}

func TestPipelinedScriptsLoseNoMessageDuringALookupOutage(t *testing.T) {
	const scriptCount = 20
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "journal/bugs/pubsub/held_messages_overflow.md", `^11 messages of 20 successful scripts arrived`, func() error {
			s, subscriber := startLookupOutage(t)
			client, successCount := s.dial(""), 0
			// The first half goes to another channel, so that the subscriber stays within its own limit.
			client.Send(slices.Concat(slices.Repeat([]string{publishingScript + "other"}, scriptCount), slices.Repeat([]string{publishingScript + "c"}, scriptCount))...)
			for range scriptCount {
				client.Receive()
			}
			for range scriptCount {
				if client.Receive().Matches(":0") {
					successCount++
				}
			}
			if messageCount := endLookupOutage(s, subscriber); messageCount < successCount {
				return fmt.Errorf("%d messages of %d successful scripts arrived", messageCount, successCount)
			}
			return nil
		})
	})
}
