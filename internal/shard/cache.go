package shard

import (
	"time"

	"sunkv/internal/topology"
)

// CacheRequest is a node's request to hold a leased cache of a shard.
type CacheRequest struct {
	ID     ID
	Node   topology.NodeID
	Region string
	// IsResumption reports that a handoff, a voter swap or a failure has ended the node's previous subscription.
	IsResumption bool
	// ForwardedReadCount counts the reads of the shard that the node has forwarded. It halves every 10 s.
	ForwardedReadCount uint32
}

// CacheInfo is what a leader knows of a leased cache.
type CacheInfo struct {
	Node   topology.NodeID
	Region string
	// Age is the time since this leader opened the subscription.
	Age time.Duration
	// HasGrant reports that the cache has acknowledged this leader's read grant.
	HasGrant bool
}
