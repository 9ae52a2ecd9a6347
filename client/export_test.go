package client

import (
	"slices"
	"time"
)

// ProbeRegions runs one region probe, and returns the index of the region that routes then try first.
func (c *Client) ProbeRegions(key string) int {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	c.nodes.waitUntilIdle()
	c.nodes.regionProbe.nextStart = time.Time{}
	c.nodes.startRegionProbe(key, 0)
	c.nodes.waitUntilIdle()
	return c.nodes.regionProbe.firstIndex
}

// waitUntilIdle polls until no background request runs. The caller holds s.mutex. A subscription can add to s.fetches at
// any time, which sync.WaitGroup forbids during Wait.
func (s *nodeSet) waitUntilIdle() {
	isBusy := func(known *region) bool {
		return known.isFetching || slices.ContainsFunc(known.nodes, func(n *node) bool { return n.isProbing || n.isProbingIsolation })
	}
	for s.regionProbe.isRunning || slices.ContainsFunc(s.regions, isBusy) {
		s.mutex.Unlock()
		time.Sleep(time.Millisecond)
		s.mutex.Lock()
	}
}

// GetPublisherID returns the id that the client sends in CLIENT PUBLISHER.
func (c *Client) GetPublisherID() uint64 { return c.publisher.id }

// SuspectAllNodes makes the next request at each node its trial.
func (c *Client) SuspectAllNodes() {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	for _, suspected := range c.nodes.regions {
		for _, known := range suspected.nodes {
			known.nextTrial.Store(new(time.Time))
		}
	}
}

// GetPublisherEpoch returns the number of changes of the publisher's node.
func (c *Client) GetPublisherEpoch() uint64 { return c.publisher.epoch }
