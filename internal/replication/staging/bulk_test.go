package staging

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualtime"
)

func TestBulkCopyIsStoredWithItsCursor(t *testing.T) {
	const recordCount = 5000
	endings := map[string]func(*testNode){
		"crash":        func(target *testNode) { target.restart(0) },
		"deletion":     func(target *testNode) { target.service.DeleteCopy(1) },
		"cancellation": func(target *testNode) { target.service.CancelStage(1) },
	}
	for name, endCopy := range endings {
		t.Run(name, func(t *testing.T) {
			c, sources, target := startSlowCluster(t, Config{MinBulkBytes: 50_000})
			s := c.createShard(1, recordCount, 300, sources...)
			recordBytes := sources[0].replicas[1].UserBytes / recordCount
			countCopied := func() int {
				copied, _ := target.service.FindCopy(1)
				return int(copied.SizeBytes / recordBytes)
			}
			target.stage(s.buildRequest(PriorityForecast))
			c.waitUntil(time.Minute, "second bulk batch", func() bool { return countCopied() > recordCount*2/5 })
			if storedCount := target.countKeys(storage.PrefixData, 1); storedCount == 0 || storedCount == countCopied() {
				t.Fatalf("%d of %d copied records are stored, expected one committed batch and an open one", storedCount, countCopied())
			}
			endCopy(target)
			c.world.RunFor(2 * maxBulkAge)
			if storedCount := target.countKeys(storage.PrefixData, 1); storedCount != countCopied() || target.service.bulkCount != 0 {
				t.Errorf("%d of %d copied records are stored, and %d batches are open", storedCount, countCopied(), target.service.bulkCount)
			}
			target.catchUp(s)
		})
	}
}

func TestFastLinkSkipsOnlyUselessCompression(t *testing.T) {
	for _, isCompressible := range []bool{false, true} {
		c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 10_000}})
		source, target := c.nodes[0], c.nodes[1]
		s := c.createShard(1, 0, 0, source)
		for number := range 6000 {
			value := c.generateValue(1000)
			if isCompressible {
				clear(value[500:])
			}
			s.appendEntry(fmt.Sprintf("%0100d", number), value)
		}
		s.applyAll(source)
		target.catchUp(s)
		share := float64(target.service.Stats().StagedBytes) / float64(source.replicas[1].UserBytes)
		if isCompressible && share > 0.6 || !isCompressible && share < 0.98 {
			t.Errorf("the link carried %.3f of a shard whose values are compressible: %v", share, isCompressible)
		}
	}
}

func TestFullSpoolIsIngestedAcrossRestarts(t *testing.T) {
	phases := map[string]func(*transfer) bool{
		"copy":  func(t *transfer) bool { return t.bulk != nil && t.spool.cursor.GetSizeBytes() > 600_000 },
		"merge": func(t *transfer) bool { return t.isInstalling && string(t.spool.cursor.GetNextKey()) > "key004000" },
	}
	for name, isInPhase := range phases {
		t.Run(name, func(t *testing.T) {
			c, members, _ := startSlowCluster(t, Config{TombstoneLifetime: time.Second, MinBulkBytes: 50_000})
			s := c.createShard(1, 9000, 300, members...)
			s.appendEntry("key005000", nil)
			s.applyAll(members[:2]...)
			c.waitUntil(time.Minute, "sweep", func() bool {
				return members[0].countKeys(storage.PrefixTombstone, 1)+members[1].countKeys(storage.PrefixTombstone, 1) == 0
			})
			lagging := members[2]
			lagging.startCatchUp(s, s.lastIndex())
			c.waitUntil(time.Minute, name, func() bool { return isInPhase(lagging.service.transfers[1]) })
			lagging.restart(0)
			if name == "copy" {
				lagging.catchUp(s)
			}
			c.waitUntil(time.Minute, "finished merge", func() bool { return !lagging.service.IsInstalling(1) })
			s.checkRecords(lagging, s.lastIndex())
			if keyCount := lagging.countKeys(storage.PrefixSpool, 1); keyCount != 0 || lagging.service.bulkCount != 0 {
				t.Errorf("%d spooled records and %d bulk batches remain", keyCount, lagging.service.bulkCount)
			}
		})
	}
}
