package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

// quarantineVoter quarantines the replica on n, through the leader a.
func (f *fixture) quarantineVoter(n *node) {
	f.t.Helper()
	config := f.readStatus(f.a).Config
	settings := config.Settings.CloneVT()
	settings.QuarantinedReplicas = []uint64{config.FindNode(n.ID()).ReplicaId}
	f.mustStart(f.a.Host.UpdateSettings(f.id, settings))
	f.RunFor(time.Second)
}

func TestQuarantinedVoterIsNoSuccessor(t *testing.T) {
	for name, startFault := range map[string]func(*fixture){
		"stalled applies": func(f *fixture) { f.a.StallQueue(eventloop.QueueApply, stallDuration) },
		"crash":           func(f *fixture) { f.Kill(f.a) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, longLinks)
			f.quarantineVoter(f.b)
			votes := f.record(f.b, nil, isVote)
			startFault(f)
			gap := f.runWriter(f.d, 2*recoveryTimeout, recoveryTimeout)
			f.require(len(votes.captured) == 0, "the quarantined voter has started an election, and writes stopped for %v", gap)
		})
	}
}

func TestQuarantinedVoterWithTheLongestLogHandsOff(t *testing.T) {
	f := startFixture(t, longLinks)
	f.quarantineVoter(f.b)
	f.drop(f.a, f.c)
	f.commit(f.a)
	f.Kill(f.a)
	f.expectRecovery(f.c)
}

func TestStoppingLeaderAvoidsAQuarantinedVoter(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	f.quarantineVoter(f.b)
	f.pinShard(f.b, f.a, f.c)
	f.a.Placement.Drain(func() {})
	f.WaitUntil("the intact voter leads", recoveryTimeout, func() bool { return f.FindLeader(f.id) == f.c })
}
