package staging

import (
	"testing"
	"time"

	"sunkv/internal/storage"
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
