package client_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
)

var incrementScript = redis.NewScript("return redis.call('incr', KEYS[1])")

func TestScriptIsAppliedOnceIfOnlyItsFirstNodeKnowsIt(t *testing.T) {
	c, near, far := startRegions(t, client.Options{AttemptTimeout: time.Second, RetryTimeout: time.Minute})
	ctx, keys := t.Context(), []string{"{a}count"}
	expectResult[any](t, incrementScript.Run(client.WithToken(ctx, "first"), c, keys), int64(1))
	expectResult[any](t, incrementScript.Run(client.WithToken(ctx, "first"), c, keys), int64(1))
	near.lostReplyCount.Store(2)
	expectResult[any](t, incrementScript.Run(ctx, c, keys), int64(2))
	expectResult(t, c.Get(ctx, keys[0]), "2")
	if far.requestCount.Load() == 0 {
		t.Error("the fault caused no failover")
	}
}

func TestLoadedScriptRunsAtAnyNode(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{RetryTimeout: time.Minute})
	ctx := t.Context()
	expectResult(t, incrementScript.Load(ctx, c), incrementScript.Hash())
	near.failure.Store(&kv.ErrUnavailable)
	expectResult[any](t, incrementScript.EvalSha(ctx, c, []string{"{a}count"}), int64(1))
	expectResult[any](t, c.Eval(ctx, "return redis.call('incrby', 'untagged', #{1, 2})", nil), int64(2))
}

func TestBlockWithPublishIsRepeatedWithItsToken(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{AttemptTimeout: time.Second, RetryTimeout: time.Minute})
	ctx := t.Context()
	near.lostReplyCount.Store(1)
	block := c.TxPipeline()
	count, published := block.Incr(ctx, "{a}count"), block.Publish(ctx, "{b}news", "x")
	_, _ = block.Exec(ctx)
	expectResult(t, count, 1)
	expectResult(t, published, 0)
}

func TestErrorOfAnAppliedScriptIsItsReply(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{RetryTimeout: time.Second})
	for index, code := range []string{"UNAVAILABLE", "TRYAGAIN", "UNKNOWN", "MOVED", "NOPERM", "NOAUTH", "EXECABORT"} {
		for _, ctx := range []context.Context{t.Context(), client.WithToken(t.Context(), code)} {
			err := c.Eval(ctx, "redis.call('incr', KEYS[1]) return redis.error_reply(ARGV[1])", []string{"count"}, code+" no seat is left").Err()
			if err == nil || err.Error() != code+" no seat is left" {
				t.Errorf("the script returned %v, expected its own error %s", err, code)
			}
		}
		expectResult(t, c.Get(t.Context(), "count"), strconv.Itoa(2*index+2))
	}
}
