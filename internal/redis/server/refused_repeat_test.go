package server_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

// refusingExecutor refuses requests before they reach its shards.
type refusingExecutor struct {
	*kvtest.Executor
	refusesWrites, refusesReads atomic.Bool
}

func (e *refusingExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	if request.Write && e.refusesWrites.Load() || e.refusesReads.Load() {
		done(kv.Response{Err: fmt.Errorf("%w: the shard is full", kv.ErrUnavailable)})
	} else {
		e.Executor.Submit(request, done)
	}
}

func TestRefusedRepeatOfABlockGetsItsStoredReply(t *testing.T) {
	executor := &refusingExecutor{Executor: kvtest.NewExecutor(command.Machine{})}
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Executor: executor}).Address)
	expectBlockReply := func(token, increment, expected string) {
		t.Helper()
		client.Send("WATCH {a}watched", "MULTI", "ONCE {a}count "+token, "INCRBY {a}count "+increment, "EXEC")
		client.ExpectReplies("+OK", "+OK", "+QUEUED", "+QUEUED", expected)
	}
	expectBlockReply("applied", "5", "[+OK :5]")
	executor.refusesWrites.Store(true)
	expectBlockReply("applied", "5", "[+OK :5]")
	expectBlockReply("applied", "6", "-EXECABORT ONCE token...")
	expectBlockReply("new", "5", "-UNAVAILABLE request was not applied: the shard is full")
	client.Expect("GET {a}count", `"5"`)

	executor.refusesReads.Store(true)
	expectBlockReply("applied", "5", refusedAttemptPrefix+"the shard is full")
}

const refusedAttemptPrefix = "-UNKNOWN this attempt was refused, but an earlier block with its ONCE token may have been applied: "

func TestShedRepeatOfABlockIsNeverReportedAsNotApplied(t *testing.T) {
	f := newFixture(t)
	sendBlock := func(token string, valueBytes int) {
		f.client.Send("MULTI", "ONCE {hot}k "+token, "SET {hot}k "+strings.Repeat("v", valueBytes), "EXEC")
	}
	expectReply := func(expected string) {
		t.Helper()
		f.client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", expected)
	}
	sendBlock("applied", 10_000)
	f.execute(f.takeSubmission(true))
	expectReply("[+OK +OK]")
	inFlight := f.fillAdmission()
	defer f.execute(inFlight...)

	sendBlock("applied", 10_000)
	f.execute(f.takeSubmission(false))
	f.execute(f.takeSubmission(false))
	expectReply("[+OK +OK]")

	sendBlock("new", 10_000)
	f.execute(f.takeSubmission(false))
	expectReply("-UNAVAILABLE request was not applied: the node is overloaded")

	sendBlock("applied", 10_000)
	f.takeSubmission(false).done(kv.Response{Err: kv.ErrUnavailable})
	expectReply(refusedAttemptPrefix + "the node is overloaded")
}

func TestShedCommandOfABlockWithATokenIsNeverReportedAsNotApplied(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{MaxBufferBytes: 100_000}).Address)
	client.Send("MULTI", "ONCE k token", "SET k "+strings.Repeat("v", 200_000), "EXEC")
	refusal := refusedAttemptPrefix + "the node's client buffers are full"
	client.ExpectReplies("+OK", "+QUEUED", refusal, refusal)
	client.Send("MULTI", "SET k "+strings.Repeat("v", 200_000), "EXEC")
	client.ExpectReplies("+OK", "-UNAVAILABLE request was not applied...", "-EXECABORT...")
}
