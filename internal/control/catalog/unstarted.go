package catalog

import (
	"cmp"
	"maps"
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A new shard is first known to its creator alone, then to the queue of creations, and then to its replicas. A check of
// all shards must look at them in this order.

// ListPendingCreations returns the first configurations whose record this node is writing, sorted by id.
func (c *Catalog) ListPendingCreations() []*shard.Config {
	return slices.SortedFunc(maps.Keys(c.pendingCreations), func(a, b *shard.Config) int { return cmp.Compare(a.Id, b.Id) })
}

// VoterSelector returns those first voters of a shard that must have started it, possibly none.
type VoterSelector func(first *shard.Config) []topology.NodeID

// StartQueuedShards starts the shards in all queues of creations on the voters from selectVoters. done gets the name of
// a shard that one of them had not started before, or "". Each read of a queue must finish by deadline.
func (c *Catalog) StartQueuedShards(recordShardIndexes []uint32, selectVoters VoterSelector, deadline mono.Time, done func(unstartedName string, err error)) {
	systemShards, firstName, firstErr := c.cluster.SystemShards(), "", error(nil)
	pendingCount := len(recordShardIndexes) + 1
	finish := func(name string, err error) {
		firstName, firstErr = cmp.Or(firstName, name), cmp.Or(firstErr, err)
		if pendingCount--; pendingCount == 0 {
			done(firstName, firstErr)
		}
	}
	for _, index := range recordShardIndexes {
		c.startQueueFrom(string(systemShards[index].Name), 0, selectVoters, deadline, finish)
	}
	finish("", nil)
}

func (c *Catalog) startQueueFrom(recordShardName string, firstIndex uint64, selectVoters VoterSelector, deadline mono.Time, done func(string, error)) {
	c.store.submit(recordShardName, &Request{ListsCreations: true, FirstCreationIndex: firstIndex}, deadline, func(page *Result, err error) {
		var queries replicaQueries
		names, expectedCounts := make([]string, len(page.Records)), make([]int, len(page.Records))
		for position, record := range page.Records {
			if config, _ := decodeConfig(record, nil); config != nil {
				for _, voter := range selectVoters(config) {
					names[position] = string(config.Name)
					expectedCounts[position]++
					queries.addQuery(voter, position)
				}
			}
		}
		queries.run(c.startMethod, page.Records, func(startedCounts []int, _ bool) {
			for position, count := range startedCounts {
				if count < expectedCounts[position] {
					done(names[position], nil)
					return
				}
			}
			if len(page.Indexes) < sweepPageSize {
				done("", err)
			} else {
				c.startQueueFrom(recordShardName, page.Indexes[sweepPageSize-1]+1, selectVoters, deadline, done)
			}
		})
	})
}
