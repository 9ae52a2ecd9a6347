// Package loadgen loads one node with reads and writes of shards in its slots, and checks every answer.
package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/respclient"
	"sunkv/internal/topology"
)

const (
	// The shard of rank k is drawn in proportion to (zipfOffset + k) to the power of -zipfExponent.
	zipfExponent, zipfOffset   = 1.01, 10
	defaultPreloadKeysInFlight = 2000
	preloadBatchKeyCount       = 100
	preloadAttemptCount        = 20
	// connectionsPerPool is few enough for a pool to keep all of them open.
	connectionsPerPool = 500
)

type shard struct {
	name string
	slot uint16
}

// Config describes a Workload.
type Config struct {
	// Address is the node's client address, as CLUSTER SLOTS names it.
	Address                  string
	ShardCount, KeysPerShard int
	// ConnectionCount limits the requests in flight.
	ConnectionCount int
	WriteShare      float64
	// PreloadKeysInFlight defaults to 2,000.
	PreloadKeysInFlight int
	// Prefix starts the shards' names.
	Prefix string
	Seed   uint64
}

// Workload is a set of keys with their expected values.
type Workload struct {
	config Config
	random *rand.Rand
	pools  []*respclient.Region
	shards []shard
	keys   []KeyVersions
}

// New chooses names that the workload of no other node chooses. The caller must call Close.
func New(config Config) (*Workload, error) {
	w := &Workload{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), keys: make([]KeyVersions, config.ShardCount*config.KeysPerShard)}
	for len(w.pools)*connectionsPerPool < config.ConnectionCount {
		w.pools = append(w.pools, respclient.Connect([]string{config.Address}))
	}
	for number := 0; len(w.shards) < config.ShardCount; number++ {
		name := config.Prefix + "-" + config.Address + "-" + strconv.Itoa(number)
		if slot := topology.ComputeSlot(name); w.pools[0].FindAddress(slot) == config.Address {
			w.shards = append(w.shards, shard{name, slot})
		} else if len(w.shards) == 0 && number > 10*topology.SlotCount {
			w.Close()
			return nil, fmt.Errorf("CLUSTER SLOTS names no node with the address %s", config.Address)
		}
	}
	return w, nil
}

// Close closes the connections.
func (w *Workload) Close() {
	for _, pool := range w.pools {
		pool.Close()
	}
}

// ListShards returns the names of the shards, the busiest first.
func (w *Workload) ListShards() (names []string) {
	for _, listed := range w.shards {
		names = append(names, listed.name)
	}
	return names
}

// client holds the buffers of one goroutine.
type client struct {
	*Workload
	region *respclient.Region
	call   respclient.Call
	name   []byte
	value  Value
}

func (w *Workload) newClient(index int) *client {
	return &client{Workload: w, region: w.pools[index/connectionsPerPool]}
}

func (c *client) findShard(key int) shard { return c.shards[key/c.config.KeysPerShard] }

func (c *client) addKey(key int) {
	c.name = strconv.AppendInt(append(append(append(c.name[:0], '{'), c.findShard(key).name...), '}'), int64(key), 10)
	c.call.AddBytes(c.name)
}

// writeKeys sets the keys from first up to end, which are in one shard.
func (c *client) writeKeys(first, end int, version uint32) error {
	c.call.Reset()
	c.call.AddCommand("MSET", 2*(end-first))
	for key := first; key < end; key++ {
		c.addKey(key)
		c.call.AddBytes(c.value.Fill(key, version))
	}
	_, err := c.region.Do(c.findShard(first).slot, &c.call)
	return err
}

func (c *client) readKey(key int) error {
	return c.keys[key].CheckRead(key, func() ([]byte, error) {
		c.call.Reset()
		c.call.AddCommand("GET", 1)
		c.addKey(key)
		if _, err := c.region.Do(c.findShard(key).slot, &c.call); err != nil {
			return nil, err
		}
		return c.call.Tokens[0].Text, nil
	})
}

type requestKind int

const (
	kindRead requestKind = iota
	// kindConflictingRead is a read that was sent while a write to its key was in flight.
	kindConflictingRead
	kindWrite
)

// sendRequest reads key instead of writing it if its last write has not succeeded.
func (c *client) sendRequest(key int, isWrite bool) (kind requestKind, err error) {
	if isWrite {
		if isSent, err := c.keys[key].TryWrite(func(version uint32) error { return c.writeKeys(key, key+1, version) }); isSent {
			return kindWrite, err
		}
	}
	if c.keys[key].IsWriteInFlight() {
		return kindConflictingRead, c.readKey(key)
	}
	return kindRead, c.readKey(key)
}

// Preload writes every key.
func (w *Workload) Preload(ctx context.Context) error {
	keysPerShard := w.config.KeysPerShard
	batchKeyCount := min(keysPerShard, preloadBatchKeyCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(cmp.Or(w.config.PreloadKeysInFlight, defaultPreloadKeysInFlight)/batchKeyCount, w.config.ConnectionCount))
	for offset := 0; offset < keysPerShard; offset += batchKeyCount {
		for base := 0; base < len(w.keys) && ctx.Err() == nil; base += keysPerShard {
			group.Go(func() (err error) {
				c := w.newClient(0)
				for range preloadAttemptCount {
					if err = c.writeKeys(base+offset, base+min(offset+batchKeyCount, keysPerShard), 0); err == nil {
						return nil
					}
					time.Sleep(time.Second)
				}
				return fmt.Errorf("preload shard %s: %w", c.findShard(base).name, err)
			})
		}
	}
	return group.Wait()
}
