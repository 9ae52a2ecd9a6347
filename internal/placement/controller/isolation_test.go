package controller_test

import (
	"testing"
	"time"

	"sunkv/internal/placement/controller"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/virtualcluster"
)

// The phase of the heartbeats decides which peer falls silent first.
func TestIsolatedLeaderKeepsItsReaders(t *testing.T) {
	for phase := time.Duration(0); phase < liveness.HeartbeatInterval; phase += 25 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) { checkIsolatedLeader(t, phase) })
	}
}

func checkIsolatedLeader(t *testing.T, phase time.Duration) {
	f := startFixture(t, virtualcluster.Options{Seed: 1})
	f.pin("tokyo", "frankfurt")
	f.waitForPlacement(10*time.Second, "tokyo [frankfurt] [frankfurt singapore tokyo]")
	f.RunFor(5*time.Second + phase)
	before, _ := f.Node("tokyo").Host.Status(f.id)
	for _, node := range f.Nodes {
		f.Isolate(node.ID())
	}
	f.RunFor(3 * time.Second)
	f.UnblockAll()
	f.RunFor(5 * time.Second)
	after, _ := f.Node("tokyo").Host.Status(f.id)
	if changeCount := after.Config.Settings.Version - before.Config.Settings.Version; changeCount != 0 || !f.hasLocalRead("frankfurt") {
		t.Errorf("the settings changed %d times, and frankfurt reads locally: %t; expected no change", changeCount, f.hasLocalRead("frankfurt"))
	}
}

func TestLeaderFollowsDemandAfterSuspensionDuringHandoff(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1})
	tokyo, singapore := f.Node("tokyo"), f.Node("singapore")
	// A lagging learner keeps the handoff the shard's last step until the suspension.
	f.pin("tokyo", "singapore", "oregon", "frankfurt")
	f.RunFor(15 * time.Second)
	tokyo.Placement.SetPin("acme", &controller.Pin{LeaderRegion: "singapore", ReaderRegions: []string{"tokyo", "oregon", "frankfurt"}}, func(error) {})
	f.WaitUntil("the handoff has begun", 10*time.Second, func() bool { return tokyo.Host.Stats().HandoffCount > 0 })
	before, _ := tokyo.Host.Status(f.id)
	for _, node := range f.Nodes {
		f.Isolate(node.ID())
	}
	singapore.Crash()
	f.RunFor(15 * time.Second)
	suspended, _ := tokyo.Host.Status(f.id)
	f.UnblockAll()
	f.RunFor(10 * time.Second)
	if resumed, _ := tokyo.Host.Status(f.id); suspended.IsLeader || !resumed.IsLeader || resumed.Term != before.Term {
		t.Fatalf("status = %+v during the isolation and %+v after it, expected a suspension within term %d", suspended, resumed, before.Term)
	}
	f.mustAwait(func(done func(error)) { tokyo.Placement.SetPin("acme", nil, done) })
	f.startClient(f.Node("mumbai"))
	f.WaitUntil("mumbai reads locally", time.Minute, func() bool { return f.hasLocalRead("mumbai") })
}
