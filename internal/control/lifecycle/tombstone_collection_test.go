package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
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
	knownbug.ExpectFailure(t, "journal/bug-R27.md", func() error {
		tombstone := &replica.Tombstone{}
		f.requireSuccess(shard.LoadReplicaRecord(f.Node("tokyo").Engine, id, shard.SuffixTombstone, tombstone))
		if tombstone.ReplicaId != 0 {
			return fmt.Errorf("the replica's tombstone is still stored %v after the drop", collectionTimeout)
		}
		return nil
	})
}
