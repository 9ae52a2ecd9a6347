package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualtime"
)

func TestAcceptLossIsNotAdvisedForRunningNodes(t *testing.T) {
	const kindCheck = peer.KindBaseRollback + 1
	for name, fault := range map[string]struct {
		duration time.Duration
		isLost   func(rollbackCluster, *virtualtime.Packet) bool
	}{
		"slow connections": {3 * time.Second, func(rollbackCluster, *virtualtime.Packet) bool { return true }},
		"slow checks":      {8 * time.Second, func(_ rollbackCluster, packet *virtualtime.Packet) bool { return packet.Kind == kindCheck }},
		"one cut link":     {8 * time.Second, func(c rollbackCluster, packet *virtualtime.Packet) bool { return packet.From == c.leader.ID() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRollbackCluster(t, 3)
			c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != c.follower.ID() || !fault.isLost(c, packet) })
			c.Restart(c.follower)
			getWait := func() string { return c.follower.Detector.DescribeWait(nil) }
			if c.RunUntil(fault.duration, func() bool { return strings.Contains(getWait(), "accept-loss") }) || !strings.Contains(getWait(), "a0") {
				t.Fatalf("the wait is %q, expected it to name a0 without advising accept-loss", getWait())
			}
		})
	}
}

func TestPartitionedNodeAdvisesNoAcceptedLossToClients(t *testing.T) {
	for name, fault := range map[string]struct {
		nodesPerRegion int
		// isCut reports whether the restarted node loses its link to the node at index.
		isCut func(index, restartedIndex int) bool
	}{
		"from all nodes":                 {1, func(int, int) bool { return true }},
		"from a voter and its witnesses": {2, func(index, restartedIndex int) bool { return index%2 == restartedIndex%2 }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 6, fault.nodesPerRegion)
			c.executeWithin(recoveryTimeout, c.Nodes[0], testShard, "old")
			c.RunFor(time.Second)
			restarted := c.listRunningVoters()[1]
			for index, node := range c.Nodes {
				if node != restarted && fault.isCut(index, slices.Index(c.Nodes, restarted)) {
					c.SetBlocked(node.ID(), restarted.ID(), true)
					c.SetBlocked(restarted.ID(), node.ID(), true)
				}
			}
			c.Restart(restarted)
			c.RunFor(8 * time.Second)
			wait := restarted.Detector.DescribeWaitToClient(nil)
			if !strings.Contains(wait, "which may be running") {
				t.Errorf("the wait is %q, expected it to name nodes that may be running", wait)
			}
			if _, err := c.execute(restarted, testShard, "new"); err != nil && strings.Contains(err.Error(), "accept-loss") {
				t.Errorf("a write returned %q, expected no advice to run accept-loss", err)
			}
		})
	}
}

func TestIntactVotersServeWithoutSilentNode(t *testing.T) {
	for name, schedule := range map[string]struct {
		regionCount int
		run         func(rollbackCluster)
	}{
		"power loss during another failure": {6, func(c rollbackCluster) { c.Restart(c.follower) }},
		"reboot of all machines": {6, func(c rollbackCluster) {
			c.stopCleanly(c.Nodes[1:]...)
			c.Restart(c.Nodes[1:]...)
		}},
		"reboot among three nodes": {3, func(c rollbackCluster) {
			c.RunFor(3 * time.Second)
			c.Restart(c.follower)
		}},
		"two restarts among three nodes": {3, func(c rollbackCluster) {
			c.Kill(c.Nodes[1:]...)
			c.bootNodes(c.Nodes[1:]...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRollbackCluster(t, schedule.regionCount)
			c.CutPower(c.leader)
			schedule.run(c)
			c.RunFor(recoveryTimeout)
			knownbug.ExpectFailure(t, "journal/bugs/rollback/intact_voters_wait_for_silent_node.md", `cannot prove that its data directory is current`, func() error {
				if _, err := c.execute(c.third, testShard, "new"); err != nil {
					return fmt.Errorf("two intact voters refuse a write after %v: %w", recoveryTimeout, err)
				}
				return nil
			})
		})
	}
}
