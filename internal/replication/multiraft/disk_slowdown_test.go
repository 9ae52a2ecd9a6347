package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// throttledEngine stalls the log of its node for the transfer time of the entries of each synced batch.
type throttledEngine struct {
	storage.Engine
	node         *virtualtime.Node
	mibPerSecond float64
}

type throttledBatch struct {
	storage.Batch
	engine     *throttledEngine
	entryBytes int
}

func (e *throttledEngine) NewBatch() storage.Batch {
	return &throttledBatch{Batch: e.Engine.NewBatch(), engine: e}
}

func (b *throttledBatch) AppendEntry(shardID, index uint64, value []byte) {
	b.entryBytes += len(value)
	b.Batch.AppendEntry(shardID, index, value)
}

func (b *throttledBatch) Commit(sync bool) error {
	if sync && b.entryBytes > 0 {
		b.engine.node.StallQueue(eventloop.QueueLog, flow.Rate(b.engine.mibPerSecond*(1<<20)).ComputeTransferTime(b.entryBytes))
	}
	return b.Batch.Commit(sync)
}

// checkDiskSlowdown floods one shard in tokyo with 64 MiB/s. After 1 s, the disks of slowRegions fall from 200 MiB/s to mibPerSecond.
// It returns an error if a write to another shard fails in the next 4 s.
func checkDiskSlowdown(t *testing.T, mibPerSecond float64, slowRegions ...string) error {
	const interval = 4 * time.Millisecond
	engines := map[string]*throttledEngine{}
	c := virtualcluster.Start(t, virtualcluster.Options{
		Seed: *flowFirstSeed, Regions: []string{"tokyo", "singapore", "mumbai"}, RoundTrip: 60 * time.Millisecond,
		Configure: func(config *services.Config) {
			engines[config.Self.Region] = &throttledEngine{Engine: config.Engine, node: config.Loop.(*virtualtime.Node), mibPerSecond: 200}
			config.Engine = engines[config.Self.Region]
		},
	})
	leader, value, failureCount := c.Node("tokyo"), strings.Repeat("x", 256<<10), 0
	c.CreateShard(leader, "hot")
	c.CreateShard(leader, "quiet")
	c.After(time.Second, func() {
		for _, region := range slowRegions {
			engines[region].mibPerSecond = mibPerSecond
		}
	})
	for index := range 5 * time.Second / interval {
		leader.Executor.Submit(c.NewRequest(leader, "SET", "{hot}key", value), func(kv.Response) {})
		if index%25 == 0 {
			leader.Executor.Submit(c.NewRequest(leader, "INCR", "{quiet}key"), func(response kv.Response) {
				if response.Err != nil {
					failureCount++
				}
			})
		}
		c.RunFor(interval)
	}
	if failureCount > 0 {
		return fmt.Errorf("%d writes of the quiet shard failed, expected none", failureCount)
	}
	return nil
}

func TestQuietShardPassesTheLogBacklogOfAFlood(t *testing.T) {
	t.Parallel()
	if err := checkDiskSlowdown(t, 2, "tokyo"); err != nil {
		t.Error(err)
	}
}

func TestQuietShardSurvivesAFloodOfVerySlowDisks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "journal/bugs/overload/overload_spreads_to_other_shards.md", `writes of the quiet shard failed`, func() error {
		return checkDiskSlowdown(t, 1, "tokyo", "singapore", "mumbai")
	})
}
