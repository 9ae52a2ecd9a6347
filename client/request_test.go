package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/testwait"
)

func TestTokenWithMapArguments(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	pairs := map[string]any{"{a}1": "w", "{a}2": "x", "{a}3": "y", "{a}4": "z"}
	withToken := func(token string) context.Context { return client.WithToken(t.Context(), token) }
	for range 50 {
		expectResult(t, c.HSet(withToken("hset"), "{a}hash", pairs), 4)
		expectResult(t, c.HMSet(withToken("hmset"), "{a}hash", pairs), true)
		expectResult(t, c.MSetNX(withToken("msetnx"), pairs), true)
		expectResult(t, c.MSet(withToken("mset"), pairs), "OK")
		expectResult(t, c.XAdd(withToken("xadd"), &redis.XAddArgs{Stream: "{a}stream", MaxLen: 9, Approx: true, ID: "1-*", Values: pairs}), "1-0")
	}
	pairs["{a}1"], pairs["{a}2"] = "x", "w"
	if err := c.HSet(withToken("hset"), "{a}hash", pairs).Err(); !redis.IsExecAbortError(err) {
		t.Errorf("the token with exchanged values returned %v, expected EXECABORT", err)
	}
}

type marshalerFunc func() ([]byte, error)

func (f marshalerFunc) MarshalBinary() ([]byte, error) { return f() }

func TestMarshalingErrorSendsNothing(t *testing.T) {
	c, near, far := startRegions(t, client.Options{RetryTimeout: time.Millisecond})
	ctx, value := t.Context(), marshalerFunc(func() ([]byte, error) { return nil, io.EOF })
	pipeline := c.Pipeline()
	pipeline.Incr(ctx, "{a}k")
	pipeline.Do(ctx, "set", "{b}k", value)
	_, pipelineErr := pipeline.Exec(ctx)
	for _, err := range []error{pipelineErr, c.Set(ctx, "k", value, 0).Err()} {
		if !errors.Is(err, io.EOF) || errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected that of MarshalBinary", err)
		}
	}
	if count := near.requestCount.Load() + far.requestCount.Load(); count > 0 {
		t.Errorf("%d requests were sent", count)
	}
}

func TestRetriesSendTheSameBytes(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{})
	ctx, callCount := t.Context(), 0
	arguments := []any{"append", "k", marshalerFunc(func() ([]byte, error) {
		callCount++
		return []byte(strconv.Itoa(callCount)), nil
	})}
	near.lostReplyCount.Store(1)
	expectResult[any](t, c.Do(ctx, arguments...), int64(1))
	expectResult[any](t, c.Do(ctx, arguments...), int64(2))
	expectResult(t, c.GetSet(ctx, "k", time.Unix(0, 0).UTC()), "12")
	expectResult(t, c.Get(ctx, "k"), "1970-01-01T00:00:00Z")
}

func TestCancellationEndsACommandAndFreesItsConnection(t *testing.T) {
	c, near, far := startRegions(t, client.Options{PoolSize: 1, AttemptTimeout: 4 * time.Minute})
	for expectedClass, run := range map[error]func(context.Context) error{
		client.ErrUnavailable: func(ctx context.Context) error {
			return c.XRead(ctx, &redis.XReadArgs{Streams: []string{"s", "0"}}).Err()
		},
		client.ErrOutcomeUnknown: func(ctx context.Context) error {
			near.isStalled.Store(true)
			defer near.isStalled.Store(false)
			return c.Incr(ctx, "k").Err()
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		requestCount, result := near.requestCount.Load(), make(chan error, 1)
		go func() { result <- run(ctx) }()
		testwait.Until(t, "the node has the request", func() bool { return near.requestCount.Load() > requestCount })
		cancel()
		testwait.Until(t, "the command returns", func() bool { return len(result) > 0 })
		if err := <-result; !errors.Is(err, context.Canceled) || !errors.Is(err, expectedClass) {
			t.Errorf("error is %v, expected context.Canceled and %v", err, expectedClass)
		}
		expectResult(t, c.Exists(t.Context(), "s"), 0)
	}
	if count := far.requestCount.Load(); count > 0 {
		t.Errorf("%d requests reached the far region", count)
	}
}

func TestRefusedRepeatOfATokenHasAnUnknownOutcome(t *testing.T) {
	c, near, far := startRegions(t, client.Options{RetryTimeout: 50 * time.Millisecond})
	ctx := t.Context()
	for _, write := range []func() error{
		func() error { return c.Incr(client.WithToken(ctx, "first"), "k").Err() },
		func() error {
			block := c.TxPipeline()
			block.Do(ctx, "once", "k", "second")
			block.Incr(ctx, "k")
			_, err := block.Exec(ctx)
			return err
		},
	} {
		near.failure.Store(nil)
		far.failure.Store(nil)
		if err := write(); err != nil {
			t.Fatal(err)
		}
		near.failure.Store(&kv.ErrUnavailable)
		far.failure.Store(&kv.ErrUnavailable)
		if err := write(); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("the refused repeat of an applied write returned %v, expected ErrOutcomeUnknown", err)
		}
	}
}

func TestCommandsWithLaterRepliesAreRefused(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{AttemptTimeout: time.Second, RetryTimeout: time.Millisecond})
	for _, name := range []any{"subscribe", "PSUBSCRIBE", "ssubscribe", "unsubscribe", "punsubscribe", "sunsubscribe", "xtail", []byte("subscribe"), new("multi")} {
		if err := c.Do(t.Context(), name, "a", "streams", "b", "0").Err(); err == nil || !strings.Contains(err.Error(), "dedicated connection") {
			t.Errorf("%v returned %v, expected a refusal", name, err)
		}
	}
}

func TestSmallBufferIsAFinalError(t *testing.T) {
	c, near, far := startRegions(t, client.Options{RetryTimeout: time.Second})
	expectResult(t, c.Set(t.Context(), "k", "long value", 0), "OK")
	err := c.GetToBuffer(t.Context(), "k", make([]byte, 4)).Err()
	if count := near.requestCount.Load() + far.requestCount.Load(); err == nil || errors.Is(err, client.ErrUnavailable) || count != 2 {
		t.Errorf("GetToBuffer returned %v after %d attempts, expected a local error after one", err, count-1)
	}
}

func TestReadsAndWritesShareTheConnections(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{PoolSize: 1})
	expectResult(t, c.Incr(t.Context(), "k"), 1)
	if info, err := c.Info(t.Context()).Result(); err != nil || !strings.Contains(info, "connected_clients:1\r") {
		t.Errorf("INFO returned %q, %v, expected one connection", info, err)
	}
}

func TestUnreadableReplyOfAnAppliedBlockHasAnUnknownOutcome(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	block := c.TxPipeline()
	block.Set(t.Context(), "{a}text", "long value", 0)
	block.GetToBuffer(t.Context(), "{a}text", make([]byte, 4))
	increment := block.Incr(t.Context(), "{a}count")
	if _, err := block.Exec(t.Context()); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(increment.Err(), client.ErrOutcomeUnknown) {
		t.Errorf("the block returned %v and its INCR %v, expected ErrOutcomeUnknown", err, increment.Err())
	}
	expectResult(t, c.Get(t.Context(), "{a}count"), "1")
}

func TestFailedConditionWithATokenHasAKnownOutcome(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	ctx := client.WithToken(t.Context(), "token")
	_, err := c.TxPipelined(ctx, func(block redis.Pipeliner) error {
		client.RequireField(ctx, block, "document", "version", 4)
		return block.HSet(ctx, "document", "version", 5).Err()
	})
	if !client.IsConditionFailed(err) || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the block returned %v, expected only a failed condition", err)
	}
}

func TestBlockingPopAwaitsALateReplyOfAWorkingNode(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 2 * time.Second
	c, near, _ := startRegions(t, client.Options{AttemptTimeout: attemptTimeout, RetryTimeout: time.Minute})
	expectResult(t, c.RPush(t.Context(), "jobs", "job"), 1)
	near.isStalled.Store(true)
	defer time.AfterFunc(attemptTimeout+time.Second, func() { near.isStalled.Store(false) }).Stop()
	expectResult[any](t, c.Do(t.Context(), "brpoplpush", "jobs", "active", "0.1"), "job")
}

func TestTypedBlockingPopOutlastsTheReadTimeoutOfGoRedis(t *testing.T) {
	t.Parallel()
	c, near, _ := startRegions(t, client.Options{AttemptTimeout: time.Minute, RetryTimeout: time.Minute})
	expectResult(t, c.RPush(t.Context(), "jobs", "job"), 1)
	near.isStalled.Store(true)
	// go-redis gives this command a read timeout of 11 s.
	defer time.AfterFunc(11500*time.Millisecond, func() { near.isStalled.Store(false) }).Stop()
	expectResult(t, c.BRPopLPush(t.Context(), "jobs", "active", time.Second), "job")
}

func TestRepeatOfAWriteAwaitsALateReplyOfAWorkingNode(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 2 * time.Second
	c, near, far := startRegions(t, client.Options{AttemptTimeout: attemptTimeout, RetryTimeout: time.Minute})
	expectResult(t, c.RPush(t.Context(), "jobs", "job"), 1)
	near.delay.Store(int64(attemptTimeout + time.Second))
	far.delay.Store(int64(attemptTimeout + time.Second))
	expectResult(t, c.LPop(t.Context(), "jobs"), "job")
}

func TestLostResultRestartsTheRetryTimeout(t *testing.T) {
	t.Parallel()
	const retryTimeout = 2 * time.Second
	c, near, far := startRegions(t, client.Options{RetryTimeout: retryTimeout})
	expectResult(t, c.RPush(t.Context(), "jobs", "first", "second"), 2)
	failure := fmt.Errorf("%w: %w", kv.ErrOutcomeUnknown, kv.ErrResultLost)
	for _, node := range []*faultyNode{near, far} {
		node.failure.Store(&failure)
		node.delay.Store(int64(retryTimeout))
	}
	// The second attempt fails before this, and ends after the RetryTimeout of the first.
	defer time.AfterFunc(retryTimeout*5/2, func() { near.failure.Store(nil); far.failure.Store(nil) }).Stop()
	expectResult(t, c.LPop(t.Context(), "jobs"), "first")
}

// slowResultExecutor applies a write with a token at once, and returns its result after delay, or when testEnd is closed.
type slowResultExecutor struct {
	kv.Executor
	delay   time.Duration
	testEnd <-chan struct{}
}

func (e slowResultExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	if !request.HasToken {
		e.Executor.Submit(request, done)
		return
	}
	e.Executor.Submit(request, func(response kv.Response) {
		go func() {
			select {
			case <-time.After(e.delay):
			case <-e.testEnd:
			}
			done(response)
		}()
	})
}

// startSlowWorker returns two clients of a store whose list jobs has one element. The results of worker's writes take delay.
func startSlowWorker(t *testing.T, delay time.Duration, workerOptions client.Options) (producer, worker *client.Client) {
	connectClient := func(store kv.Executor, options client.Options) *client.Client {
		options.Regions = [][]string{{startFaultyNode(t, store, server.Config{Deadline: time.Minute}).address}}
		c, err := client.New(options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	store := kvtest.NewExecutor(command.Machine{})
	producer = connectClient(store, client.Options{AttemptTimeout: time.Minute})
	expectResult(t, producer.RPush(t.Context(), "jobs", "job"), 1)
	return producer, connectClient(slowResultExecutor{store, delay, t.Context().Done()}, workerOptions)
}

func TestRepeatOfAPopAwaitsItsReplyBeyondRetryTimeout(t *testing.T) {
	t.Parallel()
	_, worker := startSlowWorker(t, 7*time.Second, client.Options{AttemptTimeout: 2 * time.Second, RetryTimeout: 4 * time.Second})
	expectResult(t, worker.LPop(t.Context(), "jobs"), "job")
}

func TestPopAwaitsAReplyThatExceedsTheTimeoutOfARepeat(t *testing.T) {
	t.Parallel()
	producer, worker := startSlowWorker(t, 30*time.Second, client.Options{AttemptTimeout: 3 * time.Second, RetryTimeout: time.Second})
	knownbug.ExpectFailure(t, "journal/bugs/commands/once_pop_loses_elements_on_slow_link.md", `removed its element, and failed`, func() error {
		err := worker.LPop(t.Context(), "jobs").Err()
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
		testwait.Until(t, "the pop is applied", func() bool {
			length, lengthErr := producer.LLen(t.Context(), "jobs").Result()
			return lengthErr == nil && length == 0
		})
		return fmt.Errorf("the pop removed its element, and failed: %w", err)
	})
}

func TestRepeatOfAWriteAvoidsDroppedIdleConnections(t *testing.T) {
	t.Parallel()
	node := startFaultyNode(t, kvtest.NewExecutor(command.Machine{}), server.Config{Deadline: time.Minute})
	c, err := client.New(client.Options{Regions: [][]string{{node.address}}, AttemptTimeout: 3 * time.Second, RetryTimeout: 20 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	node.isStalled.Store(true)
	var writers sync.WaitGroup
	for range 2 {
		writers.Go(func() { c.Set(t.Context(), "key", "value", 0) })
	}
	testwait.Until(t, "two connections are in use", func() bool { return node.requestCount.Load() >= 2 })
	node.isStalled.Store(false)
	writers.Wait()
	node.droppedCount.Store(node.acceptedCount.Load())
	expectResult(t, c.Incr(t.Context(), "count"), 1)
}
