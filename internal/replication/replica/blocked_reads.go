package replica

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// A blocked read is repeated within the ApplyTask, after each entry that overlaps it, so that it sees an entry even if
// the next one deletes it. It needs no lease: it was empty at an earlier index during its call, and the entry is committed.

// maxShortWatchCount is the most repetitions of blocked reads in a task that counts as short.
const maxShortWatchCount = 256

// watch stands for the blocked reads that have one payload.
type watch struct {
	keys    kv.Keys
	payload []byte
	// Only the event loop accesses the elements of reads.
	reads []*Read
	// isEnded reports that the task no longer repeats the read. If result is nil, it must run again by itself.
	isEnded bool
	// isDeferred reports that the task's output was too large to repeat the read after its last entry.
	isDeferred bool
	result     []byte
}

// addWatches gives task the blocked reads that overlap its entries. If runsPrograms is set, the task executes them, and adds
// the idle reads of the keys that their programs write. q may be nil.
func (q *requests) addWatches(task *ApplyTask, runsPrograms bool) {
	if q == nil || len(q.reads)+q.countIdleReads() == 0 {
		return
	}
	needsProgramKeys := false
	for _, applied := range task.entries {
		needsProgramKeys = q.resumeOverlappingReads(applied, runsPrograms) || needsProgramKeys
	}
	if needsProgramKeys && q.idle != nil {
		task.idleKeys = q.idle.byKey.Clone()
	}
	byPayload := make(map[string]*watch)
	for _, read := range q.reads {
		request := read.Request
		if read.phase != blocked || read.isStale || !slices.ContainsFunc(task.entries, func(e *entry) bool { return e.mayWake(request.Keys) }) {
			continue
		}
		shared := byPayload[string(request.Payload)]
		if shared == nil {
			// The read can end before the task does, and its owner may then reuse the request.
			shared = &watch{keys: kv.Keys{Hashes: slices.Clone(request.Keys.Hashes), All: request.Keys.All}, payload: slices.Clone(request.Payload)}
			byPayload[string(request.Payload)], task.watches = shared, append(task.watches, shared)
		}
		shared.reads, read.isWatched = append(shared.reads, read), true
	}
}

// watchIdleReads adds a watch for each read of t.idleKeys with one of keyHashes. It runs on a worker, and so accesses no Read.
func (t *ApplyTask) watchIdleReads(keyHashes []uint64) {
	if t.idleKeys == nil {
		return
	}
	for _, hash := range slices.Compact(slices.Sorted(slices.Values(keyHashes))) {
		for _, item := range listKeyedReads(t.idleKeys, hash) {
			if t.watchedSequences[item.sequence] {
				continue
			}
			if t.watchedSequences == nil {
				t.watchedSequences, t.idleWatches = make(map[uint64]bool), make(map[string]*watch)
			}
			shared := t.idleWatches[string(item.payload)]
			if shared == nil {
				shared = &watch{keys: kv.Keys{Hashes: item.keyHashes}, payload: item.payload}
				t.idleWatches[string(item.payload)], t.watches = shared, append(t.watches, shared)
			}
			shared.reads, t.watchedSequences[item.sequence] = append(shared.reads, item.read), true
		}
	}
}

// markWatchedReads sets isWatched for the reads that watchIdleReads has added. The entries that have written their keys resume them.
func (t *ApplyTask) markWatchedReads() {
	for _, w := range t.idleWatches {
		for _, read := range w.reads {
			read.isWatched = true
		}
	}
}

// runWatches repeats the reads that overlap the applied entry, until their results reach limitBytes.
func (t *ApplyTask) runWatches(update *txn, machine kv.StateMachine, applied *entry, limitBytes int) (resultBytes int) {
	for _, w := range t.watches {
		if w.isEnded || !applied.mayWake(w.keys) {
			continue
		}
		if w.isEnded = applied.command.Write == nil || resultBytes >= limitBytes; w.isEnded {
			w.isDeferred = applied.command.Write != nil
			continue
		}
		var result []byte
		var status kv.ReadStatus
		t.runMachine(update, func() { result, status = machine.Read(update, update.TimestampMs(), w.payload, nil) })
		if w.isEnded = status != kv.ReadEmpty; status == kv.ReadDone {
			w.result = slices.Clip(result)
		}
		resultBytes += len(result)
		// This releases the values that the read has loaded.
		update.SetIndex(update.state.Index)
	}
	return resultBytes
}

// finishWatches returns the reads for finishDeferringTask.
func (r *Replica) finishWatches(watches []*watch) (deferred []*Read) {
	for _, w := range watches {
		for _, read := range w.reads {
			read.isWatched, read.isStale = false, read.isStale || w.isEnded
			if read.phase == blocked && w.result != nil {
				r.requests.completeBlockedRead(read, w.result)
			} else if read.phase == blocked && w.isDeferred && !read.awaitsRenewal && r.checkRequest(false) == shard.OutcomeDone {
				deferred = append(deferred, read)
			}
		}
	}
	return deferred
}
