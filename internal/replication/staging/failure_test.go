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

func TestSourceThatLosesItsReplicaAfterARefusalDoesNotBlockAFullCopy(t *testing.T) {
	c, members, learner := startSlowCluster(t, Config{TombstoneLifetime: time.Second})
	s := c.createShard(1, 10, 10, members...)
	s.appendEntry("key000001", nil)
	for _, source := range members[:2] {
		s.applyAll(source)
		c.waitUntil(time.Minute, "sweep", func() bool { return source.countKeys(storage.PrefixTombstone, 1) == 0 })
	}
	s.config.Members = append(s.config.Members, &shard.Member{ReplicaId: 4, NodeId: uint64(learner.self.ID), Region: learner.self.Region, Role: shard.Role_ROLE_LEARNER})
	members[2].startCatchUp(s, s.lastIndex())
	failures, first := &members[2].service.transfers[1].failures, members[0]
	c.waitUntil(time.Second, "refusal", func() bool { return len(failures.sources) > 0 })
	if failures.sources[0].node != first.self.ID {
		first = members[1]
	}
	if err := writeBatch(first.service.config.Engine, func(batch storage.Batch) error {
		batch.Delete(shard.EncodeReplicaKey(1, shard.SuffixApplied))
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	c.waitUntil(maxBackoff, "full copy", func() bool { return members[2].service.Stats().RestartCount == 1 })
}
