// Package loadgen generates the load of the benchmarks and of the tests on real processes: values, preloads, open and
// closed loops, and requests whose answers are checked.
//
// A Recorder sends operations on a Keyspace from any region, and keeps their history for a later check. A Workload
// loads one node at rates whose history would not fit in memory, and checks each answer at once.
package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"sunkv/internal/tools/respclient"
	"sunkv/internal/topology"
)

const (
	// The shard of rank k is drawn in proportion to (zipfOffset + k) to the power of -zipfExponent.
	zipfExponent, zipfOffset   = 1.01, 10
	defaultPreloadKeysInFlight = 2000
	preloadBatchKeyCount       = 100
	// connectionsPerPool is few enough for a pool to keep all of them open.
	connectionsPerPool = 500
)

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

// Workload is a set of keys in the slots of one node, with their expected values.
type Workload struct {
	config Config
	random *rand.Rand
	pools  []*respclient.Region
	shards Keyspace
	keys   []KeyVersions
}

// New chooses names that the workload of no other node chooses. The caller must call Close.
func New(config Config) (*Workload, error) {
	w := &Workload{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), keys: make([]KeyVersions, config.ShardCount*config.KeysPerShard)}
	for len(w.pools)*connectionsPerPool < config.ConnectionCount {
		w.pools = append(w.pools, respclient.Connect([]string{config.Address}, nil))
	}
	for number := 0; len(w.shards) < config.ShardCount; number++ {
		name := config.Prefix + "-" + config.Address + "-" + strconv.Itoa(number)
		if slot := topology.ComputeSlot(name); w.pools[0].FindAddress(slot) == config.Address {
			w.shards = append(w.shards, Shard{Name: name, Slot: slot})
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
		names = append(names, listed.Name)
	}
	return names
}

// connection holds the buffers of one goroutine.
type connection struct {
	*Workload
	region *respclient.Region
	call   respclient.Call
	name   []byte
	value  Value
}

func (w *Workload) newConnection(index int) *connection {
	return &connection{Workload: w, region: w.pools[index/connectionsPerPool]}
}

func (w *Workload) findShard(key int) *Shard { return &w.shards[key/w.config.KeysPerShard] }

func (w *Workload) appendKey(buffer []byte, key int) []byte {
	return strconv.AppendInt(append(append(append(buffer, '{'), w.findShard(key).Name...), '}'), int64(key), 10)
}

func (c *connection) addKey(key int) {
	c.name = c.appendKey(c.name[:0], key)
	c.call.AddBytes(c.name)
}

func (c *connection) writeKey(key int, version uint32) error {
	c.call.Reset()
	c.call.AddCommand("MSET", 2)
	c.addKey(key)
	c.call.AddBytes(c.value.Fill(key, version))
	_, err := c.region.Do(c.findShard(key).Slot, &c.call)
	return err
}

func (c *connection) readKey(key int) error {
	return c.keys[key].CheckRead(key, func() ([]byte, error) {
		c.call.Reset()
		c.call.AddCommand("GET", 1)
		c.addKey(key)
		if _, err := c.region.Do(c.findShard(key).Slot, &c.call); err != nil {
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
func (c *connection) sendRequest(key int, isWrite bool) (kind requestKind, err error) {
	if isWrite {
		if isSent, err := c.keys[key].TryWrite(func(version uint32) error { return c.writeKey(key, version) }); isSent {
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
	return StringPreload{
		ShardCount: len(w.shards), KeysPerShard: keysPerShard, BatchLength: batchKeyCount,
		Concurrency: min(cmp.Or(w.config.PreloadKeysInFlight, defaultPreloadKeysInFlight)/batchKeyCount, w.config.ConnectionCount),
		AppendPair: func(name, value []byte, shard, index int) ([]byte, []byte) {
			key := shard*keysPerShard + index
			return w.appendKey(name, key), append(value, new(Value).Fill(key, 0)...)
		},
		Send: func(shard int, call *respclient.Call) error {
			_, err := w.pools[0].Do(w.shards[shard].Slot, call)
			return err
		},
	}.Run(ctx)
}
