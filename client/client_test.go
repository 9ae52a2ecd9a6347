package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/testwait"
)

// startRegions returns a client of two regions with one node each.
func startRegions(t *testing.T, options client.Options) (c *client.Client, near, far *faultyNode) {
	store, config := kvtest.NewExecutor(command.Machine{}), server.Config{CheckPassword: servertest.AcceptPassword("secret"), Deadline: time.Minute}
	near, far = startFaultyNode(t, store, config), startFaultyNode(t, store, config)
	options.Regions, options.Password = [][]string{{near.address}, {far.address}}, "secret"
	if options.AttemptTimeout == 0 {
		options.AttemptTimeout = time.Minute
	}
	c, err := client.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c, near, far
}

func expectResult[Value comparable](t *testing.T, result interface{ Result() (Value, error) }, expected Value) {
	t.Helper()
	if value, err := result.Result(); err != nil || value != expected {
		t.Fatalf("%v returned %v and error %v, expected %v", result, value, err, expected)
	}
}

func TestWriteIsAppliedOnceDespiteFaults(t *testing.T) {
	for name, inject := range map[string]func(near, far *faultyNode){
		"lost replies":    func(near, far *faultyNode) { near.lostReplyCount.Store(2); far.lostReplyCount.Store(2) },
		"unknown outcome": func(near, _ *faultyNode) { near.failure.Store(&kv.ErrOutcomeUnknown) },
		"refusal":         func(near, _ *faultyNode) { near.failure.Store(&kv.ErrUnavailable) },
		"silent node":     func(near, _ *faultyNode) { near.isSilent.Store(true) },
		"stopped node":    func(near, _ *faultyNode) { _ = near.server.Shutdown(context.Background()) },
	} {
		t.Run(name, func(t *testing.T) {
			c, near, far := startRegions(t, client.Options{AttemptTimeout: time.Second, RetryTimeout: time.Minute})
			ctx := t.Context()
			expectResult(t, c.Incr(ctx, "{a}count"), 1)
			inject(near, far)
			expectResult(t, c.Incr(ctx, "{a}count"), 2)
			expectResult(t, c.Get(ctx, "{a}count"), "2")
			if far.requestCount.Load() == 0 {
				t.Error("the fault caused no failover")
			}
		})
	}
}

func TestListCommandsAreAppliedOnceDespiteLostReplies(t *testing.T) {
	c, near, far := startRegions(t, client.Options{RetryTimeout: time.Minute})
	ctx := t.Context()
	loseReplies := func() { near.lostReplyCount.Store(1); far.lostReplyCount.Store(1) }
	loseReplies()
	expectResult(t, c.RPush(ctx, "{a}queue", "x", "y", "z"), 3)
	loseReplies()
	expectResult(t, c.RPopLPush(ctx, "{a}queue", "{a}active"), "z")
	loseReplies()
	popStart := time.Now()
	if err := c.Do(ctx, "blpop", "{a}missing", "0.05").Err(); !errors.Is(err, redis.Nil) || time.Since(popStart) < 50*time.Millisecond {
		t.Fatalf("BLPOP returned error %v after %v, expected null after 50ms", err, time.Since(popStart))
	}
	if key, values, err := c.LMPop(ctx, "left", 1, "{a}missing", "{a}queue").Result(); key != "{a}queue" || len(values) != 1 || values[0] != "x" {
		t.Fatalf("LMPOP returned %q, %q and error %v, expected x from {a}queue", key, values, err)
	}
	expectResult(t, c.LLen(ctx, "{a}queue"), 1)
}

func TestPipelineKeepsItsOrderInEachShard(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	near.lostReplyCount.Store(2)
	pipeline := c.Pipeline()
	first, other, ping := pipeline.Append(ctx, "{a}text", "x"), pipeline.Incr(ctx, "{b}count"), pipeline.Ping(ctx)
	read, second, wrong := pipeline.Get(ctx, "{a}text"), pipeline.Append(ctx, "{a}text", "y"), pipeline.HGet(ctx, "{a}text", "f")
	if _, err := pipeline.Exec(ctx); !redis.HasErrorPrefix(err, "WRONGTYPE") || !errors.Is(err, wrong.Err()) {
		t.Errorf("Exec returned %v, expected the error of HGET", err)
	}
	expectResult(t, first, 1)
	expectResult(t, other, 1)
	expectResult(t, ping, "PONG")
	expectResult(t, read, "x")
	expectResult(t, second, 2)
	expectResult(t, c.Get(ctx, "{a}text"), "xy")
}

func TestErrorClassAfterTheRetryTimeout(t *testing.T) {
	c, near, far := startRegions(t, client.Options{RetryTimeout: 50 * time.Millisecond})
	near.failure.Store(&kv.ErrUnavailable)
	far.failure.Store(&kv.ErrUnavailable)
	if err := c.Incr(t.Context(), "k").Err(); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a refused write returned %v", err)
	}

	c, near, far = startRegions(t, client.Options{RetryTimeout: 50 * time.Millisecond})
	near.failure.Store(&kv.ErrOutcomeUnknown)
	far.failure.Store(&kv.ErrUnavailable)
	ctx := client.WithToken(t.Context(), "order-1")
	if err := c.Incr(ctx, "k").Err(); !errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a write with one ambiguous attempt returned %v", err)
	}
	near.failure.Store(nil)
	far.failure.Store(nil)
	expectResult(t, c.Incr(ctx, "k"), 1)
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	c, _, far := startRegions(t, client.Options{})
	ctx := t.Context()
	_, crossErr := c.TxPipelined(ctx, func(block redis.Pipeliner) error {
		block.Incr(ctx, "{a}k")
		block.Incr(ctx, "{b}k")
		return nil
	})
	for expected, err := range map[string]error{
		"redis: nil":               c.Get(ctx, "missing").Err(),
		"CROSSSLOT":                crossErr,
		"ERR unknown command":      c.PFAdd(ctx, "k", "v").Err(),
		"ERR command is too large": c.Set(ctx, "k", make([]byte, spec.MaxValueBytes+1), 0).Err(),
		"ERR ONCE token of":        c.Incr(client.WithToken(ctx, strings.Repeat("t", 200)), "k").Err(),
		"can't marshal":            c.Set(ctx, "k", struct{}{}, 0).Err(),
		"dedicated connection":     c.Do(ctx, "watch", "k").Err(),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	if count := far.requestCount.Load(); count > 0 {
		t.Errorf("%d requests reached the far region", count)
	}
}

func TestConditions(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	for _, expectsFailure := range []bool{false, true} {
		_, err := c.TxPipelined(ctx, func(block redis.Pipeliner) error {
			client.RequireAbsent(ctx, block, "{a}owner")
			client.RequireFieldAbsent(ctx, block, "{a}members", "ada")
			block.Set(ctx, "{a}owner", "ada", 0)
			return nil
		})
		if client.IsConditionFailed(err) != expectsFailure || (err != nil) != expectsFailure {
			t.Errorf("the block returned %v, expected a failed condition: %t", err, expectsFailure)
		}
	}
}

func TestValueConditions(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	expectResult(t, c.Set(ctx, "{a}version", 7, 0), "OK")
	expectResult(t, c.HSet(ctx, "{a}members", "ada", "admin"), 1)
	for _, test := range []struct {
		version        int
		role           string
		expectsFailure bool
	}{{6, "admin", true}, {7, "guest", true}, {7, "admin", false}} {
		_, err := c.TxPipelined(ctx, func(block redis.Pipeliner) error {
			client.RequireValue(ctx, block, "{a}version", test.version)
			client.RequireField(ctx, block, "{a}members", "ada", test.role)
			block.Incr(ctx, "{a}version")
			return nil
		})
		if client.IsConditionFailed(err) != test.expectsFailure || (err != nil) != test.expectsFailure {
			t.Errorf("the block %+v returned %v", test, err)
		}
	}
	expectResult(t, c.Get(ctx, "{a}version"), "8")
}

func TestClientReturnsToTheNearRegion(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{})
	near.failure.Store(&kv.ErrUnavailable)
	for range 20 {
		expectResult(t, c.Exists(t.Context(), "k"), 0)
	}
	failedCount := near.requestCount.Load()
	if failedCount == 20 {
		t.Error("every command tried the failing node first")
	}
	near.failure.Store(nil)
	testwait.Until(t, "the near node serves again", func() bool {
		expectResult(t, c.Exists(t.Context(), "k"), 0)
		return near.requestCount.Load() > failedCount+10
	})
}

func TestTailStreamAcrossAFailover(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{})
	ctx := t.Context()
	addEntry := func(number int) {
		id := fmt.Sprint(number, "-0")
		expectResult(t, c.XAdd(ctx, &redis.XAddArgs{Stream: "s", ID: id, Values: []any{"f", strings.Repeat("v", 1_000_000)}}), id)
	}
	const backlogCount, entryCount = 10, 14
	for number := 1; number <= backlogCount; number++ {
		addEntry(number)
	}
	receivedCount := 1
	for entry, err := range c.TailStream(ctx, "s", "1-0") {
		if receivedCount++; err != nil || entry.ID != fmt.Sprint(receivedCount, "-0") {
			t.Fatalf("entry %d has id %q and error %v", receivedCount, entry.ID, err)
		}
		if receivedCount == entryCount {
			break
		}
		if receivedCount == backlogCount+1 {
			near.failure.Store(&kv.ErrUnavailable)
		}
		if receivedCount >= backlogCount {
			addEntry(receivedCount + 1)
		}
	}
}

func TestInvalidOptions(t *testing.T) {
	for expected, options := range map[string]client.Options{
		"Regions is empty":          {},
		"Regions[1] has no address": {Regions: [][]string{{"a:1"}, {}}},
		"missing port":              {Regions: [][]string{{"a"}}},
		"RetryTimeout 1h0m0s":       {Regions: [][]string{{"a:1"}}, RetryTimeout: time.Hour},
	} {
		if _, err := client.New(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New returned %v, expected %q", err, expected)
		}
	}
}

func TestPublishIsNotRepeated(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{AttemptTimeout: time.Second})
	near.isSilent.Store(true)
	if err := c.Publish(t.Context(), "news", "m").Err(); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("PUBLISH without a reply returned %v, expected ErrOutcomeUnknown", err)
	}
}
