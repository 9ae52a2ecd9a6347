package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/tools/loadgen"
)

const (
	saturatedShardCount = 1000
	valueBytes          = loadgen.ValueBytes
	zipfExponent        = 0.99
	warmUp              = 2 * time.Second
)

// measurement counts the CPU time of all servers in cpuMicros, and that of the busiest one in busiestCores.
type measurement struct{ rate, cpuMicros, busiestCores float64 }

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
	errs := make([]error, connectionCount)
	var group sync.WaitGroup
	for index := range connectionCount {
		group.Go(func() {
			conn, err := store.connect((store.firstServer + index%store.partitionCount) % len(store.processes.commands))
			if err == nil {
				err = errors.Join(body(&client{connection: conn, shardCount: store.shardCount}, index), conn.Close())
			}
			errs[index] = err
		})
	}
	group.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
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

// zipfTable draws the keys of one server. Key k has rank k, so the busiest keys are in different shards.
type zipfTable struct {
	keys       []int
	cumulative []float64
}

func newZipfTable(partition, partitionCount int) *zipfTable {
	table, total := &zipfTable{}, 0.0
	for key := range *keyCount {
		if key%saturatedShardCount%partitionCount == partition {
			total += math.Pow(float64(key+1), -zipfExponent)
			table.keys, table.cumulative = append(table.keys, key), append(table.cumulative, total)
		}
	}
	return table
}

func (t *zipfTable) drawKey(random *rand.Rand) int {
	return t.keys[sort.SearchFloat64s(t.cumulative, random.Float64()*t.cumulative[len(t.cumulative)-1])]
}

func measureSaturated(store *system, w work) (measurement, error) {
	var tables []*zipfTable
	for partition := range store.partitionCount {
		tables = append(tables, newZipfTable(partition, store.partitionCount))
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
