package server_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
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
	client.Expect("XTAIL tag BLOCK 0 STREAMS "+strings.Repeat("k", command.MaxKeyBytes)+" $", "+OK")
	if byteCount := running.BufferedBytes(); byteCount < command.MaxKeyBytes {
		t.Errorf("%d bytes are counted, expected at least %d", byteCount, command.MaxKeyBytes)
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
	knownbug.ExpectFailure(t, "journal/bug-R7.md", func() error {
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
