package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/loadgen"
)

const (
	// productionWork is the load of one leader in production: single requests that arrive independently of each other.
	productionWork       = "production"
	productionShardCount = 2000
	// Reads and writes each have productionConnectionCount connections.
	productionConnectionCount = 96
	// minServedShare is the share of the offered rate below which a measurement is invalid.
	minServedShare = 0.9
)

// generateArrivals sends the keys of a Poisson process until ctx ends.
func generateArrivals(ctx context.Context, rate float64, random *rand.Rand, keys chan<- int) {
	defer close(keys)
	for range loadgen.PaceRequestsPrecisely(ctx, time.Now(), loadgen.NewPoissonSchedule(rate, random)) {
		select {
		case keys <- random.IntN(*keyCount):
		case <-ctx.Done():
		}
	}
}

// runCheckedRequest reads key instead of writing it if a write to it is in flight.
func (c *client) runCheckedRequest(versions *loadgen.KeyVersions, key int, isWrite bool) error {
	if isWrite {
		if isSent, err := versions.TryWrite(func(version uint32) error { return c.runKeys(true, []int{key}, version) }); isSent {
			return err
		}
	}
	return versions.CheckRead(key, func() ([]byte, error) {
		err := c.runKeys(false, []int{key}, 0)
		return c.requests[0].value, err
	})
}

// measureProduction sends fixed rates to the one server of store, and checks that every read is linearizable.
func measureProduction(store *system) (measurement, error) {
	ctx, cancel := context.WithCancel(context.Background())
	group, ctx := errgroup.WithContext(ctx)
	versions := make([]loadgen.KeyVersions, *keyCount)
	var operationCount atomic.Int64
	var latencyMutex sync.Mutex
	var writeLatencies []time.Duration
	for stream, rate := range []float64{*readRate, *writeRate} {
		keys, isWrite := make(chan int), stream == 1
		go generateArrivals(ctx, rate, rand.New(rand.NewPCG(*seed, uint64(stream))), keys)
		group.Go(func() error {
			return runClients(store, productionConnectionCount, func(c *client, _ int) error {
				for key := range keys {
					start := time.Now()
					if err := c.runCheckedRequest(&versions[key], key, isWrite); err != nil {
						return err
					}
					operationCount.Add(1)
					if isWrite {
						latencyMutex.Lock()
						writeLatencies = append(writeLatencies, time.Since(start))
						latencyMutex.Unlock()
					}
				}
				return nil
			})
		})
	}
	result, err := sampleLoad(store.processes, &operationCount)
	cancel()
	if err = errors.Join(err, group.Wait()); err == nil && result.rate < minServedShare*(*readRate+*writeRate) {
		err = fmt.Errorf("%.0f of %.0f requests a second were served", result.rate, *readRate+*writeRate)
	}
	slices.Sort(writeLatencies)
	if len(writeLatencies) > 0 {
		result.writeLatency = writeLatencies[len(writeLatencies)/2]
	}
	return result, err
}
