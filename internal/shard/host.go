package shard

import (
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// Status is what a local replica knows of its shard.
type Status struct {
	// Config is the applied configuration and settings. It must not be modified.
	Config        *Config
	Term          uint64
	CommitIndex   uint64
	AppliedIndex  uint64
	UserBytes     uint64
	DeletionCount uint64
	// DeletedKeyBytes and HasRecordSum are those of the applied State.
	DeletedKeyBytes uint64
	HasRecordSum    bool
	// HasWorkBacklog reports that the unapplied entries take about a second or more, even if they are few.
	HasWorkBacklog bool
	// Leader is 0 while no leader is known.
	Leader   topology.NodeID
	IsLeader bool
	HasLease bool
	// IsChanging reports, at the leader, that a handoff, a membership change or a settings update is under way.
	IsChanging bool
	// IsFailover reports, at the leader, that it was elected without a handoff, in a shard that is not new.
	IsFailover bool
	// Predecessor is, at the leader, the last leader that it knew before, or 0 if it knew none since its start.
	Predecessor topology.NodeID
}

// Inspection describes a replica in any condition. Status.Config is nil if it is not initialized.
type Inspection struct {
	Status
	// LastIndex and LastTerm identify the last log entry.
	LastIndex, LastTerm uint64
	// TimestampMs is that of the last applied entry.
	TimestampMs int64
	IsFenced    bool
	// OrphanOf is the node id that the replica was a member under, if this node no longer acts under that id, or else 0.
	OrphanOf topology.NodeID
}

// MaxLoadBytes is the size of the pending loads above which a leader refuses more. No client waits behind them.
const MaxLoadBytes = 32 << 20

// Progress is what the leader knows of another member.
type Progress struct {
	// IsCaughtUp reports that the member's node is responsive, and that it follows the log and lags by little.
	IsCaughtUp bool
	// CanLead also excludes a member that is too slow for a handoff, or lacks precise cluster time.
	CanLead bool
	// IsFlapping reports that the member's node has recently been silent or slow more than once.
	IsFlapping bool
	// HasSlowLink reports that the member is slow for this leader, although another voter reaches both in time.
	HasSlowLink bool
	// HasGrant reports that the member has acknowledged this leader's read grant.
	HasGrant bool
	// MatchIndex is the last entry that the member has acknowledged to this leader.
	MatchIndex uint64
}

// Outcome is the result of one attempt of a request at one replica.
type Outcome uint8

const (
	// OutcomeDone means that the result is valid. For a write, this attempt or an earlier one was applied.
	OutcomeDone Outcome = iota
	// OutcomeEmpty is OutcomeDone for a read whose status was kv.ReadEmpty.
	OutcomeEmpty
	// OutcomeNeedsWrite means that a read's status was kv.ReadNeedsWrite.
	OutcomeNeedsWrite
	// OutcomeRedirect refuses the attempt: there is no replica here, or it does not lead or holds no lease.
	OutcomeRedirect
	// OutcomeOverloaded refuses the attempt: too much work is queued.
	OutcomeOverloaded
	// OutcomeOutOfOrder refuses a write's attempt: its previous_sequence has not been applied.
	OutcomeOutOfOrder
	// OutcomeStaleBase refuses a write's attempt: its session is unknown, and may have been evicted after base_index.
	// The sender may raise base_index and try again only if every earlier attempt was refused too.
	OutcomeStaleBase
	// OutcomeUnknown means that a write's attempt was proposed and its fate is not known here. Another attempt is safe.
	OutcomeUnknown
	// OutcomeResultLost means that the write's session has reached its sequence, and that no result is stored.
	OutcomeResultLost
	// OutcomeDiskFull refuses a write's attempt: it can enlarge the shard, and a member's disk is nearly full. The result
	// is that member's node id, as a varint.
	OutcomeDiskFull
	// OutcomeWorkExceeded refuses a write's attempt: too much work was committed ahead of it. That work is done by now.
	OutcomeWorkExceeded
	// OutcomeLoading refuses the attempt: the shard is being restored or recovered.
	OutcomeLoading
	// OutcomeShardFull refuses a write's attempt: it can enlarge a shard that has reached its size limit. The result is the
	// size and the limit, as varints, and the shard's name.
	OutcomeShardFull
)

// Change is what one log entry changes in a Config. Every field is optional.
type Change struct {
	// Each added learner fetches what it lacks through its Copier, so stage a large copy first.
	AddedLearners   []topology.Node
	RemovedLearners []topology.NodeID
	// Settings replaces the settings, provided that its Version is the current one.
	Settings *Settings
}

// ErrBusy refuses a change for now: this replica does not lead, another change is under way, or a member is not ready.
var ErrBusy = errors.New("shard cannot change now")

// Observer receives a Host's notifications, each in a deferred callback, so it may call the Host.
type Observer interface {
	// OnShardChange reports that a replica was initialized or removed, or that its leader, its Config, IsChanging or a
	// member's IsCaughtUp changed. Every replica is reported once after a start.
	OnShardChange(id ID)
}

// Host holds the replicas of a node. Except for TryRead, its methods must be called on the event loop. A done callback
// runs exactly once, on the event loop and never within the call that passed it.
type Host interface {
	// FindShard returns the id of the local replica of the shard with this name.
	FindShard(name string) (ID, bool)
	// Status returns false if there is no initialized replica of id here.
	Status(id ID) (Status, bool)
	// ScanReplicas calls visit for each initialized replica, in batches and never within this call, until that returns false.
	// It then calls done. It includes the replicas that start meanwhile, and those that are dropped or fenced and have no Status.
	ScanReplicas(visit func(*Config) (shouldContinue bool), done func())
	// ListShardsWithDeletions returns the sorted ids of the replicas whose Status.DeletionCount is positive, without visiting the others.
	ListShardsWithDeletions() []ID
	// ReplicaBytes returns the user data in the replicas of user shards, without visiting them.
	ReplicaBytes() uint64
	// IsRecovering reports whether this node is isolated, or still has the backlog of an isolation or a pause.
	IsRecovering() bool
	// ConfirmLink reports whether node has echoed a message that was sent at sentAt or later. If not, it asks for an echo.
	ConfirmLink(node topology.NodeID, sentAt mono.Time) bool
	Progress(id ID, node topology.NodeID) Progress
	// SetReturningHolders makes the leader grant to the members on nodes as if they were readers, until the next call or the
	// end of its term. Nobody may modify nodes afterwards.
	SetReturningHolders(id ID, nodes []topology.NodeID)
	Observe(observer Observer)

	// CreateShard starts this node's replica of a first configuration, and tells the other members. Only a
	// configuration that the catalog or the init record has committed may be passed. It does nothing if the replica
	// exists or has existed.
	CreateShard(config *Config)

	// TryRead implements kv.Executor.TryRead, and is safe for concurrent use.
	TryRead(request *kv.Request, buffer []byte) (result []byte, ok bool)
	// Read serves a linearizable read under this replica's lease. It waits for overlapping writes, for a leader's
	// first lease and for BlockFor; any other wait of over 500 ms ends with OutcomeRedirect.
	Read(id ID, request *kv.Request, done func(outcome Outcome, result []byte))
	// Propose replicates write, which nobody may modify afterwards. During a handoff it queues the write, and then
	// redirects it. done runs within about 3 s, and in proposal order for writes that are applied. A load may end once it
	// is committed.
	Propose(id ID, write *Write, done func(outcome Outcome, result []byte))

	// The following methods start one change at the leader. They return ErrBusy, or another error if the change would
	// break an invariant. A change that was started can still fail: read Status again after OnShardChange.

	// Reconfigure applies all of change, or none of it.
	Reconfigure(id ID, change Change) error
	// UpdateSettings, AddLearner and RemoveLearner are Reconfigure with a single element.
	UpdateSettings(id ID, settings *Settings) error
	AddLearner(id ID, node topology.Node) error
	RemoveLearner(id ID, node topology.NodeID) error
	// SwapVoter makes the caught-up learner on incoming a voter, and the voter on outgoing, which is not the leader, a
	// learner. Any leader finishes the joint configuration by itself. For a system shard, either node may be 0.
	SwapVoter(id ID, incoming, outgoing topology.NodeID) error
	// TransferLeader hands the shard to the voter on node. Every reader, this node included, keeps its lease.
	TransferLeader(id ID, node topology.NodeID) error
}
