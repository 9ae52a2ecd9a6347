package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestLongBlockEndsSoonAfterItsReplicaIsCutOff(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "acme")
	endedCount := 0
	for _, node := range c.Nodes {
		request := c.NewRequest(node, "XREAD", "BLOCK", "0", "STREAMS", "{acme}events", "0")
		request.BlockFor, request.Deadline = time.Minute, request.Deadline.Add(time.Minute)
		node.Executor.Submit(request, func(kv.Response) { endedCount++ })
	}
	if c.RunFor(20 * time.Second); endedCount != 0 {
		t.Fatalf("%d reads ended without a failure", endedCount)
	}
	c.Isolate(leader.ID())
	c.WaitUntil("all reads have ended", 2*time.Second, func() bool { return endedCount == len(c.Nodes) })
}
