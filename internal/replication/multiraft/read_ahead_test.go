package multiraft_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// slowDiskLoop advances its clock for each first read of a record, and counts those reads and the jobs by queue.
type slowDiskLoop struct {
	eventloop.Loop
	// cachedKeys is nil while reads take no time.
	cachedKeys                           map[string]bool
	waitTime                             time.Duration
	currentQueue                         eventloop.Queue
	readCounts, jobCounts, peakJobCounts [eventloop.QueueCount]int
	// completionDelay delays the completions of read-ahead jobs, as a long iteration does.
	completionDelay time.Duration
	// The reads of systemShardIDs are not counted, because the catalog reads its records some time after a shard's creation.
	systemShardIDs []uint64
}

func (l *slowDiskLoop) Now() mono.Time { return l.Loop.Now().Add(l.waitTime) }

func (l *slowDiskLoop) Submit(queue eventloop.Queue, work func() error, done func()) {
	if work == nil {
		l.Loop.Submit(queue, nil, done)
		return
	}
	l.jobCounts[queue]++
	l.peakJobCounts[queue] = max(l.peakJobCounts[queue], l.jobCounts[queue])
	l.Loop.Submit(queue, func() error {
		l.currentQueue = queue
		l.jobCounts[queue]--
		return work()
	}, func() {
		if queue == eventloop.QueueReadAhead && l.completionDelay > 0 {
			l.NewTimer(done).Reset(l.completionDelay)
		} else if done != nil {
			done()
		}
	})
}

type slowDiskEngine struct {
	storage.Engine
	loop *slowDiskLoop
}

func (e slowDiskEngine) NewIndexedBatch() storage.IndexedBatch {
	return slowDiskBatch{e.Engine.NewIndexedBatch(), e.loop}
}

type slowDiskBatch struct {
	storage.IndexedBatch
	loop *slowDiskLoop
}

func (b slowDiskBatch) Get(key, buffer []byte) ([]byte, bool, error) {
	if l := b.loop; l.cachedKeys != nil && !l.cachedKeys[string(key)] {
		l.cachedKeys[string(key)], l.waitTime = true, l.waitTime+100*time.Microsecond
		if !slices.ContainsFunc(l.systemShardIDs, func(id uint64) bool { return bytes.HasPrefix(key, storage.AppendShardKey(nil, key[0], id, nil)) }) {
			l.readCounts[l.currentQueue]++
		}
	}
	return b.IndexedBatch.Get(key, buffer)
}

func startSlowDiskCluster(t *testing.T) (*virtualcluster.Cluster, *virtualcluster.Node, *slowDiskLoop) {
	loop := &slowDiskLoop{}
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) {
		if config.Self.Region == "tokyo" {
			loop.Loop, config.Loop, config.Engine = config.Loop, loop, slowDiskEngine{config.Engine, loop}
		}
	}})
	for _, config := range c.Node("tokyo").Membership.SystemShards() {
		loop.systemShardIDs = append(loop.systemShardIDs, config.Id)
	}
	return c, c.Node("tokyo"), loop
}

func TestUncachedRecordsAreReadConcurrently(t *testing.T) {
	const keyCount = 400
	for _, shardCount := range []int{1, 50} {
		c, tokyo, loop := startSlowDiskCluster(t)
		incrementAll := func(expectedValues ...int) {
			doneCount := 0
			for index := range keyCount {
				for _, expected := range expectedValues {
					tokyo.Executor.Submit(c.NewRequest(tokyo, "HINCRBY", fmt.Sprintf("{%d}%d", index%shardCount, index), "f", "1"), func(response kv.Response) {
						if doneCount++; string(response.Result) != fmt.Sprintf(":%d\r\n", expected) {
							t.Fatalf("an increment returned %q and %v, expected %d", response.Result, response.Err, expected)
						}
					})
				}
			}
			c.WaitUntil("all writes are answered", 5*time.Second, func() bool { return doneCount == keyCount*len(expectedValues) })
		}
		incrementAll(1)
		loop.cachedKeys, loop.peakJobCounts = map[string]bool{}, loop.jobCounts
		incrementAll(2, 3)
		serialCount, concurrency := loop.readCounts[eventloop.QueueApply], loop.peakJobCounts[eventloop.QueueReadAhead]
		if serialCount > keyCount/20 || concurrency < eventloop.ReadAheadWorkerCount {
			t.Errorf("%d shards: the apply worker waited for %d of %d records, and %d were read at once", shardCount, serialCount, keyCount, concurrency)
		}
	}
}

func TestReadAheadDoesNotWaitForTheLoop(t *testing.T) {
	const shardCount = 400
	c, tokyo, loop := startSlowDiskCluster(t)
	writeAll := func(timeout time.Duration) {
		successCount := 0
		for index := range shardCount {
			tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", fmt.Sprintf("{%d}key", index), "value"), func(response kv.Response) {
				if string(response.Result) == "+OK\r\n" {
					successCount++
				}
			})
		}
		c.WaitUntil("all writes have succeeded", timeout, func() bool { return successCount == shardCount })
	}
	writeAll(5 * time.Second)
	loop.cachedKeys, loop.completionDelay = map[string]bool{}, 100*time.Millisecond
	writeAll(5 * loop.completionDelay)
	if readCount := loop.readCounts[eventloop.QueueReadAhead]; readCount < shardCount/2 {
		t.Errorf("%d records were read ahead, expected at least %d", readCount, shardCount/2)
	}
}

func TestSlowReadsOfOneShardLeaveWorkersFree(t *testing.T) {
	const readCount, minWorkerCount = 100, 8
	c, tokyo, loop := startSlowDiskCluster(t)
	c.MustRun(tokyo, "SET", "key", "value")
	tokyo.StallQueue(eventloop.QueueRead, 2*readCount*time.Millisecond)
	successCount := 0
	for range readCount {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "GET", "key"), func(response kv.Response) {
			if string(response.Result) == "$5\r\nvalue\r\n" {
				successCount++
			}
		})
		c.RunFor(time.Millisecond)
	}
	if jobCount := loop.jobCounts[eventloop.QueueRead]; jobCount > minWorkerCount/2 {
		t.Errorf("one shard has %d read jobs, expected at most half of %d workers", jobCount, minWorkerCount)
	}
	c.WaitUntil("all reads have succeeded", time.Second, func() bool { return successCount == readCount })
}

func TestManyEntriesOfOneShardDelayNoOtherShard(t *testing.T) {
	const writeCount = 200
	c, tokyo, _ := startSlowDiskCluster(t)
	c.MustRun(tokyo, "SET", "{busy}", "0")
	c.MustRun(tokyo, "SET", "{other}", "0")
	tokyo.StallQueue(eventloop.QueueLongApply, 500*time.Millisecond)
	doneCount := 0
	for range writeCount {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "INCR", "{busy}"), func(response kv.Response) {
			if doneCount++; string(response.Result) != fmt.Sprintf(":%d\r\n", doneCount) {
				t.Fatalf("increment %d returned %q and %v", doneCount, response.Result, response.Err)
			}
		})
	}
	c.MustRun(tokyo, "INCR", "{other}")
	if doneCount > 0 {
		t.Errorf("%d entries of the busy shard ran on the shared worker", doneCount)
	}
	c.WaitUntil("all writes are answered", time.Second, func() bool { return doneCount == writeCount })
}
