package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/history"
)

// fastRepair enables the planner, and shortens the time after which it replaces a silent node.
var fastRepair = virtualcluster.Options{
	EnablePlanner: true, Settings: `{"policy": "static", "repair_after_seconds": 10, "region_repair_after_seconds": 20}`,
}

// The incoming reader d holds a grant of a, with which it forms no quorum yet. b is elected in the old configuration,
// and finishes the swap. a and d are then a quorum, and d never learns that a has revoked its grant.
func TestSwapFinishedByNewLeaderGivesNoStaleRead(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.electBehindIncomingReader()
	f.commitWithoutFormerlyIncomingReader()
}

// The same, but d learns of the new members from a snapshot.
func TestSwapLearnedFromSnapshotGivesNoStaleRead(t *testing.T) {
	f := startFixture(t, limitLog(shortLinks))
	messages, requests := f.drop(f.b, f.d, isAppend), f.record(f.b, f.d, isSnapshotRequest)
	f.electBehindIncomingReader()
	f.expectNoJoint()
	f.commitMany(f.b, 2*shortLogEntryCount)
	f.waitForCapture(requests)
	f.removeFilters(messages)
	f.commitWithoutFormerlyIncomingReader()
}

// electBehindIncomingReader elects b in the old configuration, while the incoming voter d holds a grant of a.
func (f *fixture) electBehindIncomingReader() {
	f.addLearner(f.d)
	f.startSettingReaders(f.d)
	f.dropCampaigns(f.a, f.c, f.d)
	f.drop(f.a, f.d, isRevoke)
	f.drop(f.b, f.d, isGrant)
	jointIndex := f.startSwap(f.d, f.c)
	f.drop(f.a, f.b, isFromLeader, carriesCommit(jointIndex))
	f.drop(f.a, f.c, isFromLeader, carriesCommit(jointIndex))
	f.waitForJoint(f.d)
	// A refusal would tell b that the joint configuration is committed.
	f.drop(f.b, f.a, isPreVote)
	f.drop(f.b, f.d, isPreVote)
	renewals := []*filter{f.dropRenewals(f.b, f.a), f.dropRenewals(f.c, f.a)}
	f.waitForLeader(f.b)
	f.removeFilters(renewals...)
}

// commitWithoutFormerlyIncomingReader lets d catch up with the end of the swap, and then commits at b without it.
func (f *fixture) commitWithoutFormerlyIncomingReader() {
	f.WaitUntil("d has left the joint configuration", recoveryTimeout, func() bool {
		return f.readStatus(f.d).Config.FindNode(f.d.ID()).Role == shard.Role_ROLE_VOTER
	})
	// b revokes its own grant, which d has never received.
	f.SetReaders(f.id)
	f.RunFor(100 * time.Millisecond)
	f.drop(f.b, f.d)
	f.commit(f.b)
}

// The incoming voter d leads with a grant of b, which is a quorum of only the new half. a and c, the majority of the
// old half, elect c, which has not applied the joint configuration.
func TestLeaseNeedsBothHalvesOfJointConfiguration(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.dropCampaigns(f.a, f.b)
	campaigns := f.drop(f.c, nil, isPreVote)
	jointIndex := f.startSwap(f.d, f.c)
	f.drop(f.a, f.c, isFromLeader, carriesCommit(jointIndex))
	// The entry that leaves the joint configuration never becomes durable.
	f.waitForJoint(f.a)
	f.a.Crash()
	f.RunFor(time.Second)
	f.Restart(f.a)
	f.drop(f.d, f.a, isFromLeader)
	f.drop(f.d, f.c, isFromLeader)
	// A pre-vote would tell c that the joint configuration is committed.
	f.drop(f.d, f.c, isPreVote)
	f.waitForLeader(f.d)
	f.drop(f.c, f.b)
	f.drop(f.c, f.d)
	acknowledgements := f.drop(f.a, f.c, isAppendResponse)
	f.removeFilters(campaigns)
	f.waitForLeader(f.c)
	write := f.commitWithFirstEntry(f.c, acknowledgements)
	f.require(isAcknowledged(write), "the old configuration did not commit %v", write)
}

// commitWithFirstEntry lets one acknowledgement commit a new leader's first entry and a write, so that the leader
// applies no inherited membership entry in between. It returns the finished write.
func (f *fixture) commitWithFirstEntry(leader *node, acknowledgements *filter) *history.Operation {
	write := f.propose(leader)
	f.RunFor(100 * time.Millisecond)
	f.removeFilters(acknowledgements)
	return f.await(write)
}

// The reader b stores the entries that replace it with d, and does not apply them. c and d then elect c.
func TestLeaseNeedsQuorumOfLoggedConfigurations(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.SetReaders(f.id, f.b)
	f.dropRenewals(f.c, f.b)
	f.dropRenewals(f.d, f.b)
	f.RunFor(2 * time.Second)
	f.b.StallQueue(eventloop.QueueApply, stallDuration)
	f.startSwap(f.d, f.b)
	f.RunFor(200 * time.Millisecond)
	f.drop(nil, f.b)
	f.dropCampaigns(f.d)
	f.dropRenewals(f.c, f.a)
	f.dropRenewals(f.d, f.a)
	f.waitForLeader(f.c)
	f.commit(f.c)
}

func TestLeaseOfReplacedVotersDoesNotOverlapNewLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.addLearner(f.e)
	// The old voters' grants stay valid at a, and the new voters' node leases are about to expire.
	f.drop(nil, f.a, isRevoke)
	f.dropRenewals(f.d, f.a)
	f.dropRenewals(f.e, f.a)
	start := f.Now()
	f.swapVoter(f.d, f.b)
	f.swapVoter(f.e, f.c)
	f.require(f.Now()-start < time.Second, "two swaps took %v, expected less than one node lease", f.Now()-start)
	f.RunFor(50 * time.Millisecond)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.dropCampaigns(f.e)
	f.waitForLeader(f.d)
	f.commit(f.d)
}

// c stores two swaps without applying either, and loses power. b has seen neither. They are a quorum of the first
// configuration, which shares no quorum with the last.
func TestRestartedVoterIsNotElectedTwoConfigurationsBack(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.addLearner(f.e)
	f.drop(f.a, f.b)
	f.c.StallQueue(eventloop.QueueApply, stallDuration)
	f.swapVoter(f.d, f.b)
	f.swapVoter(f.e, f.c)
	f.RunFor(100 * time.Millisecond)
	for _, current := range []*node{f.a, f.d, f.e} {
		for _, former := range []*node{f.b, f.c} {
			f.drop(current, former)
			f.drop(former, current)
		}
	}
	f.restartAndJoin(f.c)
	f.commit(f.a)
	f.dropRenewals(f.b, f.a)
	acknowledgements := f.drop(f.b, f.c, isAppendResponse)
	isElected := false
	for deadline := f.Now() + 2*recoveryTimeout; !isElected && f.Now() < deadline; {
		f.readAtReplica(f.c) // Without a refused request, c would wait for a, which has reported that it leads (rule 34).
		isElected = f.RunUntil(500*time.Millisecond, func() bool { return f.readStatus(f.c).IsLeader })
	}
	f.commitWithFirstEntry(f.c, acknowledgements)
	f.require(!isElected, "the first configuration has elected a leader")
}

func TestIsolatedLeaderChangesNoMembers(t *testing.T) {
	f := startFixture(t, longLinks)
	f.addLearner(f.d)
	f.addLearner(f.e)
	generation := f.readStatus(f.a).Config.Generation
	// The learners stay with the leader, so that it has a majority of all members and of the new half.
	for _, inside := range []*node{f.a, f.d, f.e} {
		f.partition(inside, f.b)
		f.partition(inside, f.c)
	}
	f.startSwap(f.d, f.b)
	write := f.propose(f.a)
	f.RunFor(300 * time.Millisecond)
	err := f.a.Host.SwapVoter(f.id, f.e.ID(), f.c.ID())
	f.require(errors.Is(err, shard.ErrBusy), "second swap returned %v, expected ErrBusy", err)
	f.expectRecovery(f.b)
	f.require(!isAcknowledged(write) && f.readStatus(f.a).Config.Generation == generation, "the isolated side committed an entry")
}

func TestSwapSurvivesLossOfAnyMemberAtAnyStep(t *testing.T) {
	for _, faultyName := range []string{"leader", "outgoing", "staying", "incoming"} {
		for delay := time.Duration(0); delay <= 2250*time.Millisecond; delay += 125 * time.Millisecond {
			t.Run(fmt.Sprint(faultyName, " after ", delay), func(t *testing.T) {
				f := startFixture(t, longLinks)
				faultyNode := map[string]*node{"leader": f.a, "outgoing": f.b, "staying": f.c, "incoming": f.d}[faultyName]
				f.addLearner(f.d)
				f.write(f.a, 0)
				f.startSwap(f.d, f.b)
				// The leader refuses each later step as busy until the previous one has ended.
				for end := f.Now() + delay; f.Now() < end; f.RunFor(5 * time.Millisecond) {
					if f.a.Host.RemoveLearner(f.id, f.b.ID()) != nil {
						_ = f.a.Host.TransferLeader(f.id, f.d.ID())
					}
				}
				faultyNode.Crash()
				// No write wakes the shard.
				f.RunFor(recoveryTimeout)
				leader := f.FindLeader(f.id)
				f.require(leader != nil && f.hasLocalRead(leader) && !f.readStatus(leader).Config.IsJoint(),
					"outage: no leader serves outside a joint configuration %v after the crash", recoveryTimeout)
				f.commit(leader)
			})
		}
	}
}

func TestLeaderIsElectedWhicheverMembersHaveSwapEntry(t *testing.T) {
	for entryOffset, entryName := range []string{"enter", "leave"} {
		for mask := range 8 {
			for _, faultName := range []string{"crash", "restart"} {
				t.Run(fmt.Sprintf("%s entry at subset %03b, leader %s", entryName, mask, faultName), func(t *testing.T) {
					f := startFixture(t, longLinks)
					f.addLearner(f.d)
					index := f.startSwap(f.d, f.c) + uint64(entryOffset)
					for bit, member := range []*node{f.b, f.c, f.d} {
						if mask&(1<<bit) == 0 {
							f.drop(f.a, member, carriesEntry(index))
						}
					}
					f.RunFor(time.Second)
					f.a.Crash()
					if f.filters = nil; faultName == "restart" {
						f.Restart(f.a)
					}
					f.expectRecovery(f.e)
					f.expectNoJoint()
				})
			}
		}
	}
}

// The leader appends the joint configuration, a write, the end of the swap and another write. Each other member
// misses those entries or their commit notifications from a different point on, and then the leader crashes.
func TestLeaderIsElectedWhereverMembersStopInSwap(t *testing.T) {
	const cutCount = 6
	for combination := range cutCount * cutCount * cutCount {
		cutIndexes := []int{combination % cutCount, combination / cutCount % cutCount, combination / cutCount / cutCount}
		t.Run(fmt.Sprint("staying, outgoing and incoming at ", cutIndexes), func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.addLearner(f.d)
			jointIndex := f.startSwap(f.d, f.c)
			hasFirstWrite, hasJointCommit := carriesEntry(jointIndex+1), carriesCommit(jointIndex)
			cuts := [cutCount]condition{
				func(message *replica.Message) bool { return hasFirstWrite(message) || hasJointCommit(message) },
				hasFirstWrite, hasJointCommit, carriesEntry(jointIndex + 2), carriesEntry(jointIndex + 3), carriesCommit(jointIndex + 2),
			}
			for position, member := range []*node{f.b, f.c, f.d} {
				f.drop(f.a, member, cuts[cutIndexes[position]])
			}
			for _, delay := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond} {
				f.RunFor(delay)
				f.propose(f.a)
			}
			// Heartbeats bring the commit index to the members that miss only entries.
			f.RunFor(time.Second)
			f.a.Crash()
			f.expectNoJoint()
		})
	}
}

// The demoted c has the longest log. b still counts on its vote, because b does not know that the swap has ended.
func TestVoterLearnsOfCommittedSwapFromRefusal(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	leaveIndex := f.startSwap(f.d, f.c) + 1
	f.drop(f.a, f.d, carriesEntry(leaveIndex))
	f.drop(f.a, f.b, carriesCommit(leaveIndex))
	f.expectNoJoint()
	f.propose(f.a)
	f.RunFor(100 * time.Millisecond)
	f.a.Crash()
	f.expectRecovery(f.e)
}

// electOutgoingVoter makes c lead the joint configuration that demotes it, so that it steps down without a successor.
func (f *fixture) electOutgoingVoter() {
	f.addLearner(f.d)
	f.startSwap(f.d, f.c)
	f.waitForJoint(f.a)
	f.Restart(f.a)
	earlierFilters := f.filters
	f.dropCampaigns(f.a, f.b, f.d)
	f.waitForLeader(f.c)
	f.filters = earlierFilters
	f.RunFor(15 * time.Millisecond)
}

func TestDemotedLeaderGetsSuccessor(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.electOutgoingVoter()
	f.WaitUntil("the demoted leader steps down", time.Second, func() bool { return !f.readStatus(f.c).IsLeader })
	f.expectRecovery(f.e)
}

func TestDemotedLeaderRepeatsLostRelease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.electOutgoingVoter()
	releases := f.drop(f.c, nil, isRelease)
	f.WaitUntil("the demoted leader steps down", time.Second, func() bool { return !f.readStatus(f.c).IsLeader })
	f.RunFor(100 * time.Millisecond)
	f.require(len(releases.captured) > 0, "the demoted leader sent no Release")
	f.removeFilters(releases)
	f.expectRecovery(f.e)
}

func TestOldMessagesDoNotReviveRemovedReplicas(t *testing.T) {
	f := startFixture(t, shortLinks)
	firstConfig, oldMessages := f.readStatus(f.a).Config, f.record(nil, nil)
	f.TransferLeader(f.id, f.b)
	f.commit(f.b)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.endGrants(f.b, f.a)
	f.ReplaceVoter(f.id, f.a, f.d)
	f.ReplaceVoter(f.id, f.c, f.e)
	f.TransferLeader(f.id, f.d)
	f.ReplaceVoter(f.id, f.b, f.Nodes[len(f.Nodes)-1])
	f.commit(f.d)
	f.RunFor(recoveryTimeout)
	for _, removed := range []*node{f.b, f.c} {
		f.restartAndJoin(removed)
		removed.Staging.DeleteCopy(f.id)
	}
	f.RunFor(2 * time.Second)
	f.filters = nil
	f.deliver(oldMessages)
	for _, removed := range []*node{f.b, f.c} {
		f.inject(f.a, removed, &replica.Message{Kind: replica.Kind_KIND_CREATE, Config: firstConfig})
	}
	for range 50 {
		f.propose(f.a)
		f.RunFor(writeInterval)
		f.require(f.readStatus(f.b).Config == nil && f.readStatus(f.c).Config == nil, "a removed replica was created again")
	}
	f.WaitUntil("the orphan is deleted", 2*time.Minute, func() bool { return f.readStatus(f.a).Config == nil })
}

func TestPartitionedLearnerLearnsOfItsRemoval(t *testing.T) {
	f := startFixture(t, longLinks)
	f.addLearner(f.d)
	f.Isolate(f.d.ID())
	f.Change(f.id, func(*node, *shard.Config) error { return f.a.Host.RemoveLearner(f.id, f.d.ID()) })
	f.commit(f.a)
	f.RunFor(time.Minute)
	f.UnblockAll()
	f.WaitUntil("the learner is deleted", 2*time.Minute, func() bool {
		stored, err := shard.LoadState(f.d.Engine, f.id)
		return stored == nil && err == nil && f.readStatus(f.d).Config == nil
	})
	f.RunFor(time.Second)
	_, isRetained := f.d.Staging.FindCopy(f.id)
	f.require(isRetained, "the learner's records did not become a retained copy, which the disk budget can evict")
}

func TestCopyingLearnerIsNotPromotedWhileVoterIsDown(t *testing.T) {
	f := startFixture(t, longLinks)
	copies := f.dropCopies(f.d)
	f.startAddingLearner(f.d)
	f.c.Crash()
	for range 10 {
		for _, outgoing := range []*node{f.b, f.c} {
			err := f.a.Host.SwapVoter(f.id, f.d.ID(), outgoing.ID())
			f.require(errors.Is(err, shard.ErrBusy), "swap of a copying learner returned %v, expected ErrBusy", err)
		}
		f.runWriter(f.a, time.Second, 500*time.Millisecond)
	}
	f.removeFilters(copies)
	f.swapVoter(f.d, f.c)
	f.commit(f.a)
}

func TestVoterWithLostStateDoesNotVote(t *testing.T) {
	for _, name := range []string{"empty disk", "old disk"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			disk, oldID := map[string]*memstore.Engine{"empty disk": memstore.New(), "old disk": f.b.Engine.Clone()}[name], f.b.ID()
			f.drop(f.a, f.c)
			f.commit(f.a)
			f.Isolate(f.a.ID())
			f.b.Engine = disk
			f.Restart(f.b)
			for range 100 {
				f.propose(f.b)
				f.propose(f.c)
				f.RunFor(writeInterval)
			}
			f.filters = nil
			f.UnblockAll()
			f.expectRecovery(f.c)
			f.require(f.b.ID() != oldID, "the node kept its id")
		})
	}
}

func TestDestroyedLearnerIsRemovedWhileVoterIsDown(t *testing.T) {
	f := startFixture(t, fastRepair)
	f.c.Crash()
	var learner *node
	f.WaitUntil("the repair has added a learner", time.Minute, func() bool {
		for _, member := range f.readStatus(f.a).Config.Members {
			if !member.IsVoter() {
				learner = f.Node(member.Region)
			}
		}
		return learner != nil
	})
	learner.Crash()
	f.runWriter(f.a, time.Minute, time.Second)
	config := f.readStatus(f.a).Config
	f.require(len(config.Members) == shard.VoterCount && config.FindNode(learner.ID()) == nil && config.FindNode(f.c.ID()) == nil,
		"members are %v, expected three on running nodes", config.Members)
}
