package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
)

// keepReplicationBacklog keeps backlog on the replication connections from the voters to n, for duration. Their heartbeats pass it.
func (f *fixture) keepReplicationBacklog(n *node, backlog, duration time.Duration) {
	const mbitS, bytesPerSecond, interval, unusedKind = 1, 125e3, 100 * time.Millisecond, peer.KindBaseMultiraft + peer.KindsPerService - 1
	for _, voter := range []*node{f.a, f.b, f.c} {
		f.SetClassRate(voter.Self.Region, n.Self.Region, mbitS)
		send := func(delay time.Duration) {
			voter.Send(n.ID(), peer.ClassReplication, unusedKind, make([]byte, int(bytesPerSecond*delay.Seconds())))
		}
		send(backlog)
		for delay := interval; delay < duration; delay += interval {
			f.After(delay, func() { send(interval) })
		}
	}
}

func (f *fixture) requireNoExpiredNodeLease() {
	f.t.Helper()
	for _, n := range f.Nodes {
		f.require(n.Liveness.ExpiredNodeLeaseCount() == 0, "needless work: a node lease of %s has expired", n.Self.Name)
	}
}

func TestRevocationPassesTheReplicationBacklog(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.changeReaders(f.d)
	f.keepReplicationBacklog(f.d, 4*time.Second, 0)
	latency := f.measureWrite(f.a)
	f.require(latency < time.Second, "outage: the write took %v, expected the timeout of an acknowledgement and two round trips", latency)
	f.RunFor(recoveryTimeout)
	f.requireNoExpiredNodeLease()
}

func TestQueuedRevocationOfAnIdleShardEndsNoNodeLease(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.keepReplicationBacklog(f.d, 4*time.Second, 0)
	f.a.Host.Caches.CloseCache(f.id, f.d.ID())
	f.RunFor(recoveryTimeout)
	f.requireNoExpiredNodeLease()
}

func TestNodeBehindABacklogGetsNoLease(t *testing.T) {
	for name, requestLease := range map[string]func(*fixture){
		"reader": func(f *fixture) { f.startSettingReaders(f.d) },
		"cache": func(f *fixture) {
			f.enableCaches()
			f.read(f.d)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			if name == "reader" {
				f.addLearner(f.d)
			}
			f.await(f.read(f.d))
			f.keepReplicationBacklog(f.d, 600*time.Millisecond, 4*time.Second)
			// Other shards' work would have asked for these echoes.
			for range 40 {
				f.After(f.RandomDuration(4*time.Second), func() { f.a.Host.ConfirmLink(f.d.ID(), f.a.Now()) })
			}
			f.RunFor(time.Second)
			grants := f.record(f.a, f.d, isGrant)
			requestLease(f)
			f.RunFor(time.Second)
			f.require(len(grants.captured) == 0, "outage: the leader has granted a lease behind a backlog of 600 ms")
			f.RunFor(4 * time.Second)
			f.fillCache(f.d)
		})
	}
}

func TestPenaltyOfALateCacheGrows(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.drop(f.d, f.a, hasKind(replica.Kind_KIND_UPDATE_ACK))
	openings := f.record(f.a, f.d, hasKind(replica.Kind_KIND_OPEN))
	for range 80 {
		f.read(f.d)
		f.write(f.a, 0)
		f.RunFor(500 * time.Millisecond)
	}
	f.require(len(openings.captured) == 3, "outage: the cache was opened %d times in 40 s, expected 3, after 5, 10 and 20 s", len(openings.captured))
}
