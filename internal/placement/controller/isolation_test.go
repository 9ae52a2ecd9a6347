package controller_test

import (
	"testing"
	"time"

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
