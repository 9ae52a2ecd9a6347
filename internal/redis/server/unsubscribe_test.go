package server_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server/servertest"
)

func TestEndOfASubscriptionIsConfirmedOnceItsNodeNoLongerCountsIt(t *testing.T) {
	for text, reply := range map[string]string{"UNSUBSCRIBE c": `>["unsubscribe" "c" :0]`, "RESET": "+RESET"} {
		synctest.Test(t, func(t *testing.T) {
			s := startPubSubServer(t, servertest.NewTopology(""))
			client := s.dial("")
			client.Call("SUBSCRIBE", "c")
			var isResumed atomic.Bool
			resume := s.SuspendPubSub()
			defer resume()
			time.AfterFunc(time.Second, func() {
				isResumed.Store(true)
				resume()
			})
			client.Expect(text, reply)
			if !isResumed.Load() {
				t.Errorf("%s was answered while the node still counted the subscription", text)
			}
		})
	}
}

func TestWritePassesPublishThatAnUnsubscriptionDelays(t *testing.T) {
	for _, text := range []string{"UNSUBSCRIBE c", "PUNSUBSCRIBE c*"} {
		synctest.Test(t, func(t *testing.T) {
			s := startPubSubServer(t, servertest.NewTopology(""))
			client, reader := s.dial(""), s.dial("")
			client.Call("SUBSCRIBE", "c")
			client.Call("PSUBSCRIBE", "c*")
			resume := s.SuspendPubSub()
			defer resume()
			client.Send(text, "PUBLISH c message", "SET k v")
			time.Sleep(100 * time.Millisecond)
			reader.Expect("GET k", `"v"`)
		})
	}
}

func TestUnsubscriptionAfterAPublishDoesNotStopItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology(""))
		client, other := s.dial(""), s.dial("")
		client.Call("SUBSCRIBE", "c")
		resume := s.SuspendPubSub()
		defer resume()
		client.Send("PUBLISH c left", "UNSUBSCRIBE c", "SET {other}k v", "SUBSCRIBE c")
		time.Sleep(100 * time.Millisecond)
		other.Expect("GET {other}k", `"v"`)
		resume()
		if first, second := client.Receive(), client.Receive(); !first.Matches(`>["message"...`) && !second.Matches(`>["message"...`) {
			t.Errorf("received %s and %s, expected the message before the end of its subscription", first, second)
		}
		client.ExpectReplies(`>["unsubscribe" "c" :0]`, "+OK", `>["subscribe" "c" :1]`)
		other.Expect("PUBLISH c later", ":1")
		client.ExpectReplies(`>["message" "c" "later"]`)
	})
}

// A random pipeline must get the replies of the same commands in turn.
func TestPipelinedTopicCommandsMatchSequentialOnes(t *testing.T) {
	templates := []string{
		"SUBSCRIBE {S}c", "UNSUBSCRIBE {S}c", "PSUBSCRIBE {S}*", "PUNSUBSCRIBE {S}*", "PUBLISH {S}c m", "PUBLISH {S}other m",
		"PUBSUB NUMSUB {S}c {far}c", "PUBSUB NUMPAT", "INCR {S}k", "GET {S}k",
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		commands := make([]string, 40)
		for index := range commands {
			commands[index] = strings.ReplaceAll(templates[random.IntN(len(templates))], "{S}", []string{"{near}", "{far}"}[random.IntN(2)])
		}
		var replies, messages [2][]string
		for index, pipelineLength := range []int{1, len(commands)} {
			synctest.Test(t, func(t *testing.T) {
				latencies := map[string]time.Duration{"near": 5 * time.Millisecond, "far": 70 * time.Millisecond}
				client := startDelayedServer(t, func(request *kv.Request, _ kv.Response) time.Duration { return latencies[request.Shard] }).dial("")
				// The last write lets all messages arrive.
				for _, batch := range append(slices.Collect(slices.Chunk(commands, pipelineLength)), []string{"INCR {far}k"}) {
					client.Send(batch...)
					for count := len(replies[index]) + len(batch); len(replies[index]) < count; {
						if reply := client.Receive().String(); strings.Contains(reply, "message") {
							messages[index] = append(messages[index], reply)
						} else {
							replies[index] = append(replies[index], reply)
						}
					}
				}
			})
		}
		if !slices.Equal(replies[0], replies[1]) || !slices.Equal(messages[0], messages[1]) {
			t.Fatalf("seed %d: %q\ngot %v and %v\nexpected %v and %v", seed, commands, replies[1], messages[1], replies[0], messages[0])
		}
	}
}

func TestResetFollowsAnEarlierPublish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology(""))
		client := s.dial("")
		time.AfterFunc(100*time.Millisecond, s.SuspendPubSub())
		client.Send("SUBSCRIBE c", "PUBLISH c payload", "RESET")
		client.ExpectReplies(`>["subscribe" "c" :1]`)
		replies := []string{client.Receive().String(), client.Receive().String()}
		slices.Sort(replies)
		if !slices.Equal(replies, []string{":1", `>["message" "c" "payload"]`}) {
			t.Fatalf("received %q, expected a count of 1 and the message", replies)
		}
		client.ExpectReplies("+RESET")
	})
}

func TestPublishAfterAnUnsubscriptionWaitsForNoDirectory(t *testing.T) {
	for text, expectedCount := range map[string]string{"UNSUBSCRIBE other": ":2", "UNSUBSCRIBE c": ":1", "PUNSUBSCRIBE c*": ":1"} {
		synctest.Test(t, func(t *testing.T) {
			client := startPubSubServer(t, servertest.NewTopology("")).dial("")
			client.Call("SUBSCRIBE", "c")
			client.Call("SUBSCRIBE", "other")
			client.Call("PSUBSCRIBE", "c*")
			start := time.Now()
			client.Send(text, "PUBLISH c message")
			reply := client.Receive()
			for !reply.Matches(":...") {
				reply = client.Receive()
			}
			if !reply.Matches(expectedCount) || time.Since(start) >= time.Millisecond {
				t.Errorf("PUBLISH after %s got %s in %v, expected %s at once", text, reply, time.Since(start), expectedCount)
			}
		})
	}
}

// node-redis loses a subscription that starts between the two replies.
func TestEarlyUnsubscriptionIsConfirmedWithItsSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return time.Second }).dial("node-redis")
		client.Send("SET k v", "SUBSCRIBE c", "UNSUBSCRIBE c")
		client.ExpectReplies("+OK", `>["subscribe" "c" :1]`)
		start := time.Now()
		client.ExpectReplies(`>["unsubscribe" "c" :0]`)
		if gap := time.Since(start); gap != 0 {
			t.Errorf("the confirmations are %v apart, expected 0", gap)
		}
	})
}

func TestEarlyUnsubscriptionIsConfirmedWithTheWriteBeforeIt(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return latency }).dial("node-redis")
			client.Send("SUBSCRIBE c", "SET k v", "PUBSUB NUMSUB c", "UNSUBSCRIBE c")
			client.ExpectReplies(`>["subscribe" "c" :1]`)
			start := time.Now()
			client.ExpectReplies("+OK", `["c" :1]`, `>["unsubscribe" "c" :0]`)
			if gap := time.Since(start); gap.Round(time.Millisecond) != latency {
				t.Errorf("the confirmations are %v apart, expected the write's latency of %v", gap, latency)
			}
		})
	}
}

func TestNoMessageFollowsTheEndOfItsSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return time.Second })
		client, first, second := s.dial(""), s.dial(""), s.dial("")
		client.Call("SUBSCRIBE", "old")
		client.Call("SUBSCRIBE", "kept")
		client.Send("SET k 1", "UNSUBSCRIBE old", "SUBSCRIBE new", "SET k 2")
		time.Sleep(100 * time.Millisecond)
		for index, channel := range []string{"old", "new", "old", "kept"} {
			first.Call("PUBLISH", channel, fmt.Sprint(index))
		}
		second.Call("PUBLISH", "old", "second")
		client.ExpectReplies(`>["message" "old" "0"]`, `>["message" "old" "second"]`, "+OK", `>["unsubscribe" "old" :1]`,
			`>["subscribe" "new" :2]`, `>["message" "new" "1"]`, `>["message" "kept" "3"]`, "+OK")
	})
}

const directoryRoundTrip = 190 * time.Millisecond

func startServerWithRemoteDirectory(t *testing.T) *virtualServer {
	node := servertest.NewTopology("")
	node.DirectoryDelay = directoryRoundTrip / 2
	return startPubSubServer(t, node)
}

// Until the confirmation, node-redis counts the channel as subscribed, and sends no further subscribe command.
func TestUnsubscriptionWaitsForNoDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startServerWithRemoteDirectory(t).dial("node-redis")
		client.Call("SSUBSCRIBE", "room")
		start := time.Now()
		client.Expect("SUNSUBSCRIBE room", `>["sunsubscribe" "room" :0]`)
		if elapsed := time.Since(start); elapsed >= time.Millisecond {
			t.Errorf("SUNSUBSCRIBE took %v, expected under 1 ms", elapsed)
		}
	})
}

func TestSustainedResubscriptionsGetEveryMessageInTime(t *testing.T) {
	const roundCount, interval = 100, 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		client, start := startServerWithRemoteDirectory(t).dial(""), time.Now()
		go func() {
			for index := range roundCount {
				client.Send("SUBSCRIBE c", fmt.Sprint("PUBLISH c ", index), "UNSUBSCRIBE c")
				time.Sleep(interval)
			}
		}()
		for index := range roundCount {
			client.ExpectReplies(`>["subscribe" "c" :1]`)
			replies := []string{client.Receive().String(), client.Receive().String()}
			slices.Sort(replies)
			if expected := []string{":1", fmt.Sprintf(`>["message" "c" "%d"]`, index)}; !slices.Equal(replies, expected) {
				t.Errorf("received %q, expected %q", replies, expected)
			}
			client.ExpectReplies(`>["unsubscribe" "c" :0]`)
		}
		if delay := time.Since(start) - roundCount*interval; delay > 3*directoryRoundTrip {
			t.Errorf("the last round took %v, expected at most %v", delay, 3*directoryRoundTrip)
		}
	})
}
