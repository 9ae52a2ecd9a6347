package faults

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/devcluster"
)

// swapShare is the share of pins that bring in a new region, which needs a voter swap.
const swapShare = 0.2

var pinInterval = flag.Duration("pin-interval", 3*time.Second, "mean time between two moves of a shard")

func (f *fixture) pinShard(node devcluster.Node, shard int, leader string, readers ...string) error {
	ctx, cancel := context.WithTimeout(f.activity, adminTimeout)
	defer cancel()
	return adminapi.NewClient(node.AdminAddress).Post(ctx, "/v1/shard/pin", adminapi.Pin{Name: f.shardNames[shard], Leader: leader, Readers: readers}, nil)
}

// startMoves keeps handing every shard from one region to another, and counts the completed moves.
func (f *fixture) startMoves() {
	for shard := range f.shardNames {
		random := f.newRandom()
		f.workers.Go(func() { f.moveShard(shard, random) })
	}
	f.startCountingMoves()
}

func (f *fixture) startCountingMoves() {
	for _, node := range f.nodes {
		f.workers.Go(func() {
			for f.sleep(time.Second) {
				var stats adminapi.Stats
				if f.callAdmin(node, "/v1/stats?moves=true", &stats) == nil {
					f.moves.update(stats)
				}
			}
		})
	}
}

func (f *fixture) moveShard(shard int, random *rand.Rand) {
	leader, successor := f.regions[shard%len(f.regions)], ""
	for f.sleep(*pinInterval/2 + time.Duration(random.Int64N(int64(*pinInterval)))) {
		if successor == "" || random.Float64() < swapShare {
			successor = pickRandom(random, f.listRegionsExcept(leader))
		}
		leader, successor = successor, leader
		readers := []string{successor}[:min(random.IntN(4), 1)]
		_ = f.pinShard(pickRandom(random, f.nodes), shard, leader, readers...) // Faults make pins fail.
	}
}

// moveCounts holds the last sample of each run of each node. It is safe for concurrent use.
type moveCounts struct {
	mutex  sync.Mutex
	byBoot map[uint64][]adminapi.ShardMoves
}

func (c *moveCounts) update(stats adminapi.Stats) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byBoot == nil {
		c.byBoot = map[uint64][]adminapi.ShardMoves{}
	}
	c.byBoot[stats.BootID] = stats.Moves
}

func (c *moveCounts) sumMoves() (handoffCount, swapCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, moves := range c.byBoot {
		for _, shard := range moves {
			handoffCount += shard.HandoffCount
			swapCount += shard.VoterChangeCount
		}
	}
	return handoffCount, swapCount
}

// startActivity creates the shards, and returns once load and handoffs are under way.
func (f *fixture) startActivity() {
	f.Helper()
	f.createShards()
	f.startLoad()
	f.startMoves()
	f.waitForHandoff()
	f.waitForWrites(1)
}

func (f *fixture) waitForHandoff() {
	f.Helper()
	f.require(f.retryUntilSuccess(func() error {
		if handoffCount, _ := f.moves.sumMoves(); handoffCount == 0 {
			return errors.New("no handoff has completed")
		}
		return nil
	}))
}
