package server_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestBlockedReadsCountAgainstMemoryBudget(t *testing.T) {
	const budget, keyCount, keyBytes = 2 << 20, 300, 1000
	for _, shardCount := range []int{1, 2} {
		text := []byte("XREAD BLOCK 0 STREAMS {0}s")
		for index := range keyCount {
			text = fmt.Appendf(text, " {%d}%0*d", index%shardCount, keyBytes, index)
		}
		read, store := string(text)+strings.Repeat(" 0", 1+keyCount), kvtest.NewExecutor(command.Machine{})
		running := servertest.StartServer(t, server.Config{Executor: store, MaxBufferBytes: budget})
		waiting, other := resptest.Dial(t, running.Address), resptest.Dial(t, running.Address)
		waiting.Send(read)
		testwait.Until(t, "the read blocks", func() bool { return store.BlockedCount() == shardCount })
		other.Expect(strings.Replace(read, "BLOCK 0", "BLOCK 1", 1), "-UNAVAILABLE request was not applied: the node's client buffers are full")
		other.Expect("XREAD BLOCK 1 STREAMS small 0", "*nil")
		other.Expect("XADD {0}s 1-0 f v", `"1-0"`)
		waiting.ExpectReplies(`[["{0}s"...`)
		testwait.Until(t, "the budget is free", func() bool { return running.BufferedBytes() == 0 })
		other.Expect(read, `[["{0}s"...`)
	}
}

func TestLargeTailsCountAgainstMemoryBudget(t *testing.T) {
	running := servertest.StartServer(t, server.Config{})
	client := resptest.Dial(t, running.Address)
	client.Expect("XTAIL tag BLOCK 0 STREAMS "+strings.Repeat("k", spec.MaxKeyBytes)+" $", "+OK")
	if byteCount := running.BufferedBytes(); byteCount < spec.MaxKeyBytes {
		t.Errorf("%d bytes are counted, expected at least %d", byteCount, spec.MaxKeyBytes)
	}
}

func TestBlockedReadNoticesDisconnectBehindUnreadInput(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs POLLRDHUP")
	}
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Send("XREAD BLOCK 0 STREAMS s 0", "SET k "+strings.Repeat("v", 2*resp.BaseBufferBytes))
	f.client.Conn.Close()
	testwait.Until(t, "the connection starts", func() bool { return len(f.submissions) > 0 })
	testwait.Until(t, "the connection ends", func() bool {
		if len(f.submissions) > 0 {
			renewal := f.takeSubmission(false)
			renewal.request.BlockFor = 0
			f.execute(renewal)
		}
		return f.server.ConnectionCount() == 0
	})
}

func TestBlockedReadRetriesFailureAtItsTimeout(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Send("XREAD BLOCK 2000 STREAMS s $")
	interrupted := f.takeSubmission(false)
	f.clock.advance(2*time.Second + server.DefaultDeadline)
	interrupted.done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("*nil")
}

// staleExecutor answers each wait after waitDuration with the result from its start, as a paused or lagging replica does.
type staleExecutor struct {
	delayedExecutor
	waitDuration  time.Duration
	isUnavailable atomic.Bool
}

func (e *staleExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	switch {
	case e.isUnavailable.Load():
		done(kv.Response{Err: kv.ErrUnavailable})
	case request.BlockFor > 0:
		immediate := *request
		immediate.BlockFor = 0
		e.Executor.Submit(&immediate, func(response kv.Response) { time.AfterFunc(e.waitDuration, func() { done(response) }) })
	default:
		e.Executor.Submit(request, done)
	}
}

func TestNullReplyNeedsAReadAfterTheTimeout(t *testing.T) {
	const entryReply, nullReply, errorReply = `"1-0"`, "_nil", "-UNAVAILABLE"
	for _, text := range []string{"XREAD BLOCK 1500 STREAMS {a}s $", "XREAD BLOCK 1500 STREAMS {b}s {a}s $ $", "XTAIL tag BLOCK 1500 STREAMS {a}s $"} {
		for name, test := range map[string]struct {
			writtenKey     string
			outageDuration time.Duration
			expectedReply  string
		}{
			"entry":                    {"{a}s", 0, entryReply},
			"no entry":                 {"{a}other", 0, nullReply},
			"entry after an outage":    {"{a}s", 2 * time.Second, entryReply},
			"no entry after an outage": {"{a}other", 2 * time.Second, nullReply},
			"long outage":              {"{a}s", 15 * time.Second, errorReply},
		} {
			t.Run(text+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					executor := &staleExecutor{delayedExecutor: delayedExecutor{Executor: kvtest.NewExecutor(command.Machine{})}, waitDuration: 2 * time.Second}
					s := startServerWithExecutor(t, servertest.NewTopology(""), executor)
					reader, writer := s.dial(""), s.dial("")
					reader.Send(text)
					if strings.HasPrefix(text, "XTAIL") {
						reader.ExpectReplies("+OK")
					}
					time.Sleep(500 * time.Millisecond)
					writer.Expect("XADD "+test.writtenKey+" 1-0 f v", `"1-0"`)
					executor.isUnavailable.Store(true)
					time.Sleep(test.outageDuration)
					executor.isUnavailable.Store(false)
					if reply := reader.Receive().String(); !strings.Contains(reply, test.expectedReply) {
						t.Errorf("the read returned %s, expected %s", reply, test.expectedReply)
					}
					time.Sleep(time.Second) // The other shard's retry delay must end within the bubble.
				})
			})
		}
	}
}

func TestFinalReadContinuesNoWait(t *testing.T) {
	f := newFixture(t)
	f.client.Send("XREAD BLOCK 1000 STREAMS s $")
	firstRead := f.takeSubmission(false)
	f.clock.advance(time.Second)
	f.execute(firstRead)
	finalRead := f.takeSubmission(false)
	if request := finalRead.request; request.BlockFor != 0 || request.WaitID != 0 {
		t.Errorf("the final read has BlockFor %v and WaitID %d, expected 0 for both", request.BlockFor, request.WaitID)
	}
	f.execute(finalRead)
	f.client.ExpectReplies("*nil")
}

func TestRenewalsShareOneWaitID(t *testing.T) {
	for _, text := range []string{"XREAD BLOCK 0 STREAMS s $", "XTAIL tag BLOCK 0 STREAMS s $"} {
		f := newFixture(t)
		f.servesReads.Store(true)
		f.client.Send(text)
		first := f.takeSubmission(false)
		first.request.BlockFor = 0
		f.execute(first)
		if renewal := f.takeSubmission(false); renewal.request.WaitID != first.request.WaitID || first.request.WaitID == 0 {
			t.Errorf("the requests of %s have the WaitIDs %d and %d", text, first.request.WaitID, renewal.request.WaitID)
		}
	}
}

func TestBlockedReadSeesEntryThatIsDeletedDuringAFailover(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Send("XREAD BLOCK 0 STREAMS s $")
	interrupted := f.takeSubmission(false)
	for _, text := range []string{"XADD s 1-0 f v", "XDEL s 1-0", "XADD s 2-0 f v"} {
		f.applyCommand(text)
	}
	interrupted.done(kv.Response{Err: kv.ErrUnavailable})
	knownbug.ExpectFailure(t, "journal/bugs/blocking-reads/blocked_read_misses_deleted_entry.md", `^the read returned \[\["s" \[\["2-0"`, func() error {
		if reply := f.client.Receive(); !reply.Matches(`[["s" [["1-0"...`) {
			return fmt.Errorf("the read returned %s, expected entry 1-0", reply)
		}
		return nil
	})
}

func TestBlockedReadCannotHoldManyWatchedKeys(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{MaxBufferBytes: 2 << 20}).Address)
	for range 6 {
		client.Expect("WATCH"+strings.Repeat(" "+strings.Repeat("k", 1000), 100), "+OK")
	}
	client.Expect("XREAD BLOCK 1 STREAMS s $", "-UNAVAILABLE...")
	client.Expect("XREAD BLOCK 1 STREAMS {a}s {b}s $ $", "-UNAVAILABLE...")
	client.Expect("UNWATCH", "+OK")
	client.Expect("XREAD BLOCK 1 STREAMS s $", "*nil")
}
