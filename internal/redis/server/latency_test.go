package server_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

// delayedExecutor runs each request at once, and delays its response.
type delayedExecutor struct {
	*kvtest.Executor
	computeLatency func(*kv.Request, kv.Response) time.Duration
}

func (delayedExecutor) TryRead(*kv.Request, []byte) ([]byte, bool) { return nil, false }

func (e delayedExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.Executor.Submit(request, func(response kv.Response) {
		time.AfterFunc(e.computeLatency(request, response), func() { done(response) })
	})
}

func startDelayedServer(t *testing.T, computeLatency func(*kv.Request, kv.Response) time.Duration) *virtualServer {
	return startServerWithExecutor(t, servertest.NewTopology(""), delayedExecutor{kvtest.NewExecutor(command.Machine{}), computeLatency})
}

var alternatingPairs = []string{"INCR {far}k", "PUBLISH {far}c m", "INCR {near}k", "PUBLISH {near}c m"}

func TestWritesBetweenSubscriberCountsSucceed(t *testing.T) {
	const pairCount = 50
	for _, text := range []string{"PUBSUB NUMSUB c", "PUBSUB SHARDNUMSUB c"} {
		synctest.Test(t, func(t *testing.T) {
			client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond }).dial("")
			client.Send(slices.Repeat([]string{"INCR k", text}, pairCount)...)
			for index := range pairCount {
				client.ExpectReplies(fmt.Sprint(":", index+1), `["c" :0]`)
			}
		})
	}
}

func TestUnsubscribeFollowsAnEarlierWriteOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond })
		client, publisher := s.dial(""), s.dial("")
		client.Call("SUBSCRIBE", "c")
		client.Expect("SET k v", "+OK")
		client.Send("GET k") // DEL is not submitted while this read is in flight.
		time.Sleep(10 * time.Millisecond)
		client.Send("DEL k", "UNSUBSCRIBE c")
		time.Sleep(10 * time.Millisecond)
		receiverCount, keyCount := publisher.Call("PUBLISH", "c", "m"), publisher.Call("EXISTS", "k")
		time.Sleep(time.Second)
		if !receiverCount.Matches(":1") || !keyCount.Matches(":1") {
			t.Errorf("PUBLISH got %s and EXISTS %s before DEL, expected 1 for both", receiverCount, keyCount)
		}
		publisher.Expect("PUBLISH c m", ":0")
	})
}

func TestMergedReadsGrowOnlyOnAFastLink(t *testing.T) {
	const readCount, valueBytes = 100, 200_000
	for mbitS, isFast := range map[int]bool{10: false, 20: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			var largestBytes atomic.Int64
			client := startDelayedServer(t, func(_ *kv.Request, response kv.Response) time.Duration {
				largestBytes.Store(max(largestBytes.Load(), int64(len(response.Result))))
				return 230*time.Millisecond + time.Duration(8*len(response.Result)/mbitS)*time.Microsecond
			}).dial("")
			client.Expect("SETRANGE k 199999 x", ":200000")
			client.Send(slices.Repeat([]string{"GET k"}, readCount)...)
			errorCount := 0
			for range readCount {
				if len(client.Receive().Text) != valueBytes {
					errorCount++
				}
			}
			if hasGrown := largestBytes.Load() > 1<<20+valueBytes; hasGrown != isFast || (errorCount == 0) != isFast {
				t.Errorf("at %d Mbit/s, %d reads failed, and the largest result had %d bytes", mbitS, errorCount, largestBytes.Load())
			}
		})
	}
}

func TestReadWaitsForNoEarlierTopicQuery(t *testing.T) {
	for _, text := range []string{"PUBLISH {a}c m", "SPUBLISH {a}c m", "PUBSUB NUMSUB {b}c {a}c"} {
		f := newFixture(t)
		f.servesReads.Store(true)
		resume := f.server.SuspendPubSub()
		defer resume()
		f.client.Send(text, "GET {a}k", "GET {other}k")
		f.waitUntilReceived()
		f.applyCommand("SET {a}k new")
		f.applyCommand("SET {other}k new")
		resume()
		f.executeLaterSubmissions()
		f.client.ExpectReplies("...", "$nil", "$nil")
	}
}

func TestSustainedWritesBetweenMessagesSucceed(t *testing.T) {
	const roundCount, farLatency = 200, 330 * time.Millisecond
	for _, interval := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		for _, nearLatency := range []time.Duration{5 * time.Millisecond, 70 * time.Millisecond, farLatency} {
			synctest.Test(t, func(t *testing.T) {
				latencies := map[string]time.Duration{"near": nearLatency, "far": farLatency}
				s := startDelayedServer(t, func(request *kv.Request, _ kv.Response) time.Duration { return latencies[request.Shard] })
				client, subscriber := s.dial(""), s.dial("")
				subscriber.Call("SUBSCRIBE", "{far}c")
				subscriber.Call("SUBSCRIBE", "{near}c")
				start := time.Now()
				go func() {
					for range roundCount {
						client.Send(alternatingPairs...)
						time.Sleep(interval)
					}
				}()
				for index, shard := range slices.Repeat([]string{"far", "near"}, roundCount) {
					subscriber.ExpectReplies(`>["message" "{` + shard + `}c" "m"]`)
					if latency := time.Since(start) - time.Duration(index/2)*interval; latency != farLatency && !t.Failed() {
						t.Errorf("interval %v, near latency %v: message %d took %v, expected the %v of its writes", interval, nearLatency, index, latency, farLatency)
					}
					client.ExpectReplies(fmt.Sprint(":", index/2+1), ":1")
				}
			})
		}
	}
}

func TestManyRequestsAndMessagesAlternate(t *testing.T) {
	// The second count exceeds the limit of pending commands.
	for _, roundCount := range []int{30, 1300} {
		for _, name := range []string{"GET", "INCR"} {
			synctest.Test(t, func(t *testing.T) {
				client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond }).dial("")
				client.Send(slices.Repeat([]string{name + " {far}k", "PUBLISH {far}c m", name + " {near}k", "PUBLISH {near}c m"}, roundCount)...)
				for index := range 2 * roundCount {
					client.ExpectReplies(map[string]string{"GET": "_nil", "INCR": fmt.Sprint(":", index/2+1)}[name], ":0")
				}
			})
		}
	}
}

func TestWriteWaitsForNoEarlierTopicQuery(t *testing.T) {
	for _, delaying := range []string{"PUBLISH {far}c m", "PUBSUB NUMSUB {near}c {far}c"} {
		synctest.Test(t, func(t *testing.T) {
			s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return server.DefaultDeadline - time.Millisecond })
			client := s.dial("")
			client.Send("SET {far}k v", delaying, "PUBLISH {near}c m", "SET {near}k v")
			time.Sleep(time.Millisecond)
			s.dial("").Expect("GET {near}k", `"v"`)
			client.ExpectReplies("+OK", "...", ":0", "+OK")
		})
	}
}

func TestResubscriptionsShareTheirRoundTrips(t *testing.T) {
	const roundCount, latency = 30, 200 * time.Millisecond
	for _, request := range []string{"EXISTS k", "DEL k"} {
		for text, reply := range map[string]string{"PUBLISH c m": ":1", "PUBSUB NUMSUB c": `["c" :1]`} {
			synctest.Test(t, func(t *testing.T) {
				s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return latency })
				client, subscriber := s.dial(""), s.dial("")
				subscriber.Call("SUBSCRIBE", "c")
				start := time.Now()
				client.Send(slices.Repeat([]string{request, text, "SUBSCRIBE c", "UNSUBSCRIBE c"}, roundCount)...)
				client.ExpectReplies(slices.Repeat([]string{":0", reply, `>["subscribe" "c" :1]`, `>["unsubscribe" "c" :0]`}, roundCount)...)
				if elapsed := time.Since(start); elapsed > 3*latency {
					t.Errorf("%d rounds of %s and %s took %v, expected at most %v", roundCount, request, text, elapsed, 3*latency)
				}
				client.Expect("PUBLISH c last", ":1")
				if reply == ":1" {
					subscriber.ExpectReplies(slices.Repeat([]string{`>["message" "c" "m"]`}, roundCount)...)
				}
				subscriber.ExpectReplies(`>["message" "c" "last"]`)
			})
		}
	}
}

func TestSubscribeFollowsAnEarlierWriteOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond })
		client, publisher := s.dial(""), s.dial("")
		client.Send("SET k v", "SUBSCRIBE c", "GET k")
		time.Sleep(100 * time.Millisecond)
		publisher.Expect("PUBLISH c early", ":0")
		client.ExpectReplies("+OK", `>["subscribe" "c" :1]`, `"v"`)
		publisher.Expect("PUBLISH c late", ":1")
		client.ExpectReplies(`>["message" "c" "late"]`)
	})
}

func TestSubscriptionGetsTheMessageThatALaterWriteCauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDelayedServer(t, func(request *kv.Request, _ kv.Response) time.Duration {
			return map[bool]time.Duration{true: 230 * time.Millisecond}[request.Write]
		})
		client, publisher := s.dial(""), s.dial("")
		client.Send("SET k earlier", "PUBLISH c own", "SUBSCRIBE c", "SET k later")
		time.Sleep(100 * time.Millisecond)
		publisher.Expect("GET k", `"later"`)
		publisher.Call("PUBLISH", "c", "response")
		client.ExpectReplies("+OK", ":0", `>["subscribe" "c" :1]`, `>["message" "c" "response"]`, "+OK")
	})
}

func TestSubscriberCountFollowsAnEarlierWriteOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond })
		client := s.dial("")
		client.Send("SET k earlier", "PUBSUB NUMSUB c", "SET k later")
		time.Sleep(10 * time.Millisecond)
		s.dial("").Call("SUBSCRIBE", "c")
		client.ExpectReplies("+OK", `["c" :1]`, "+OK")
	})
}
