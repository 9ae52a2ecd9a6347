package controller_test

import (
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/virtualcluster"
)

func TestIsolatedLeaderKeepsItsReaders(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1})
	f.pin("tokyo", "frankfurt")
	f.waitForPlacement(10*time.Second, "tokyo [frankfurt] [frankfurt singapore tokyo]")
	f.RunFor(5 * time.Second)
	before, _ := f.Node("tokyo").Host.Status(f.id)
	for _, node := range f.Nodes {
		if region := node.Self.Region; region != "tokyo" && region != "frankfurt" {
			f.Isolate(node.ID())
		}
	}
	// A reader that falls silent before the other peers counts as failed.
	f.RunFor(2 * liveness.HeartbeatInterval)
	f.Isolate(f.Node("tokyo").ID())
	f.RunFor(3 * time.Second)
	f.UnblockAll()
	f.RunFor(5 * time.Second)
	after, _ := f.Node("tokyo").Host.Status(f.id)
	if changeCount := after.Config.Settings.Version - before.Config.Settings.Version; changeCount != 0 || !f.hasLocalRead("frankfurt") {
		t.Errorf("the settings changed %d times, and frankfurt reads locally: %t; expected no change", changeCount, f.hasLocalRead("frankfurt"))
	}
}
