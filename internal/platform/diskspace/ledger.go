// Package diskspace accounts for the free space of a node's data directory. A node keeps a reserve, in which it still logs
// deletions, compacts and restarts.
package diskspace

import (
	"cmp"
	"math"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

// Each kind of write leaves this multiple of the reserve free, so they stop in this order as a disk fills.
const (
	// OptionalCopyFactor is for copies that only speed depends on.
	OptionalCopyFactor = 1.25
	// RepairFactor is for the copies of new voters, which would otherwise stop the growth of all shards on their node.
	RepairFactor = 1.125
	// GrowthFactor is for clients' writes that add data, and for other required copies.
	GrowthFactor = 1.0
	// CatchUpFactor is for the catch-up of a voter, or of a learner with records, which gets deletions in no other way.
	CatchUpFactor = 0.5
	// MetadataFactor is for what deletions store. Below it they continue at a low rate.
	MetadataFactor = 0.5
	// FollowerFactor is for the entries that a leader has admitted, so that a follower rarely drops an append.
	FollowerFactor = 0.25
	// MergeFactor is for merges of spools and for archives, which cannot be discarded.
	MergeFactor = 0.125
)

const (
	// StoredCopyCount counts a new record in the write-ahead log and in a table.
	StoredCopyCount = 2
	// Replicas that a quorum needs may take the inverse of quorumSpaceDivisor of the available space from Usage.FlushBytes.
	quorumSpaceDivisor = 4
	// A follower counts a backlog against its budget for one to two backlogChargeIntervals, until its measurements include it.
	backlogChargeInterval = 3 * time.Second
)

// Ledger holds the last measurement of a node's disk, and all claims on its free space. Its methods must be called on the
// event loop. The zero value has unlimited space.
type Ledger struct {
	// Waiters orders the leaders whose next write does not fit.
	Waiters Queue
	reservations

	config       Config
	timer        eventloop.Timer
	usage        Usage
	reserveBytes int64
	isLow        bool
	// chargedBytes holds the charges since the last measurement, and those of the interval before it.
	chargedBytes [2]int64
	// repairBytes holds the same for ChargeRepairBytes.
	repairBytes [2]int64
	// overcommittedBytes sums the charges beyond the headroom, until a measurement finds enough headroom again.
	overcommittedBytes int64
	// floorBudget is half of the budget that was left when the disk was first found below FollowerFactor, or 0.
	floorBudget uint64
	// backlogBytes holds the committed payload that followers took in the interval that ends at backlogIntervalEnd, and in the one before.
	backlogBytes       [2]uint64
	backlogIntervalEnd mono.Time
}

// ConvertToBudget returns the record bytes that fit into headroomBytes.
func ConvertToBudget(headroomBytes int64) uint64 {
	return uint64(max(headroomBytes, 0)) / StoredCopyCount
}

// ChargeBytes subtracts a write of byteCount from the headroom until a measurement has begun and ended after this call.
func (l *Ledger) ChargeBytes(byteCount int64) {
	l.overcommittedBytes += byteCount - min(max(l.ComputeHeadroom(0), 0), byteCount)
	l.chargedBytes[0] += byteCount
}

// ChargeRepairBytes is ChargeBytes for the headroom from RepairFactor up. A charge overlaps with the measurements that
// include its write, so it must not make a disk above its reserve refuse clients' writes.
func (l *Ledger) ChargeRepairBytes(byteCount int64) { l.repairBytes[0] += byteCount }

// ComputeQuorumHeadroom is ComputeHeadroom(0) for a replica that a quorum needs. It includes a bounded part of
// Usage.FlushBytes, since the shard commits no deletion until that replica has caught up. l may be nil.
func (l *Ledger) ComputeQuorumHeadroom() int64 {
	if l == nil {
		return math.MaxInt64
	}
	return max(l.ComputeHeadroom(0), l.usage.AvailableBytes/quorumSpaceDivisor-l.overcommittedBytes)
}

// ComputeHeadroom returns the available bytes beyond reserveFactor times the reserve, and beyond the part of the reserve
// that Usage.FlushBytes takes. It can be negative. l may be nil.
func (l *Ledger) ComputeHeadroom(reserveFactor float64) int64 {
	if l == nil || l.usage.SizeBytes == 0 {
		return math.MaxInt64
	}
	keptBytes := max(int64(reserveFactor*float64(l.reserveBytes)), min(l.usage.FlushBytes, l.reserveBytes))
	if reserveFactor >= RepairFactor {
		keptBytes += l.repairBytes[0] + l.repairBytes[1]
	}
	return l.usage.AvailableBytes - keptBytes - l.chargedBytes[0] - l.chargedBytes[1]
}

// ComputeCopyHeadroom is ComputeHeadroom for the rest of a copy. Above RepairFactor, it also leaves the space of all Reservations.
// A required copy does not, because the entries behind a Reservation may be waiting for it. l may be nil.
func (l *Ledger) ComputeCopyHeadroom(reserveFactor float64) int64 {
	if l == nil || reserveFactor <= RepairFactor {
		return l.ComputeHeadroom(reserveFactor)
	}
	return l.ComputeHeadroom(reserveFactor) - StoredCopyCount*int64(l.totalBytes)
}

// ChargeQuorumBytes reports whether byteCount fits into ComputeQuorumHeadroom, and if so charges it.
func (l *Ledger) ChargeQuorumBytes(byteCount int64) bool {
	if byteCount > l.ComputeQuorumHeadroom() {
		return false
	}
	l.ChargeBytes(byteCount)
	return true
}

// ComputeFollowerBudget returns the record bytes that followers may take. Below FollowerFactor, which isNearlyFull reports, they
// may use half of the space that they found, once. They get deletions only behind the writes that they have missed.
func (l *Ledger) ComputeFollowerBudget() (budgetBytes uint64, isNearlyFull bool) {
	if budgetBytes = ConvertToBudget(l.ComputeHeadroom(FollowerFactor)); budgetBytes > 0 {
		l.floorBudget = 0
		return budgetBytes, false
	}
	budgetBytes = ConvertToBudget(l.ComputeHeadroom(0))
	l.floorBudget = cmp.Or(l.floorBudget, budgetBytes/2)
	// An entry and its records are stored separately.
	return (budgetBytes - min(l.floorBudget, budgetBytes)) / 2, l.floorBudget != 0
}

// ComputeLastAppendBudget returns the budget of the small appends that end a backlog. Together they leave half of floorBudget.
func (l *Ledger) ComputeLastAppendBudget() uint64 {
	budgetBytes := ConvertToBudget(l.ComputeHeadroom(0))
	return (budgetBytes - min(l.floorBudget/2, budgetBytes)) / 4
}

// ChargeBacklog reports whether byteCount fits into budgetBytes beside the recent backlog of all followers, and if so adds it.
func (l *Ledger) ChargeBacklog(byteCount, budgetBytes uint64, now mono.Time) bool {
	if now >= l.backlogIntervalEnd {
		if l.backlogBytes = [2]uint64{0, l.backlogBytes[0]}; now.Sub(l.backlogIntervalEnd) >= backlogChargeInterval {
			l.backlogBytes[1] = 0
		}
		l.backlogIntervalEnd = now.Add(backlogChargeInterval)
	}
	if l.backlogBytes[0]+l.backlogBytes[1]+byteCount > budgetBytes {
		return false
	}
	l.backlogBytes[0] += byteCount
	return true
}
