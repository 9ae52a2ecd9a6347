package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/version"
)

const (
	// Above keptSessionCount sessions, one that is idle for sessionIdleTime is evicted, and above maxSessionCount any.
	// Eviction is always safe, because Write.BaseIndex reveals it.
	keptSessionCount = 8
	maxSessionCount  = 1024
	sessionIdleTime  = time.Minute

	// maxBacklogCount bounds a follower's committed and unapplied entries, and maxBacklogBytes their payloads.
	maxBacklogCount = 4 * maxShardRequestCount
	maxBacklogBytes = maxShardWriteBytes
	// maxInstallBacklogBytes bounds the log of a follower that installs a state, and applies nothing meanwhile.
	maxInstallBacklogBytes = 8 * maxBacklogBytes
	// A node delays appends from delayQueuedApplyBytes, and takes none from maxQueuedApplyBytes. Its own writes wait
	// behind that queue.
	delayQueuedApplyBytes, maxQueuedApplyBytes = 8 << 20, 24 << 20

	// maxTaskEntryCount bounds how long a task's first entry waits for the records of the others.
	maxTaskEntryCount = 256
	// maxTaskOutputBytes is the size of its writes and its results from which a task starts no further entry. A small entry
	// can write or return megabytes.
	maxTaskOutputBytes = 4 << 20

	// A task may scan a shard of up to maxKeyScanFactor times its own size, in which a deletion counts as tombstoneBytes.
	maxKeyScanFactor = 8
	tombstoneBytes   = 64
	// maxPanicScanBytes is the size of the largest shard that a task scans after a panic.
	maxPanicScanBytes = 1 << 20
)

type entryResult struct {
	outcome shard.Outcome
	result  []byte
	// isAccepted reports that a membership entry took effect.
	isAccepted bool
	// programKeys holds the key hashes that the entry's programs have written, if hasProgramKeys is set.
	programKeys    []uint64
	hasProgramKeys bool
	isPop          bool
}

// ApplyTask applies committed entries. Its result is the same on every replica.
type ApplyTask struct {
	entries   []*entry
	sizeBytes int
	// state is the applied state before Run, and a new one after it.
	state   *shard.State
	results []entryResult
	watches []*watch
	// idleKeys is a snapshot of idleReads.byKey, or nil if no entry can write keys that it does not list.
	idleKeys *btree.BTreeG[keyedRead]
	// watchedSequences holds the keyedRead.sequence of the reads that Run has added to watches, and idleWatches those by payload.
	watchedSequences map[uint64]bool
	idleWatches      map[string]*watch
	resultBytes      int
	// effects is nil unless a cache needs them.
	effects *effectCapture
	// minBulkBytes is that of the Environment if the entries are loads that may be ingested, and otherwise 0.
	minBulkBytes int
	isIngestion  bool
	// maxVersion is the highest version that Run applies.
	maxVersion version.Number
	// hashedEpoch is that of the Replica.
	hashedEpoch uint64
	// isStopped reports that Run has ended before an entry that this binary does not know.
	isStopped bool
	// isDamaged reports that the state had HasReadDamage after one of the entries.
	isDamaged bool
	// panicErr is the first panic of the state machine, or nil.
	panicErr error
	// readState is nil if no read can see the task's writes.
	readState *ReadState
	// readAheadWorkBytes is the work of the calls of ReadAhead.
	readAheadWorkBytes atomic.Uint64
}

// SizeBytes estimates the memory and the work of the task.
func (t *ApplyTask) SizeBytes() int { return t.sizeBytes }

// ResultBytes returns the size of the results that Run has produced.
func (t *ApplyTask) ResultBytes() int { return t.resultBytes }

// MayRunLong reports whether the task can take long enough to delay the tasks of other shards.
func (t *ApplyTask) MayRunLong(machine kv.StateMachine) bool {
	estimator, canEstimate := machine.(kv.WorkEstimator)
	return len(t.watches)*len(t.entries) > maxShortWatchCount || slices.ContainsFunc(t.entries, func(entry *entry) bool {
		return entry.write.IsLoad || canEstimate && estimator.MayRunLong(entry.write.Payload)
	})
}

// txn implements kv.Txn.
type txn struct {
	*storage.ShardWriter
	state          *shard.State
	hasClusterTime bool
	workLimit      uint64
	// latestTimestampMs is that of the current entry.
	latestTimestampMs int64
	// programKeys holds the arguments of RecordKey in the current entry.
	programKeys []uint64
}

// RecordKey implements kv.KeyRecorder.
func (t *txn) RecordKey(hash uint64) { t.programKeys = append(t.programKeys, hash) }

func (t *txn) Index() uint64                       { return t.state.TxnIndex() }
func (t *txn) TimestampMs() int64                  { return t.state.TimestampMs }
func (t *txn) Version() version.Number             { return version.Number(t.state.Version) }
func (t *txn) HasClusterTime() bool                { return t.hasClusterTime }
func (t *txn) ElapsedMs() int64                    { return t.state.ElapsedMs }
func (t *txn) MaintenanceDue() int64               { return t.state.MaintenanceDue }
func (t *txn) SetMaintenanceDue(timestampMs int64) { t.state.MaintenanceDue = timestampMs }

// TermEpoch implements kv.Reader.
func (t *txn) TermEpoch() uint32 { return shard.ComputeTermEpoch(t.state.Term) }

// LatestTimestampMs implements kv.LatestTimeReporter.
func (t *txn) LatestTimestampMs() int64 { return t.latestTimestampMs }

var _ kv.LatestTimeReporter = (*txn)(nil)

func (t *txn) beginEntry(entry *entry) {
	t.state.Index, t.state.Term, t.state.TimestampMs = entry.index, entry.term, max(t.state.TimestampMs, entry.command.TimestampMs)
	t.state.ElapsedMs += entry.command.ElapsedMs
	t.programKeys = nil
	t.state.Version = max(t.state.Version, entry.command.Version)
	t.hasClusterTime, t.workLimit, t.latestTimestampMs = entry.command.TimestampMs != 0, entry.command.WorkLimit, entry.command.LatestTimestampMs
}

// Run adds the entries' effects and the new applied state to batch. It may run on any goroutine. It calls mayContinue
// after each entry. If that returns false, or the output is large, it leaves the remaining entries to the next task.
func (t *ApplyTask) Run(batch storage.RecordBatch, machine kv.StateMachine, mayContinue func() bool) error {
	oldConfig := t.state.Config
	t.state = t.state.CopyShallow()
	t.state.Sessions = slices.Clone(t.state.Sessions)
	update := &txn{ShardWriter: t.state.BeginWrites(batch), state: t.state}
	defer update.Release()
	update.RequireHashes(t.state.RequiresHashesIn(t.hashedEpoch))
	if t.effects != nil {
		update.ObserveWrites(t.effects)
	}
	if t.state.UserBytes+t.state.DeletionCount*tombstoneBytes <= maxKeyScanFactor*uint64(t.sizeBytes) {
		update.AllowKeyScan()
	}
	t.results = append(t.results, make([]entryResult, len(t.entries))...)
	initialBatchBytes := batch.SizeBytes()
	for position, entry := range t.entries {
		if t.isStopped = entry.findMinVersion(machine) > t.maxVersion; t.isStopped {
			t.Truncate(position)
			break
		}
		update.beginEntry(entry)
		result, hadNoPanic := &t.results[position], t.panicErr == nil
		switch {
		case entry.members != nil:
			result.isAccepted = applyMembers(t.state, entry)
		case entry.command.Settings != nil:
			applySettings(t.state, entry.command.Settings)
			update.AcceptDamage(t.state.AcceptedIndex)
			update.RequireHashes(t.state.RequiresHashesIn(t.hashedEpoch))
		case entry.command.Write != nil:
			result.outcome = shard.OutcomeUnknown // It remains after a panic, because other replicas may have applied the write.
			t.runMachine(update, func() { *result = applyWrite(update, machine, entry.command.Write) })
			result.programKeys, result.hasProgramKeys = update.programKeys, true
			t.watchIdleReads(result.programKeys)
		}
		t.state.TimestampMs = entry.command.advanceTimestamp(t.state.TimestampMs)
		t.effects.finishEntry()
		t.resultBytes += t.runWatches(update, machine, entry, maxTaskOutputBytes-t.resultBytes)
		if update.TakeDamage() || hadNoPanic && t.panicErr != nil && hasWrongRecordSum(batch, t.state) {
			t.state.RecordDamage()
		}
		t.isDamaged = t.isDamaged || t.state.HasReadDamage
		if t.resultBytes += len(result.result); !mayContinue() || !t.isIngestion && batch.SizeBytes()-initialBatchBytes+t.resultBytes >= maxTaskOutputBytes {
			t.Truncate(position + 1)
			break
		}
	}
	if t.isDamaged && t.readState != nil {
		t.readState.invalidateRunningReads()
	}
	err := t.state.FinishWrites(batch, update.ShardWriter)
	shard.PutState(batch, t.state, t.state.Config != oldConfig)
	return err
}

// runMachine calls run. A panic undoes its effects, so that a bug fails only its command, alike on every replica. If the
// cause is a lost record instead, the scan that follows PanicErr finds that.
func (t *ApplyTask) runMachine(update *txn, run func()) {
	maintenanceDue := update.state.MaintenanceDue
	if err := update.RunMachine(run); err != nil {
		t.panicErr, update.state.MaintenanceDue = cmp.Or(t.panicErr, err), maintenanceDue
		if t.effects != nil {
			t.effects.current = nil
		}
	}
}

// hasWrongRecordSum scans a shard of up to maxPanicScanBytes at once, so that another replica can still return the result.
func hasWrongRecordSum(reader storage.Reader, state *shard.State) bool {
	if !state.HasRecordSum || state.UserBytes > maxPanicScanBytes {
		return false
	}
	sum, err := storage.ComputeRecordSum(reader, state.Config.Id)
	return err == nil && sum != state.RecordSum
}

// PanicErr returns the first panic of the state machine during Run, or nil.
func (t *ApplyTask) PanicErr() error { return t.panicErr }

func applyWrite(update *txn, machine kv.StateMachine, write *shard.Write) entryResult {
	outcome := checkWritePhase(update.state.Config, machine, write)
	if outcome == shard.OutcomeDone && update.exceedsWorkLimit() {
		outcome = shard.OutcomeWorkExceeded
	}
	if outcome == shard.OutcomeDone {
		outcome = advanceSession(update.state, write)
	}
	if outcome != shard.OutcomeDone {
		return entryResult{outcome: outcome}
	}
	update.SetIndex(update.state.Index)
	if write.IsLoad && write.FragmentEnd != 0 {
		applyFragment(update, write)
		return entryResult{}
	}
	if write.IsLoad {
		// The proposer has validated the payload, and every replica would stop at the same record.
		update.LoadRecords(func(visit func(key, value []byte)) { _ = shard.VisitRecords(write.Payload, visit) })
		return entryResult{}
	}
	detector, hasPops := machine.(kv.PopDetector)
	return entryResult{result: machine.Apply(update, write.Payload), isPop: hasPops && detector.IsPop(write.Payload)}
}

func applyMembers(state *shard.State, entry *entry) (isAccepted bool) {
	config := state.Config.CloneVT()
	config.Members, config.NextReplicaId, config.Generation = entry.members.Members, entry.members.NextReplicaId, entry.members.Generation
	config.MemberIndex, config.MemberTerm = entry.index, entry.term
	if validateMembers(state.Config, config) != nil {
		return false
	}
	if state.Config = config; entry.command.Settings != nil {
		applySettings(state, entry.command.Settings)
	}
	return true
}

func applySettings(state *shard.State, settings *shard.Settings) {
	if settings.Version == state.Config.Settings.GetVersion()+1 && enterPhase(state, settings) {
		state.AdoptSettings(settings)
	}
}

// advanceSession returns OutcomeDone if write is the next one of its session, and records it.
func advanceSession(state *shard.State, write *shard.Write) shard.Outcome {
	if write.Session == 0 {
		return shard.OutcomeDone
	}
	position := slices.IndexFunc(state.Sessions, func(session *shard.Session) bool { return session.Id == write.Session })
	var lastSequence uint64
	if position >= 0 {
		lastSequence = state.Sessions[position].Sequence
	} else if write.BaseIndex < state.EvictedIndex {
		return shard.OutcomeStaleBase
	}
	if write.Sequence <= lastSequence {
		return shard.OutcomeResultLost
	}
	if write.PreviousSequence > lastSequence {
		return shard.OutcomeOutOfOrder
	}
	// The sessions stay ordered by their last write.
	if position >= 0 {
		state.Sessions = slices.Delete(state.Sessions, position, position+1)
	}
	state.Sessions = append(state.Sessions, &shard.Session{Id: write.Session, Sequence: write.Sequence, Index: state.Index, TimestampMs: state.TimestampMs})
	oldest := state.Sessions[0]
	isIdle := state.TimestampMs-oldest.TimestampMs > sessionIdleTime.Milliseconds()
	if len(state.Sessions) > maxSessionCount || len(state.Sessions) > keptSessionCount && isIdle {
		state.Sessions, state.EvictedIndex = state.Sessions[1:], oldest.Index
	}
	return shard.OutcomeDone
}

// hasApplyBacklog reports whether a follower must apply committed entries before it takes more. Unapplied entries stay
// in memory, and the leader's limits do not bound those of a follower that applies more slowly.
func (r *Replica) hasApplyBacklog() bool {
	if r.isInstalling() && r.log.SizeBytes() > maxInstallBacklogBytes {
		return true
	}
	backlogBytes := 0
	if r.log.SizeBytes() > maxBacklogBytes {
		for _, entry := range r.unapplied[:r.countApplicable()] {
			backlogBytes += len(entry.write.Payload)
		}
	}
	return r.commit-r.state.Index > maxBacklogCount || backlogBytes > maxBacklogBytes+r.computeLoadBacklogLimit()
}

// admitAppend reports whether a follower takes the entries of message. While its node lags in applying, it takes
// only a repeated append that a commit still waits for. That slows all writers, and starves none.
func (r *Replica) admitAppend(message *Message) bool {
	queuedBytes := r.env.QueuedApplyBytes
	isAwaited := r.io.hasDroppedAppend && message.Commit < message.Index+uint64(len(message.Entries))
	r.io.hasDroppedAppend = r.hasApplyBacklog() || queuedBytes > maxQueuedApplyBytes || queuedBytes > delayQueuedApplyBytes && !isAwaited
	return !r.io.hasDroppedAppend
}

// countApplicable returns the number of unapplied entries that are both committed and durable.
func (r *Replica) countApplicable() int {
	durableIndex, _ := r.log.LastIndex()
	if r.IsStopped() {
		return 0
	}
	if r.isInstalling() || r.io.replacingWriteCount > 0 {
		// The durable entries may be others than the committed ones.
		return 0
	}
	return int(min(r.commit, durableIndex) - r.state.Index)
}

func (r *Replica) startApply() {
	applicableCount, needsReadPoint := r.requests.limitToReadPoint(r.unapplied[:r.limitApplyCount(r.countApplicable())])
	if r.io.isApplying {
		return
	}
	if applicableCount = r.countVisibleEntries(r.unapplied[:applicableCount]); applicableCount == 0 {
		return
	}
	loadCount, isDeferred := r.planLoadTask(applicableCount)
	if isDeferred || r.deferApply(applicableCount) {
		return
	}
	task, count := r.env.spareTasks.take(), 0
	for ; count < min(applicableCount, maxTaskEntryCount) && task.sizeBytes < maxApplyingBytes; count++ {
		task.sizeBytes += len(r.unapplied[count].write.Payload) + entryOverheadBytes
	}
	if loadCount > 0 {
		count, task.minBulkBytes = loadCount, r.env.MinBulkBytes // sizeBytes stays, since no other shard waits for this task.
	}
	task.entries, task.state, task.maxVersion, task.readState = r.unapplied[:count], r.state, r.findMaxVersion(), &r.readState
	if r.requests.addWatches(task, true); needsReadPoint {
		r.requests.deferred.awaitsTask = true
	}
	task.effects, task.hashedEpoch = r.leadership.newEffectCapture(), uint64(r.hashedEpoch)
	r.io.isApplying, r.ensureOutput().Apply = true, task
}

// FinishApply reports that the batch of task is committed, and takes the memory of task back.
func (r *Replica) FinishApply(task *ApplyTask) {
	if task.isDamaged {
		task.discardResults()
	}
	if task.effects != nil && r.leadership != nil {
		r.leadership.publishEffects(task)
	}
	oldConfig, hasOnlyWrites := r.state.Config, r.io.unbatchedIndex <= r.state.Index
	r.io.isApplying, r.state = false, task.state
	if task.isStopped {
		r.applyEvent(eventStop)
	}
	if !hasOnlyWrites {
		r.reportAppliedIndex()
	}
	if r.state.Config != oldConfig {
		r.summarizeConfig()
	}
	if r.unapplied = r.unapplied[len(task.entries):]; len(r.unapplied) == 0 {
		r.unapplied = nil
	}
	r.log.Evict(r.state.Index)
	if r.state.HasReadDamage {
		r.SetDamaged(true)
	}
	task.markWatchedReads()
	for position, entry := range task.entries {
		r.finishEntry(entry, task.results[position])
	}
	r.finishDeferringTask(r.finishWatches(task.watches))
	*task = ApplyTask{results: recycleList(task.results)}
	r.env.spareTasks.put(task)
	if r.IsRemoved() {
		return
	}
	if r.state.Config != oldConfig && r.state.Config.Generation != oldConfig.Generation {
		r.adoptMembers(oldConfig)
		r.drainReady()
	}
}

func (r *Replica) finishEntry(entry *entry, result entryResult) {
	if entry.members != nil {
		r.leases.needsEvaluation = true
		if result.isAccepted {
			r.applyConfChange(entry.change)
		}
	}
	if write := entry.command.Write; write != nil && write.Session != 0 {
		if result.outcome == shard.OutcomeDone {
			r.reportOwnWrite(write, result.result)
		}
		result = r.env.Results.record(r.state.Config.ShardID(), write, result)
	}
	if r.requests != nil {
		r.requests.finishEntry(entry, result)
	}
}
