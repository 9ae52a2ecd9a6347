package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

// delayRiseDuration is long enough for a rising delay to leave no gap between heartbeats.
const delayRiseDuration = 4 * time.Second

// raiseDelay gradually delays the messages that isDelayed selects by up to delay.
func (f *fixture) raiseDelay(delay time.Duration, isDelayed func(from, to topology.NodeID) bool) {
	startedAt := f.Now()
	f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from == to || !isDelayed(from, to) && !isDelayed(to, from) {
			return 0
		}
		return time.Duration(float64(delay) * min(float64(f.Now()-startedAt)/float64(delayRiseDuration), 1))
	})
	f.t.Cleanup(func() { f.SetExtraDelay(nil) })
}

// pauseRepeatedly pauses nodes for 0.9 s at a time, until the test ends.
func (f *fixture) pauseRepeatedly(runDuration time.Duration, nodes ...*node) {
	f.startPauseCycle(900*time.Millisecond, runDuration, nodes...)
}

func (f *fixture) startPauseCycle(pauseDuration, runDuration time.Duration, nodes ...*node) {
	isFinished := false
	f.t.Cleanup(func() { isFinished = true })
	var repeat func()
	repeat = func() {
		if isFinished {
			return
		}
		for _, n := range nodes {
			n.Pause()
			f.After(pauseDuration, n.Resume)
		}
		f.After(pauseDuration+runDuration, repeat)
	}
	repeat()
}

func TestDelayedLeaderIsReplaced(t *testing.T) {
	for _, delay := range []time.Duration{350 * time.Millisecond, 450 * time.Millisecond, 900 * time.Millisecond, 1300 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.raiseDelay(delay, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
			f.runWriter(f.b, 4*recoveryTimeout, recoveryTimeout)
			f.runWriter(f.d, 2*recoveryTimeout, recoveryTimeout)
		})
	}
}

func TestRepeatedlyPausedLeaderIsReplaced(t *testing.T) {
	// With the longest run between its pauses, the leader stays and serves some of the writes.
	for runDuration, maxGap := range map[time.Duration]time.Duration{
		30 * time.Millisecond: time.Second, 400 * time.Millisecond: time.Second, 800 * time.Millisecond: recoveryTimeout,
	} {
		t.Run(fmt.Sprint(runDuration), func(t *testing.T) {
			f := startFixture(t, longLinks)
			f.pauseRepeatedly(runDuration, f.a)
			f.runWriter(f.b, 4*recoveryTimeout, recoveryTimeout)
			f.runWriter(f.b, 2*recoveryTimeout, maxGap)
		})
	}
}

func TestDelayedReaderGetsNoGrant(t *testing.T) {
	for name, delaysAllLinks := range map[string]bool{"all links": true, "link to the leader": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.SetReaders(f.id, f.c)
			f.raiseDelay(950*time.Millisecond, func(from, to topology.NodeID) bool { return from == f.c.ID() && (delaysAllLinks || to == f.a.ID()) })
			f.runWriter(f.a, 3*recoveryTimeout, recoveryTimeout)
			// The reader catches up while the shard is idle.
			f.RunFor(3 * recoveryTimeout)
			f.runWriter(f.a, recoveryTimeout, 500*time.Millisecond)
			f.SetExtraDelay(nil)
			f.WaitUntil("the reader holds a lease again", 2*recoveryTimeout, func() bool { return f.hasLocalRead(f.c) })
		})
	}
}

// No other voter would be a better leader.
func TestLeaderStaysIfAllNodesAreSlow(t *testing.T) {
	for name, startFault := range map[string]func(*fixture){
		"delay":  func(f *fixture) { f.raiseDelay(500*time.Millisecond, func(_, _ topology.NodeID) bool { return true }) },
		"pauses": func(f *fixture) { f.pauseRepeatedly(100*time.Millisecond, f.Nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			issuedLease := f.b.Liveness.FindIssuedNodeLease(f.a.ID())
			startFault(f)
			f.RunFor(4 * recoveryTimeout)
			f.require(!issuedLease.HasEnded(), "the leader's node lease has ended")
		})
	}
}

// The router of d remembers a as the leader, and has no replica that would tell it of the successor.
func TestRouterAvoidsADegradedLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.await(f.write(f.d, 0))
	f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
	f.RunFor(2 * recoveryTimeout)
	f.runWriter(f.d, recoveryTimeout, 500*time.Millisecond)
}

func TestSlowLeaderStaysWhileAVoterIsDown(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.Kill(f.c)
	f.raiseDelay(400*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
	f.runWriter(f.a, 4*recoveryTimeout, recoveryTimeout)
}

func TestSlowLeaderIsReplacedWhileAnotherNodeIsDown(t *testing.T) {
	for name, startFault := range map[string]func(*fixture){
		"delay": func(f *fixture) {
			f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
		},
		"pauses": func(f *fixture) { f.pauseRepeatedly(30*time.Millisecond, f.a) },
		"delay and a cut link": func(f *fixture) {
			f.partition(f.a, f.c)
			f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.Kill(f.e)
			startFault(f)
			f.runWriter(f.b, 3*recoveryTimeout, recoveryTimeout)
			f.runWriter(f.b, 2*recoveryTimeout, 500*time.Millisecond)
			f.require(f.FindLeader(f.id) != f.a, "the slow node still leads, although the shard's other voters are healthy")
		})
	}
}

func TestSlowLeaderStaysWhileTheOtherVotersCannotReachEachOther(t *testing.T) {
	f := startFixture(t, shortLinks)
	term := f.readStatus(f.a).Term
	f.partition(f.b, f.c)
	f.raiseDelay(400*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
	f.runWriter(f.a, 4*recoveryTimeout, recoveryTimeout)
	f.require(f.readStatus(f.a).Term == term, "needless work: an election has taken place")
}

// The leader counts five slow regions, and each other voter four.
func TestDelayedLeaderIsReplacedWhileOtherNodesAreDelayed(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from != f.b.ID() && from != f.c.ID() })
	f.runWriter(f.b, 3*recoveryTimeout, recoveryTimeout)
	f.runWriter(f.b, 2*recoveryTimeout, 500*time.Millisecond)
}

func TestReaderWithoutALeaseReadsABusyKeyOfASlowLeader(t *testing.T) {
	const clientTimeout, writeDuration = 1800 * time.Millisecond, 30 * time.Second
	f := startFixture(t, virtualcluster.Options{})
	for _, n := range f.Nodes {
		if f.readStatus(n).Config == nil {
			f.addLearner(n)
		}
	}
	f.SetReaders(f.id, f.Nodes...)
	f.raiseDelay(305*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
	writesEnd := f.Now() + writeDuration
	f.startAtRandom(200*time.Millisecond, writeDuration, func() *history.Operation { return f.write(f.a, 0) })
	f.RunFor(2 * recoveryTimeout)
	far := f.Node("frankfurt")
	for range 10 {
		read, request := f.beginRead(far, 0, 1)
		request.Deadline = far.Now().Add(clientTimeout)
		f.require(isAcknowledged(f.await(f.submit(far, read, request))), "outage: the read failed: %v", read)
	}
	f.RunFor(writesEnd - f.Now()) // The final read must follow every write.
}

func TestRouterFindsTheSuccessorOfADelayedLeaderAtOnce(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.await(f.write(f.d, 0))
	f.Kill(f.e)
	f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
	f.WaitUntil("the leader steps down", 2*recoveryTimeout, func() bool { return !f.readStatus(f.a).IsLeader })
	write := f.write(f.d, 0)
	f.WaitUntil("a successor leads", recoveryTimeout, func() bool { return f.FindLeader(f.id) != nil })
	f.RunFor(300 * time.Millisecond)
	f.require(isAcknowledged(write), "outage: the write still waits for the former leader")
}

// impairNode delays n by 0.9 s each way, and waits until observer has noticed.
func (f *fixture) impairNode(n, observer *node) {
	f.t.Helper()
	f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from == n.ID() })
	f.RunFor(2 * delayRiseDuration)
	f.require(observer.Liveness.IsImpaired(n.ID()), "the delayed node does not count as impaired")
}

func TestVoterWithShortLogStartsNoElectionWithAnImpairedVoter(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.impairNode(f.c, f.b)
	f.drop(f.a, nil, isAppend)
	f.propose(f.a)
	f.RunFor(100 * time.Millisecond)
	f.dropCampaigns(f.a, f.c)
	f.inject(f.b, f.a, &replica.Message{Kind: replica.Kind_KIND_HEARTBEAT_RESPONSE, Term: f.readStatus(f.a).Term + 1})
	votes := f.record(f.b, nil, isVote)
	f.waitForFollower(f.b, nil)
	f.RunFor(3 * time.Second)
	f.require(len(votes.captured) == 0, "needless work: a voter that lacks an entry has raised the term")
}

func TestVoterCopiesNoStateFromAnImpairedNode(t *testing.T) {
	f := startFixture(t, limitLog(virtualcluster.Options{}))
	f.ReplaceVoter(f.id, f.c, f.Node("mumbai"))
	behind, nearest := f.Node("mumbai"), f.b
	messages := f.drop(f.a, behind)
	f.commitMany(f.a, 4*shortLogEntryCount)
	f.impairNode(nearest, behind)
	// After a restart, the voter has not measured the round trip to that node yet.
	f.Kill(behind)
	f.Boot(behind)
	f.removeFilters(messages)
	f.waitForCapture(f.record(f.a, behind, isSnapshotRequest))
	f.WaitUntil("the voter has the leader's state", time.Second, func() bool { return f.readStatus(behind).AppliedIndex == f.readStatus(f.a).AppliedIndex })
}

// startFailoverAcrossDelayedLink delays the link between b and c by delay each way, and kills a.
func startFailoverAcrossDelayedLink(t *testing.T, delay time.Duration) *fixture {
	f := startFixture(t, shortLinks)
	f.raiseDelay(delay, func(from, to topology.NodeID) bool { return from == f.b.ID() && to == f.c.ID() })
	f.RunFor(2 * delayRiseDuration)
	f.Kill(f.a)
	return f
}

func TestVotersElectALeaderAcrossADelayedLink(t *testing.T) {
	for _, delay := range []time.Duration{450 * time.Millisecond, 550 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := startFailoverAcrossDelayedLink(t, delay)
			f.expectRecovery(f.b)
		})
	}
}

func TestFailoverAcrossADelayedLinkIsTimely(t *testing.T) {
	f := startFailoverAcrossDelayedLink(t, 620*time.Millisecond)
	gap := f.runWriter(f.b, 4*recoveryTimeout, 2*recoveryTimeout)
	knownbug.ExpectFailure(t, "journal/bugs/replication/delayed_voter_elects_no_leader.md", `^no write was acknowledged`, func() error {
		if gap > recoveryTimeout {
			return fmt.Errorf("no write was acknowledged for %v, expected at most %v", gap, recoveryTimeout)
		}
		return nil
	})
}

// The sudden delay closes the followers' contacts with the leader, but does not end its node leases.
func TestSuddenlyDelayedLeaderIsReplacedWhileAnotherNodeIsDown(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{RoundTrip: 60 * time.Millisecond})
	f.Kill(f.e)
	f.RunFor(3 * time.Second)
	f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if (from == f.a.ID()) != (to == f.a.ID()) {
			return 650 * time.Millisecond
		}
		return 0
	})
	defer f.SetExtraDelay(nil)
	f.runWriter(f.b, 3*recoveryTimeout, recoveryTimeout)
}

// cutAndDelayVoterLinks cuts the link from b to a, and delays that between a and c by delay each way.
func (f *fixture) cutAndDelayVoterLinks(delay time.Duration) {
	f.SetBlocked(f.b.ID(), f.a.ID(), true)
	f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from == f.a.ID() && to == f.c.ID() || from == f.c.ID() && to == f.a.ID() {
			return delay
		}
		return 0
	})
	f.t.Cleanup(func() { f.SetExtraDelay(nil) })
}

func TestFormerLeaderBehindACutAndADelayedLinkWritesInTime(t *testing.T) {
	for _, delay := range []time.Duration{700 * time.Millisecond, 900 * time.Millisecond, 1350 * time.Millisecond, 1700 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{RoundTrip: 60 * time.Millisecond})
			f.RunFor(3 * time.Second)
			f.cutAndDelayVoterLinks(delay)
			f.runWriter(f.a, 4*recoveryTimeout, recoveryTimeout)
		})
	}
}

// If the delay starts between a heartbeat of a and its response, that response makes c responsive once more. The seed and
// the phase decide that.
func TestLeaderWithDelayedRenewalIsReplacedInTime(t *testing.T) {
	const phaseCount = 4
	for _, delay := range []time.Duration{1100 * time.Millisecond, 1350 * time.Millisecond} {
		for index := range 2 * phaseCount {
			seed, phase := uint64(index/phaseCount), time.Duration(index%phaseCount)*liveness.HeartbeatInterval/phaseCount
			t.Run(fmt.Sprint(delay, " seed ", seed, " phase ", phase), func(t *testing.T) {
				f := startFixture(t, virtualcluster.Options{Seed: seed, RoundTrip: 150 * time.Millisecond})
				f.RunFor(3*time.Second + phase)
				f.cutAndDelayVoterLinks(delay)
				f.runWriter(f.a, 4*recoveryTimeout, recoveryTimeout)
			})
		}
	}
}

// No node measures a round trip during the pause, so the delay shows only one long round trip after it.
func TestLeaderDelayedDuringAPauseIsReplacedInTime(t *testing.T) {
	const phaseCount, pauseDuration = 8, 4 * time.Second
	for index := range 2 * phaseCount {
		seed, phase := uint64(index/phaseCount), time.Duration(index%phaseCount)*liveness.HeartbeatInterval/phaseCount
		t.Run(fmt.Sprint("seed ", seed, " phase ", phase), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: seed, RoundTrip: longLinks.RoundTrip})
			f.RunFor(3 * time.Second)
			for _, n := range []*node{f.a, f.b} {
				n.Pause()
				f.After(pauseDuration+phase, n.Resume)
			}
			f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool { return from == f.a.ID() })
			f.RunFor(pauseDuration + phase)
			f.expectRecovery(f.b)
		})
	}
}
