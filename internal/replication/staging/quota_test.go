package staging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
)

// startLimitedCluster gives the target 100 kB in voters, and a quota of 50 kB, of which idle copies may hold 40 kB.
// A shard's copy is worth its ID in reads.
func startLimitedCluster(t *testing.T) (c *testCluster, sources []*testNode, target *testNode) {
	c, sources, target = startSlowCluster(t, Config{})
	c.createShard(100, 1000, 91, target)
	target.service.SetUsefulness(func(description Copy) float64 { return float64(description.ID) })
	c.settings.MaxCopies, c.settings.RetainedShare, c.settings.RepairAfterSeconds = 4.5, 100, 0
	c.world.RunFor(listInterval + maintenanceInterval)
	return c, sources, target
}

func (n *testNode) stageStandby(s *testShard) {
	request := s.buildRequest(PriorityForecast)
	request.IsStandby = true
	n.stage(request)
}

func (n *testNode) requireCopies(expected string) {
	n.cluster.t.Helper()
	ids := []shard.ID{}
	for _, id := range n.service.ListCopyIDs() {
		if description, _ := n.service.FindCopy(id); description.SizeBytes > 0 {
			ids = append(ids, description.ID)
		}
	}
	if fmt.Sprint(ids) != expected {
		n.cluster.t.Fatalf("%s holds the copies %v, expected %s", n.self.Name, ids, expected)
	}
}

func TestQuotaKeepsTheMostUsefulIdleCopies(t *testing.T) {
	c, sources, target := startLimitedCluster(t)
	var refusedIDs []shard.ID
	target.service.OnRefusal(func(id shard.ID) { refusedIDs = append(refusedIDs, id) })
	for _, id := range []shard.ID{2, 4, 6} {
		target.retain(c.createShard(id, 90, 91, sources[0], target))
	}
	for _, id := range []shard.ID{1, 5, 7} {
		target.stageStandby(c.createShard(id, 90, 91, sources...))
	}
	c.world.RunFor(10 * time.Second)
	target.requireCopies("[4 5 6 7]")
	if fmt.Sprint(refusedIDs) != "[1]" || target.service.Stats().StagedBytes > 25_000 {
		t.Errorf("refused %v after staging %d bytes: expected [1], before any of its bytes", refusedIDs, target.service.Stats().StagedBytes)
	}
}

func TestQuotaCountsLearners(t *testing.T) {
	c, sources, target := startLimitedCluster(t)
	for _, id := range []shard.ID{1, 2, 3} {
		target.retain(c.createShard(id, 100, 91, sources[0], target))
	}
	c.world.RunFor(listInterval)
	target.requireCopies("[1 2 3]")
	demoted := c.createShard(9, 250, 91, sources[0], target)
	demoted.config.FindNode(target.self.ID).Role = shard.Role_ROLE_LEARNER
	target.observer.OnShardChange(demoted.id())
	c.world.RunFor(2 * maintenanceInterval)
	target.requireCopies("[2 3]")
}

func TestIncomingVotersTakeTurnsWithinTheQuota(t *testing.T) {
	c, sources, target := startLimitedCluster(t)
	target.retain(c.createShard(50, 300, 91, sources[0], target))
	var pending []*testShard
	for id := range shard.ID(4) {
		pending = append(pending, c.createShard(1+id, 300, 91, sources...))
		target.stage(pending[id].buildRequest(PriorityDemand))
	}
	c.world.RunFor(30 * time.Second)
	// Equal requests are admitted in any order.
	for turn := range len(pending) {
		c.waitUntil(time.Minute, "ready copy", func() bool {
			if storedBytes := target.service.Stats().RetainedBytes; float64(storedBytes) > target.service.quota.limitBytes {
				t.Fatalf("copies hold %d bytes, over the quota of %.0f", storedBytes, target.service.quota.limitBytes)
			}
			return slices.ContainsFunc(pending, target.isReady)
		})
		index := slices.IndexFunc(pending, target.isReady)
		if turn == 0 {
			target.requireCopies(fmt.Sprintf("[%d]", pending[index].id()))
		}
		target.catchUp(pending[index])
		pending = slices.Delete(pending, index, index+1)
	}
}

func TestQuotaNeverBlocksRepairOrPins(t *testing.T) {
	c, sources, target := startLimitedCluster(t)
	c.settings.MaxCopies = shard.VoterCount
	c.world.RunFor(2 * maintenanceInterval)
	// The first shard exceeds the quota by itself, so it is admitted alone.
	for index, priority := range []Priority{PriorityDemand, PriorityDemand, PriorityDemand, PriorityRepair, PriorityRegionRepair} {
		request := c.createShard(shard.ID(1+index), 100, 91, sources...).buildRequest(priority)
		request.IsPinned = index == 2
		target.stage(request)
		c.world.RunFor(10 * time.Second)
	}
	target.requireCopies("[1 3 4 5]")
}
