package server_test

import (
	"fmt"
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
	expectBlockReply("applied", "5", "-UNAVAILABLE request was not applied: the shard is full (in this attempt: an earlier block...")
}
