package shard

import (
	"time"

	"sunkv/internal/kv"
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

// FillOrigin identifies s.
func (s *State) FillOrigin() *FillOrigin {
	return &FillOrigin{Index: s.Index, Term: s.Term, QuarantineVersion: s.Config.GetSettings().GetQuarantineVersion()}
}

// SharesHistory reports whether the records of origin, which may be nil, are an earlier or later version of those of s.
func (s *State) SharesHistory(origin *FillOrigin) bool {
	return origin != nil && ComputeTermEpoch(origin.Term) == ComputeTermEpoch(s.Term) &&
		origin.QuarantineVersion == s.Config.GetSettings().GetQuarantineVersion()
}

// CacheTarget is what a node that wants a cache knows of the shard. Leader, Term and Members may be outdated.
type CacheTarget struct {
	ID      ID
	Name    string
	Leader  topology.NodeID
	Term    uint64
	Members []uint64
}

// CacheHost holds the leased caches of a node. Its methods must be called on the event loop.
type CacheHost interface {
	// SubscribeCache reports readCount reads that leave the region, and asks for a subscription if one is due.
	SubscribeCache(target CacheTarget, readCount uint32) (needsFills bool)
	// HasCacheLease reports whether this node's cache of the shard with this name may answer reads.
	HasCacheLease(name string) bool
	// ReadCache is Host.Read for a shard for which HasCacheLease has just been true. A miss ends with OutcomeRedirect.
	ReadCache(request *kv.Request, done func(outcome Outcome, result []byte))
	// RecordFill yields the records that the read with payload accesses at the local replica, for a cache on requester.
	// origin is nil if there is no fill. done may run within the call.
	RecordFill(id ID, requester topology.NodeID, payload []byte, resultBytes int, done func(origin *FillOrigin, fill []byte))
	// InstallFill passes a result of RecordFill on another node to this node's cache.
	InstallFill(id ID, origin *FillOrigin, fill []byte)
}
