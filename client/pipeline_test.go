package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
)

func TestPipelineRunsAllCommandsOfAShardInOneBlock(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	expectResult(t, c.Set(ctx, "{a}old", 1, 0), "OK")
	requestCount, pipeline := near.requestCount.Load(), c.Pipeline()
	before := pipeline.Scan(ctx, 0, "{a}*", 10)
	pipeline.Del(ctx, "{a}old")
	pipeline.Do(ctx, "set", new("{a}new"), 1)
	after := pipeline.Scan(ctx, 0, "{a}*", 10)
	if _, err := pipeline.Exec(ctx); err != nil || near.requestCount.Load() != requestCount+1 {
		t.Fatalf("the pipeline took %d requests and returned %v, expected one request", near.requestCount.Load()-requestCount, err)
	}
	for expected, scan := range map[string]*redis.ScanCmd{"{a}old": before, "{a}new": after} {
		if keys, _ := scan.Val(); !slices.Equal(keys, []string{expected}) {
			t.Errorf("SCAN returned %q, expected %s", keys, expected)
		}
	}
}

func TestInvalidCommandAbortsTheOthersOfItsShard(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	for _, invalid := range [][]any{{"sadd", "{a}set"}, {"pfadd", "{a}visitors", 1}, {"xread", "count", "x", "streams", "{a}stream", 0}, {"scan", 0, "match", "{a}*", "count"}} {
		pipeline := c.Pipeline()
		pipeline.Do(ctx, invalid...)
		aborted, other, echo := pipeline.Set(ctx, "{a}key", 1, 0), pipeline.Set(ctx, "{b}key", 1, 0), pipeline.Echo(ctx, "{a}text")
		if _, err := pipeline.Exec(ctx); err == nil || !redis.IsExecAbortError(aborted.Err()) {
			t.Errorf("after %q, SET returned %v, expected EXECABORT", invalid, aborted.Err())
		}
		expectResult(t, other, "OK")
		expectResult(t, echo, "{a}text")
	}
}

// refusingExecutor refuses the requests of one shard.
type refusingExecutor struct {
	kv.Executor
	shardName string
}

func (e refusingExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	if request.Shard == e.shardName {
		done(kv.Response{Err: kv.ErrUnavailable})
	} else {
		e.Executor.Submit(request, done)
	}
}

func TestPipelineIsUnavailableOnlyIfNoWriteWasApplied(t *testing.T) {
	node := startFaultyNode(t, refusingExecutor{kvtest.NewExecutor(command.Machine{}), "a"}, server.Config{Deadline: time.Minute})
	c, err := client.New(client.Options{Regions: [][]string{{node.address}}, RetryTimeout: time.Millisecond, AttemptTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for name, isApplied := range map[string]bool{"incr": true, "exists": false} {
		pipeline := c.Pipeline()
		refused := pipeline.Incr(t.Context(), "{a}k")
		pipeline.Do(t.Context(), name, "{b}k")
		_, err := pipeline.Exec(t.Context())
		if !errors.Is(refused.Err(), client.ErrUnavailable) || errors.Is(err, client.ErrUnavailable) == isApplied || errors.Is(err, client.ErrOutcomeUnknown) != isApplied {
			t.Errorf("with %s in another shard, Exec returned %v and the refused command %v", name, err, refused.Err())
		}
	}
}

func TestMissingKeyHidesNoFailedWriteOfPipeline(t *testing.T) {
	node := startFaultyNode(t, refusingExecutor{kvtest.NewExecutor(command.Machine{}), "a"}, server.Config{Deadline: time.Minute})
	c, err := client.New(client.Options{Regions: [][]string{{node.address}}, RetryTimeout: time.Millisecond, AttemptTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, test := range []struct {
		write         []any
		expectedError string
	}{
		{[]any{"incr", "{a}k"}, client.ErrUnavailable.Error()},
		{[]any{"sadd", "{c}set"}, "wrong number of arguments"},
		{[]any{"incrby", "{b}k", "text"}, "not an integer"},
		{[]any{"incr", "{c}k"}, redis.Nil.Error()},
	} {
		pipeline := c.Pipeline()
		read := pipeline.Get(t.Context(), "{b}missing")
		pipeline.Do(t.Context(), test.write...)
		if _, err := pipeline.Exec(t.Context()); err == nil || !strings.Contains(err.Error(), test.expectedError) || !errors.Is(read.Err(), redis.Nil) {
			t.Errorf("with %q, Exec returned %v and GET %v, expected %q and redis.Nil", test.write, err, read.Err(), test.expectedError)
		}
	}
}

func TestScriptWithoutKeysKeepsItsOrderInTheDefaultShard(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	pipeline := c.Pipeline()
	pipeline.Set(ctx, "visits", 10, 0)
	pipeline.Eval(ctx, "return redis.call('incr', ARGV[1])", nil, "visits")
	readOnly, read := pipeline.EvalRO(ctx, "return redis.call('get', ARGV[1])", nil, "visits"), pipeline.Get(ctx, "visits")
	if _, err := pipeline.Exec(ctx); err != nil || near.requestCount.Load() != 1 {
		t.Fatalf("the pipeline took %d requests and returned %v, expected one request", near.requestCount.Load(), err)
	}
	expectResult[any](t, readOnly, "11")
	expectResult(t, read, "11")
}
