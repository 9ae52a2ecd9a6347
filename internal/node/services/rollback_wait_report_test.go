package services_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func (c rollbackCluster) expectWaitIsReported(waiting *virtualcluster.Node, expected string) {
	c.t.Helper()
	c.RunFor(5 * time.Second)
	if wait := waiting.Stats(false).DiskCheckWait; !strings.Contains(wait, expected) {
		c.t.Errorf("%s reports %q, expected %q", waiting.Self.Name, wait, expected)
	}
	if _, err := c.execute(waiting, testShard, "new"); err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("a write returned %v, expected %q", err, expected)
	}
}

func TestWaitForVoterIsReported(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.CutPower(c.leader)
	c.Restart(c.follower)
	c.expectWaitIsReported(c.follower, "has restarted, and cannot prove that its data directory is current without an answer from a0")
	if _, err := c.execute(c.third, testShard, "new"); err == nil || !strings.Contains(err.Error(), "node b0 has restarted") {
		t.Errorf("a write at another node returned %v", err)
	}
	c.Boot(c.leader)
	c.RunFor(3 * time.Second)
	if c.follower.Stats(false).DiskCheckWait != "" {
		t.Error("the wait is reported after its end")
	}
}

func TestWaitForWitnessIsReported(t *testing.T) {
	c := startRollbackCluster(t, 3)
	c.CutPower(c.leader)
	c.RunFor(3 * time.Second)
	c.Restart(c.follower)
	c.expectWaitIsReported(c.follower, "`sunkv node accept-loss a0`")
}

func TestWaitToOpenContactIsReported(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.partition(c.follower)
	c.RunFor(3 * time.Second)
	c.CutPower(c.leader, c.Nodes[3])
	c.UnblockAll()
	c.expectWaitIsReported(c.third, "cannot resume contact with node")
	if err := c.acceptLoss(c.third, "a0", "d0"); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(recoveryTimeout, c.third, testShard, "new")
}
