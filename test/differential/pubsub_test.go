package differential_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

// callUntilPong returns all that a command causes on its own connection.
func callUntilPong(client *resptest.Client, command string) (replies []string) {
	client.Send(command, "PING end")
	for !slices.ContainsFunc(replies, func(reply string) bool { return strings.Contains(reply, `"end"`) }) {
		replies = append(replies, client.Receive().String())
	}
	return replies
}

func receiveSorted(client *resptest.Client, count int) (replies []string) {
	for range count {
		replies = append(replies, client.Receive().String())
	}
	slices.Sort(replies)
	return replies
}

func TestPublishAndSubscribeMatchValkey(t *testing.T) {
	path, address := startValkey(t), servertest.StartServer(t, server.Config{}).Address
	subscriber, publisher, valkeySubscriber, valkeyPublisher := resptest.Dial(t, address), resptest.Dial(t, address), dialValkey(t, path), dialValkey(t, path)
	subscriberCommands := []string{
		"SUBSCRIBE {w}a", "SUBSCRIBE {w}b c c", "PSUBSCRIBE {w}* [cd]", "PSUBSCRIBE {w}?", "SSUBSCRIBE {w}a", "SUBSCRIBE",
		"UNSUBSCRIBE {w}a {w}b c", "UNSUBSCRIBE d c", "PUNSUBSCRIBE {w}* {w}? [cd]", "SUNSUBSCRIBE", "SUNSUBSCRIBE {w}a",
		"PING", "GET k", "ECHO e", "PUBLISH unused m", "RESET",
	}
	publisherCommands := []string{
		"PUBLISH {w}a m", "PUBLISH {w}bb m", "PUBLISH c m", "SPUBLISH {w}a m", "SPUBLISH c m", "PUBLISH c",
		"PUBSUB NUMSUB {w}a c", "PUBSUB NUMSUB", "PUBSUB SHARDNUMSUB {w}a", "PUBSUB NUMPAT", "PUBSUB CHANNELS {w}a*", "PUBSUB SHARDCHANNELS {w}*",
	}
	random, messageCount := rand.New(rand.NewPCG(*firstSeed, 0)), 0
	for range 600 {
		command := subscriberCommands[random.IntN(len(subscriberCommands))]
		if actual, expected := callUntilPong(subscriber, command), callUntilPong(valkeySubscriber, command); !slices.Equal(actual, expected) {
			t.Fatalf("%s: sunkv returned %v, and Valkey %v", command, actual, expected)
		}
		if version := strconv.Itoa(2 + random.IntN(2)); command == "RESET" {
			for _, client := range []*resptest.Client{subscriber, publisher, valkeySubscriber, valkeyPublisher} {
				client.Call("HELLO", version)
			}
		}
		// The confirmation follows the registration of the node's earlier removals.
		publisher.Call("SUBSCRIBE", "barrier")
		publisher.Call("UNSUBSCRIBE")
		words := strings.Fields(publisherCommands[random.IntN(len(publisherCommands))])
		actual, expected := publisher.Call(words...), valkeyPublisher.Call(words...)
		if actual.String() != expected.String() {
			t.Fatalf("%v: sunkv returned %v, and Valkey %v", words, actual, expected)
		}
		if count, _ := strconv.Atoi(expected.Text); words[0] != "PUBSUB" {
			messageCount += count
			if actual, expected := receiveSorted(subscriber, count), receiveSorted(valkeySubscriber, count); !slices.Equal(actual, expected) {
				t.Fatalf("%v: sunkv delivered %v, and Valkey %v", words, actual, expected)
			}
		}
	}
	if messageCount == 0 {
		t.Error("no message was delivered")
	}
}
