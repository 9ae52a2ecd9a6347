package multiraft_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

// workTimingLoop adds the real duration of its jobs to workTime.
type workTimingLoop struct {
	eventloop.Loop
	workTime *time.Duration
}

func (l workTimingLoop) Submit(queue eventloop.Queue, work func() error, done func()) {
	if work == nil {
		l.Loop.Submit(queue, nil, done)
		return
	}
	l.Loop.Submit(queue, func() error {
		startTime := time.Now()
		defer func() { *l.workTime += time.Since(startTime) }()
		return work()
	}, done)
}

// BenchmarkSmallBatches measures a SET at its leader and both followers, among 24 nodes whose shards have Zipf weights. Few writes share a
// message or a sync. loop-ns/op omits the jobs of workers. It includes the virtual network and its timers, but no system call or wake-up.
func BenchmarkSmallBatches(b *testing.B) {
	const shardsPerNode, writesPerSecondPerNode = 250, 2000
	var workTime time.Duration
	c := virtualcluster.Start(b, virtualcluster.Options{NodesPerRegion: 4, Configure: func(config *services.Config) {
		config.Loop = workTimingLoop{config.Loop, &workTime}
	}})
	pendingCount := 0
	submitWrite := func(node *virtualcluster.Node, request kv.Request) {
		pendingCount++
		request.Deadline = node.Now().Add(virtualcluster.RequestTimeout)
		node.Executor.Submit(&request, func(response kv.Response) {
			if pendingCount--; response.Err != nil {
				b.Fatalf("a write to shard %s failed: %v", request.Shard, response.Err)
			}
		})
	}
	waitForWrites := func() { c.WaitUntil("all writes have ended", time.Minute, func() bool { return pendingCount == 0 }) }

	// Each shard's writes go to its leader. The requests of one node are in the order of their shards' weights.
	requests := make(map[*virtualcluster.Node][]*kv.Request)
	for index := range shardsPerNode * len(c.Nodes) {
		home, key := c.Nodes[index%len(c.Nodes)], fmt.Sprintf("{%d}key", index)
		request := c.NewRequest(home, "SET", key, strings.Repeat("v", 200))
		submitWrite(home, *request)
		requests[home] = append(requests[home], request)
		c.RunFor(time.Millisecond)
	}
	waitForWrites()
	c.RunFor(5 * time.Second)
	ledRequests := make(map[*virtualcluster.Node][]*kv.Request)
	for _, home := range c.Nodes {
		for _, request := range requests[home] {
			for _, node := range c.Nodes {
				id, _ := node.Host.FindShard(request.Shard)
				if status, _ := node.Host.Status(id); status.IsLeader {
					ledRequests[node] = append(ledRequests[node], request)
				}
			}
		}
	}

	random := rand.New(rand.NewPCG(1, 2))
	ranks, meanInterval := rand.NewZipf(random, 1.01, 1, shardsPerNode-1), float64(time.Second)/float64(writesPerSecondPerNode*len(c.Nodes))
	workTime = 0
	b.ReportAllocs()
	for b.Loop() {
		node := c.Nodes[random.IntN(len(c.Nodes))]
		submitWrite(node, *ledRequests[node][int(ranks.Uint64())%len(ledRequests[node])])
		c.RunFor(time.Duration(random.ExpFloat64() * meanInterval))
	}
	b.ReportMetric(float64(b.Elapsed()-workTime)/float64(b.N), "loop-ns/op")
	waitForWrites()
}
