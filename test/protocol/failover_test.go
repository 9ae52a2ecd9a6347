package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

func TestLeaderCrashCausesOneElection(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			options := longLinks
			options.Seed = seed
			f := startFixture(t, options)
			term := f.readStatus(f.a).Term
			f.a.Crash()
			f.expectRecovery(f.d)
			f.require(f.readStatus(f.b).Term == term+1, "needless work: the failover took %d terms", f.readStatus(f.b).Term-term)
		})
	}
}

func TestOnlyUpToDateFollowerCampaignsWithoutRequests(t *testing.T) {
	f := startFixture(t, longLinks)
	f.partition(f.a, f.b)
	f.commit(f.a)
	f.RunFor(time.Minute)
	f.partition(f.a, f.c)
	f.write(f.b, 0)
	f.WaitUntil("c leads", recoveryTimeout, func() bool { return f.readStatus(f.c).IsLeader })
	f.runWriter(f.b, 3*time.Second, 2*time.Second)
}

func TestShardBecomesSilentAfterLostMessage(t *testing.T) {
	lostMessages := map[string]condition{"append": isAppend, "acknowledgement": isAppendResponse, "commit index": func(message *replica.Message) bool {
		return len(message.Entries) == 0 && message.Kind.IsFromLeader()
	}}
	for name, isLost := range lostMessages {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, longLinks)
			term, losses := f.readStatus(f.a).Term, []*filter{f.drop(f.a, f.b, isLost), f.drop(f.b, f.a, isLost)}
			f.commit(f.a)
			f.RunFor(time.Second)
			f.require(len(losses[0].captured)+len(losses[1].captured) > 0, "no message was lost")
			f.removeFilters(losses...)
			f.RunFor(recoveryTimeout)
			traffic := f.record(nil, nil)
			f.RunFor(time.Minute)
			follower, leader := f.readStatus(f.b), f.readStatus(f.a)
			f.require(len(traffic.captured) == 0 && follower.Term == term && follower.AppliedIndex == leader.AppliedIndex,
				"the idle shard sent %d messages, and the follower has term %d and index %d: expected 0, %d and %d",
				len(traffic.captured), follower.Term, follower.AppliedIndex, term, leader.AppliedIndex)
		})
	}
}

func TestShardFailsOverWithoutSystemShards(t *testing.T) {
	f := startFixture(t, longLinks)
	f.SetReaders(f.id, f.b)
	f.await(f.write(f.d, 0))
	// No message of any other shard arrives, so the catalog has no quorum.
	f.addFilter(&filter{isDropping: true, selectsOtherShards: true})
	f.a.Crash()
	f.expectRecovery(f.d)
	var createErr error
	f.d.Catalog.Create("absent", f.d.Now().Add(time.Second), func(_ *shard.Config, err error) { createErr = err })
	f.WaitUntil("a write to the catalog fails", 2*time.Second, func() bool { return createErr != nil })
}

func TestWritesResumeAfterOneWayLoss(t *testing.T) {
	roles := []string{"leader", "reader", "third voter"}
	for fromIndex, fromRole := range roles {
		for toIndex, toRole := range roles {
			for _, isShardOnly := range []bool{false, true} {
				if fromIndex == toIndex {
					continue
				}
				t.Run(fmt.Sprintf("%s to %s, only shard messages %v", fromRole, toRole, isShardOnly), func(t *testing.T) {
					f := startFixture(t, longLinks)
					f.SetReaders(f.id, f.b)
					voters := []*node{f.a, f.b, f.c}
					if from, to := voters[fromIndex], voters[toIndex]; isShardOnly {
						f.drop(from, to)
					} else {
						f.SetBlocked(from.ID(), to.ID(), true)
					}
					f.expectRecovery(f.d)
					for _, voter := range voters {
						f.runWriter(voter, 3*time.Second, 2*time.Second)
						f.require(isAcknowledged(f.await(f.read(voter))), "outage: a read at %s failed", voter.Self.Name)
					}
				})
			}
		}
	}
}

func TestWritesResumeWhenLeaderCannotReceive(t *testing.T) {
	f := startFixture(t, longLinks)
	for _, other := range f.Nodes[1:] {
		f.SetBlocked(other.ID(), f.a.ID(), true)
	}
	f.expectRecovery(f.d)
}

func TestWritesResumeWhenReaderGetsNoShardMessages(t *testing.T) {
	f := startWithUninformedReader(t)
	f.expectRecovery(f.d)
}

func TestWritesResumeWhenLeadersDiskStalls(t *testing.T) {
	for _, idleDuration := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("idle for ", idleDuration), func(t *testing.T) {
			options := longLinks
			options.ExpectedFailure = services.ErrDiskStalled
			f := startFixture(t, options)
			f.SetReaders(f.id, f.b)
			for _, queue := range []eventloop.Queue{eventloop.QueueLog, eventloop.QueueApply, eventloop.QueueBulk} {
				f.a.StallQueue(queue, time.Minute)
			}
			f.RunFor(idleDuration)
			f.runWriter(f.d, 2*services.MaxDiskStall, recoveryTimeout)
			f.require(f.a.IsStopped(), "the node with the stalled disk is still in service")
		})
	}
}

func TestWritesResumeWhenLeaderAppliesNothing(t *testing.T) {
	for _, hasReader := range []bool{false, true} {
		t.Run(fmt.Sprint("has reader ", hasReader), func(t *testing.T) {
			options := longLinks
			options.ExpectedFailure = services.ErrDiskStalled
			f := startFixture(t, options)
			if hasReader {
				f.SetReaders(f.id, f.b)
			}
			f.a.StallQueue(eventloop.QueueApply, stallDuration)
			f.runWriter(f.d, 2*services.MaxDiskStall, recoveryTimeout)
		})
	}
}

func TestLeaderThatAppliesNothingStepsDownBeforeItsLeaseEnds(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.a.StallQueue(eventloop.QueueApply, stallDuration)
	f.proposePadding(f.a, f.id, 0, 1)
	f.RunFor(liveness.NodeLeaseDuration + 100*time.Millisecond)
	f.require(!f.readStatus(f.a).IsLeader, "outage: the shard waits for the node leases to the stalled leader")
}

func TestReaderThatAppliesNothingGivesUpItsLease(t *testing.T) {
	f := startFixture(t, longLinks)
	f.SetReaders(f.id, f.b)
	f.b.StallQueue(eventloop.QueueApply, stallDuration)
	f.runWriter(f.a, recoveryTimeout, recoveryTimeout)
	f.require(!f.readStatus(f.b).HasLease, "outage: reads of written keys wait at a lease holder that applies nothing")
}

// a is the first voter of a new shard, whose election would skip the pre-vote.
func TestNodeThatAppliesNothingDoesNotCampaign(t *testing.T) {
	f := startFixture(t, longLinks)
	f.a.StallQueue(eventloop.QueueApply, stallDuration)
	f.runWriter(f.d, recoveryTimeout+time.Second, recoveryTimeout)
	f.a.Executor.Submit(f.NewRequest(f.a, "SET", "{new}key", "value"), func(kv.Response) {})
	f.RunFor(recoveryTimeout)
	id, _ := f.a.Host.FindShard("new")
	status, _ := f.a.Host.Status(id)
	f.require(status.Leader != 0 && status.Term == 2, "outage: the new shard has leader %d in term %d, expected one election", status.Leader, status.Term)
}

// b has nothing to apply before it is elected, so no node knows of its stall.
func TestNewLeaderThatAppliesNothingStepsDown(t *testing.T) {
	f := startFixture(t, longLinks)
	f.RunFor(5 * time.Second)
	f.b.StallQueue(eventloop.QueueApply, stallDuration)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForLeader(f.b)
	isReplaced := f.RunUntil(5*liveness.NodeLeaseDuration/3, func() bool { return f.readStatus(f.a).IsLeader || f.readStatus(f.c).IsLeader })
	f.require(isReplaced, "outage: the shard waits for the node leases to the stalled leader")
	f.expectRecovery(f.d)
}

// Each job counts as stalled before it ends, and the worker is never idle.
func TestLeaderThatAppliesSlowlyKeepsItsLease(t *testing.T) {
	f := startFixture(t, longLinks)
	term := f.readStatus(f.a).Term
	for range 20 {
		const jobDuration = 1350 * time.Millisecond
		f.a.StallQueue(eventloop.QueueApply, jobDuration)
		f.proposePadding(f.a, f.id, 0, 1)
		f.RunFor(jobDuration + 10*time.Millisecond)
		status := f.readStatus(f.a)
		f.require(status.IsLeader && status.HasLease && status.Term == term, "outage: the leader of term %d has the status %+v", term, status)
	}
}

func TestCachedRouteToPausedLeaderIsReplaced(t *testing.T) {
	f := startFixture(t, longLinks)
	f.await(f.write(f.d, 0))
	f.await(f.read(f.e))
	f.a.Pause()
	start := f.Now()
	for !isAcknowledged(f.await(f.read(f.e))) && f.Now()-start <= recoveryTimeout {
		f.RunFor(writeInterval)
	}
	f.require(f.Now()-start <= recoveryTimeout, "outage: reads resumed after %v", f.Now()-start)
	f.runWriter(f.d, 3*time.Second, 1500*time.Millisecond)
}

// createShards adds shards up to shardCount, each with one write from the node that selectHome returns.
func (f *fixture) createShards(shardCount int, selectHome func(shardIndex int) *node) {
	var writes []*history.Operation
	for shardIndex := 1; shardIndex < shardCount; shardIndex++ {
		writes = append(writes, f.write(selectHome(shardIndex), shardIndex))
		f.RunFor(5 * time.Millisecond)
	}
	f.RunFor(15 * time.Second)
	f.require(!slices.ContainsFunc(writes, func(write *history.Operation) bool { return !isAcknowledged(write) }), "a shard was not created")
}

// listLedShards returns the term of each user shard that n leads.
func listLedShards(n *node) map[shard.ID]uint64 {
	terms := make(map[shard.ID]uint64)
	for _, id := range n.Host.ListShards() {
		if status, _ := n.Host.Status(id); status.IsLeader && !topology.IsSystemShard(string(status.Config.Name)) {
			terms[id] = status.Term
		}
	}
	return terms
}

// The links give each shard the rate that 20,000 shards have at 100 Mbit/s.
func TestFlappingNodeDisturbsNoHealthyLeader(t *testing.T) {
	const shardCount = 1000
	f := startFixture(t, virtualcluster.Options{LinkMbitS: shardCount / 200})
	f.createShards(shardCount, func(shardIndex int) *node { return []*node{f.a, f.b}[shardIndex%2] })
	terms := listLedShards(f.b)
	for range 5 {
		f.a.Pause()
		f.After(liveness.NodeLeaseDuration+100*time.Millisecond, f.a.Resume)
		f.runWriter(f.d, recoveryTimeout+time.Second, recoveryTimeout)
	}
	finalTerms := listLedShards(f.b)
	for id, term := range terms {
		f.require(finalTerms[id] == term, "needless work: the healthy leader of shard %x went from term %d to %d", id, term, finalTerms[id])
	}
	for _, voter := range []*node{f.a, f.b, f.c} {
		f.Restart(voter)
		f.runWriter(f.d, recoveryTimeout+time.Second, recoveryTimeout)
	}
}

func TestMassHandoffAfterRestartMeetsItsRate(t *testing.T) {
	// 5,000 handoffs a minute allow this many in handoffTimeout. It is several times a node's concurrent changes.
	const shardCount, handoffTimeout = 1000, 12 * time.Second
	f := startFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	f.createShards(shardCount, func(int) *node { return f.a })
	for _, n := range f.Nodes {
		f.Restart(n)
	}
	f.RunFor(time.Minute)
	f.require(f.a.Host.Stats().LeaderCount == shardCount, "the home region leads %d of %d shards", f.a.Host.Stats().LeaderCount, shardCount)
	for shardIndex := range shardCount {
		f.a.Placement.SetPin(formatShardName(shardIndex), &controller.Pin{LeaderRegion: f.b.Self.Region}, func(err error) {
			f.require(err == nil, "pin shard %d: %v", shardIndex, err)
		})
	}
	f.RunFor(handoffTimeout)
	f.require(f.b.Host.Stats().LeaderCount == shardCount, "%d of %d shards moved in %v", f.b.Host.Stats().LeaderCount, shardCount, handoffTimeout)
}

// The append waits for the leader's sync, during which the followers must not seem overdue.
func TestIsolatedWriteCausesNoHeartbeatBeforeItsCommit(t *testing.T) {
	f := startFixture(t, longLinks)
	f.RunFor(recoveryTimeout)
	heartbeats := f.record(f.a, nil, hasKind(replica.Kind_KIND_HEARTBEAT))
	f.commit(f.a)
	f.require(len(heartbeats.captured) == 0, "needless work: the write caused %d heartbeats", len(heartbeats.captured))
}
