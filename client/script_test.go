package client_test

import (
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
