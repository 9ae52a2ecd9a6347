package replica

import (
	"math/rand/v2"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Links is the part of peerlink.Set that replicas use.
type Links interface {
	// IsDelivered reports whether node has processed, or will never receive, what was sent to it up to sentAt.
	IsDelivered(node topology.NodeID, sentAt mono.Time) bool
	// MeasureQueueDelay returns how long a message to node and its answer now wait in queues, or 0 if node is not responsive.
	// It requests an echo, so its result is current from one round trip after the first call.
	MeasureQueueDelay(node topology.NodeID) time.Duration
	// HasRecentQueue reports whether that delay has just exceeded flow.MaxQueueDelay.
	HasRecentQueue(node topology.NodeID) bool
	// MaySend reports whether messages to node leave this node now. They are dropped until contact with it is open.
	MaySend(node topology.NodeID) bool
	// QueueResync calls Resync once the link to node has free capacity, unless NotifyPeerChange comes first.
	QueueResync(id shard.ID, node topology.NodeID, priority ResyncPriority)
	// RaiseResyncBudget lets the current round of Resync calls for node send at least budgetBytes.
	RaiseResyncBudget(node topology.NodeID, budgetBytes int)
	// ReserveBacklogTime returns when byteCount bytes of committed entries may be sent to node. isAwaited reports that commits wait for them.
	ReserveBacklogTime(node topology.NodeID, byteCount int, isAwaited bool) mono.Time
	// FindQueueLimit is flow.BacklogMeter.FindQueueLimit.
	FindQueueLimit(node topology.NodeID) int
	// ReadLinkRate is flow.ReadLinkRate.
	ReadLinkRate() flow.Rate
}

// Host runs the replicas of a partition.
type Host interface {
	// OfferPush returns the bytes per second at which node may push records to an empty cache that subscribes now, or 0.
	OfferPush(node topology.NodeID) uint32
	// MeasureApplyStall returns how long the application of the shard's entries has been unable to make progress.
	MeasureApplyStall(id shard.ID) time.Duration
	// ScheduleProcess calls Process of the shard's replica after the current event.
	ScheduleProcess(id shard.ID)
	// Fail stops the node after the current event.
	Fail(err error)
}

// NodeView holds the dependencies and settings that all replicas of a node have in common. No replica assigns to its fields.
type NodeView struct {
	Node     topology.NodeID
	Links    Links
	Liveness *liveness.Monitor
	Reader   storage.EntryReader
	// StartedAt is when the node's process started.
	StartedAt mono.Time
	// VotingStart is the result of lease.ComputeVotingStart.
	VotingStart mono.Time
	// MaxLogEntryCount and MaxLogBytes bound the log that is kept for a lagging member.
	MaxLogEntryCount uint64
	MaxLogBytes      int
	// MaxWriteWindowBytes, if positive, lowers the write window of each shard, so that a small load reaches it.
	MaxWriteWindowBytes int
	// MaxWorkWindowBytes, unless it is 0, replaces workWindowBytes for the same purpose.
	MaxWorkWindowBytes uint64
	// MinBulkBytes is the size from which the loads of a restore are ingested. 0 means never.
	MinBulkBytes int
	// Versions gives the version of new entries, and the highest that a replica applies.
	Versions *version.Gate
	// SelectMachine returns the state machine of a shard.
	SelectMachine func(shardName string) kv.StateMachine
	// FindRoundTrip is topology.Topology.RoundTrip.
	FindRoundTrip func(fromRegion, toRegion string) time.Duration
	// IsLeaving, if set, reports that this node is shutting down or being removed.
	IsLeaving       func() bool
	SessionObserver SessionObserver
}

// ComputeShardTimeMs returns the time at now of a shard whose last entry has lastTimestampMs. It is safe for concurrent use.
func (v *NodeView) ComputeShardTimeMs(now mono.Time, lastTimestampMs int64) int64 {
	return ComputeTimestamp(v.Liveness.ClusterTimeMs(now), lastTimestampMs)
}

// NodeLimits is the flow control state that all replicas of a node share and change.
type NodeLimits struct {
	// WriteWindow and DiskSpace know a replica only by its shard id.
	WriteWindow *flow.WriteWindow
	DiskSpace   *diskspace.Ledger
	// QueuedApplyBytes is the total SizeBytes of the ApplyTasks that are not finished.
	QueuedApplyBytes int
	// BusyUntil is in the future while the node has so many writes that followers batch their application.
	BusyUntil mono.Time
	// effectEndTimes holds, for each region, when its budget will have covered the effects that were sent there.
	effectEndTimes map[string]mono.Time
}

// Environment is what the replicas of one partition share. Except for NodeView and NodeLimits, it belongs to that partition.
type Environment struct {
	NodeView
	*NodeLimits

	Host Host
	// The host updates EventClock before it calls a replica.
	eventloop.EventClock
	Rand    *rand.Rand
	Results ResultCache
	// MaxLeaderless is the longest time that the winner of an election had known no leader while a quorum was responsive.
	MaxLeaderless time.Duration
	// FailoverCount counts the elections won here with shard.Status.IsFailover, the last of them at LastFailoverAt.
	FailoverCount  int
	LastFailoverAt mono.Time
	// FastEntryCount counts the entries that replicas have appended on the fast path.
	FastEntryCount uint64
	HotKeys        HotKeyStats
	buffers
}
