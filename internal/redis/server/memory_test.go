package server_test

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestRefusedReplyStopsOnlyTheReadsOfItsPipeline(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{MaxBufferBytes: 1 << 20}).Address)
	client.Expect("SETRANGE large 899999 x", ":900000")
	client.Send("GET large", "STRLEN large")
	client.ExpectReplies("-UNAVAILABLE...", "-UNAVAILABLE...")
	client.Expect("GET large", `"\x00...`)
}

// suspendingExecutor suspends each call of TryRead after its result is built, until resume is closed. It refuses submitted requests.
type suspendingExecutor struct {
	isLarge                        bool
	resume                         chan struct{}
	suspendedCount, submittedCount atomic.Int32
}

func (e *suspendingExecutor) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	if e.isLarge && !request.Limiter.AdmitLargeRead() {
		return buffer, false
	}
	e.suspendedCount.Add(1)
	<-e.resume
	return resp.AppendOK(buffer), true
}

func (e *suspendingExecutor) Submit(_ *kv.Request, done func(kv.Response)) {
	e.submittedCount.Add(1)
	done(kv.Response{Err: kv.ErrUnavailable})
}

func TestSuspendedReadsHoldABoundedNumberOfResults(t *testing.T) {
	const connectionCount = 90
	commands := []string{"GET k", "XREAD BLOCK 1 STREAMS k 0", "XTAIL tag BLOCK 1 STREAMS k 0"}
	for isLarge, expectedCount := range map[bool]int32{false: 64, true: 4} {
		executor := &suspendingExecutor{isLarge: isLarge, resume: make(chan struct{})}
		address := servertest.StartServer(t, server.Config{Executor: executor, Deadline: time.Hour}).Address
		for index := range connectionCount {
			resptest.Dial(t, address).Send(commands[index%len(commands)])
		}
		testwait.Until(t, "every read is suspended or submitted", func() bool {
			return executor.suspendedCount.Load()+executor.submittedCount.Load() == connectionCount
		})
		if count := executor.suspendedCount.Load(); count != expectedCount {
			t.Errorf("%d reads run at once with isLarge %t, expected %d", count, isLarge, expectedCount)
		}
		close(executor.resume)
	}
}

func TestResultsAreCountedOrDroppedWithinTheirCallback(t *testing.T) {
	const budget, readCount = 1 << 20, 200
	for _, valueBytes := range []int{10_000, 100_000} {
		executor := &manualExecutor{t: t, submissions: make(chan submission, 1+readCount)}
		running := servertest.StartServer(t, server.Config{Executor: executor, MaxBufferBytes: budget, Deadline: time.Hour})
		client := resptest.Dial(t, running.Address)
		var reads []submission
		for shard := range 1 + readCount {
			client.Send(fmt.Sprintf("GET {%d}", shard))
			reads = append(reads, executor.takeSubmission(false))
		}
		// The first read stays unanswered, so no reply is written.
		initialBytes := running.BufferedBytes()
		for _, read := range reads[1:] {
			read.done(kv.Response{Result: resp.AppendBulk(nil, strings.Repeat("v", valueBytes))})
			if byteCount := running.BufferedBytes(); byteCount < initialBytes+int64(valueBytes) || byteCount > budget+readCount*100 {
				t.Errorf("%d bytes are buffered, expected a result of %d and at most the budget and the errors", byteCount, valueBytes)
			}
		}
		reads[0].done(kv.Response{Result: resp.AppendOK(nil)})
		client.ExpectReplies("+OK", `"v...`)
		for range readCount - 2 {
			client.Receive()
		}
		client.ExpectReplies("-UNAVAILABLE...")
	}
}

func TestConnectionThatStallsInALargeBlockIsClosed(t *testing.T) {
	for commandCount, isKept := range map[int]bool{1: true, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			connection := dialVirtualServer(t, server.Config{})
			if _, err := io.WriteString(connection, "MULTI\n"+strings.Repeat("SET k "+strings.Repeat("v", 1000)+"\n", commandCount)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(31 * time.Second)
			if _, err := io.WriteString(connection, "DISCARD\n"); (err == nil) != isKept {
				t.Errorf("the write after a block of %d commands returned %v, expected success: %t", commandCount, err, isKept)
			}
		})
	}
}
