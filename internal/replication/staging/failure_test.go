package staging

import (
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

func TestLaggingSourceDoesNotDelayAFullCopy(t *testing.T) {
	c, members, _ := startSlowCluster(t, Config{TombstoneLifetime: time.Second})
	s := c.createShard(1, 10, 10, members...)
	s.appendEntry("key000001", nil)
	s.applyAll(members[0])
	c.waitUntil(time.Minute, "sweep", func() bool { return members[0].countKeys(storage.PrefixTombstone, 1) == 0 })
	members[2].startCatchUp(s, s.lastIndex())
	c.waitUntil(maxBackoff/2, "full copy", func() bool { return members[2].service.Stats().RestartCount == 1 })
}

func TestSourceThatFallsSilentDoesNotDelayAFullCopy(t *testing.T) {
	c, members, _ := startSlowCluster(t, Config{TombstoneLifetime: time.Second})
	s := c.createShard(1, 10, 10, members...)
	s.appendEntry("key000001", nil)
	s.applyAll(members[0])
	c.waitUntil(time.Minute, "sweep", func() bool { return members[0].countKeys(storage.PrefixTombstone, 1) == 0 })
	members[1].loop.Crash()
	members[2].startCatchUp(s, s.lastIndex())
	c.waitUntil(maxBackoff*3/4, "full copy", func() bool { return members[2].service.Stats().RestartCount == 1 })
}

func TestSourceWithoutAReplicaDoesNotDelayAFullCopy(t *testing.T) {
	c, members, learner := startSlowCluster(t, Config{TombstoneLifetime: time.Second})
	s := c.createShard(1, 10, 10, members...)
	s.appendEntry("key000001", nil)
	s.applyAll(members[0])
	c.waitUntil(time.Minute, "sweep", func() bool { return members[0].countKeys(storage.PrefixTombstone, 1) == 0 })
	s.config.Members = append(s.config.Members, &shard.Member{ReplicaId: 4, NodeId: uint64(learner.self.ID), Region: learner.self.Region, Role: shard.Role_ROLE_LEARNER})
	members[2].startCatchUp(s, s.lastIndex())
	c.waitUntil(maxBackoff/2, "full copy", func() bool { return members[2].service.Stats().RestartCount == 1 })
}
