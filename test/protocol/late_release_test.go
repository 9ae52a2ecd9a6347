package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
)

// A full link delays a revocation beyond its timeout. Ending the node lease would then add a failover of all other shards.
func TestLateReleaseKeepsTheNodeLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	issuedLease := f.a.Liveness.FindIssuedNodeLease(f.b.ID())
	toReader := f.drop(f.a, f.b)
	f.startSettingReaders()
	f.WaitUntil("the leader has stopped renewing its node lease", recoveryTimeout, func() bool { return !issuedLease.IsRenewed(f.a.Now()) })
	f.removeFilters(toReader)
	f.deliver(toReader)
	f.RunFor(liveness.NodeLeaseDuration + time.Second)
	f.require(!f.hasLocalRead(f.b), "the former reader still holds a lease")
	f.require(!issuedLease.HasEnded(), "the node lease has ended, although the reader released its grant before that")
	f.commit(f.a)
}

func TestRevokeToFencedReaderKeepsTheNodeLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.SetReaders(f.id, f.b)
	issuedLease := f.a.Liveness.FindIssuedNodeLease(f.b.ID())
	f.b.Host.Fence(f.id)
	f.runWriter(f.a, recoveryTimeout, time.Second)
	f.require(!issuedLease.HasEnded(), "outage: one fenced replica ended the leases of all shards on its node")
	f.swapVoter(f.d, f.b)
}

// The restarted reader b waits for c to check its disk. Its host releases a grant meanwhile, which arrives again later.
func TestGrantThatTheHostRefusedStaysRefused(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.RunFor(time.Second)
	f.partition(f.b, f.c)
	grant, release := f.record(f.a, f.b, isGrant), f.record(f.b, f.a, isRelease)
	f.restartKeeping(f.b, f.b.Engine.UnsyncedBatchCount())
	f.waitForCapture(release)
	f.removeFilters(grant)
	f.startSettingReaders()
	f.drop(nil, f.b)
	f.commit(f.a)
	f.UnblockAll()
	f.RunFor(2 * time.Second)
	f.deliver(grant)
	f.RunFor(time.Second)
}

// The reader d is destroyed while its grantor c is silent. Its last read finishes after c has returned.
func TestDestroyedReplicaSendsNoRelease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.SetReaders(f.id, f.d)
	f.RunFor(time.Second)
	f.d.StallQueue(eventloop.QueueRead, stallDuration)
	read := f.readAtReplica(f.d)
	f.partition(f.c, f.d)
	f.startSettingReaders()
	f.Change(f.id, func(leader *node, _ *shard.Config) error { return leader.Host.RemoveLearner(f.id, f.d.ID()) })
	f.RunFor(2 * recoveryTimeout)
	f.UnblockAll()
	f.RunFor(time.Second)
	f.d.StallQueue(eventloop.QueueRead, 0)
	f.await(read)
	f.RunFor(time.Second)
	releases := f.record(f.d, f.c, isRelease)
	f.RunFor(recoveryTimeout)
	f.require(len(releases.captured) == 0, "the destroyed replica has sent %d releases", len(releases.captured))
}

// The removed leader a stops repeating its Release to the silent learner d, whose pause keeps the node lease in force.
func TestPausedLearnerLearnsOfItsRemovalWithItsLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.d.Pause()
	lost := f.drop(nil, f.d)
	f.Change(f.id, func(leader *node, _ *shard.Config) error { return leader.Host.RemoveLearner(f.id, f.d.ID()) })
	f.TransferLeader(f.id, f.b)
	f.ReplaceVoter(f.id, f.a, f.e)
	f.RunFor(recoveryTimeout)
	f.removeFilters(lost)
	f.d.Resume()
	f.WaitUntil("the removed learner has deleted its replica", time.Minute, func() bool { return f.readStatus(f.d).Config == nil })
}
