package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestCommandsWaitForEarlierSubscription(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Call("HELLO", "3")
	resume := f.server.SuspendPubSub()
	defer resume()
	f.client.Send("SUBSCRIBE {a}news {b}news {c}news", "GET {a}k", "SET {b}k v", "XTAIL tag BLOCK 0 STREAMS {c}s $", "GET {other}k")
	f.waitUntilReceived()
	f.applyCommand("SET {a}k new")
	f.applyCommand("SET {other}k new")
	resume()
	f.execute(f.takeSubmission(false), f.takeSubmission(true), f.takeSubmission(false))
	f.client.ExpectReplies(`>["subscribe"...`, `>["subscribe"...`, `>["subscribe"...`, `"new"`, "+OK", "+OK", "_nil", "+OK")
}

func TestTopicCommandsTakeEffectInOrder(t *testing.T) {
	f := newFixture(t)
	f.client.Call("HELLO", "3")
	for range 100 {
		f.client.Send("PUBLISH c early", "SUBSCRIBE c", "PUBSUB NUMSUB c", "PUBLISH c own", "UNSUBSCRIBE c")
		f.client.ExpectReplies(":0", `>["subscribe" "c" :1]`)
		hasMessage := false
		for _, expected := range []string{`["c" :1]`, ":1", `>["unsubscribe" "c" :0]`} {
			reply := f.client.Receive()
			if reply.Matches(`>["message" "c" "own"]`) {
				reply, hasMessage = f.client.Receive(), true
			}
			if !reply.Matches(expected) {
				t.Fatalf("received %s, expected %s", reply, expected)
			}
		}
		if !hasMessage {
			t.Fatal("the message did not arrive before the reply to UNSUBSCRIBE")
		}
		testwait.Until(t, "the subscription is deregistered", func() bool { return f.client.Call("PUBLISH", "c", "late").Matches(":0") })
	}
}

func TestPublishWaitsWithoutStoppingItsConnection(t *testing.T) {
	f := newFixture(t)
	subscriber, other := resptest.Dial(t, f.server.Address), resptest.Dial(t, f.server.Address)
	subscriber.Call("SUBSCRIBE", "{a}news")
	subscriber.Call("SUBSCRIBE", "{b}news")
	f.client.Send("SET {a}k 1", "SET {a}k 2", "PUBLISH {a}news first", "PUBLISH {b}news second", "SET {a}k 3", "PUBLISH {a}news third", "SET {c}k 1")
	first, second, third, unrelated := f.takeSubmission(true), f.takeSubmission(true), f.takeSubmission(true), f.takeSubmission(true)
	second.done(kv.Response{Err: kv.ErrUnavailable})
	other.Expect("PUBLISH {a}news marker", ":1")
	f.execute(first)
	subscriber.ExpectReplies(`["message" "{a}news" "marker"]`, `["message" "{a}news" "first"]`, `["message" "{b}news" "second"]`)
	other.Expect("PUBLISH {a}news marker", ":1")
	f.execute(third, unrelated)
	subscriber.ExpectReplies(`["message" "{a}news" "marker"]`, `["message" "{a}news" "third"]`)
	f.client.ExpectReplies("+OK", "-UNAVAILABLE...", ":1", ":1", "+OK", ":1", "+OK")
}

func TestPipelinedWatchBlocksGetTheirOwnDeadlines(t *testing.T) {
	const blockCount = 4
	f := newFixture(t)
	var commands []string
	for range blockCount {
		commands = append(commands, "WATCH k", "MULTI", "SET k v", "EXEC")
	}
	f.client.Send(commands...)
	for range blockCount {
		for _, isWrite := range []bool{false, true} {
			taken := f.takeSubmission(isWrite)
			f.clock.advance(server.DefaultDeadline / 4)
			if taken.request.Deadline.Sub(f.clock.Now()) < time.Millisecond {
				taken.done(kv.Response{Err: kv.ErrUnavailable})
			} else {
				f.execute(taken)
			}
		}
		f.client.ExpectReplies("+OK", "+OK", "+QUEUED", "[+OK]")
	}
}

func TestRequestPassesPublishThatAnotherShardDelays(t *testing.T) {
	for _, later := range [][]string{{"SET {near}k v"}, {"MULTI", "SET {near}k v", "EXEC"}, {"XTAIL tag BLOCK 0 STREAMS {near}s $"}} {
		f := newFixture(t)
		f.client.Send(slices.Concat([]string{"SET {far}k v", "PUBLISH {far}c m", "PUBLISH {near}c m", "SET {other}k v"}, later, []string{"PING"})...)
		far := f.takeSubmission(true)
		f.execute(f.takeSubmission(true))
		f.execute(f.takeSubmission(!strings.HasPrefix(later[0], "XTAIL")))
		f.execute(far)
		f.executeLaterSubmissions()
		f.client.ExpectReplies("+OK", ":0", ":0", "+OK", "+OK")
		testwait.Until(t, "the last reply arrives", func() bool { return f.client.Receive().Matches("+PONG") })
	}
}

func TestSubscriptionDoesNotWaitForPublishOfAnotherChannel(t *testing.T) {
	f := newFixture(t)
	f.client.Call("HELLO", "3")
	resume := f.server.SuspendPubSub()
	defer resume()
	f.client.Send("SUBSCRIBE first", "PUBLISH presence m", "SUBSCRIBE second")
	f.waitUntilReceived()
	resume()
	f.client.ExpectReplies(`>["subscribe" "first" :1]`, ":0", `>["subscribe" "second" :2]`, "+OK")
}
