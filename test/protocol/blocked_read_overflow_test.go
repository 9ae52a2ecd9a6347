package protocol

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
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
