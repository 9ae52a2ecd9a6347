package services_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestFrequentPeerEventsSharePasses(t *testing.T) {
	const shardCount, eventCount, maxPassCount = 2100, 200, 30
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{})}
	loaded := c.Node("virginia")
	c.createShards(loaded, shardCount)
	c.RunFor(15 * time.Second)
	visitCount := c.countVisitsDuring(loaded, func() {
		for index := range eventCount {
			loaded.Host.OnPeerChange(topology.NodeID(index + 1))
			c.RunFor(time.Millisecond)
		}
	})
	if passCount := visitCount / shardCount; passCount == 0 || passCount > maxPassCount {
		t.Errorf("%d events caused %d passes, expected 1 to %d", eventCount, passCount, maxPassCount)
	}
}
