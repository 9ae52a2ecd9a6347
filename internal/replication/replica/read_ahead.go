package replica

import (
	"sunkv/internal/kv"
	"sunkv/internal/storage"
)

// EntryCount returns the number of entries to apply, and after Run the number that were applied.
func (t *ApplyTask) EntryCount() int { return len(t.entries) }

// Truncate leaves all but the first count entries to the next task.
func (t *ApplyTask) Truncate(count int) { t.entries = t.entries[:min(count, len(t.entries))] }

// ReadAhead brings the records of the entry at position into the engine's caches: it executes the entry alone and
// discards its effects. Calls may be concurrent, and must end before Run, which reports any storage error.
func (t *ApplyTask) ReadAhead(position int, engine storage.Engine, machine kv.StateMachine) {
	entry := t.entries[position]
	prefetcher, canPrefetch := machine.(kv.Prefetcher)
	if !canPrefetch || entry.command.Write == nil || entry.write.IsLoad {
		return
	}
	// Run will probably skip the entry.
	if limit := entry.command.WorkLimit; limit != 0 && t.state.WorkBytes+t.readAheadWorkBytes.Load() > limit {
		return
	}
	batch, state := engine.NewIndexedBatch(), t.state.CopyShallow()
	defer batch.Discard()
	update := &txn{ShardWriter: state.BeginWrites(batch), state: state}
	defer update.Release()
	update.beginEntry(entry)
	update.SetIndex(state.Index)
	_ = update.RunMachine(func() { prefetcher.Prefetch(update, entry.write.Payload) }) // Run reports damage.
	t.readAheadWorkBytes.Add(state.WorkBytes - t.state.WorkBytes)
}
