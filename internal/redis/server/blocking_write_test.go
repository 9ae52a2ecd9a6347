package server_test

import (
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
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

const commitDelay = 100 * time.Millisecond

// commitExecutor counts writes, and applies each after commitDelay.
type commitExecutor struct {
	*kvtest.Executor
	writeCount atomic.Int64
	// losesResults applies writes and reports an unknown outcome. hasStaleWaits makes blocked reads miss all writes.
	losesResults, hasStaleWaits, refusesReads atomic.Bool
}

func (*commitExecutor) TryRead(*kv.Request, []byte) ([]byte, bool) { return nil, false }

func (e *commitExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	switch {
	case request.Write:
		e.writeCount.Add(1)
		time.AfterFunc(commitDelay, func() {
			e.Executor.Submit(request, func(response kv.Response) {
				if e.losesResults.Load() {
					response = kv.Response{Err: kv.ErrOutcomeUnknown}
				}
				done(response)
			})
		})
	case e.refusesReads.Load():
		done(kv.Response{Err: kv.ErrUnavailable})
	case request.BlockFor > 0 && e.hasStaleWaits.Load():
		result, _ := e.Executor.TryRead(request, nil)
		time.AfterFunc(request.BlockFor, func() { done(kv.Response{Result: result, Empty: true}) })
	default:
		e.Executor.Submit(request, done)
	}
}

func (e *commitExecutor) expectWriteCount(t *testing.T, expected int64) {
	t.Helper()
	if actual := e.writeCount.Swap(0); actual != expected {
		t.Errorf("%d writes were submitted, expected %d", actual, expected)
	}
}

func runWithCommitExecutor(t *testing.T, run func(t *testing.T, s *virtualServer, executor *commitExecutor)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The shared probes must end within the bubble.
		executor := &commitExecutor{Executor: kvtest.NewExecutor(command.Machine{})}
		run(t, startVirtualServer(t, server.Config{Executor: executor}), executor)
	})
}

func TestBlockingWritesWaitWithoutWrites(t *testing.T) {
	for _, test := range []struct{ pop, push, expectedReply string }{
		{"BLPOP b a 0", "RPUSH a x y", `["a" "x"]`},
		{"BRPOP a b 100", "RPUSH b x y", `["b" "y"]`},
		{"BLMPOP 0 2 a b RIGHT COUNT 5", "RPUSH b x y", `["b" ["y" "x"]]`},
		{"BLMOVE a b LEFT RIGHT 0", "RPUSH a x y", `"x"`},
		{"BRPOPLPUSH a b 0", "EVAL return(redis.call('RPUSH','a','x')) 0", `"x"`},
		{"BZPOPMIN a b 0", "ZADD b 1 x 2 y", `["b" "x" ...`},
		{"BZPOPMAX a 0", "ZADD a 1 x 2 y", `["a" "y" ...`},
		{"BZMPOP 0 1 a MAX", "ZADD a 1 x 2 y", `["a" [["y" ...`},
	} {
		t.Run(test.pop, func(t *testing.T) {
			runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
				consumer, producer := s.dial(""), s.dial("")
				consumer.Send(test.pop, "PING")
				time.Sleep(20 * time.Second)
				executor.expectWriteCount(t, 0)
				producer.Expect(test.push, ":...")
				start := time.Now()
				consumer.ExpectReplies(test.expectedReply, "+PONG")
				if time.Since(start) != commitDelay {
					t.Errorf("the reply took %v after the push, expected %v", time.Since(start), commitDelay)
				}
				executor.expectWriteCount(t, 2)
			})
		})
	}
}

func TestPushReleasesOneWaiterPerElementInOrder(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
		consumers := make([]*resptest.Client, 20)
		for index := range consumers {
			consumers[index] = s.dial("")
			consumers[index].Send([]string{"BLPOP a b 0", "BLPOP b a 0"}[index%2])
			synctest.Wait()
		}
		if count := executor.BlockedCount(); count != 1 {
			t.Errorf("%d reads are blocked, expected 1", count)
		}
		for index, producer := 0, s.dial(""); index < len(consumers); index += 2 {
			producer.Expect("RPUSH a x y", ":2")
			replies := []string{consumers[index].Receive().String(), consumers[index+1].Receive().String()}
			slices.Sort(replies)
			if !slices.Equal(replies, []string{`["a" "x"]`, `["a" "y"]`}) {
				t.Errorf("waiters %d and %d got %v, expected x and y", index, index+1, replies)
			}
			executor.expectWriteCount(t, 3)
		}
	})
}

func TestPopInFlightAtTheTimeoutReturnsItsOutcome(t *testing.T) {
	for losesResult, expectedReply := range map[bool]string{false: `["a" "x"]`, true: "-UNKNOWN ..."} {
		runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
			consumer := s.dial("")
			consumer.Send("BLPOP a 0.15")
			s.dial("").Expect("RPUSH a x y", ":2")
			executor.losesResults.Store(losesResult)
			consumer.ExpectReplies(expectedReply)
			s.dial("").Expect("LRANGE a 0 -1", `["y"]`)
			executor.expectWriteCount(t, 2)
		})
	}
}

func TestWaiterThatFindsNoElementWaitsAgain(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
		consumer, producer, competitor := s.dial(""), s.dial(""), s.dial("")
		consumer.Send("BLMOVE a b LEFT LEFT 0")
		producer.Send("RPUSH a x")
		time.Sleep(commitDelay / 2)
		competitor.Send("LPOP a")
		producer.ExpectReplies(":1")
		competitor.ExpectReplies(`"x"`)
		time.Sleep(10 * time.Second)
		executor.expectWriteCount(t, 3)
		producer.Expect("RPUSH a y", ":1")
		consumer.ExpectReplies(`"y"`)
	})
}

func TestPollingAfterABacklogCausesOneEmptyWrite(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
		client := s.dial("")
		client.Send("RPUSH a x", "BRPOP a 1")
		client.ExpectReplies(":1", `["a" "x"]`)
		for range 10 {
			client.Expect("BRPOP a 1", "_nil")
		}
		executor.expectWriteCount(t, 3)
	})
}

func TestBlockedPopReadsAgainAtItsTimeout(t *testing.T) {
	runWithCommitExecutor(t, func(_ *testing.T, s *virtualServer, executor *commitExecutor) {
		executor.hasStaleWaits.Store(true)
		consumer := s.dial("")
		consumer.Send("BLPOP a 1")
		s.dial("").Expect("RPUSH a x", ":1")
		consumer.ExpectReplies(`["a" "x"]`)
	})
}

func TestBlockedPopOutlastsOnlyAShortOutage(t *testing.T) {
	for duration, expectedReplies := range map[time.Duration][]string{3 * time.Second: {`["a" "x"]`, ":0"}, 10 * time.Second: {"-UNAVAILABLE ...", ":1"}} {
		runWithCommitExecutor(t, func(_ *testing.T, s *virtualServer, executor *commitExecutor) {
			consumer := s.dial("")
			consumer.Send("BLPOP a 0")
			synctest.Wait()
			executor.refusesReads.Store(true)
			time.Sleep(duration)
			executor.refusesReads.Store(false)
			s.dial("").Expect("RPUSH a x", ":1")
			consumer.ExpectReplies(expectedReplies[0])
			consumer.Expect("LLEN a", expectedReplies[1])
		})
	}
}

func TestDisconnectedWaiterTakesNoElement(t *testing.T) {
	store := kvtest.NewExecutor(command.Machine{})
	running := servertest.StartServer(t, server.Config{Executor: store})
	consumer, producer := resptest.Dial(t, running.Address), resptest.Dial(t, running.Address)
	consumer.Send("BLPOP a 0")
	testwait.Until(t, "the pop blocks", func() bool { return store.BlockedCount() == 1 })
	consumer.Conn.Close()
	producer.Expect("RPUSH a x", ":1")
	testwait.Until(t, "the connection ends", func() bool { return running.ConnectionCount() == 1 })
	producer.Expect("LLEN a", ":1")
}

func TestPipelinedPopOfDisconnectedWaiterTakesNoElement(t *testing.T) {
	running := servertest.StartServer(t, server.Config{Executor: kvtest.NewExecutor(command.Machine{})})
	consumer, producer := resptest.Dial(t, running.Address), resptest.Dial(t, running.Address)
	producer.Expect("RPUSH a x", ":1")
	consumer.Expect("PING", "+PONG")
	consumer.Send("BLPOP empty 0.9", "BLPOP a 0")
	consumer.Conn.Close()
	testwait.Until(t, "the connection ends", func() bool { return running.ConnectionCount() == 1 })
	producer.Expect("LLEN a", ":1")
}

func TestBlockedGroupReadsShareEntries(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
		first, second, producer := s.dial(""), s.dial(""), s.dial("")
		producer.Expect("XGROUP CREATE s g $ MKSTREAM", "+OK")
		for range 5 {
			first.Expect("XREADGROUP GROUP g first BLOCK 500 STREAMS s >", "_nil")
		}
		first.Send("XREADGROUP GROUP g first COUNT 1 BLOCK 0 STREAMS s >")
		second.Send("XREADGROUP GROUP g second COUNT 1 BLOCK 0 STREAMS s >")
		time.Sleep(20 * time.Second)
		executor.expectWriteCount(t, 3) // They create the group and both consumers.
		producer.Expect("XADD s 1 f v", `"1-0"`)
		first.ExpectReplies(`{"s" [["1-0"...`)
		executor.expectWriteCount(t, 2)
		producer.Expect("XGROUP DESTROY s g", ":1")
		second.ExpectReplies("-NOGROUP ...")
	})
}
