package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestShardWithManyBlockedReadsServesAllRequests(t *testing.T) {
	const readCount, blockDuration = 20_000, 10 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "s")
	responses := make(map[int]kv.Response)
	submitRead := func(index int) {
		request := c.NewRequest(leader, "XREAD", "BLOCK", "0", "STREAMS", fmt.Sprint("{s}", index), "0")
		request.BlockFor, request.Deadline, request.WaitID = blockDuration, request.Deadline.Add(blockDuration), uint64(1+index)
		leader.Executor.Submit(request, func(response kv.Response) {
			if responses[index] = response; response.Err != nil {
				t.Fatalf("read %d failed: %v", index, response.Err)
			}
		})
	}
	for index := range readCount {
		submitRead(index)
	}
	c.RunFor(time.Second)
	// Each entry is trimmed by the next write.
	addEntry := func(key string, declaresAllKeys bool) {
		request := c.NewRequest(leader, "XADD", key, "1-0", "f", "v")
		if declaresAllKeys {
			request.Keys = kv.Keys{All: true}
		}
		leader.Executor.Submit(request, func(kv.Response) {})
		c.MustRun(leader, "XTRIM", key, "MAXLEN", "0")
	}
	for index, declaresAllKeys := range []bool{false, true} {
		addEntry(fmt.Sprint("{s}", index), declaresAllKeys)
		c.RunFor(time.Second)
		if len(responses) != index+1 || responses[index].Result == nil || responses[index].Empty {
			t.Fatalf("%d reads have ended after XADD %d, and its reader got %+v", len(responses), index+1, responses[index])
		}
	}
	c.WaitUntil("all reads time out", blockDuration, func() bool { return len(responses) == readCount })
	addEntry("{s}8", false)
	submitRead(8)
	c.RunFor(time.Second)
	if responses[8].Empty {
		t.Error("the renewal has missed the entry since its previous request")
	}
}
