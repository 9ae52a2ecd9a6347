package client

import "time"

// ProbeRegions runs one region probe, and returns the index of the region that routes then try first.
func (c *Client) ProbeRegions(key string) int {
	c.nodes.mutex.Lock()
	c.nodes.regionProbe.nextStart = time.Time{}
	c.nodes.startRegionProbe(key, 0)
	c.nodes.mutex.Unlock()
	c.nodes.fetches.Wait()
	return c.nodes.regionProbe.firstIndex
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
