package staging

import (
	"errors"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Priority orders copies on a link. A lower value goes first.
type Priority uint8

const (
	// PriorityRepair restores the redundancy of a lost node.
	PriorityRepair Priority = iota
	// PriorityDemand serves users who are already here, or an operator's pin.
	PriorityDemand
	// PriorityRegionRepair rebuilds a lost region. It takes at most half of a link that forecast copies also need.
	PriorityRegionRepair
	// PriorityForecast serves expected users, by deadline, and by expected reads per byte if not everything fits.
	PriorityForecast
)

// RequestLifetime is how long a Request stays in force unless Stage repeats it.
const RequestLifetime = 10 * time.Minute

var (
	// ErrRegionNotAllowed refuses a copy in a region that the shard's settings exclude.
	ErrRegionNotAllowed = errors.New("shard does not allow this region")
	// ErrHasReplica refuses a copy of a shard that has a replica on this node.
	ErrHasReplica = errors.New("node already has a replica of the shard")
	// ErrAwaitsDeletion refuses a copy until the Host has handed over the records of a former replica.
	ErrAwaitsDeletion = errors.New("a removed or orphaned replica of the shard awaits deletion")

	errRetired = errors.New("shard was dropped or replaced")
)

// Request asks this node to hold a recent copy of a shard.
type Request struct {
	// Config names the shard and the members that have its records, which are the sources.
	Config   *shard.Config
	Priority Priority
	// Deadline is when the copy is needed, on this node's monotonic clock. 0 means now.
	Deadline mono.Time
	// ExpectedReads is the number of reads that a timely copy makes local.
	ExpectedReads float64
	// SizeBytes and AppliedIndex are the shard's shard.Status.UserBytes and AppliedIndex at the leader.
	SizeBytes    uint64
	AppliedIndex uint64
	// IsStandby reports that the copy becomes a voter only hours later, so topology.Settings.MaxCopies may refuse it.
	// IsPinned exempts it from that limit, as the priorities of repair do.
	IsStandby, IsPinned bool
	// Leader is the node that probably serves the reads that wait for the copy, or 0.
	Leader topology.NodeID
}

// Progress describes the staging of one shard.
type Progress struct {
	// IsReady reports that the copy lacks so little that the learner can be added.
	IsReady bool
	// CopiedBytes were received for this request, and RemainingBytes is an estimate.
	CopiedBytes    uint64
	RemainingBytes uint64
	// EstimatedWait is the time until IsReady at the full budget, including the wait behind other copies.
	EstimatedWait time.Duration
	// IsLate reports that the copy is expected to miss its deadline.
	IsLate bool
	// IsOversized reports that the rest of the copy does not fit on the disk.
	IsOversized bool
}

// Copy describes a retained, staged or partly staged copy on this node.
type Copy struct {
	ID   shard.ID
	Name string
	// SizeBytes is the user data in the copy.
	SizeBytes uint64
	// BaseIndex is the Raft index up to which the copy holds every change. It is 0 until the first pass has ended.
	BaseIndex uint64
	// Incarnation is that of the shard, or 0 in a copy from before data format 4.
	Incarnation uint64
	// ReplacedID is that of shard.Settings, or 0 in a copy from before version 6.
	ReplacedID uint64
	// IsRecoverable reports that the records are exactly one state of the shard in shard.Phase_PHASE_SERVING.
	IsRecoverable bool
	// IsRequested reports that a Request or a catch-up protects the copy from eviction.
	IsRequested bool
	// IsExcluded reports that the shard does not allow this region, so that the copy stays only while it may be the last one.
	IsExcluded bool
}

// Backlog summarizes this node's unfinished copies.
type Backlog struct {
	ShardCount     int    `json:"shard_count"`
	RemainingBytes uint64 `json:"remaining_bytes"`
	// LateShardCount is the number of forecast copies that are expected to miss their deadline.
	LateShardCount int `json:"late_shard_count"`
	// FirstLateSeconds is the time until the earliest deadline of those copies, or 0 if it has passed.
	FirstLateSeconds float64 `json:"first_late_seconds"`
	// BytesPerSecond is the expected rate of copying to this node, or 0 if it is not known yet.
	BytesPerSecond float64 `json:"bytes_per_second"`
	// EstimatedSeconds is the time until the last copy is ready.
	EstimatedSeconds float64 `json:"estimated_seconds"`
}

// DueCopies describes the unfinished copies with a deadline in one hour. The totals include the late copies.
type DueCopies struct {
	Count     int
	Bytes     uint64
	LateCount int
	LateBytes uint64
}

// Stats are a node's counters since it started. System shards are left out.
type Stats struct {
	// StagedBytes counts the bytes of chunks received from other regions.
	StagedBytes uint64
	// RetainedBytes is the user data in the CopyCount copies on this node.
	RetainedBytes uint64
	CopyCount     int
	// EvictionCount counts copies deleted for the disk budget, and RestartCount copies that had to start again.
	EvictionCount uint64
	RestartCount  uint64
	// MismatchCount counts the copies and spools that did not match the record sum of their source, also of system shards.
	MismatchCount uint64
}

// BudgetMessageCount is bandwidth.Budget.MessageCount.
func (s *Service) BudgetMessageCount() uint64 { return s.budget.MessageCount() }
