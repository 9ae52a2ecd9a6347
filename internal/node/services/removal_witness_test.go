package services_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

func TestRemovalBesideAFailedDiskNeedsNoAcceptedLoss(t *testing.T) {
	for index := range 12 {
		seed, isReplaced := uint64(index/2), index%2 == 0
		t.Run(fmt.Sprint("seed ", seed, ", replaced ", isReplaced), func(t *testing.T) {
			c := virtualcluster.Start(t, virtualcluster.Options{
				Seed: seed, Regions: []string{"tokyo", "singapore", "mumbai", "frankfurt"}, EnablePlanner: true, ExpectedFailure: membership.ErrRemoved,
				Settings: `{"repair_after_seconds": 60, "region_repair_after_seconds": 60}`,
			})
			c.Boot(c.AddNode("singapore-2", "singapore", c.Node("tokyo").Self.PeerAddress))
			c.RunFor(30 * time.Second)
			tokyo, failed, removed := c.Node("tokyo"), c.Node("singapore-1"), c.Node("frankfurt")
			tokyo.RemoveNode(removed.Self.Name, func(err error) {
				if err != nil {
					t.Error(err)
				}
			})
			c.WaitUntil("the node is drained", time.Minute, func() bool { return len(removed.Host.ListShards()) == 0 })
			c.CutPower(failed)
			c.RunFor(30 * time.Second)
			if removed.IsRunning() && !strings.Contains(removed.BuildReport().Lifecycle.RemovalWait, "singapore-1 is silent") {
				t.Errorf("the node stays, and reports the wait %q", removed.BuildReport().Lifecycle.RemovalWait)
			}
			if isReplaced {
				failed.Engine = memstore.New()
				c.Boot(failed)
			}
			c.WaitUntil("the node has left", 2*time.Minute, func() bool { return !removed.IsRunning() })
			c.RunFor(10 * time.Second)
			for _, node := range []*virtualcluster.Node{tokyo, c.Node("mumbai")} {
				c.Kill(node)
				c.Boot(node)
				c.RunFor(10 * time.Second)
				if wait := node.Detector.DescribeWait(nil); wait != "" || !node.IsReady() {
					t.Errorf("after its restart, %s is ready: %t, and reports the wait %q", node.Self.Name, node.IsReady(), wait)
				}
			}
		})
	}
}

func TestRemovalEndsBesideACutLinkOfTheRemovedNode(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "singapore", "mumbai", "frankfurt"}, EnablePlanner: true, ExpectedFailure: membership.ErrRemoved,
	})
	removed, other := c.Node("frankfurt"), c.Node("mumbai")
	c.SetBlocked(removed.ID(), other.ID(), true)
	c.SetBlocked(other.ID(), removed.ID(), true)
	c.RunFor(10 * time.Second)
	c.Node("tokyo").RemoveNode(removed.Self.Name, func(err error) {
		if err != nil {
			t.Error(err)
		}
	})
	c.WaitUntil("the node has left", 2*time.Minute, func() bool { return !removed.IsRunning() })
}

func TestRemovalBesideARebootNeedsNoWaiver(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := virtualcluster.Start(t, virtualcluster.Options{
				Seed: seed, Regions: []string{"tokyo", "singapore", "mumbai", "frankfurt"}, EnablePlanner: true, ExpectedFailure: membership.ErrRemoved,
				Settings: `{"repair_after_seconds": 10, "region_repair_after_seconds": 10}`,
			})
			tokyo, rebooted, removed := c.Node("tokyo"), c.Node("singapore"), c.Node("mumbai")
			c.MustRun(tokyo, "SET", "{s}key", "value")
			c.RunFor(15 * time.Second)
			tokyo.RemoveNode(removed.Self.Name, func(err error) {
				if err != nil {
					t.Error(err)
				}
			})
			c.RunFor(500 * time.Millisecond)
			c.CutPower(rebooted)
			c.WaitUntil("the node has left", 2*time.Minute, func() bool { return !removed.IsRunning() })
			c.RunFor(time.Minute)
			c.Boot(rebooted)
			c.RunFor(30 * time.Second)
			if rebooted.Detector.HasWaivers() || !rebooted.IsReady() {
				t.Errorf("the rebooted node has a waiver: %t, is ready: %t, and reports the wait %q", rebooted.Detector.HasWaivers(), rebooted.IsReady(), rebooted.Detector.DescribeWait(nil))
			}
		})
	}
}
