package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// lossFixture has a shard without a planner.
type lossFixture struct {
	*virtualcluster.Cluster
	t                                *testing.T
	id                               shard.ID
	leader, follower, third, learner *virtualcluster.Node
}

func newLossFixture(t *testing.T, configure func(*services.Config)) *lossFixture {
	t.Parallel()
	f := &lossFixture{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Settings: `{"repair_after_seconds": 20, "region_repair_after_seconds": 20, "retained_share": 10}`, Configure: configure,
	})}
	f.leader = f.Node("frankfurt")
	f.id = f.CreateShard(f.leader, "s")
	for _, node := range f.Nodes {
		if _, isMember := node.Host.Status(f.id); !isMember {
			f.learner = node
		} else if node != f.leader {
			f.follower, f.third = node, f.follower
		}
	}
	// A node without replicas has no capacity for a retained copy.
	f.CreateShard(f.learner, "other")
	f.addReader()
	return f
}

func (f *lossFixture) addLearner() {
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.learner.Self)
	})
}

func (f *lossFixture) addReader() {
	f.addLearner()
	f.SetReaders(f.id, f.learner)
}

func (f *lossFixture) removeReader() {
	f.SetReaders(f.id)
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(f.id, f.learner.ID())
	})
	f.RunFor(3 * time.Second)
}

// loseWrite commits {s}lost, and what afterWrite does, on the leader and the follower, and rolls the follower back.
// Only the leader, which stays down, has seen the follower's later sequences.
func (f *lossFixture) loseWrite(afterWrite func()) {
	f.hideFollower()
	f.rollBackWrite(afterWrite)
}

// hideFollower isolates the third voter, and lets only the leader hear the follower.
func (f *lossFixture) hideFollower() {
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != f.third.ID() && packet.From != f.third.ID() && (packet.From != f.follower.ID() || packet.To == f.leader.ID())
	})
	f.RunFor(4 * time.Second)
}

func (f *lossFixture) rollBackWrite(afterWrite func()) {
	oldDisk := f.follower.Engine.Clone()
	f.MustRun(f.leader, "SET", "{s}lost", "value")
	f.RunFor(time.Second)
	afterWrite()
	f.CutPower(f.leader, f.follower)
	f.RunFor(time.Second)
	f.follower.Engine = oldDisk
	f.SetFilter(nil)
	f.Boot(f.follower)
	f.RunFor(3 * time.Second)
}

func (f *lossFixture) requireSuccess(err error) {
	if err != nil {
		f.t.Error(err)
	}
}

func (f *lossFixture) acceptLoss() {
	f.third.Detector.AcceptLoss([]string{f.leader.Self.Name}, f.third.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
}

func (f *lossFixture) removeLeader() {
	f.WaitUntil("the leader is lost", time.Minute, func() bool { return f.third.Topology.Health(f.leader.ID()) == topology.Lost })
	f.third.RemoveNode(f.leader.Self.Name, f.requireSuccess)
}

// reuseIndexes takes the new history beyond the lost one.
func (f *lossFixture) reuseIndexes() {
	f.RunFor(8 * time.Second)
	for range 10 {
		f.MustRun(f.third, "INCR", "{s}count")
	}
	f.RunFor(3 * time.Second)
}

func (f *lossFixture) expectEqualReplies() {
	f.t.Helper()
	expected := f.MustRun(f.third, "MGET", "{s}lost", "{s}count")
	if reply := f.MustRun(f.learner, "MGET", "{s}lost", "{s}count"); reply != expected || expected != "*2\r\n$-1\r\n$2\r\n10\r\n" {
		f.t.Fatalf("replicas differ: the learner's node returns %q, and a voter's %q", reply, expected)
	}
}

func TestNoLearnerOrCopyServesAWriteWhoseLossWasAccepted(t *testing.T) {
	for command, giveUpLeader := range map[string]func(*lossFixture){"accept-loss": (*lossFixture).acceptLoss, "remove": (*lossFixture).removeLeader} {
		for _, holder := range []string{"learner", "restarted learner", "retained copy"} {
			t.Run(fmt.Sprint(command, ", ", holder), func(t *testing.T) {
				f := newLossFixture(t, nil)
				f.loseWrite(func() {
					if holder == "retained copy" {
						f.removeReader()
					}
				})
				giveUpLeader(f)
				if holder == "restarted learner" {
					f.WaitUntil("the learner has the waiver", 5*time.Second, f.learner.Detector.HasWaivers)
					f.RunFor(10 * time.Millisecond) // The waiver becomes durable.
					f.Restart(f.learner)
				}
				f.reuseIndexes()
				f.expectEqualReplies()
				if status, _ := f.third.Host.Status(f.id); status.Config.FindNode(f.learner.ID()) != nil {
					t.Error("the learner is still a member")
					f.removeReader()
				}
				f.addReader()
				f.expectEqualReplies()
			})
		}
	}
}

// The learner has missed its promotion, and the leader cannot commit without it.
func TestSuspectLearnerResumesIfItWasPromoted(t *testing.T) {
	f := newLossFixture(t, nil)
	f.SetReaders(f.id)
	f.RunFor(3 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != f.learner.ID() || !isShardPacket(packet)
	})
	f.requireSuccess(f.leader.Host.SwapVoter(f.id, f.learner.ID(), f.follower.ID()))
	f.RunFor(2 * time.Second)
	f.CutPower(f.third)
	f.Restart(f.follower)
	f.RunFor(3 * time.Second)
	f.leader.Detector.AcceptLoss([]string{f.third.Self.Name}, f.leader.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.WaitUntil("the learner has the waiver", 5*time.Second, f.learner.Detector.HasWaivers)
	f.SetFilter(nil)
	f.RunFor(5 * time.Second)
	f.MustRun(f.leader, "INCR", "{s}count")
}

func TestNoTimeoutGivesUpADrainingNode(t *testing.T) {
	f := newLossFixture(t, nil)
	f.third.RemoveNode(f.leader.Self.Name, f.requireSuccess)
	f.RunFor(2 * time.Second)
	f.loseWrite(func() {})
	f.RunFor(time.Minute)
	if reply, err := f.Run(f.third, "GET", "{s}lost"); err == nil {
		t.Fatalf("read %q while a rollback could not be ruled out", reply)
	}
	f.Boot(f.leader)
	f.RunFor(15 * time.Second)
	if reply := f.MustRun(f.third, "GET", "{s}lost"); reply != "$5\r\nvalue\r\n" {
		t.Fatalf("GET returned %q, expected the acknowledged value", reply)
	}
}

// startWaitForLeader makes the follower wait for the leader, although no disk is old.
func (f *lossFixture) startWaitForLeader() {
	f.CutPower(f.leader)
	f.Restart(f.follower)
	f.RunFor(3 * time.Second)
}

func (f *lossFixture) expectSameID(node *virtualcluster.Node, oldID topology.NodeID) {
	f.t.Helper()
	f.RunFor(recoveryTimeout)
	if node.ID() != oldID {
		f.t.Fatalf("%s changed its node id without a rollback", node.Self.Name)
	}
}

// The follower's log stalls, so its next boot lacks its waiver. The third voter checks that boot before it hears any other node.
func TestWaiverThatItsIssuerLostChangesNoNodeID(t *testing.T) {
	f := newLossFixture(t, nil)
	thirdID := f.third.ID()
	f.startWaitForLeader()
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != thirdID })
	f.follower.StallQueue(eventloop.QueueLog, time.Hour)
	f.follower.Detector.AcceptLoss([]string{f.leader.Self.Name}, nil, func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.RunFor(time.Second)
	f.Restart(f.follower)
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != thirdID || packet.From == f.follower.ID() })
	f.RunFor(2 * time.Second)
	f.SetFilter(nil)
	f.expectSameID(f.third, thirdID)
}

// The new node first hears the issuer in a later boot, by its beacons alone.
func TestBeaconOfLaterBootOfIssuerChangesNoNodeID(t *testing.T) {
	const kindBeacon = peer.KindBaseRollback
	f := newLossFixture(t, nil)
	joined := f.AddNode("joined", f.follower.Self.Region, f.third.Self.PeerAddress)
	f.Boot(joined)
	joinedID := joined.ID()
	f.SetBlocked(f.follower.ID(), joinedID, true)
	f.RunFor(10 * time.Second)
	f.Kill(joined)
	f.Restart(f.Nodes[:len(f.Nodes)-1]...)
	f.RunFor(recoveryTimeout)
	f.follower.Detector.AcceptLoss([]string{"joined"}, nil, func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.RunFor(time.Second)
	if !f.follower.Detector.HasWaivers() {
		t.Fatal("the follower has issued no waiver")
	}
	f.Restart(f.follower)
	f.RunFor(time.Second)
	f.UnblockAll()
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != joinedID || packet.Kind != kindBeacon+1 })
	f.Boot(joined)
	f.RunFor(3 * time.Second)
	f.SetFilter(nil)
	f.expectSameID(joined, joinedID)
}
