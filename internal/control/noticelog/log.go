// Package noticelog delivers notices to every node, in order, and carries them out there. A notice fences a shard, or
// deletes its data. The cluster shard stores the log, and nodes gossip their positions in it.
package noticelog

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// Host is what this package needs of multiraft.Host.
type Host interface {
	Inspect(id shard.ID) (shard.Inspection, bool)
	ComputeLoggedSettings(id shard.ID) *shard.Settings
	Fence(id shard.ID)
	Purge(id shard.ID)
	EraseCache(id shard.ID)
}

// Membership is what this package needs of membership.Service.
type Membership interface {
	IsRetired(topology.NodeID) bool
	// KeepsAllNotices reports whether this node is a retaining node, of which each region has a few.
	KeepsAllNotices() bool
}

// Detector is what this package needs of rollback.Detector.
type Detector interface {
	SetFenceSequence(sequence uint64)
	RaiseNoticeSequence(sequence uint64)
}

// Config holds a Log's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Engine     storage.Engine
	Topology   topology.Topology
	Liveness   *liveness.Monitor
	Detector   Detector
	Gate       *shard.Gate
	Store      *catalog.Store
	Catalog    *catalog.Catalog
	Host       Host
	Membership Membership
	Router     *router.Set
	Staging    *staging.Service
	// ForgetDemand deletes this node's forecast of a shard, unless that is newer than the drop.
	ForgetDemand func(shardName string, dropTimestampMs int64)
}

// Listener receives the events of a Log.
type Listener interface {
	// OnGossipInterval is called once per second.
	OnGossipInterval()
	// OnPositionStored is called when a new result of Log.StoredPosition is durable.
	OnPositionStored()
	// AdvanceForcedDrop is called after the deletion for notice, until it returns true. The deletion stays pending until then.
	AdvanceForcedDrop(notice *Notice) (isComplete bool)
}

// Log is this node's view of the notices. A node reads the catalog only after a peer has reported a higher position, so
// an idle cluster does not poll it. Its methods must be called on the event loop.
type Log struct {
	config   Config
	listener Listener

	stored        *Position
	knownSequence uint64
	// refilledSequence is the progress of refillNotices.
	refilledSequence uint64
	// isFetching is set from the read of a page until it is durable, and isStoring while it is being written.
	isFetching, isStoring bool
	gossipCount           int
	gossipTimer           eventloop.Timer
	// deletions holds the notices for which this node may still have data to delete.
	deletions     map[shard.ID]*Notice
	deletionTimer eventloop.Timer
}

// New returns a Log that is unusable until Start.
func New(config Config) *Log { return &Log{config: config, deletions: make(map[shard.ID]*Notice)} }

// StoredPosition returns the durable position, which the caller must not modify.
func (l *Log) StoredPosition() *Position { return l.stored }

// KnownSequence returns the sequence of the last notice that is known to exist.
func (l *Log) KnownSequence() uint64 { return l.knownSequence }

// IsBehind reports whether this node knows of a notice that it has not stored.
func (l *Log) IsBehind() bool { return l.knownSequence > l.stored.Sequence }

// IsStoring reports whether the effects of some notices may be visible in the engine, but are not durable yet.
func (l *Log) IsStoring() bool { return l.isStoring }
