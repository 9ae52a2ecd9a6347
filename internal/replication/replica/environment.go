package replica

import (
	"math/rand/v2"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Host is what the replicas of a node share.
type Host interface {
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
	// OfferPush returns the bytes per second at which node may push records to an empty cache that subscribes now, or 0.
	OfferPush(node topology.NodeID) uint32
	// ReadLinkRate is flow.ReadLinkRate.
	ReadLinkRate() flow.Rate
	// MeasureApplyStall returns how long the application of the shard's entries has been unable to make progress.
	MeasureApplyStall(id shard.ID) time.Duration
	// ScheduleProcess calls Process of the shard's replica after the current event.
	ScheduleProcess(id shard.ID)
	// Fail stops the node after the current event.
	Fail(err error)
}

// Environment holds the dependencies of all replicas of a node.
type Environment struct {
	Host     Host
	Node     topology.NodeID
	Liveness *liveness.Monitor
	Reader   storage.EntryReader
	Rand     *rand.Rand
	// WriteWindow and DiskSpace are the limits that the replicas share. They know a replica only by its shard id.
	WriteWindow *flow.WriteWindow
	DiskSpace   *diskspace.Ledger
	// Now is the time of the current event. The host updates it before it calls a replica.
	Now mono.Time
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
	// IsLeaving, if set, reports that this node is shutting down or being removed.
	IsLeaving func() bool
	// QueuedApplyBytes is the total SizeBytes of the ApplyTasks that are not finished.
	QueuedApplyBytes int
	// BusyUntil is in the future while the node has so many writes that followers batch their application.
	BusyUntil mono.Time
	Results   ResultCache
	// MaxLeaderless is the longest time that the winner of an election had known no leader while a quorum was responsive.
	MaxLeaderless time.Duration
	// FailoverCount counts the elections won here with shard.Status.IsFailover, the last of them at LastFailoverAt.
	FailoverCount  int
	LastFailoverAt mono.Time

	SessionObserver SessionObserver
	HotKeys         HotKeyStats

	// effectEndTimes holds, for each region, when its budget will have covered the effects that were sent there.
	effectEndTimes map[string]mono.Time
	buffers
}
