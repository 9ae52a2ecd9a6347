package liveness

import (
	"sort"
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

var testRoundTrips = []time.Duration{2 * time.Millisecond, 60 * time.Millisecond, 150 * time.Millisecond, 260 * time.Millisecond}

// testPair is two nodes in different regions that watch each other. Index 0 has the lower id.
type testPair struct {
	world    *virtualtime.World
	nodes    [2]*virtualtime.Node
	monitors [2]*Monitor
	isActive [2]bool
	// changeCount counts the calls of OnPeerChange since startPair returned.
	changeCount int
}

func (p *testPair) OnPeerChange(topology.NodeID) { p.changeCount++ }

// startPair returns at a random phase of both nodes' rounds.
func startPair(seed uint64, roundTrip time.Duration, isActive bool) *testPair {
	p := &testPair{isActive: [2]bool{isActive, isActive}}
	p.world = virtualtime.NewWorld(virtualtime.Config{Seed: seed, RoundTrip: func(_, _ string) time.Duration { return roundTrip }})
	for index, region := range []string{"a", "b"} {
		node := p.world.StartNode(topology.Node{ID: topology.NodeID(index + 1), Region: region})
		monitor := NewMonitor(Config{Loop: node, Network: node, Self: node.Self, BootID: node.Boot, FindRegion: func(topology.NodeID) string { return "" }})
		monitor.Watch(topology.NodeID(2 - index))
		monitor.Observe(p)
		p.nodes[index], p.monitors[index] = node, monitor
	}
	p.writeLogs()
	p.world.RunFor(2*idleDelay + p.world.RandomDuration(HeartbeatInterval))
	p.changeCount = 0
	return p
}

func (p *testPair) writeLogs() {
	for index, monitor := range p.monitors {
		if p.isActive[index] {
			monitor.SetLogPendingSince(0)
		}
	}
	p.world.After(100*time.Millisecond, p.writeLogs)
}

// countPackets runs for roundCount intervals. The messages that a node sends at one instant are one packet.
func (p *testPair) countPackets(roundCount int) int {
	packets := map[[2]int64]bool{}
	p.world.SetFilter(func(message *virtualtime.Packet) bool {
		packets[[2]int64{int64(message.From), int64(p.world.Now())}] = true
		return true
	})
	p.world.RunFor(time.Duration(roundCount) * HeartbeatInterval)
	return len(packets)
}

// survivesOutage withholds all messages for duration, and reports whether both held leases were valid throughout.
func (p *testPair) survivesOutage(duration, roundTrip time.Duration) bool {
	end := p.world.Now() + duration
	p.world.SetFilter(func(message *virtualtime.Packet) bool {
		p.world.After(max(end-p.world.Now(), 0)+roundTrip/2, func() { p.world.Deliver(message) })
		return false
	})
	return !p.world.RunUntil(duration+NodeLeaseDuration, func() bool {
		return p.monitors[0].peers[2].heldLeases[0].isExpired || p.monitors[1].peers[1].heldLeases[0].isExpired
	})
}

func TestOnlyTwoIdleNodesPairHeartbeats(t *testing.T) {
	const roundCount = 10
	for _, roundTrip := range testRoundTrips {
		p := startPair(1, roundTrip, false)
		for _, isActive := range [][2]bool{{false, false}, {true, false}, {false, false}, {false, true}, {true, true}, {false, false}} {
			expectedCount := 2 * roundCount
			if isActive[0] || isActive[1] {
				expectedCount = 4 * roundCount
			} else if roundTrip > HeartbeatInterval {
				expectedCount = 3 * roundCount
			}
			p.isActive = isActive
			p.world.RunFor(2 * idleDelay)
			if count := p.countPackets(roundCount); count != expectedCount {
				t.Errorf("round trip %v, active %v: %d packets in %d rounds, expected %d", roundTrip, isActive, count, roundCount, expectedCount)
			}
		}
	}
}

func TestPairingChangesNeitherIntervalsNorRoundTrips(t *testing.T) {
	for seed := range uint64(40) {
		roundTrip := testRoundTrips[int(seed)%len(testRoundTrips)]
		p := startPair(seed, roundTrip, false)
		for _, monitor := range p.monitors {
			monitor.ObserveRoundTrips(func(node topology.NodeID, measured time.Duration) {
				if (measured - roundTrip).Abs() > time.Microsecond {
					t.Fatalf("seed %d: the round trip to node %d is %v, expected %v", seed, node, measured, roundTrip)
				}
			})
		}
		sendTimes := map[[2]uint64]time.Duration{}
		p.world.SetFilter(func(message *virtualtime.Packet) bool {
			key := [2]uint64{uint64(message.From), uint64(message.Kind)}
			if interval := p.world.Now() - sendTimes[key]; sendTimes[key] != 0 && interval > HeartbeatInterval+time.Microsecond {
				t.Fatalf("seed %d: node %d sent no message of kind %d for %v", seed, message.From, message.Kind, interval)
			}
			sendTimes[key] = p.world.Now()
			return true
		})
		for range 50 {
			p.isActive = [2]bool{p.world.Rand().IntN(4) == 0, p.world.Rand().IntN(4) == 0}
			p.world.RunFor(p.world.RandomDuration(2 * idleDelay))
		}
		if p.changeCount > 0 {
			t.Errorf("seed %d: observers got %d changes, expected none", seed, p.changeCount)
		}
	}
}

// A held response costs a lease as much as a round trip of HeartbeatInterval does, and no more.
func TestHeldLeasesSurviveOutage(t *testing.T) {
	for _, roundTrip := range testRoundTrips {
		for _, isActive := range []bool{true, false} {
			toleratedMs := int(NodeLeaseDuration.Milliseconds())
			for seed := range uint64(100) {
				toleratedMs = sort.Search(toleratedMs, func(durationMs int) bool {
					return !startPair(seed, roundTrip, isActive).survivesOutage(time.Duration(durationMs)*time.Millisecond, roundTrip)
				})
			}
			expected := validDuration - HeartbeatInterval - roundTrip
			if !isActive {
				expected = min(expected, validDuration-2*HeartbeatInterval)
			}
			t.Logf("round trip %v, active %v: outages below %d ms are tolerated", roundTrip, isActive, toleratedMs)
			if int64(toleratedMs) < expected.Milliseconds() {
				t.Errorf("round trip %v, active %v: a held lease expired in an outage of %d ms, expected at least %v", roundTrip, isActive, toleratedMs, expected)
			}
		}
	}
}

func TestPairingDoesNotDelayDetectionOfCrash(t *testing.T) {
	for seed := range uint64(80) {
		roundTrip, crashed := testRoundTrips[int(seed/2)%len(testRoundTrips)], int(seed%2)
		p := startPair(seed, roundTrip, false)
		survivor, id := p.monitors[1-crashed], p.nodes[crashed].Self.ID
		p.nodes[crashed].Crash()
		p.world.RunFor(roundTrip/2 + SilenceTimeout)
		if survivor.IsResponsive(id) {
			t.Errorf("seed %d: node %d is responsive %v after its last message", seed, id, SilenceTimeout)
		}
		p.world.RunFor(NodeLeaseDuration - SilenceTimeout)
		if survivor.FindIssuedNodeLease(id) != nil {
			t.Errorf("seed %d: node %d has a node lease %v after its last message", seed, id, NodeLeaseDuration)
		}
	}
}

func TestUnwatchedPeerIsNotSilent(t *testing.T) {
	for _, roundTrip := range testRoundTrips {
		for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
			p := startPair(1, roundTrip, true)
			p.monitors[0].Unwatch(2)
			p.monitors[1].Unwatch(1)
			p.world.After(unwatchedLifetime+delay, func() { p.monitors[0].Watch(2) })
			if p.world.RunUntil(2*unwatchedLifetime, func() bool { return p.monitors[0].SilentFor(2) > 0 || p.monitors[1].SilentFor(1) > 0 }) {
				t.Fatalf("a running peer counts as silent, with a round trip of %v and a new Watch %v after the last heartbeat", roundTrip, delay)
			}
		}
	}
}
