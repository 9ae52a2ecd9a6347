package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/bench/respclient"
	"sunkv/internal/cluster"
)

const (
	valueBytes = 300
	warmUp     = 3 * time.Second
	// The shard of rank k is drawn in proportion to (zipfOffset + k) to the power of -zipfExponent.
	zipfExponent, zipfOffset = 1.01, 10
	preloadKeysInFlight      = 2000
	preloadBatchKeyCount     = 100
	preloadAttemptCount      = 20
)

var errWrongAnswer = errors.New("wrong answer")

type shard struct {
	name string
	slot uint16
}

// keyState bounds the versions that a read may return. A key has one write in flight at most, and none after a
// write that failed, which may still apply.
type keyState struct{ sent, acknowledged atomic.Uint32 }

type workload struct {
	region *respclient.Region
	shards []shard
	keys   []keyState
}

type result struct {
	mutex                  sync.Mutex
	readMicros             *hdrhistogram.Histogram
	writeCount, errorCount int64
}

// newWorkload chooses names that no other node's process chooses.
func newWorkload() (*workload, error) {
	w := &workload{region: respclient.Connect([]string{*address}), keys: make([]keyState, *shardCount**keysPerShard)}
	for number := 0; len(w.shards) < *shardCount; number++ {
		name := *prefix + "-" + *address + "-" + strconv.Itoa(number)
		if slot := cluster.ComputeSlot(name); w.region.FindAddress(slot) == *address {
			w.shards = append(w.shards, shard{name, slot})
		} else if len(w.shards) == 0 && number > 10*cluster.SlotCount {
			w.region.Close()
			return nil, fmt.Errorf("CLUSTER SLOTS names no node with the address %s", *address)
		}
	}
	return w, nil
}

// client holds the buffers of one goroutine.
type client struct {
	*workload
	call  respclient.Call
	name  []byte
	value [valueBytes]byte
}

func (c *client) findShard(key int) shard { return c.shards[key / *keysPerShard] }

func (c *client) addKey(key int) {
	c.name = strconv.AppendInt(append(append(append(c.name[:0], '{'), c.findShard(key).name...), '}'), int64(key), 10)
	c.call.AddBytes(c.name)
}

// buildValue returns the incompressible value that key has at version. It starts with the version.
func (c *client) buildValue(key int, version uint32) []byte {
	binary.LittleEndian.PutUint32(c.value[:], version)
	source := rand.NewPCG(uint64(key), uint64(version))
	for offset := 4; offset+8 <= valueBytes; offset += 8 {
		binary.LittleEndian.PutUint64(c.value[offset:], source.Uint64())
	}
	return c.value[:]
}

// writeKeys sets the keys from first up to end, which are in one shard.
func (c *client) writeKeys(first, end int, version uint32) error {
	c.call.Reset()
	c.call.AddCommand("MSET", 2*(end-first))
	for key := first; key < end; key++ {
		c.addKey(key)
		c.call.AddBytes(c.buildValue(key, version))
	}
	_, err := c.region.Do(c.findShard(first).slot, &c.call)
	return err
}

func (c *client) readKey(key int) error {
	minVersion := c.keys[key].acknowledged.Load()
	c.call.Reset()
	c.call.AddCommand("GET", 1)
	c.addKey(key)
	if _, err := c.region.Do(c.findShard(key).slot, &c.call); err != nil {
		return err
	}
	value, maxVersion := c.call.Tokens[0].Text, c.keys[key].sent.Load()
	if len(value) == valueBytes {
		if version := binary.LittleEndian.Uint32(value); version >= minVersion && version <= maxVersion && bytes.Equal(value, c.buildValue(key, version)) {
			return nil
		}
	}
	return fmt.Errorf("%w: %s is %x, expected a version from %d to %d", errWrongAnswer, c.name, value, minVersion, maxVersion)
}

// sendRequest reads key instead of writing it if its last write has not succeeded.
func (c *client) sendRequest(key int, isWrite bool) (hasWritten bool, err error) {
	state := &c.keys[key]
	version := state.acknowledged.Load() + 1
	if !isWrite || !state.sent.CompareAndSwap(version-1, version) {
		return false, c.readKey(key)
	}
	if err = c.writeKeys(key, key+1, version); err == nil {
		state.acknowledged.Store(version)
	}
	return true, err
}

func (w *workload) preload(ctx context.Context) error {
	batchKeyCount := min(*keysPerShard, preloadBatchKeyCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(preloadKeysInFlight/batchKeyCount, *connectionCount))
	for offset := 0; offset < *keysPerShard; offset += batchKeyCount {
		for base := 0; base < len(w.keys) && ctx.Err() == nil; base += *keysPerShard {
			group.Go(func() (err error) {
				c := client{workload: w}
				for range preloadAttemptCount {
					if err = c.writeKeys(base+offset, base+min(offset+batchKeyCount, *keysPerShard), 0); err == nil {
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

// measure counts the requests that are due from start on. The load begins warmUp earlier.
func (w *workload) measure(ctx context.Context, start time.Time) (*result, error) {
	origin, end := start.Add(-warmUp), start.Add(*duration)
	time.Sleep(time.Until(origin))
	total := &result{readMicros: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
	var scheduledCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range *connectionCount {
		group.Go(func() error {
			c, random := client{workload: w}, rand.New(rand.NewPCG(*seed, uint64(index)))
			zipf := rand.NewZipf(random, zipfExponent, zipfOffset, uint64(len(w.shards)-1))
			for due := time.Now(); due.Before(end) && ctx.Err() == nil; due = time.Now() {
				if *rate > 0 {
					due = origin.Add(time.Duration(float64(scheduledCount.Add(1)) / *rate * float64(time.Second)))
					time.Sleep(time.Until(due))
				}
				isWrite, err := c.sendRequest(int(zipf.Uint64())**keysPerShard+random.IntN(*keysPerShard), random.Float64() < *writeShare)
				if errors.Is(err, errWrongAnswer) {
					return err
				}
				if !due.Before(start) && due.Before(end) {
					total.recordRequest(isWrite, time.Since(due), err)
				}
			}
			return nil
		})
	}
	return total, group.Wait()
}

func (r *result) recordRequest(isWrite bool, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err != nil:
		r.errorCount++
	case isWrite:
		r.writeCount++
	default:
		_ = r.readMicros.RecordValue(min(latency, time.Minute).Microseconds()) // The value is within the histogram's range.
	}
}
