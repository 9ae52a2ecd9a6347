package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

// startRestrictedClient returns a client of two regions, whose user has rules.
func startRestrictedClient(t *testing.T, rules string) (c *client.Client, near, far *faultyNode) {
	store, config := kvtest.NewExecutor(command.Machine{}), server.Config{Users: new(servertest.UserStore), Deadline: time.Minute}
	nearConfig := config
	var nearNode atomic.Pointer[faultyNode]
	nearConfig.IsIsolated = func() bool { return nearNode.Load().failure.Load() != nil }
	near, far = startFaultyNode(t, store, nearConfig), startFaultyNode(t, store, config)
	nearNode.Store(near)
	resptest.Dial(t, near.server.Address).Expect("ACL SETUSER app on >secret +@all -@admin "+rules, "+OK")
	c, err := client.New(client.Options{Regions: [][]string{{near.address}, {far.address}}, Username: "app", Password: "secret", AttemptTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c, near, far
}

func TestBlockMayStartWithAReadOnlyKey(t *testing.T) {
	t.Parallel()
	c, _, _ := startRestrictedClient(t, "%R~{a}rules ~{a}document")
	block := c.TxPipeline()
	block.Exists(t.Context(), "{a}rules")
	write := block.Set(t.Context(), "{a}document", "text", 0)
	_, _ = block.Exec(t.Context())
	expectResult(t, write, "OK")
}

func TestForbiddenTailEndsNoOtherTail(t *testing.T) {
	t.Parallel()
	c, near, _ := startRestrictedClient(t, "~{a}*")
	errs := make(chan error, 1)
	readFirstEntry := func(key string) {
		for _, err := range c.TailStream(t.Context(), key, "1-0") {
			errs <- err
			return
		}
	}
	go readFirstEntry("{a}events")
	testwait.Until(t, "the permitted tail waits", func() bool { return near.requestCount.Load() > 0 })
	go readFirstEntry("{b}events")
	if err := testwait.Receive(t, errs); !redis.HasErrorPrefix(err, "NOPERM") {
		t.Fatalf("the forbidden tail returned %v, expected NOPERM", err)
	}
	expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "{a}events", ID: "2-0", Values: []string{"f", "v"}}), "2-0")
	if err := testwait.Receive(t, errs); err != nil {
		t.Errorf("the permitted tail returned %v, expected its entry", err)
	}
}

func TestForbiddenChannelEndsNoOtherSubscriptionAtAFailover(t *testing.T) {
	t.Parallel()
	c, near, far := startRestrictedClient(t, "~* &{a}*")
	subscription := c.Subscribe(t.Context(), "{a}typing")
	testwait.Receive(t, subscription.ChannelWithSubscriptions())
	if err := subscription.Subscribe(t.Context(), "{b}typing"); err != nil {
		t.Fatal(err)
	}
	_ = near.server.Shutdown(context.Background())
	testwait.Until(t, "the far node has the permitted channel", func() bool { return far.publishMessage(t, "{a}typing") == 1 })
}

func TestSubscriptionOfRestrictedUserLeavesAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	expectSubscriptionToLeaveIsolatedRegion(t, "~{a}* &{a}*")
}

func TestSubscriptionOfUserWithoutTimeLeavesAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	expectSubscriptionToLeaveIsolatedRegion(t, "&{a}* -time")
}

func expectSubscriptionToLeaveIsolatedRegion(t *testing.T, rules string) {
	c, near, far := startRestrictedClient(t, rules)
	testwait.Receive(t, c.Subscribe(t.Context(), "{a}typing").ChannelWithSubscriptions())
	near.failure.Store(&kv.ErrUnavailable)
	testwait.Until(t, "the far node has the channel", func() bool { return far.publishMessage(t, "{a}typing") == 1 })
}

func TestChangeOfAUserWithoutAReplyIsUnknownAndNotRepeated(t *testing.T) {
	t.Parallel()
	store, config := kvtest.NewExecutor(command.Machine{}), server.Config{Users: new(servertest.UserStore), Deadline: time.Minute}
	// The nodes have separate users, so that a repeat shows.
	near, far := startFaultyNode(t, store, config), startFaultyNode(t, store, server.Config{Users: new(servertest.UserStore)})
	for _, words := range [][]any{{"acl", "SETUSER", "app", "on"}, {"acl", "deluser", "app"}} {
		c := openClient(t, []string{near.address}, []string{far.address})
		near.isDisconnecting.Store(false)
		expectResult(t, c.Ping(t.Context()), "PONG")
		near.isDisconnecting.Store(true)
		if err := c.Do(t.Context(), words...).Err(); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("%q returned %v, expected ErrOutcomeUnknown", words, err)
		}
	}
	resptest.Dial(t, far.server.Address).Expect("ACL USERS", `["default"]`)
}
