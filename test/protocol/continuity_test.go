package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/virtualcluster"
)

// runWithReadersEverywhere runs schedule on several networks, each time with a lease on every node.
func runWithReadersEverywhere(t *testing.T, schedule func(f *fixture)) {
	t.Parallel()
	for name, options := range map[string]virtualcluster.Options{"long links": longLinks, "mixed links": {}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, options)
			for _, learner := range f.listLearnerNodes() {
				f.addLearner(learner)
			}
			f.SetReaders(f.id, f.Nodes...)
			f.RunFor(time.Second + f.RandomDuration(liveness.HeartbeatInterval))
			schedule(f)
		})
	}
}

// requireLeases fails the test at the first probe at which a node other than excluded has no lease.
func (f *fixture) requireLeases(excluded ...*node) {
	isActive, start := true, f.Now()
	f.t.Cleanup(func() { isActive = false })
	var check func()
	check = func() {
		for _, n := range f.Nodes {
			f.require(!isActive || slices.Contains(excluded, n) || f.readStatus(n).HasLease, "outage: %s has no lease after %v", n.Self.Name, f.Now()-start)
		}
		f.After(probeInterval, check)
	}
	check()
}

// startWriter writes from n in the background for duration.
func (f *fixture) startWriter(n *node, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += writeInterval {
		f.After(delay, func() { f.write(n, 0) })
	}
}

func TestHandoffsKeepAllLeases(t *testing.T) {
	runWithReadersEverywhere(t, func(f *fixture) {
		f.requireLeases()
		for _, target := range []*node{f.b, f.c, f.a} {
			f.mustStart(f.FindLeader(f.id).Host.TransferLeader(f.id, target.ID()))
			f.runWriter(f.e, 3*time.Second, time.Second)
			f.require(f.FindLeader(f.id) == target, "the handoff to %s failed", target.Self.Name)
		}
		f.expectSilence()
	})
}

func TestConsecutiveSwapsKeepAllLeases(t *testing.T) {
	runWithReadersEverywhere(t, func(f *fixture) {
		f.requireLeases()
		f.startWriter(f.e, 3*time.Second)
		f.swapVoter(f.d, f.b)
		f.swapVoter(f.e, f.c)
		f.TransferLeader(f.id, f.d)
		f.swapVoter(f.b, f.a)
		f.expectSilence()
	})
}

// Both swaps could commit among the near nodes before the grant of the distant new voter has reached the reader.
func TestSecondSwapWaitsForGrantOfDistantVoter(t *testing.T) {
	f := startFixture(t, shortLinks)
	reader := f.listLearnerNodes()[2]
	for _, learner := range f.listLearnerNodes() {
		f.addLearner(learner)
	}
	f.SetReaders(f.id, reader)
	f.RunFor(time.Second)
	f.requireLeases(f.a, f.b, f.c, f.d, f.e)
	delayed := f.drop(f.a, f.d)
	f.After(200*time.Millisecond, func() {
		f.removeFilters(delayed)
		f.deliver(delayed)
	})
	f.swapVoter(f.d, f.b)
	f.swapVoter(f.e, f.c)
}

func TestFaultsKeepHealthyLeasesAndWritesResume(t *testing.T) {
	faults := map[string]struct {
		maxWriteGap time.Duration
		// inject returns the nodes that may lose their leases.
		inject func(f *fixture) []*node
	}{
		"leader crashes":             {3500 * time.Millisecond, func(f *fixture) []*node { f.a.Crash(); return []*node{f.a} }},
		"leader and learner crash":   {3500 * time.Millisecond, func(f *fixture) []*node { f.a.Crash(); f.d.Crash(); return []*node{f.a, f.d} }},
		"leader restarts":            {3500 * time.Millisecond, func(f *fixture) []*node { f.Restart(f.a); return []*node{f.a} }},
		"follower crashes":           {2500 * time.Millisecond, func(f *fixture) []*node { f.b.Crash(); return []*node{f.b} }},
		"learner crashes":            {2500 * time.Millisecond, func(f *fixture) []*node { f.d.Crash(); return []*node{f.d} }},
		"learner restarts":           {2500 * time.Millisecond, func(f *fixture) []*node { f.Restart(f.d); return []*node{f.d} }},
		"learner loses the leader":   {2500 * time.Millisecond, func(f *fixture) []*node { f.partition(f.a, f.d); return []*node{f.d} }},
		"learner loses one follower": {time.Second, func(f *fixture) []*node { f.partition(f.b, f.d); return nil }},
		"learner gets no shard messages": {4500 * time.Millisecond, func(f *fixture) []*node {
			f.drop(nil, f.d)
			return []*node{f.d}
		}},
		"leader crashes and learner's disk stalls": {4500 * time.Millisecond, func(f *fixture) []*node {
			f.a.Crash()
			f.d.StallQueue(eventloop.QueueLog, 8*time.Second)
			return []*node{f.a, f.d}
		}},
		"leader crashes and learner gets no shard messages": {recoveryTimeout, func(f *fixture) []*node {
			f.a.Crash()
			f.drop(nil, f.d)
			return []*node{f.a, f.d}
		}},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithReadersEverywhere(t, func(f *fixture) {
				f.requireLeases(fault.inject(f)...)
				f.t.Logf("longest write gap: %d ms", f.runWriter(f.e, 2*recoveryTimeout, fault.maxWriteGap).Milliseconds())
			})
		})
	}
}

func TestIdleShardRenewsReadGrantsAfterInterruption(t *testing.T) {
	f := startWithLearnerReader(t)
	for _, grantors := range [][]*node{{f.b, f.c}, {f.a, f.b}, {f.a, f.b, f.c}} {
		f.endGrants(f.d, grantors...)
		f.require(f.hasLocalRead(f.d), "outage: the learner has no lease after %d node leases have resumed", len(grantors))
	}
	for _, restarted := range []*node{f.d, f.b, f.c} {
		f.Restart(restarted)
		f.RunFor(recoveryTimeout)
	}
	f.expectSilence()
	// A new leader would send its own reader list.
	f.dropCampaigns(f.b, f.c)
	f.a.Crash()
	f.RunFor(liveness.NodeLeaseDuration)
	f.require(f.hasLocalRead(f.d), "outage: the learner lacks the grant of a restarted follower")
}

// b is the only other voter, and its first acknowledgement does not count. The one that would replace it is lost.
func TestLeaderAsksAgainForBlockedAcknowledgement(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.drop(f.a, f.c, isAppend)
	f.restartAndJoin(f.b)
	write := f.propose(f.a)
	f.RunFor(500 * time.Millisecond)
	lost := f.drop(f.b, f.a, isAppendResponse)
	f.RunFor(time.Second)
	f.removeFilters(lost)
	f.require(isAcknowledged(f.await(write)), "outage: the write did not commit: %v", write)
}

func TestSoleReaderKeepsItsLeaseWhenLeaderCrashes(t *testing.T) {
	f := startFixture(t, longLinks)
	f.SetReaders(f.id, f.c)
	f.RunFor(time.Second)
	f.requireLeases(append(f.listLearnerNodes(), f.a, f.b)...)
	f.a.Crash()
	f.expectRecovery(f.e)
}

func TestSecondHolderOfRegionServesWhenTheFirstCrashes(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	neighbor := f.AddNode("tokyo-2", f.a.Self.Region, f.a.Self.PeerAddress)
	f.Boot(neighbor)
	f.WaitUntil("the node has joined", time.Minute, neighbor.IsReady)
	f.RunFor(recoveryTimeout)
	f.startAddingReaders(f.a, neighbor)
	f.RunFor(2 * time.Second)
	f.requireLeases(slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return n == neighbor })...)
	f.a.Crash()
	f.expectRecovery(neighbor)
}
