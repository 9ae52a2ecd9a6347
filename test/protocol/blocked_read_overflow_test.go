package protocol

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

func TestBlockedReadsBeyondTaskOutputSeeDeletedEntry(t *testing.T) {
	const readCount, blockFor = 100, 2 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "acme")
	responseCount, entryCount := 0, 0
	for index := range readCount {
		// Reads with equal arguments would share one result.
		request := c.NewRequest(leader, "XREAD", "COUNT", strconv.Itoa(index+1), "BLOCK", "0", "STREAMS", "{acme}events", "0")
		request.BlockFor, request.Deadline = blockFor, request.Deadline.Add(blockFor)
		leader.Executor.Submit(request, func(response kv.Response) {
			if responseCount++; response.Err == nil && strings.Contains(string(response.Result), "transient") {
				entryCount++
			}
		})
	}
	c.RunFor(100 * time.Millisecond)
	leader.Executor.Submit(c.NewRequest(leader, "XADD", "{acme}events", "1-0", "transient", strings.Repeat("v", 100_000)), func(kv.Response) {})
	if reply := c.MustRun(leader, "XDEL", "{acme}events", "1-0"); reply != ":1\r\n" {
		t.Fatalf("XDEL = %q, expected 1", reply)
	}
	c.WaitUntil("all reads have a response", 2*blockFor, func() bool { return responseCount == readCount })
	if entryCount != readCount {
		t.Fatalf("%d of %d reads returned the entry", entryCount, readCount)
	}
}

func TestWritesPassWokenReadsThatStillSeeEachState(t *testing.T) {
	const readCount, blockFor = 100, 3 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "acme")
	entryCounts := make(map[string]int)
	for index := range 2 * readCount {
		// The second half is woken by the first entry, and waits for the second.
		startID, expectedField := "0", "first"
		if index >= readCount {
			startID, expectedField = "1-0", "second"
		}
		request := c.NewRequest(leader, "XREAD", "COUNT", strconv.Itoa(index+1), "BLOCK", "0", "STREAMS", "{acme}events", startID)
		request.BlockFor, request.Deadline = blockFor, request.Deadline.Add(blockFor)
		leader.Executor.Submit(request, func(response kv.Response) {
			if strings.Contains(string(response.Result), expectedField) {
				entryCounts[expectedField]++
			}
		})
	}
	c.RunFor(100 * time.Millisecond)
	leader.StallQueue(eventloop.QueueRead, 2*time.Second)
	start := c.Now()
	c.MustRun(leader, "XADD", "{acme}events", "1-0", "first", strings.Repeat("v", 100_000))
	c.MustRun(leader, "XADD", "{acme}events", "2-0", "second", "v")
	c.MustRun(leader, "XTRIM", "{acme}events", "MAXLEN", "0")
	if c.MustRun(leader, "SET", "{acme}other", "v"); c.Now()-start > time.Second {
		t.Errorf("four writes took %v, expected no wait for the reads", c.Now()-start)
	}
	c.RunFor(2 * blockFor)
	if entryCounts["first"] != readCount || entryCounts["second"] != readCount {
		t.Errorf("the reads returned the entries %v times, expected %d times each", entryCounts, readCount)
	}
	if count := leader.Host.CloseSnapshots(); count != 0 {
		t.Errorf("%d snapshots remain open, expected 0", count)
	}
}
