package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestNodeWithoutReplicaRelaysAroundCutLinks(t *testing.T) {
	for name, hasRoute := range map[string]bool{"cached route": true, "no route": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			f.CreateShard(f.a, "quiet")
			if hasRoute {
				f.MustRun(f.d, "GET", "{quiet}key")
			}
			for _, link := range [][2]*node{{f.d, f.a}, {f.d, f.b}, {f.a, f.c}} {
				f.SetBlocked(link[0].ID(), link[1].ID(), true)
				f.SetBlocked(link[1].ID(), link[0].ID(), true)
			}
			f.RunFor(recoveryTimeout)
			_, _ = f.Run(f.d, "SET", "{quiet}key", "1") // The search can outlast one request.
			f.MustRun(f.d, "GET", "{quiet}key")
			expectTimelyWrites(t, f.Cluster, f.d, 35*time.Second, time.Second)
		})
	}
}

func TestRequestsBypassOneSlowLink(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "no member": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.CreateShard(f.a, "quiet")
			client, startTime := f.d, f.Now()
			if isMember {
				client = f.b
			}
			f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
				if ends := []topology.NodeID{from, to}; slices.Contains(ends, f.a.ID()) && slices.Contains(ends, client.ID()) {
					return min((f.Now()-startTime)/4, 950*time.Millisecond)
				}
				return 0
			})
			for f.Now() < startTime+2*recoveryTimeout {
				_, _ = f.Run(client, "SET", "{quiet}key", "1") // It can fail until the link is known to be slow.
			}
			expectTimelyWrites(t, f.Cluster, client, 35*time.Second, 200*time.Millisecond)
			readTime := f.Now()
			f.MustRun(client, "GET", "{quiet}key")
			f.require(f.Now()-readTime < 200*time.Millisecond, "a read took %v, expected under 200ms", f.Now()-readTime)

			f.SetExtraDelay(nil)
			f.RunFor(recoveryTimeout)
			relayCount := client.Router.Stats().RelayCount
			f.MustRun(client, "SET", "{quiet}key", "1")
			f.require(client.Router.Stats().RelayCount == relayCount, "a write was relayed after the link had recovered")
		})
	}
}

// One attempt times out, so the leader is suspected. No direct probe returns in time to end that.
func TestSuspectedLeaderIsConfirmedAroundOneSlowLink(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "no member": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.CreateShard(f.a, "quiet")
			client := f.d
			if isMember {
				client = f.b
			}
			f.raiseDelay(1400*time.Millisecond, func(from, to topology.NodeID) bool { return from == f.a.ID() && to == client.ID() })
			for endTime := f.Now() + 2*recoveryTimeout; f.Now() < endTime; {
				_, _ = f.Run(client, "SET", "{quiet}key", "1") // It can fail until the link is known to be slow.
			}
			lostAttempts := f.dropPackets(client, nil, peer.KindBaseRouter)
			_, err := f.Run(client, "SET", "{quiet}key", "1")
			f.require(err != nil, "a write succeeded although its attempts were dropped")
			f.removeFilters(lostAttempts)
			f.MustRun(client, "SET", "{quiet}key", "1")
			expectTimelyWrites(t, f.Cluster, client, recoveryTimeout, 200*time.Millisecond)
		})
	}
}
