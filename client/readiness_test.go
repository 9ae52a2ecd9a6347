package client_test

import (
	"fmt"
	"testing"

	"sunkv/client"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

// isServedBy sends a read of key, and reports whether expected has received it.
func isServedBy(t *testing.T, c *client.Client, key string, expected *faultyNode) bool {
	requestCount := expected.requestCount.Load()
	expectResult(t, c.Exists(t.Context(), key), 0)
	return expected.requestCount.Load() > requestCount
}

// expectServedBy reads key until probed has answered two more HELLO commands. expected must receive each read.
func expectServedBy(t *testing.T, c *client.Client, key string, expected, probed *faultyNode) {
	t.Helper()
	helloCount := probed.helloCount.Load()
	testwait.Until(t, "the client has sent two probes", func() bool {
		if !isServedBy(t, c, key, expected) {
			t.Fatalf("a read of %s did not reach node %s", key, expected.address)
		}
		return probed.helloCount.Load() > helloCount+2
	})
}

func TestClientReturnsOnlyToAReadyNode(t *testing.T) {
	for name, start := range map[string]func(t *testing.T) (c *client.Client, near, far *faultyNode){
		"default user": func(t *testing.T) (*client.Client, *faultyNode, *faultyNode) {
			return startRegions(t, client.Options{})
		},
		"restricted user": func(t *testing.T) (*client.Client, *faultyNode, *faultyNode) {
			return startRestrictedClient(t, "-@all +exists ~*")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, near, far := start(t)
			near.isDisconnecting.Store(true)
			if !isServedBy(t, c, "k", far) {
				t.Fatal("the fault caused no failover")
			}
			near.isUnready.Store(true)
			near.isDisconnecting.Store(false)
			// The suspicion alone would also keep reads from the node.
			c.SuspectAllNodes()
			expectServedBy(t, c, "k", far, near)
			near.isUnready.Store(false)
			testwait.Until(t, "the near region serves again", func() bool { return isServedBy(t, c, "k", near) })
		})
	}
}

func TestNewClientLeavesAnUnreadyNode(t *testing.T) {
	t.Parallel()
	c, near, far := startRegions(t, client.Options{})
	near.isUnready.Store(true)
	expectResult(t, c.Exists(t.Context(), "k"), 0)
	expectServedBy(t, c, "k", far, near)
}

func TestClientUsesTheNearestNodeIfNoneIsReady(t *testing.T) {
	t.Parallel()
	c, near, far := startRegions(t, client.Options{})
	near.isUnready.Store(true)
	far.isUnready.Store(true)
	for range 2 {
		expectResult(t, c.Exists(t.Context(), "k"), 0)
	}
	expectServedBy(t, c, "k", near, near)
}

func TestClientReturnsToANodeWithoutTheReadyField(t *testing.T) {
	t.Parallel()
	c, near, far := startRegions(t, client.Options{})
	near.isUnready.Store(true)
	testwait.Until(t, "the far region serves", func() bool { return isServedBy(t, c, "k", far) })
	near.lacksReadyField.Store(true)
	testwait.Until(t, "the near region serves again", func() bool { return isServedBy(t, c, "k", near) })
}

func TestSlotsOfAnUnreadyNodeGoOnlyToANodeThatDidNotRestartWithIt(t *testing.T) {
	for _, isRegionRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("region restart=", isRegionRestart), func(t *testing.T) {
			t.Parallel()
			store, config := kvtest.NewExecutor(command.Machine{}), server.Config{}
			first, second, far := startFaultyNode(t, store, config), startFaultyNode(t, store, config), startFaultyNode(t, store, config)
			firstKey, secondKey := "{a}k", "{b}k"
			if topology.ComputeSlot("a") > topology.ComputeSlot("b") {
				firstKey, secondKey = secondKey, firstKey
			}
			lastSlot := min(topology.ComputeSlot("a"), topology.ComputeSlot("b"))
			for _, member := range []*faultyNode{first, second} {
				member.server.AssignRanges(
					topology.SlotRange{Last: lastSlot, Node: topology.Node{ID: first.server.Self().ID, ClientAddress: first.address}},
					topology.SlotRange{First: lastSlot + 1, Last: topology.SlotCount - 1, Node: topology.Node{ID: second.server.Self().ID, ClientAddress: second.address}})
			}
			c := openClient(t, []string{first.address}, []string{far.address})
			first.isUnready.Store(isRegionRestart)
			second.isUnready.Store(true)
			testwait.Until(t, "the client probes the second node", func() bool {
				expectResult(t, c.Exists(t.Context(), secondKey), 0)
				return second.helloCount.Load() > 2
			})
			first.isUnready.Store(false)
			testwait.Until(t, "the first node serves its own slots", func() bool { return isServedBy(t, c, firstKey, first) })
			if isRegionRestart {
				expectServedBy(t, c, secondKey, far, second)
			} else {
				expectServedBy(t, c, secondKey, first, second)
			}
		})
	}
}
