package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

// startLargeRegion returns a client that knows nodeCount nodes in its near region, and one in its far region.
func startLargeRegion(t *testing.T, nodeCount int) (c *client.Client, nearNodes []*faultyNode, far *faultyNode) {
	store := kvtest.NewExecutor(command.Machine{})
	var addresses []string
	for index := range nodeCount {
		nearNodes = append(nearNodes, startFaultyNode(t, store, server.Config{Deadline: time.Minute}))
		addresses = append(addresses, nearNodes[index].address)
	}
	far = startFaultyNode(t, store, server.Config{Deadline: time.Minute})
	return openClient(t, addresses, []string{far.address}), nearNodes, far
}

func openClient(t *testing.T, regions ...[]string) *client.Client {
	c, err := client.New(client.Options{Regions: regions, AttemptTimeout: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func (n *faultyNode) publishMessage(t *testing.T, channel string) (receiverCount int64) {
	publisher := redis.NewClient(&redis.Options{Addr: n.server.Address})
	defer publisher.Close()
	return publisher.Publish(t.Context(), channel, "message").Val()
}

func TestClientLeavesALargeRegionAndReturns(t *testing.T) {
	for _, isSilent := range []bool{true, false} {
		t.Run(fmt.Sprint("silent=", isSilent), func(t *testing.T) {
			t.Parallel()
			c, nearNodes, far := startLargeRegion(t, 60)
			setFailed := func(isFailed bool) {
				for _, near := range nearNodes {
					near.isSilent.Store(isFailed && isSilent)
					near.isDisconnecting.Store(isFailed && !isSilent)
				}
			}
			setFailed(true)
			expectResult(t, c.Incr(t.Context(), "k"), 1)
			setFailed(false)
			testwait.Until(t, "the near region serves again", func() bool {
				requestCount := far.requestCount.Load()
				expectResult(t, c.Get(t.Context(), "k"), "1")
				return far.requestCount.Load() == requestCount
			})
		})
	}
}

func TestCommandsWithShortContextsLeaveASilentRegion(t *testing.T) {
	t.Parallel()
	c, nearNodes, _ := startLargeRegion(t, 60)
	for _, near := range nearNodes {
		near.isSilent.Store(true)
	}
	testwait.Until(t, "a read succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		return c.Exists(ctx, "k").Err() == nil
	})
}

func TestClientFailsOverToADiscoveredNode(t *testing.T) {
	t.Parallel()
	_, nodes, other := startLargeRegion(t, 1)
	configured, lastSlot := nodes[0], uint16(topology.SlotCount-1)
	configured.server.AssignRanges(
		topology.SlotRange{Last: lastSlot - 1, Node: topology.Node{ID: configured.server.Self().ID, ClientAddress: configured.address}},
		topology.SlotRange{First: lastSlot, Last: lastSlot, Node: topology.Node{ID: other.server.Self().ID, ClientAddress: other.address}})
	c := openClient(t, []string{configured.address})
	expectResult(t, c.Incr(t.Context(), "k"), 1)
	testwait.Until(t, "the client has received the slot map", configured.hasSentSlotMap.Load)
	configured.isDisconnecting.Store(true)
	expectResult(t, c.Incr(t.Context(), "k"), 2)
}

func TestBlockedReadLeavesOnlyASilentNode(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	results := make(chan error, 1)
	go func() { results <- c.XRead(t.Context(), &redis.XReadArgs{Streams: []string{"s", "0"}}).Err() }()
	if err := c.XRead(t.Context(), &redis.XReadArgs{Streams: []string{"s", "$"}, Block: 5 * time.Second}).Err(); !errors.Is(err, redis.Nil) {
		t.Errorf("a read at a responsive node returned %v, expected redis.Nil", err)
	}
	nearNodes[0].isSilent.Store(true)
	expectResult(t, openClient(t, []string{far.address}).XAdd(t.Context(), &redis.XAddArgs{Stream: "s", ID: "1-0", Values: []any{"f", "v"}}), "1-0")
	if err := testwait.Receive(t, results); err != nil {
		t.Error(err)
	}
}

func TestSubscriptionLeavesASilentRegion(t *testing.T) {
	for _, receiveTimeout := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(receiveTimeout.String(), func(t *testing.T) {
			t.Parallel()
			c, nearNodes, far := startLargeRegion(t, 60)
			subscription := c.Subscribe(t.Context(), "news")
			for _, near := range nearNodes {
				near.isSilent.Store(true)
			}
			go func() {
				for t.Context().Err() == nil {
					_, _ = subscription.ReceiveTimeout(t.Context(), receiveTimeout) // It returns timeouts and the gap.
				}
			}()
			testwait.Until(t, "the far node has the subscription", func() bool { return far.publishMessage(t, "news") == 1 })
		})
	}
}

func TestSubscriptionReportsAGapOutsideReceive(t *testing.T) {
	t.Parallel()
	c, nearNodes, _ := startLargeRegion(t, 1)
	subscription := c.Subscribe(t.Context(), "news")
	if _, err := subscription.Receive(t.Context()); err != nil {
		t.Fatal(err)
	}
	_ = nearNodes[0].server.Shutdown(context.Background())
	for range 10 {
		_ = subscription.Ping(t.Context()) // Like the client's own pings, it can meet the closed connection.
		time.Sleep(50 * time.Millisecond)
	}
	for event, err := subscription.Receive(t.Context()); err == nil; event, err = subscription.Receive(t.Context()) {
		if _, isPong := event.(*redis.Pong); !isPong {
			t.Fatalf("received %v, expected an error first", event)
		}
	}
}

func TestFailoverKeepsEveryValidSubscription(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	ctx := t.Context()
	subscription := c.PSubscribe(ctx, "{a}*")
	messages := subscription.Channel()
	errs := []error{subscription.PSubscribe(ctx, "{*}refused")}
	// Together these names exceed the limit of a command.
	for index := range 5000 {
		errs = append(errs, subscription.Subscribe(ctx, fmt.Sprintf("{a}%01000d", index)))
	}
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	_ = nearNodes[0].server.Shutdown(context.Background())
	testwait.Until(t, "the far node has the pattern and a channel", func() bool { return far.publishMessage(t, fmt.Sprintf("{a}%01000d", 7)) == 2 })
	if message := testwait.Receive(t, messages); message.Payload != "message" {
		t.Errorf("received %v, expected the published message", message)
	}
}

func TestCommandsWithShortContextsLeaveAnIsolatedRegionAndReturn(t *testing.T) {
	t.Parallel()
	store := kvtest.NewExecutor(command.Machine{})
	isolated := &isolatedExecutor{Executor: store}
	near, far := startFaultyNode(t, isolated, server.Config{Deadline: time.Minute}), startFaultyNode(t, store, server.Config{Deadline: time.Minute})
	c := openClient(t, []string{near.address}, []string{far.address})
	isolated.isIsolated.Store(true)
	testwait.Until(t, "a write succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), isolatedRefusalDelay/4)
		defer cancel()
		return c.Set(ctx, "k", 1, 0).Err() == nil
	})
	isolated.isIsolated.Store(false)
	testwait.Until(t, "the near region serves again", func() bool {
		requestCount := far.requestCount.Load()
		expectResult(t, c.Get(t.Context(), "k"), "1")
		return far.requestCount.Load() == requestCount
	})
}

const isolatedRefusalDelay = time.Second

// isolatedExecutor refuses each request after isolatedRefusalDelay, while isIsolated is set.
type isolatedExecutor struct {
	kv.Executor
	isIsolated atomic.Bool
}

func (e *isolatedExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	if e.isIsolated.Load() {
		time.AfterFunc(isolatedRefusalDelay, func() { done(kv.Response{Err: kv.ErrUnavailable}) })
	} else {
		e.Executor.Submit(request, done)
	}
}

func TestPublisherWaitsBeforeItUsesAnotherNode(t *testing.T) {
	t.Parallel()
	c, nearNodes, _ := startLargeRegion(t, 1)
	start := time.Now()
	expectResult(t, c.Publish(t.Context(), "news", 1), 0)
	nearNodes[0].isDisconnecting.Store(true)
	expectResult(t, c.Exists(t.Context(), "k"), 0)
	expectResult(t, c.Publish(t.Context(), "news", 2), 0)
	if elapsed := time.Since(start); elapsed < time.Second {
		t.Errorf("two nodes accepted messages within %v, expected at least 1s", elapsed)
	}
}

func TestPublisherFollowsWritesOutOfAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	if _, err := openClient(t, []string{far.address}).Subscribe(t.Context(), "news").Receive(t.Context()); err != nil {
		t.Fatal(err)
	}
	nearNodes[0].failure.Store(&kv.ErrUnavailable)
	testwait.Until(t, "a message reaches the far region", func() bool {
		expectResult(t, c.Set(t.Context(), "k", 1, 0), "OK")
		return c.Publish(t.Context(), "news", 1).Val() == 1
	})
}

func TestUnavailableShardSendsNoCommandBackToAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	store := refusingExecutor{kvtest.NewExecutor(command.Machine{}), "down"}
	near, far := startFaultyNode(t, store, server.Config{Deadline: time.Minute}), startFaultyNode(t, store, server.Config{Deadline: time.Minute})
	c := openClient(t, []string{near.address}, []string{far.address})
	near.failure.Store(&kv.ErrUnavailable)
	for _, key := range []string{"{up}k", "{down}k"} {
		if index := c.ProbeRegions(key); index != 1 {
			t.Errorf("after a probe of %s, routes start at region %d, expected 1", key, index)
		}
	}
}

func TestProbeStaysInARegionWhoseFirstNodeIsDown(t *testing.T) {
	t.Parallel()
	c, nearNodes, _ := startLargeRegion(t, 2)
	nearNodes[0].isDisconnecting.Store(true)
	if index := c.ProbeRegions("k"); index != 0 {
		t.Errorf("routes start at region %d, expected 0", index)
	}
}

func TestSubscriptionLeavesAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	events := c.Subscribe(t.Context(), "news").ChannelWithSubscriptions()
	testwait.Receive(t, events)
	nearNodes[0].failure.Store(&kv.ErrUnavailable)
	if event, ok := testwait.Receive(t, events).(*redis.Subscription); !ok {
		t.Fatalf("received %v, expected a new confirmation", event)
	}
	if count := far.publishMessage(t, "news"); count != 1 {
		t.Errorf("the far region has %d subscribers, expected 1", count)
	}
}
