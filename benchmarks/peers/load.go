package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/loadgen"
)

const (
	saturatedShardCount = 1000
	valueBytes          = loadgen.ValueBytes
	zipfExponent        = 0.99
	warmUp              = 2 * time.Second
)

// measurement counts the CPU time of all servers in cpuMicros, and that of the busiest one in busiestCores.
type measurement struct {
	rate, cpuMicros, busiestCores float64
	// writeLatency is the median in the production load, and otherwise 0.
	writeLatency time.Duration
}

// client runs groups of requests on one connection, and checks what it reads.
type client struct {
	connection
	requests   []request
	shardCount int
}

func (c *client) runKeys(isWrite bool, keys []int, version uint32) error {
	for len(c.requests) < len(keys) {
		c.requests = append(c.requests, request{value: make([]byte, valueBytes)})
	}
	for index, key := range keys {
		r := &c.requests[index]
		if r.key = fmt.Appendf(r.key[:0], "{s%d}k%d", key%c.shardCount, key); isWrite {
			(*loadgen.Value)(r.value).Fill(key, version)
		}
	}
	if err := c.run(isWrite, c.requests[:len(keys)]); err != nil || isWrite {
		return err
	}
	for index, key := range keys {
		if err := loadgen.CheckValue(key, c.requests[index].value, 0, math.MaxUint32); err != nil {
			return err
		}
	}
	return nil
}

// runClients calls body on connectionCount connections, spread over the servers.
func runClients(store *system, connectionCount int, body func(c *client, index int) error) error {
	var group errgroup.Group
	for index := range connectionCount {
		group.Go(func() error {
			conn, err := store.connect((store.firstServer + index%store.partitionCount) % len(store.processes.commands))
			if err != nil {
				return err
			}
			return errors.Join(body(&client{connection: conn, shardCount: store.shardCount}, index), conn.Close())
		})
	}
	return group.Wait()
}

// preload writes each shard through the server that will lead it.
func preload(store *system) error {
	const connectionCount = 30 * replicaCount
	shardCount := store.shardCount
	return runClients(store, connectionCount, func(c *client, index int) error {
		for shard := index; shard < shardCount; shard += connectionCount {
			var keys []int
			for key := shard; key < *keyCount; key += shardCount {
				if keys = append(keys, key); len(keys) == 25 || key+shardCount >= *keyCount {
					if err := retry(func() error { return c.runKeys(true, keys, 0) }); err != nil {
						return err
					}
					keys = keys[:0]
				}
			}
		}
		return nil
	})
}

// keyTable draws the keys of one server. Key k has rank k, so the busiest keys are in different shards.
type keyTable struct {
	keys    []int
	weights loadgen.ZipfTable
}

func newKeyTable(partition, partitionCount int) *keyTable {
	table := &keyTable{}
	for key := range *keyCount {
		if key%saturatedShardCount%partitionCount == partition {
			table.weights.AddRank(key, zipfExponent)
			table.keys = append(table.keys, key)
		}
	}
	return table
}

func (t *keyTable) drawKey(random *rand.Rand) int {
	return t.keys[t.weights.DrawIndex(random, len(t.keys))]
}

func measureSaturated(store *system, w work) (measurement, error) {
	var tables []*keyTable
	for partition := range store.partitionCount {
		tables = append(tables, newKeyTable(partition, store.partitionCount))
	}
	var operationCount atomic.Int64
	var isStopped atomic.Bool
	loadErr := make(chan error)
	go func() {
		loadErr <- runClients(store, w.connectionCount, func(c *client, index int) error {
			random, keys := rand.New(rand.NewPCG(*seed, uint64(index))), make([]int, w.pipelineDepth)
			for !isStopped.Load() {
				for position := range keys {
					keys[position] = tables[index%len(tables)].drawKey(random)
				}
				if err := c.runKeys(w.isWrite, keys, random.Uint32()); err != nil {
					return err
				}
				operationCount.Add(int64(len(keys)))
			}
			// This checks the values that the writes left.
			return c.runKeys(false, keys, 0)
		})
	}()
	result, err := sampleLoad(store.processes, &operationCount)
	isStopped.Store(true)
	return result, errors.Join(<-loadErr, err)
}

// sampleLoad measures a load that has just begun.
func sampleLoad(processes *processGroup, operationCount *atomic.Int64) (measurement, error) {
	time.Sleep(warmUp)
	cpuBefore, errBefore := processes.readCPUTimes()
	countBefore, start := operationCount.Load(), time.Now()
	time.Sleep(*duration)
	cpuAfter, errAfter := processes.readCPUTimes()
	if err := errors.Join(errBefore, errAfter); err != nil {
		return measurement{}, err
	}
	count, elapsed := float64(operationCount.Load()-countBefore), time.Since(start)
	result := measurement{rate: count / elapsed.Seconds()}
	for server := range cpuAfter {
		used := cpuAfter[server] - cpuBefore[server]
		result.cpuMicros += float64(used.Microseconds()) / count
		result.busiestCores = max(result.busiestCores, used.Seconds()/elapsed.Seconds())
	}
	return result, nil
}
