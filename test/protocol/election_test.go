package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// The only voter that can win learns from a refused pre-vote that the other one is a term ahead.
func TestTermOfRefusedPreVoteDoesNotDelayElection(t *testing.T) {
	f := startFixture(t, shortLinks)
	term := f.readStatus(f.a).Term
	messagesOfC := f.drop(f.c, nil)
	f.inject(f.a, f.c, &replica.Message{Kind: replica.Kind_KIND_TIMEOUT_NOW, Term: term})
	f.commit(f.a)
	f.require(f.readStatus(f.c).Term == term+1, "c has term %d, expected %d", f.readStatus(f.c).Term, term+1)
	f.a.Crash()
	f.removeFilters(messagesOfC)
	f.WaitUntil("b leads", liveness.NodeLeaseDuration+300*time.Millisecond, func() bool { return f.readStatus(f.b).IsLeader })
}

func TestHandoffSurvivesAPauseOfAllVoters(t *testing.T) {
	f := startFixture(t, longLinks)
	term := f.readStatus(f.a).Term
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.WaitUntil("b campaigns", recoveryTimeout, func() bool { return f.readStatus(f.b).Term > term })
	for _, n := range f.Nodes {
		n.Pause()
	}
	f.RunFor(2 * liveness.NodeLeaseDuration)
	for _, n := range f.Nodes {
		n.Resume()
	}
	f.waitForLeader(f.b)
	f.require(f.readStatus(f.b).Term == term+1, "needless work: the handoff took %d terms", f.readStatus(f.b).Term-term)
}

// The former leader's replica is deleted while b is paused, so b gets no release of its vote grant.
func TestFollowerOfRemovedLeaderVotesAfterItsPause(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.b.Pause()
	messagesToB := f.drop(nil, f.b)
	f.TransferLeader(f.id, f.c)
	f.swapVoter(f.d, f.a)
	f.Change(f.id, func(leader *node, _ *shard.Config) error { return leader.Host.RemoveLearner(f.id, f.a.ID()) })
	f.RunFor(2 * recoveryTimeout)
	f.require(f.readStatus(f.a).Config == nil, "a still has its replica")
	f.c.Crash()
	f.removeFilters(messagesToB)
	f.b.Resume()
	f.expectRecovery(f.d)
}

func TestNewTermEpochDelaysNoElection(t *testing.T) {
	f := startFixture(t, shortLinks)
	campaigns := f.drop(nil, nil, isPreVote)
	f.Kill(f.a)
	f.RunFor(2 * time.Second)
	for _, pair := range [][2]*node{{f.b, f.c}, {f.c, f.b}} {
		f.inject(pair[0], pair[1], &replica.Message{Kind: replica.Kind_KIND_HEARTBEAT_RESPONSE, Term: 1 << shard.TermEpochShift})
	}
	f.RunFor(20 * time.Millisecond)
	f.removeFilters(campaigns)
	f.WaitUntil("a voter leads", 600*time.Millisecond, func() bool { return f.FindLeader(f.id) != nil })
}

// Until its peers have stored the waiver, the first voter's shard messages are dropped.
func TestFirstElectionDuringAnAcceptedLossNeedsNoTimeout(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	first, second, lost := f.Node("frankfurt"), f.Node("virginia"), f.Node("mumbai")
	f.CreateShard(first, "earlier")
	// The catalog records the shard, and none of its replicas reaches a disk.
	first.StallQueue(eventloop.QueueLog, stallDuration)
	batches := []*filter{f.dropPackets(nil, second, kindBatch), f.dropPackets(nil, lost, kindBatch)}
	first.Executor.Submit(f.NewRequest(first, "SET", "{created}key", "value"), func(kv.Response) {})
	var id shard.ID
	f.WaitUntil("the first voter starts", recoveryTimeout, func() (exists bool) {
		id, exists = first.Host.FindShard("created")
		return exists
	})
	initial, _ := first.Host.Status(id)
	f.CutPower(first, lost)
	f.removeFilters(batches...)
	isCreated := func(message *replica.Message) bool { return shard.ID(message.ShardId) == id }
	f.addFilter(&filter{from: second, selectsOtherShards: true, isDropping: true, conditions: []condition{isCreated, isPreVote}})
	queries := f.addFilter(&filter{selectsOtherShards: true, conditions: []condition{isCreated, hasKind(replica.Kind_KIND_SUSPECT)}})
	f.Boot(first)
	f.RunFor(3 * recoveryTimeout)
	f.require(!first.Host.HasStarted(id), "the first voter has started before the loss was accepted")
	startLoad(f.Cluster, first, writeInterval, "SET", "{created}key", "value")
	f.RunFor(time.Second)
	second.StallQueue(eventloop.QueueLog, 200*time.Millisecond)
	first.Detector.AcceptLoss([]string{lost.Self.Name}, first.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.mustStart(err) })
	f.WaitUntil("the first voter starts again", recoveryTimeout, func() bool {
		first.Host.CreateShard(initial.Config) // A router's retry can come at any instant.
		return first.Host.HasStarted(id)
	})
	f.require(!first.Detector.MaySend(second.ID()), "the waiver was shared before the first voter started")
	f.WaitUntil("the new shard serves", 600*time.Millisecond, func() bool {
		status, _ := first.Host.Status(id)
		return status.HasLease
	})
	f.require(len(queries.captured) == 0, "needless work: a follower without entries has asked for a match")
}
