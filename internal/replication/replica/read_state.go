package replica

import (
	"math"
	"sync"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/version"
)

// View is what a read needs to know of a replica, as of its last Process.
type View struct {
	// TimestampMs is the timestamp of the last applied entry.
	TimestampMs int64

	lease        lease.Lease
	unapplied    []*entry
	appliedIndex uint64
	// visibleLimit is the highest index that any replica may have applied.
	visibleLimit uint64
	// generation is the sum of the installations and of ReadState.damagedTaskCount.
	generation uint32
	// TermEpoch is that of the last entry. A new leader's first entry changes no key, so reads do not wait until it is applied.
	TermEpoch uint16
	// version and RequiresHashes are those of the applied state. With TermEpoch, they take 4 bytes.
	version        uint8
	RequiresHashes bool
}

// ReadState lets any goroutine decide whether it may read a replica's records.
type ReadState struct {
	mutex sync.Mutex
	view  View
	clock *boundedclock.Clock
	// hasConflict is set when a read ignores an entry by rule V3, and cleared when the leader is told.
	hasConflict atomic.Bool
	// damagedTaskCount counts the calls of invalidateRunningReads. It changes only under mutex.
	damagedTaskCount atomic.Uint32
}

// View returns the current view.
func (s *ReadState) View() View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view
}

// invalidateRunningReads precedes the commit of writes that may follow from a damaged record, which those reads could see.
func (s *ReadState) invalidateRunningReads() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damagedTaskCount.Add(1)
	s.view.generation++
}

// Admit reports whether a read of keys is linearizable if it runs now and pending cannot change its result. tester may be nil.
// clock is read after the view, because a view proves nothing for a time at which its lease had expired, however long
// the caller was suspended.
func (s *ReadState) Admit(clock mono.Clock, keys kv.Keys, tester kv.ConflictTester) (view View, now mono.Time, pending []kv.PendingWrite, isAdmitted bool) {
	view = s.View()
	now = clock.Now()
	isAdmitted = view.lease.IsValid(now)
	if waitIndex := s.findWaitIndex(&view, keys, now); isAdmitted && waitIndex != 0 {
		pending, isAdmitted = view.listPendingWrites(keys, waitIndex, tester)
	}
	return view, now, pending, isAdmitted
}

// findWaitIndex returns the index that a read of keys waits for if it has arrived by now, or 0.
func (s *ReadState) findWaitIndex(view *View, keys kv.Keys, now mono.Time) uint64 {
	waitIndex := view.findWaitIndex(keys)
	if waitIndex == 0 {
		return 0
	}
	if limited := *view; limited.hidePendingEntries(s.clock, now, waitIndex) {
		s.hasConflict.Store(true)
		return limited.findWaitIndex(keys)
	}
	return waitIndex
}

// takeConflict returns and clears hasConflict.
func (s *ReadState) takeConflict() bool { return s.hasConflict.Load() && s.hasConflict.Swap(false) }

// listPendingWrites returns the unapplied writes up to waitIndex that overlap keys, unless a read must wait for one.
func (v *View) listPendingWrites(keys kv.Keys, waitIndex uint64, tester kv.ConflictTester) (pending []kv.PendingWrite, isTestable bool) {
	timestampMs, entryVersion := v.TimestampMs, version.Number(v.version)
	for _, entry := range v.unapplied[:waitIndex-v.appliedIndex] {
		timestampMs, entryVersion = max(timestampMs, entry.command.TimestampMs), max(entryVersion, version.Number(entry.command.Version))
		if !entry.overlaps(keys) {
			continue
		}
		write := entry.command.Write
		if tester == nil || write == nil || write.IsLoad || entryVersion > version.Max || tester.AlwaysConflicts(write.Payload) {
			return nil, false
		}
		pending = append(pending, kv.PendingWrite{Payload: write.Payload, TimestampMs: timestampMs, Version: entryVersion})
	}
	return pending, true
}

// findWaitIndex returns the index that a read of keys waits for without visibility times, or 0.
func (v *View) findWaitIndex(keys kv.Keys) uint64 {
	return lease.FindWaitIndex(v.appliedIndex, v.visibleLimit, func() uint64 { return v.findLastOverlap(keys) })
}

// findBarrierIndex returns the last unapplied entry of any kind that another replica may have applied, or 0.
func (v *View) findBarrierIndex() uint64 {
	if len(v.unapplied) == 0 {
		return 0
	}
	return lease.FindWaitIndex(v.appliedIndex, v.visibleLimit, func() uint64 { return v.unapplied[len(v.unapplied)-1].index })
}

// findLastOverlap ignores the entries beyond the visible limit, which must exceed the applied index.
func (v *View) findLastOverlap(keys kv.Keys) uint64 {
	for position := int(min(uint64(len(v.unapplied)), v.visibleLimit-v.appliedIndex)) - 1; position >= 0; position-- {
		if v.unapplied[position].overlaps(keys) {
			return v.unapplied[position].index
		}
	}
	return 0
}

// HasSameRecords reports whether, since earlier, the records were changed only by entries of its term epoch that have read no damaged record.
func (v *View) HasSameRecords(earlier *View) bool {
	return v.generation == earlier.generation && v.TermEpoch == earlier.TermEpoch
}

// HasSameValues reports whether, since earlier, no entry that overlaps keys can have been applied.
func (v *View) HasSameValues(earlier *View, keys kv.Keys) bool {
	return v.appliedIndex == earlier.appliedIndex && v.findWaitIndex(keys) == 0
}

func (r *Replica) computeGeneration() uint32 {
	return r.io.installCount + r.readState.damagedTaskCount.Load()
}

func (r *Replica) buildView() View {
	view := View{
		TimestampMs: r.state.TimestampMs, lease: r.leases.findLease(), unapplied: r.unapplied, appliedIndex: r.state.Index,
		visibleLimit: math.MaxUint64, generation: r.computeGeneration(), version: uint8(r.state.Version),
		RequiresHashes: r.state.HasRecordSum && r.summary.isHashedEpoch, TermEpoch: uint16(r.lastTermEpoch()),
	}
	if !r.ServesClients() || !r.CanRead() {
		view.lease = lease.Lease{}
	}
	if r.leadership != nil {
		view.visibleLimit = r.leadership.computeVisibleLimit()
	}
	return view
}

func (r *Replica) publishReadState() {
	view := r.buildView()
	r.readState.mutex.Lock()
	view.generation = r.computeGeneration()
	r.readState.view = view
	r.readState.mutex.Unlock()
}
