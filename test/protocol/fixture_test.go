// Package protocol runs scripted fault schedules on whole cores in virtual time. Every test records its requests and
// continuous local reads on all nodes, and ends with a check of that history. test/mutation runs the same schedules
// with one rule of docs/internals/leases.md removed. journal/hazards.md names the public failure report behind each schedule.
package protocol

import (
	"flag"
	"slices"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

const (
	// recoveryTimeout is the longest permitted outage after a single fault.
	recoveryTimeout = 5 * time.Second
	// stallDuration outlasts every schedule.
	stallDuration = time.Hour
	// shortLogEntryCount is the log limit of limitLog.
	shortLogEntryCount = 8
)

var seedOffset = flag.Uint64("seed-offset", 0, "added to the seed of every schedule")

// shortLinks lets an election and a commit fit into one node lease, which most counterexamples need.
var shortLinks = virtualcluster.Options{RoundTrip: 20 * time.Millisecond}

// longLinks has the longest round trip that the recovery timeout allows for.
var longLinks = virtualcluster.Options{RoundTrip: 250 * time.Millisecond}

type node = virtualcluster.Node

// fixture is a cluster of six regions with one idle shard, whose stream holds one entry.
type fixture struct {
	*virtualcluster.Cluster
	t  *testing.T
	id shard.ID
	// a leads the shard, and b and c are its other voters, in the order of their replica ids. d and e hold no replica.
	a, b, c, d, e *node

	filters  []*filter
	recorder recorder
}

func limitLog(options virtualcluster.Options) virtualcluster.Options {
	options.Configure = func(config *services.Config) { config.MaxLogEntryCount = shortLogEntryCount }
	return options
}

func startFixture(t *testing.T, options virtualcluster.Options) *fixture {
	t.Helper()
	t.Parallel()
	options.Seed += *seedOffset
	f := &fixture{Cluster: virtualcluster.Start(t, options), t: t}
	f.id = f.CreateShard(f.Nodes[0], formatShardName(0))
	var voters, others []*node
	for _, member := range f.readStatus(f.Nodes[0]).Config.Members {
		voters = append(voters, f.Node(member.Region))
	}
	others = slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return slices.Contains(voters, n) })
	f.a, f.b, f.c, f.d, f.e = voters[0], voters[1], voters[2], others[0], others[1]
	f.SetFilter(f.applyFilters)
	f.startProbes()
	t.Cleanup(f.verify)
	f.commit(f.a)
	f.RunFor(time.Second)
	return f
}

// verify ends all faults, and checks the history and the replicas' records. After a failure it checks only the history.
func (f *fixture) verify() {
	defer f.checkHistory()
	if f.t.Failed() {
		return
	}
	f.filters = nil
	f.UnblockAll()
	for _, n := range f.Nodes {
		n.Resume()
		if n.IsStopped() {
			f.Restart(n)
		}
		for queue := range eventloop.QueueCount {
			n.StallQueue(queue, 0)
		}
	}
	f.RunFor(recoveryTimeout)
	f.readAllStreams()
	f.compareRecords()
}

// compareRecords checks that all voters reach the leader's applied index, with its records.
func (f *fixture) compareRecords() {
	var leader *node
	var voters []*node
	f.WaitUntil("all voters have applied the leader's log", 2*time.Minute, func() bool {
		if leader = f.FindLeader(f.id); leader == nil {
			return false
		}
		expected := f.readStatus(leader)
		voters = slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return !expected.Config.FindNode(n.ID()).IsVoter() })
		return !slices.ContainsFunc(voters, func(n *node) bool {
			stored, _ := shard.LoadState(n.Engine, f.id)
			return stored.GetIndex() != expected.AppliedIndex || n.Staging.IsInstalling(f.id)
		})
	})
	expected, _ := storage.ComputeRecordSum(leader.Engine, uint64(f.id))
	for _, n := range voters {
		if checksum, err := storage.ComputeRecordSum(n.Engine, uint64(f.id)); err != nil || checksum != expected {
			f.t.Errorf("corrupt replica: %s has checksum %x (error %v), and the leader %x", n.Self.Name, checksum, err, expected)
		}
	}
}

// readStatus returns the zero Status if n has no initialized replica.
func (f *fixture) readStatus(n *node) shard.Status {
	status, _ := n.Host.Status(f.id)
	return status
}

func (f *fixture) require(condition bool, format string, arguments ...any) {
	f.t.Helper()
	if !condition {
		f.t.Fatalf(format, arguments...)
	}
}

func (f *fixture) mustStart(err error) {
	f.t.Helper()
	f.require(err == nil, "start a change: %v", err)
}

// waitForLeader allows for the tie-break, in which a replica whose campaigns are dropped refuses others for 4 s.
func (f *fixture) waitForLeader(n *node) {
	f.t.Helper()
	f.WaitUntil(n.Self.Name+" leads", 2*recoveryTimeout, func() bool { return f.readStatus(n).IsLeader })
}

// waitForFollower waits until n knows leader as its leader, or knows none if leader is nil.
func (f *fixture) waitForFollower(n, leader *node) {
	f.t.Helper()
	f.WaitUntil(n.Self.Name+" has the expected leader", recoveryTimeout, func() bool {
		known := f.readStatus(n).Leader
		return leader == nil && known == 0 || leader != nil && known == leader.ID()
	})
}

// startSettingReaders is SetReaders at a, without the wait for leases.
func (f *fixture) startSettingReaders(readers ...*node) {
	f.t.Helper()
	settings := f.readStatus(f.a).Config.Settings.CloneVT()
	settings.ReaderNodes = nil
	for _, reader := range readers {
		settings.ReaderNodes = append(settings.ReaderNodes, uint64(reader.ID()))
	}
	f.mustStart(f.a.Host.UpdateSettings(f.id, settings))
	f.RunFor(time.Second)
}

func (f *fixture) startAddingLearner(learner *node) {
	f.t.Helper()
	f.Change(f.id, func(leader *node, _ *shard.Config) error { return leader.Host.AddLearner(f.id, learner.Self) })
}

// addLearner waits until the learner has caught up and the shard is idle.
func (f *fixture) addLearner(learner *node) {
	f.t.Helper()
	f.startAddingLearner(learner)
	f.WaitUntil("the learner is caught up", time.Minute, func() bool { return f.a.Host.Progress(f.id, learner.ID()).IsCaughtUp })
	f.RunFor(time.Second)
}

// startSwap starts a voter swap at the idle leader a, and returns the index of the entry that enters the joint
// configuration. The entry that leaves it follows directly.
func (f *fixture) startSwap(incoming, outgoing *node) (jointIndex uint64) {
	f.t.Helper()
	f.mustStart(f.a.Host.SwapVoter(f.id, incoming.ID(), outgoing.ID()))
	return f.readStatus(f.a).AppliedIndex + 1
}

func (f *fixture) swapVoter(incoming, outgoing *node) {
	f.t.Helper()
	f.Change(f.id, func(leader *node, _ *shard.Config) error {
		return leader.Host.SwapVoter(f.id, incoming.ID(), outgoing.ID())
	})
}

func (f *fixture) waitForJoint(n *node) {
	f.t.Helper()
	f.WaitUntil(n.Self.Name+" is in the joint configuration", recoveryTimeout, func() bool { return f.readStatus(n).Config.IsJoint() })
}

// expectNoJoint waits until a leader has applied a configuration that is not joint.
func (f *fixture) expectNoJoint() {
	f.t.Helper()
	isServing := f.RunUntil(recoveryTimeout, func() bool {
		leader := f.FindLeader(f.id)
		return leader != nil && f.readStatus(leader).HasLease && !f.readStatus(leader).IsChanging
	})
	f.require(isServing, "outage: no leader serves outside a joint configuration after %v", recoveryTimeout)
}

// restartKeeping cuts the power of n, and starts it again with its first batchCount unsynced batches.
func (f *fixture) restartKeeping(n *node, batchCount int) {
	n.Crash()
	n.Engine = n.Engine.CrashClone(batchCount)
	f.Restart(n)
}

// restartAndJoin restarts n, and waits until its disk is verified and its node leases are renewed.
func (f *fixture) restartAndJoin(n *node) {
	f.t.Helper()
	f.Restart(n)
	f.WaitUntil(n.Self.Name+" is ready", recoveryTimeout, n.IsReady)
	f.RunFor(100 * time.Millisecond)
}
