package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/history"
)

func (f *fixture) stageCopy(n *node) {
	status := f.readStatus(f.a)
	_, err := n.Staging.Stage(staging.Request{Config: status.Config, Priority: staging.PriorityDemand, SizeBytes: status.UserBytes, AppliedIndex: status.AppliedIndex})
	f.mustStart(err)
	f.RunFor(3 * time.Second)
}

// startAddingReaders adds learners and lists them as readers, in one entry.
func (f *fixture) startAddingReaders(leader *node, readers ...*node) {
	change := shard.Change{Settings: f.readStatus(leader).Config.Settings.CloneVT()}
	for _, reader := range readers {
		change.AddedLearners = append(change.AddedLearners, reader.Self)
		change.Settings.ReaderNodes = append(change.Settings.ReaderNodes, uint64(reader.ID()))
	}
	f.mustStart(leader.Host.Reconfigure(f.id, change))
}

// measureFirstRead adds readers, and returns the time until each serves a key that nobody writes.
func (f *fixture) measureFirstRead(readers ...*node) time.Duration {
	start := f.Now()
	f.startAddingReaders(f.a, readers...)
	for _, reader := range readers {
		f.WaitUntil(reader.Self.Name+" reads locally", recoveryTimeout, func() bool {
			_, isServed := f.TryRead(reader, "GET", "{s0}seed")
			return isServed
		})
	}
	return (f.Now() - start).Round(time.Millisecond)
}

func findRoundTrip(from, to *node) time.Duration { return from.Liveness.BaseRoundTrip(to.ID()) }

// computeJoinBound returns the network's delay until reader has both a state and the grants of two voters. The grants
// start when the nearest voter b has acknowledged the entry that adds reader.
func (f *fixture) computeJoinBound(reader *node) time.Duration {
	var grantDelays, passDelays []time.Duration
	for _, voter := range []*node{f.a, f.b, f.c} {
		grantDelays = append(grantDelays, (findRoundTrip(f.a, voter)+findRoundTrip(voter, reader))/2)
		passDelays = append(passDelays, findRoundTrip(voter, reader))
	}
	leaderDelay := grantDelays[0]
	slices.Sort(grantDelays)
	return max(findRoundTrip(f.a, f.b)+max(leaderDelay, grantDelays[1]), leaderDelay+slices.Min(passDelays))
}

func TestStagedLearnerReadsWithoutNeedlessRoundTrip(t *testing.T) {
	const slack = 25 * time.Millisecond
	for _, regions := range [][]string{{"mumbai"}, {"frankfurt"}, {"virginia"}, {"mumbai", "frankfurt", "virginia"}} {
		for _, isBusy := range []bool{false, true} {
			t.Run(fmt.Sprint(regions, " under writes ", isBusy), func(t *testing.T) {
				f := startFixture(t, virtualcluster.Options{})
				var readers []*node
				var bound time.Duration
				for _, region := range regions {
					readers = append(readers, f.Node(region))
					f.stageCopy(f.Node(region))
				}
				if isBusy {
					f.startAtRandom(30*time.Millisecond, 2*time.Second, func() *history.Operation { return f.write(f.a, 0) })
					f.RunFor(500 * time.Millisecond)
				}
				elapsed := f.measureFirstRead(readers...)
				for _, reader := range readers {
					bound = max(bound, f.computeJoinBound(reader))
				}
				t.Logf("first read after %v; the network needs %v", elapsed, bound.Round(time.Millisecond))
				f.require(elapsed <= bound+slack, "needless work: the first read came over %v later than the network allows", slack)
			})
		}
	}
}

func TestSlowCopyOfNewReaderDelaysWritesBriefly(t *testing.T) {
	f := startFixture(t, shortLinks)
	copies := f.dropCopies(f.d)
	f.startAddingReaders(f.a, f.d)
	f.runWriter(f.a, 3*time.Second, 600*time.Millisecond)
	f.removeFilters(copies)
	f.WaitUntil("the learner reads locally", 2*recoveryTimeout, func() bool { return f.hasLocalRead(f.d) })
}

// The learner's state precedes the entry that adds it, and it restarts before it has applied that entry.
func TestLearnerRestartsOnPrefetchedState(t *testing.T) {
	f := startFixture(t, longLinks)
	f.stageCopy(f.d)
	acknowledgements := f.drop(nil, f.a, isAppendResponse)
	f.d.StallQueue(eventloop.QueueApply, stallDuration)
	f.startAddingReaders(f.a, f.d)
	f.RunFor(time.Second)
	f.removeFilters(acknowledgements)
	f.WaitUntil("the learner reads locally", recoveryTimeout, func() bool { return f.hasLocalRead(f.d) })
	f.require(f.readStatus(f.d).Config.FindNode(f.d.ID()) == nil, "the learner has applied its own addition")
	f.Restart(f.d)
	f.commit(f.a)
	f.WaitUntil("the learner reads locally again", 2*recoveryTimeout, func() bool { return f.hasLocalRead(f.d) })
}

func TestPrefetchForUncommittedLearnerLeavesOnlyACopy(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.drop(f.a, nil, isAppend)
	f.startAddingReaders(f.a, f.d)
	f.RunFor(time.Second)
	f.a.Crash()
	f.RunFor(recoveryTimeout)
	_, hasReplica := f.d.Host.Inspect(f.id)
	_, hadCopy := f.d.Staging.FindCopy(f.id)
	f.d.Staging.DeleteCopy(f.id)
	_, hasCopy := f.d.Staging.FindCopy(f.id)
	f.require(!hasReplica && hadCopy && !hasCopy, "the node has a replica: %t, had a copy: %t, and keeps it after its deletion: %t", hasReplica, hadCopy, hasCopy)
	// The same replica id now goes to another node.
	f.startAddingReaders(f.FindLeader(f.id), f.e)
	f.WaitUntil("the other learner reads locally", time.Second, func() bool { return f.hasLocalRead(f.e) })
}
