package client_test

import (
	"bufio"
	"net"
	"sync/atomic"
	"testing"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/testing/testwait"
)

func TestMessagesLeaveAnIsolatedNodeWithinItsRegion(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 2)
	isolated, working := nearNodes[0], nearNodes[1]
	testwait.Receive(t, c.Subscribe(t.Context(), "news").ChannelWithSubscriptions())
	testwait.Receive(t, openClient(t, []string{working.address}).Subscribe(t.Context(), "replies").ChannelWithSubscriptions())
	expectResult(t, c.Publish(t.Context(), "replies", 1), 0)
	isolated.failure.Store(&kv.ErrUnavailable)
	// The test's nodes exchange no messages, so a count shows which node a client uses.
	testwait.Until(t, "the working node has the subscription", func() bool { return working.publishMessage(t, "news") == 1 })
	testwait.Until(t, "the working node gets the messages", func() bool { return c.Publish(t.Context(), "replies", 1).Val() == 1 })
	if count := far.publishMessage(t, "news"); count != 0 {
		t.Errorf("the far region has %d subscribers, expected 0", count)
	}
	isolated.failure.Store(nil)
	testwait.Until(t, "the node gets commands again", func() bool {
		requestCount := working.requestCount.Load() + far.requestCount.Load()
		return c.Exists(t.Context(), "k").Err() == nil && working.requestCount.Load()+far.requestCount.Load() == requestCount
	})
}

func TestSubscriptionLeavesANodeThatRefusesLogins(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var refusalCount atomic.Int32
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go func() {
				defer accepted.Close()
				for lines := bufio.NewScanner(accepted); lines.Scan(); {
					if line := lines.Text(); line != "" && line[0] == '*' {
						refusalCount.Add(1)
						_, _ = accepted.Write([]byte("-TRYAGAIN the node cannot check users\r\n"))
					}
				}
			}()
		}
	}()
	_, _, far := startRestrictedClient(t, "~* &*")
	c, err := client.New(client.Options{Regions: [][]string{{listener.Addr().String()}, {far.address}}, Username: "app", Password: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Subscribe(t.Context(), "news").Channel()
	testwait.Until(t, "the far node has the subscription", func() bool { return far.publishMessage(t, "news") == 1 })
	if refusalCount.Load() == 0 {
		t.Error("the client has not tried the near node")
	}
}

func TestSubscriptionLeavesAnIsolatedRegionAfterTheNearestHasReturned(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	nearNodes[0].isDisconnecting.Store(true)
	testwait.Receive(t, c.Subscribe(t.Context(), "news").ChannelWithSubscriptions())
	nearNodes[0].isDisconnecting.Store(false)
	testwait.Until(t, "the near region serves again", func() bool { return c.ProbeRegions("k") == 0 })
	if count := far.publishMessage(t, "news"); count != 1 {
		t.Fatalf("the far region has %d subscribers, expected 1", count)
	}
	far.failure.Store(&kv.ErrUnavailable)
	testwait.Until(t, "the near node has the subscription", func() bool { return nearNodes[0].publishMessage(t, "news") == 1 })
}

func TestSubscriptionLeavesAFullNode(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	nearNodes[0].isFull.Store(true)
	c.Subscribe(t.Context(), "news").Channel()
	testwait.Until(t, "the far node has the subscription", func() bool { return far.publishMessage(t, "news") == 1 })
}
