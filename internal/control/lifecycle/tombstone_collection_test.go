package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

func TestTombstoneOfDroppedShardIsCollected(t *testing.T) {
	const collectionTimeout = time.Hour
	f := newFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	id := f.CreateShard(f.Node("tokyo"), "s")
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	f.RunFor(collectionTimeout)
	tombstone := &replica.Tombstone{}
	f.requireSuccess(shard.LoadReplicaRecord(f.Node("tokyo").Engine, id, shard.SuffixTombstone, tombstone))
	if tombstone.ReplicaId != 0 {
		t.Errorf("the replica's tombstone is still stored %v after the drop", collectionTimeout)
	}
	t.Run("notice", func(t *testing.T) {
		knownbug.ExpectFailure(t, "journal/bugs/drops/drop_records_accumulate.md", `^a notice of \d+ bytes`, func() (err error) {
			prefix := string(storage.PrefixNode) + "lifecycle/~notice"
			f.requireSuccess(f.Node("tokyo").Engine.Scan([]byte(prefix+"/"), []byte(prefix+"0"), false, func(key, value []byte) bool {
				err = fmt.Errorf("a notice of %d bytes is still stored %v after the drop", len(key)+len(value), collectionTimeout)
				return false
			}))
			return err
		})
	})
}

func TestRestoredDiskLearnsOfDropThatAllNodesHadStored(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, node := f.createOutlyingShard("s"), f.Node("virginia")
	snapshot := node.Engine.Clone()
	f.dropShard("tokyo", "s")
	f.waitForHolders(id)
	f.RunFor(15 * time.Minute)
	f.CutPower(node)
	node.Engine = snapshot
	f.Boot(node)
	f.waitForHolders(id)
}
