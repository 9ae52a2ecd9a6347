package lifecycle_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// countingEngine counts the bulk batches of all nodes.
type countingEngine struct {
	storage.Engine
	bulkCount *int
}

func (e countingEngine) NewBulkBatch() storage.BulkBatch {
	*e.bulkCount++
	return e.Engine.NewBulkBatch()
}

func newIngestingFixture(t *testing.T, seed uint64) *fixture {
	bulkCount := 0
	t.Cleanup(func() {
		if bulkCount == 0 {
			t.Error("nothing was ingested")
		}
	})
	return newCountingFixture(t, seed, &bulkCount)
}

func newCountingFixture(t *testing.T, seed uint64, bulkCount *int) *fixture {
	return newFixture(t, virtualcluster.Options{Seed: seed, Configure: func(config *services.Config) {
		config.MinBulkBytes, config.Engine = 6000, countingEngine{config.Engine, bulkCount}
	}})
}

// Faults can delay loads until each is applied alone. Such a seed must pass too, but does not count toward seedCount.
func TestIngestingCycleUnderFaults(t *testing.T) {
	var uncountedSeedCount uint64
	for seed := uint64(0); seed < *seedCount+uncountedSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bulkCount := 0
			runCycle(newCountingFixture(t, seed, &bulkCount))
			if bulkCount == 0 {
				uncountedSeedCount++
			}
		})
		if uncountedSeedCount > *seedCount/4 {
			t.Fatalf("%d of %d seeds ingested nothing", uncountedSeedCount, seed+1)
		}
	}
}

// repeatingSource steps back by 30 keys after every 100 records, as repeated loads do.
type repeatingSource struct{ generatedSource }

func (s *repeatingSource) ReadRecords() ([]byte, error) {
	number := s.readCount - s.readCount/100*30
	if s.readCount++; s.readCount > s.recordCount {
		return nil, io.EOF
	}
	return shard.AppendRecord(nil, fmt.Appendf(nil, "~%09d", number), make([]byte, 990)), nil
}

func TestRepeatedLoadsAreCountedOnce(t *testing.T) {
	const expectedKilobytes = 1000 - 9*30
	f := newIngestingFixture(t, 0)
	_, err := f.newOperator("mumbai").Restore(&repeatingSource{generatedSource{homeRegion: "mumbai", recordCount: 1000}}, nil)
	f.requireSuccess(err)
	f.RunFor(time.Second)
	id := f.findShard("mumbai", "s")
	for _, node := range f.Nodes {
		if status, exists := node.Host.Status(id); exists && status.UserBytes/1000 != expectedKilobytes {
			t.Errorf("%s has %d bytes, expected %d kB", node.Self.Name, status.UserBytes, expectedKilobytes)
		}
	}
}
