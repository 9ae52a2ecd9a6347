package server_test

import (
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func dialTwice(t *testing.T, config server.Config) (first, second *resptest.Client) {
	address := servertest.StartServer(t, config).Address
	return resptest.Dial(t, address), resptest.Dial(t, address)
}

func TestPatternCoversOneShard(t *testing.T) {
	subscriber, publisher := dialTwice(t, server.Config{})
	subscriber.Expect("PSUBSCRIBE {a*}news", "-ERR a pattern covers one shard...")
	subscriber.Expect("SUBSCRIBE "+strings.Repeat("c", 1025), "-ERR channel of 1025 bytes exceeds...")
	subscriber.Expect("PSUBSCRIBE *", `["psubscribe" "*" :1]`)
	publisher.Expect("PUBLISH {a}news tagged", ":0")
	publisher.Expect("PUBLISH news untagged", ":1")
	subscriber.ExpectReplies(`["pmessage" "*" "news" "untagged"]`)
}

func TestMessagesWaitInOrderForTheirConfirmation(t *testing.T) {
	f := newFixture(t)
	publisher := resptest.Dial(t, f.server.Address)
	f.client.Call("HELLO", "3")
	f.client.Call("SUBSCRIBE", "old")
	f.client.Send("SET {a}k v", "SUBSCRIBE new")
	write := f.takeSubmission(true)
	publisher.Expect("PUBLISH old 1", ":1")
	f.client.ExpectReplies(`>["message" "old" "1"]`)
	testwait.Until(t, "the subscription is registered", func() bool { return publisher.Call("PUBLISH", "new", "2").Matches(":1") })
	publisher.Expect("PUBLISH old 3", ":1")
	f.execute(write)
	f.client.ExpectReplies("+OK", `>["subscribe" "new" :2]`, `>["message" "new" "2"]`, `>["message" "old" "3"]`)
}

func TestSlowSubscriberIsDisconnected(t *testing.T) {
	slow, publisher := dialTwice(t, server.Config{})
	fast := resptest.Dial(t, slow.Conn.RemoteAddr().String())
	slow.Call("SUBSCRIBE", "news")
	fast.Call("SUBSCRIBE", "news")
	payload := strings.Repeat("m", 1<<20)
	for range 64 {
		publisher.Call("PUBLISH", "news", payload)
		if message := fast.Receive(); message.Elements[2].Text != payload {
			t.Fatalf("the fast subscriber received %.100s", message)
		}
	}
	testwait.Until(t, "one subscriber is left", func() bool { return publisher.Call("PUBSUB", "NUMSUB", "news").Matches(`["news" :1]`) })
}

func TestXTailAnswersOutOfOrder(t *testing.T) {
	reader, writer := dialTwice(t, server.Config{})
	reader.Send("XTAIL a BLOCK 0 STREAMS {a}s $", "XTAIL b BLOCK 0 STREAMS {b}s $", "XTAIL c BLOCK 0 STREAMS {b}s $", "XUNTAIL c d", "PING")
	reader.ExpectReplies("+OK", "+OK", "+OK", ":1", "+PONG")
	writer.Call("XADD", "{b}s", "1-0", "f", "v")
	reader.ExpectReplies(`["xtail" "b" [["{b}s" [["1-0" ["f" "v"]]]]]]`)
	reader.Send("XTAIL d STREAMS {a}s {b}s 0 0")
	reader.ExpectReplies(`["xtail" "d" -CROSSSLOT...`, "+OK")
	writer.Call("XADD", "{a}s", "2-0", "f", "v")
	reader.ExpectReplies(`["xtail" "a" [["{a}s" [["2-0" ["f" "v"]]]]]]`)
	reader.Call("HELLO", "3")
	reader.Send("XTAIL e BLOCK 1 STREAMS {a}s $")
	if replies := []string{reader.Receive().String(), reader.Receive().String()}; !slices.Contains(replies, `>["xtail" "e" _nil]`) {
		t.Errorf("a timeout caused the replies %v", replies)
	}
}

func TestTailsAtOnePositionShareARequest(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	for _, tag := range []string{"a", "b"} {
		f.client.Expect("XTAIL "+tag+" BLOCK 0 STREAMS s 0", "+OK")
	}
	f.applyCommand("XADD s 1-0 f v")
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies(`["xtail"...`, `["xtail"...`)
}

func TestBlockedReadSpansShards(t *testing.T) {
	store := kvtest.NewExecutor(command.Machine{})
	reader, writer := dialTwice(t, server.Config{Executor: store})
	reader.Send("XREAD BLOCK 0 STREAMS {a}s {b}s {a}t $ $ $")
	testwait.Until(t, "both shards block", func() bool { return store.BlockedCount() == 2 })
	writer.Call("XADD", "{b}s", "1-0", "f", "v")
	reader.ExpectReplies(`[["{b}s" [["1-0" ["f" "v"]]]]]`)
	writer.Call("XADD", "{a}t", "2-0", "f", "v")
	writer.Call("SET", "{c}s", "v")
	reader.Expect("XREAD BLOCK 1 STREAMS {a}t {b}s 2-0 1-0", "*nil")
	reader.Expect("XREAD BLOCK 0 STREAMS {a}t {c}s $ $", "-WRONGTYPE...")
	reader.Expect("XREAD STREAMS {a}t {b}s 0 0", "-CROSSSLOT...")
	reader.Call("HELLO", "3")
	reader.Expect("XREAD BLOCK 0 STREAMS {a}s {b}s {a}t 0 0 0", `{"{a}t" [["2-0" ["f" "v"]]] "{b}s" [["1-0" ["f" "v"]]]}`)
}
