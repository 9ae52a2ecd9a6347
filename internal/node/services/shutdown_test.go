package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestGracefulRestartFailsNoWriteToANewShard(t *testing.T) {
	// These are the values of a real node.
	const commandDeadline, forwardingGrace = 1800 * time.Millisecond, 500 * time.Millisecond
	for nodesPerRegion := 1; nodesPerRegion <= 2; nodesPerRegion++ {
		t.Run(fmt.Sprint(nodesPerRegion, " nodes per region"), func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: nodesPerRegion, EnablePlanner: true})
			c.RunFor(20 * time.Second)
			shardCount := 0
			for _, stopped := range c.Nodes {
				startTime := c.Now()
				stopped.Placement.Drain(func() {
					c.After(forwardingGrace, func() {
						stopped.Detector.CloseContacts(func() {
							t.Logf("%s stops after %v", stopped.Self.Name, c.Now()-startTime)
							c.After(0, func() { c.Kill(stopped) })
							c.After(2*time.Second, func() { c.Boot(stopped) })
						})
					})
				})
				for range 200 {
					if node := c.Nodes[c.Rand().IntN(len(c.Nodes))]; node != stopped {
						shardCount++
						sendTime := c.Now()
						node.Executor.Submit(c.NewRequest(node, "SET", fmt.Sprintf("{s%d}key", shardCount), "value"), func(response kv.Response) {
							if latency := c.Now() - sendTime; response.Err != nil || latency > commandDeadline {
								t.Errorf("a write at %s, %v after %s began to stop, took %v: %v", node.Self.Name, sendTime-startTime, stopped.Self.Name, latency, response.Err)
							}
						})
					}
					c.RunFor(50 * time.Millisecond)
				}
			}
			c.RunFor(virtualcluster.RequestTimeout)
		})
	}
}
