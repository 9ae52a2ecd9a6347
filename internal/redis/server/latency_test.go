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
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/testwait"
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

func TestBurstOfWritesAndMessagesOutlastsItsDeadline(t *testing.T) {
	const pairCount = 10
	synctest.Test(t, func(t *testing.T) {
		client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 330 * time.Millisecond }).dial("")
		for range 2 {
			client.Send(slices.Repeat(alternatingPairs[:2], pairCount)...)
			client.ExpectReplies(slices.Repeat([]string{":..."}, 2*pairCount)...)
		}
	})
}

func TestExcessWritesBetweenMessagesAreRefusedInTime(t *testing.T) {
	const roundCount, maxHoldDuration = 200, server.DefaultDeadline * 5 / 2
	for _, interval := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		for _, nearLatency := range []time.Duration{5 * time.Millisecond, 70 * time.Millisecond, 330 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				latencies := map[string]time.Duration{"near": nearLatency, "far": 330 * time.Millisecond}
				s := startDelayedServer(t, func(request *kv.Request, _ kv.Response) time.Duration { return latencies[request.Shard] })
				client, subscriber := s.dial(""), s.dial("")
				subscriber.Call("SUBSCRIBE", "{far}c")
				subscriber.Call("SUBSCRIBE", "{near}c")
				start, counts := time.Now(), map[string]int{}
				go func() {
					for range roundCount {
						client.Send(alternatingPairs...)
						time.Sleep(interval)
					}
				}()
				for index, shard := range slices.Repeat([]string{"far", "near"}, roundCount) {
					if reply := client.Receive(); reply.Matches(fmt.Sprint(":", counts[shard]+1)) {
						counts[shard]++
					} else if !reply.Matches("-UNAVAILABLE...") {
						t.Errorf("write %d got %s, expected %d or UNAVAILABLE", index, reply, counts[shard]+1)
					}
					client.ExpectReplies(":1")
					subscriber.ExpectReplies(`>["message" "{` + shard + `}c" "m"]`)
					if limit := max(time.Duration(index/2)*interval+server.DefaultDeadline, maxHoldDuration+interval); time.Since(start) > limit+10*time.Millisecond && !t.Failed() {
						t.Errorf("interval %v, near latency %v: pair %d ended after %v, expected at most %v", interval, nearLatency, index, time.Since(start), limit)
					}
				}
				time.Sleep(interval)
				for shard, count := range counts {
					if client.Expect("GET {"+shard+"}k", fmt.Sprintf(`"%d"`, count)); count < 10 {
						t.Errorf("%d writes of %s succeeded, expected at least 10", count, shard)
					}
				}
			})
		}
	}
}

func TestHeldWriteIsRefusedByItsDeadline(t *testing.T) {
	for _, delaying := range []string{"PUBLISH {far}c m", "PUBSUB NUMSUB {near}c {far}c"} {
		synctest.Test(t, func(t *testing.T) {
			s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return server.DefaultDeadline - time.Millisecond })
			client := s.dial("")
			client.Send("SET {far}k v", delaying, "PUBLISH {near}c m", "SET {near}k v")
			client.ExpectReplies("+OK", "...", ":0", "-UNAVAILABLE...")
			client.Expect("GET {near}k", "_nil")
		})
	}
}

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

func TestSustainedWritesBetweenMessagesSucceed(t *testing.T) {
	const pairCount, interval = 100, 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond }).dial("")
		go func() {
			for range pairCount {
				time.Sleep(interval)
				client.Send("INCR k", "PUBLISH c m")
			}
		}()
		var refusal error
		for index := range pairCount {
			if reply := client.Receive(); reply.Matches(queuedTooLongReply) {
				refusal = fmt.Errorf("write %d got %s", index, reply)
			} else if !reply.Matches(":...") {
				t.Errorf("write %d got the unexpected reply %s", index, reply)
			}
			client.ExpectReplies(":0")
		}
		knownbug.ExpectFailure(t, "journal/bugs/clients/socket_io_streams_adapter_loses_broadcasts.md", func() error { return refusal })
	})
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
		knownbug.ExpectFailure(t, "journal/bugs/pubsub/unsubscribe_overtakes_earlier_write.md", func() error {
			if receiverCount.Matches(":0") && keyCount.Matches(":1") {
				return fmt.Errorf("EXISTS got %s after PUBLISH got %s, so UNSUBSCRIBE preceded DEL", keyCount, receiverCount)
			}
			return nil
		})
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

const queuedTooLongReply = "-UNAVAILABLE request was not applied: the deadline passed behind earlier commands of this connection"

func TestManyRequestsAndMessagesAlternate(t *testing.T) {
	// 17 rounds of two requests start at least 600 ms before the burst's deadline.
	const roundCount, minSuccessCount = 30, 34
	for name, journalPath := range map[string]string{
		"GET": "journal/bugs/pubsub/reads_between_publishes_time_out.md", "INCR": "journal/bugs/pubsub/alternating_publishes_delay_writes_without_bound.md",
	} {
		synctest.Test(t, func(t *testing.T) {
			client := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 230 * time.Millisecond }).dial("")
			client.Send(slices.Repeat([]string{name + " {far}k", "PUBLISH {far}c m", name + " {near}k", "PUBLISH {near}c m"}, roundCount)...)
			var refusal error
			values := map[string]int{"far": 0, "near": 0}
			for index, shard := range slices.Repeat([]string{"far", "near"}, roundCount) {
				switch reply := client.Receive(); {
				case name == "GET" && reply.Matches("_nil"):
				case name == "INCR" && reply.Matches(fmt.Sprint(":", values[shard]+1)):
					values[shard]++
				case index >= minSuccessCount && reply.Matches(queuedTooLongReply):
					refusal = fmt.Errorf("%s %d got %s", name, index, reply)
				default:
					t.Errorf("%s %d got the unexpected reply %s at the value %d", name, index, reply, values[shard])
				}
				client.ExpectReplies(":0")
			}
			for shard, value := range values {
				client.Expect("INCR {"+shard+"}k", fmt.Sprint(":", value+1))
			}
			knownbug.ExpectFailure(t, journalPath, func() error { return refusal })
		})
	}
}

func TestBurstBeyondThePipelineLimitGetsNoFurtherDeadline(t *testing.T) {
	// firstPairCount pairs and the marker are one operation less than a full pipeline.
	const firstPairCount, laterPairCount = 2047, 500
	f := newFixture(t)
	f.client.Send(slices.Concat(slices.Repeat(alternatingPairs[:2], firstPairCount), []string{"SET {marker} 1"},
		slices.Repeat(alternatingPairs[:2], laterPairCount), []string{"SET {other} 1"})...)
	first, marker := f.takeSubmission(true), f.takeSubmission(true)
	testwait.Until(t, "the pipeline is full", f.server.HasFullPipeline)
	f.clock.advance(server.DefaultDeadline)
	f.execute(first, marker)
	f.executeLaterSubmissions()
	refusedPair := []string{queuedTooLongReply, ":0"}
	f.client.ExpectReplies(slices.Concat([]string{":1", ":0"}, slices.Repeat(refusedPair, firstPairCount-1), []string{"+OK"},
		slices.Repeat(refusedPair, laterPairCount), []string{"+OK"})...)
	f.client.Send(slices.Repeat(alternatingPairs[:2], 2)...)
	f.client.ExpectReplies(":2", ":0", ":3", ":0")
}

func TestRequestWaitsUntilAnEarlierTopicCommandIsDone(t *testing.T) {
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
		f.client.ExpectReplies("...", `"new"`, "$nil")
	}
}

func TestPipelinedWriteFollowsAnEarlierMessageOfItsShard(t *testing.T) {
	const latency = 200 * time.Millisecond
	for name, test := range map[string]struct {
		pairs []string
		// slowdown is added to the latency of the shard far after its first write.
		slowdown time.Duration
	}{"one shard": {alternatingPairs[2:], 0}, "another shard slows down": {alternatingPairs, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			const roundCount = 5
			start, commitTimes := time.Now(), make(chan time.Time, roundCount)
			s := startDelayedServer(t, func(request *kv.Request, _ kv.Response) time.Duration {
				if request.Shard == "near" {
					// The response takes half of latency from the leader.
					commitTimes <- time.Now().Add(latency / 2)
				} else if time.Since(start) >= latency {
					return latency + test.slowdown
				}
				return latency
			})
			client, subscriber := s.dial(""), s.dial("")
			subscriber.Call("SUBSCRIBE", "{near}c")
			start = time.Now()
			client.Send(slices.Repeat(test.pairs, roundCount)...)
			<-commitTimes
			var maxLead time.Duration
			for range roundCount - 1 {
				subscriber.ExpectReplies(`>["message" "{near}c" "m"]`)
				messageTime := time.Now()
				maxLead = max(maxLead, messageTime.Sub(<-commitTimes))
			}
			client.ExpectReplies(slices.Repeat([]string{":..."}, roundCount*len(test.pairs)-1)...)
			if maxLead > 0 {
				t.Errorf("%s: a write committed %v before the earlier message of its shard", name, maxLead)
			}
		})
	}
}

func TestMessagesBehindSlowResubscriptionsAreRefused(t *testing.T) {
	const roundCount = 30
	for text, successReply := range map[string]string{"PUBLISH c m": ":1", "PUBSUB NUMSUB c": `["c" :1]`} {
		synctest.Test(t, func(t *testing.T) {
			s := startDelayedServer(t, func(*kv.Request, kv.Response) time.Duration { return 200 * time.Millisecond })
			client, subscriber := s.dial(""), s.dial("")
			subscriber.Call("SUBSCRIBE", "c")
			start, successCount := time.Now(), 0
			client.Send(slices.Repeat([]string{"GET k", text, "SUBSCRIBE c", "UNSUBSCRIBE c"}, roundCount)...)
			for range roundCount {
				client.ExpectReplies("_nil")
				if reply := client.Receive(); reply.Matches(successReply) {
					successCount++
				} else if !reply.Matches("-UNAVAILABLE...") {
					t.Errorf("%s got %s, expected %s or UNAVAILABLE", text, reply, successReply)
				}
				client.ExpectReplies(`>["subscribe" "c" :1]`, `>["unsubscribe" "c" :0]`)
			}
			if elapsed := time.Since(start); elapsed > server.DefaultDeadline || successCount < 4 {
				t.Errorf("%d of %d %s succeeded in %v, expected at least 4 within the deadline", successCount, roundCount, text, elapsed)
			}
			client.Expect("PUBLISH c last", ":1")
			if successReply == ":1" {
				subscriber.ExpectReplies(slices.Repeat([]string{`>["message" "c" "m"]`}, successCount)...)
			}
			subscriber.ExpectReplies(`>["message" "c" "last"]`)
		})
	}
}

func TestSubscriberCountPrecedesALaterWriteOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDelayedServer(t, func(request *kv.Request, _ kv.Response) time.Duration {
			if request.Write {
				return 230 * time.Millisecond
			}
			return time.Millisecond
		})
		client, subscriber := s.dial(""), s.dial("")
		client.Expect("SET k first", "+OK")
		client.Send("SET k earlier", "PUBSUB NUMSUB c", "SET k later")
		time.Sleep(10 * time.Millisecond)
		value := subscriber.Call("GET", "k")
		subscriber.Call("SUBSCRIBE", "c")
		client.ExpectReplies("+OK")
		count := client.Receive()
		client.ExpectReplies("+OK")
		knownbug.ExpectFailure(t, "journal/bugs/clients/socket_io_streams_adapter_loses_broadcasts.md", func() error {
			if value.Matches(`"later"`) && count.Matches(`["c" :1]`) {
				return fmt.Errorf("NUMSUB got %s, which includes a subscription from after the later SET", count)
			}
			return nil
		})
	})
}
