package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

// delaySyncs makes each sync of nodes take latency longer, until the test ends.
func (f *fixture) delaySyncs(latency time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.SetQueueLatency(eventloop.QueueLog, latency)
		f.t.Cleanup(func() { n.SetQueueLatency(eventloop.QueueLog, 0) })
	}
}

func TestLeaderWithASlowDiskIsReplaced(t *testing.T) {
	for latency := 200 * time.Millisecond; latency < time.Second; latency += 100 * time.Millisecond {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.pinShard(f.a)
			f.delaySyncs(latency, f.a)
			f.runWriter(f.b, 2*recoveryTimeout, recoveryTimeout)
			f.runWriter(f.b, 4*recoveryTimeout, 500*time.Millisecond)
			f.delaySyncs(0, f.a)
			f.WaitUntil("the pinned node leads again", time.Minute, func() bool { return f.FindLeader(f.id) == f.a })
		})
	}
}

func TestLeaderWithASlowDiskStaysWithoutAFasterQuorum(t *testing.T) {
	const latency = 250 * time.Millisecond
	for name, startFault := range map[string]func(*fixture){
		"slow followers": func(f *fixture) { f.delaySyncs(latency, f.b, f.c) },
		"crash":          func(f *fixture) { f.Kill(f.c) },
		"cut link":       func(f *fixture) { f.partition(f.b, f.c) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			term := f.readStatus(f.a).Term
			startFault(f)
			f.delaySyncs(latency, f.a)
			for range 20 {
				f.await(f.propose(f.a))
			}
			f.require(f.readStatus(f.a).Term == term, "needless work: an election has taken place")
		})
	}
}

func TestVotersWithSlowDisksElectALeader(t *testing.T) {
	for _, latency := range []time.Duration{150 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{RoundTrip: 60 * time.Millisecond})
			f.delaySyncs(latency, f.b, f.c)
			f.runWriter(f.b, recoveryTimeout, recoveryTimeout)
			f.Kill(f.a)
			f.expectRecovery(f.b)
		})
	}
}

func TestStoppingLeaderHandsOffToTheFastestDisk(t *testing.T) {
	for _, slowIndexes := range [][]int{{0}, {1}, {0, 1}} {
		t.Run(fmt.Sprint(slowIndexes), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
			followers := []*node{f.b, f.c}
			for _, index := range slowIndexes {
				f.delaySyncs(150*time.Millisecond, followers[index])
			}
			f.runWriter(f.a, recoveryTimeout, recoveryTimeout)
			f.a.Placement.Drain(func() {})
			f.WaitUntil("a follower leads", recoveryTimeout, func() bool { return f.FindLeader(f.id) == f.b || f.FindLeader(f.id) == f.c })
			f.require(len(slowIndexes) == len(followers) || f.FindLeader(f.id) != followers[slowIndexes[0]], "the follower with the slow disk leads")
		})
	}
}
