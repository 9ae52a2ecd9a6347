package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// regionalFixture has the shard "s" without a replica in tokyo, a region so large that most of its nodes exchange no heartbeats.
type regionalFixture struct {
	*virtualcluster.Cluster
	t  *testing.T
	id shard.ID
	// owner is the slot's owner in tokyo, and neighbors are the other nodes there.
	owner     *node
	neighbors []*node
}

func startRegionalFixture(t *testing.T) *regionalFixture {
	t.Parallel()
	f := &regionalFixture{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Seed: *seedOffset, Regions: []string{"tokyo", "frankfurt", "virginia", "mumbai"}, NodesPerRegion: 12,
	})}
	f.MustRun(f.Node("frankfurt"), "SET", "{s}k", "v")
	f.RunFor(2 * time.Second)
	for _, n := range f.Nodes {
		if id, hasReplica := n.Host.FindShard("s"); hasReplica {
			f.id = id
		} else if n.ID() == n.Topology.SlotOwner("tokyo", topology.ComputeSlot("s")) {
			f.owner = n
		} else if n.Self.Region == "tokyo" {
			f.neighbors = append(f.neighbors, n)
		}
	}
	return f
}

func (f *regionalFixture) requireReadsWithin(maxLatency time.Duration, nodes []*node) {
	f.t.Helper()
	for _, n := range nodes {
		startTime := f.Now()
		if reply := f.MustRun(n, "GET", "{s}k"); reply != "$1\r\nv\r\n" || f.Now()-startTime > maxLatency {
			f.t.Errorf("GET at %s returned %q after %v, expected v within %v", n.Self.Name, reply, f.Now()-startTime, maxLatency)
		}
	}
}

func TestReadStaysInRegionWithStaleOrMissingRoute(t *testing.T) {
	f := startRegionalFixture(t)
	f.requireReadsWithin(time.Second, f.neighbors[:len(f.neighbors)/2])
	f.Change(f.id, func(leader *node, _ *shard.Config) error { return leader.Host.AddLearner(f.id, f.owner.Self) })
	f.SetReaders(f.id, f.owner)
	f.RunFor(time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		isFromNeighbor := slices.ContainsFunc(f.neighbors, func(n *node) bool { return n.ID() == packet.From })
		if isFromNeighbor && packet.To != f.owner.ID() && packet.Kind >= peer.KindBaseRouter && packet.Kind < peer.KindBaseMembership {
			t.Errorf("a router message of kind %d went to %s, expected only %s", packet.Kind, f.FindNode(packet.To).Self.Name, f.owner.Self.Name)
		}
		return true
	})
	f.requireReadsWithin(5*time.Millisecond, f.neighbors)
}

func TestUnnoticedFailureOfSlotOwnerDelaysRemoteReadBriefly(t *testing.T) {
	f := startRegionalFixture(t)
	f.requireReadsWithin(time.Second, f.neighbors[:1])
	f.RunFor(time.Second)
	f.owner.Pause()
	f.requireReadsWithin(virtualcluster.FindDefaultRoundTrip("tokyo", "frankfurt")+60*time.Millisecond, f.neighbors[:1])
}
