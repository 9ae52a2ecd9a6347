package multiraft_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestSecondPurgeCancelsNoArchive(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader, follower := c.Node("tokyo"), c.Node("singapore")
	for index, purgeAgain := range []func(shard.ID){follower.Host.Purge, follower.Host.RetainOrphan, func(id shard.ID) { follower.Host.PurgeOrphan(id, 0) }} {
		id := c.CreateShard(leader, string(rune('a'+index)))
		follower.Host.PurgeOrphan(id, 1)
		purgeAgain(id)
		c.RunFor(time.Second)
		if archiveCount := len(follower.Staging.ListArchives()); archiveCount != index+1 {
			t.Fatalf("purge %d has canceled the archive: %d archives exist, expected %d", index, archiveCount, index+1)
		}
		if _, hasCopy := follower.Staging.FindCopy(id); hasCopy {
			t.Errorf("purge %d has retained records of an earlier term epoch as a copy", index)
		}
	}
}

// A removed node exits only when OrphanReplicas returns 0.
func TestOrphanPassEndsBesideUninitializedReplicas(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.ScanBatchCount = 1 }})
	leader, learner := c.Node("tokyo"), c.Node("frankfurt")
	ids := []shard.ID{c.CreateShard(leader, "a"), c.CreateShard(leader, "b")}
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != peer.KindBaseStaging })
	for _, id := range ids {
		if err := leader.Host.AddLearner(id, learner.Self); err != nil {
			t.Fatal(err)
		}
	}
	c.RunFor(time.Second)
	learner.Host.OrphanReplicas()
	c.RunFor(time.Second)
	if remainingCount := learner.Host.OrphanReplicas(); remainingCount != 0 {
		t.Errorf("OrphanReplicas returned %d after its pass, expected 0", remainingCount)
	}
	c.SetFilter(nil)
	c.WaitUntil("a replica that is initialized after the pass becomes an orphan", time.Minute, func() bool {
		inspection, _ := learner.Host.Inspect(ids[0])
		return inspection.OrphanOf != 0
	})
}

// A learner's prefetched state does not name its node, so a restart cannot recognize it as an orphan.
func TestLearnerOfFormerNodeIDWithPrefetchedStateIsRemoved(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2, ExpectedFailure: rollback.ErrAbandoned})
	c.MustRun(c.Node("tokyo"), "SET", "{a}key", "value")
	c.RunFor(2 * time.Second)
	var id shard.ID
	for _, node := range c.Nodes {
		localID, _ := node.Host.FindShard("a")
		id = max(id, localID)
	}
	leader := c.FindLeader(id)
	learner := c.Nodes[slices.IndexFunc(c.Nodes, func(node *virtualcluster.Node) bool { return node != leader && node.Self.Region == leader.Self.Region })]
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		var batch replica.Batch
		if packet.To == learner.ID() && packet.Kind == peer.KindBaseMultiraft && virtualcluster.DecodeBatch(packet.Payload, &batch) == nil {
			// The learner gets the prefetch and its first snapshot request, and no entry.
			batch.Messages = slices.DeleteFunc(batch.Messages, func(message *replica.Message) bool {
				return message.Kind != replica.Kind_KIND_PREFETCH && (message.Kind != replica.Kind_KIND_SNAPSHOT || len(message.Entries) == 0)
			})
			for _, message := range batch.Messages {
				message.Entries = nil
			}
			packet.Payload = peer.Marshal(&batch)
		}
		return true
	})
	if err := leader.Host.AddLearner(id, learner.Self); err != nil {
		t.Fatal(err)
	}
	c.RunFor(time.Second)
	if status, exists := learner.Host.Status(id); !exists || status.Config.FindNode(learner.ID()) != nil {
		t.Fatalf("the learner has the configuration %v, expected one that precedes its addition", status.Config)
	}
	learner.Detector.Abandon(errors.New("the disk is an old copy"))
	c.WaitUntil("the learner's node stops", time.Second, learner.IsStopped)
	c.SetFilter(nil)
	c.Boot(learner)
	c.WaitUntil("the replica of the former node id is deleted", 10*time.Second, func() bool {
		_, exists := learner.Host.Inspect(id)
		return !exists
	})
}
