package rollback

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
)

// flushSpacing limits how often the Host's batches carry the sequences of peers.
const flushSpacing = 10 * time.Millisecond

// writer is the state of the synced batches, which the Host and the Detector submit to one queue in sequence order.
type writer struct {
	// prepared is the sequence of the last batch that was submitted, and durable that of the last one that is synced.
	prepared, durable uint64
	dirtyContacts     []*contact
	nextFlush         mono.Time
	// isSyncRequested makes the next batch carry all changes. isSyncing reports a batch of the Detector's own.
	isSyncRequested, isSyncing bool
	// waiters is sorted by sequence.
	waiters []waiter
}

type waiter struct {
	sequence uint64
	callback func()
}

// PrepareSync implements shard.DiskGuard.
func (g *Detector) PrepareSync() (write func(storage.Batch), onDurable func()) {
	w := &g.writer
	w.prepared++
	sequence := w.prepared
	var changes []change
	if now := g.config.Loop.Now(); w.isSyncRequested || now >= w.nextFlush {
		changes, w.nextFlush, w.isSyncRequested = g.takeChanges(), now.Add(flushSpacing), false
	}
	write = func(batch storage.Batch) {
		batch.Put([]byte(sequenceKey), peer.Marshal(&Position{Sequence: sequence}))
		for _, change := range changes {
			if change.isDeletion {
				batch.Delete(change.key)
			} else {
				batch.Put(change.key, change.value)
			}
		}
	}
	return write, func() { g.finishSync(sequence) }
}

// DurableSequence implements shard.DiskGuard.
func (g *Detector) DurableSequence() uint64 { return g.writer.durable }

type change struct {
	key, value []byte
	isDeletion bool
}

func (g *Detector) takeChanges() []change {
	var changes []change
	for _, c := range g.writer.dirtyContacts {
		c.isDirty = false
		stored := &Contact{
			Seen: c.seenPosition(), IsClosed: c.phase == phaseClosed, NeedsWitnesses: c.needsWitnesses,
			AttestedSequence: c.attestedSequence, RevokedSequence: c.revokedSequence, Attestations: c.relayed,
		}
		changes = append(changes, change{key: encodeContactKey(c.node), value: peer.Marshal(stored), isDeletion: c.isForgotten})
	}
	g.writer.dirtyContacts = g.writer.dirtyContacts[:0]
	if g.witnesses.isDirty {
		g.witnesses.isDirty = false
		changes = append(changes, change{key: []byte(witnessesKey), value: peer.Marshal(g.witnesses.stored)})
	}
	return changes
}

// markDirty schedules a contact for storing. It returns the sequence of the batch that will hold it, provided that the
// caller also calls requestSync.
func (g *Detector) markDirty(c *contact) uint64 {
	if !c.isDirty {
		c.isDirty = true
		g.writer.dirtyContacts = append(g.writer.dirtyContacts, c)
	}
	return g.writer.prepared + 1
}

func (g *Detector) afterDurable(sequence uint64, callback func()) {
	g.writer.waiters = append(g.writer.waiters, waiter{sequence: sequence, callback: callback})
	g.requestSync()
}

// requestSync makes the next batch carry all changes, and submits one unless the Host does so first.
func (g *Detector) requestSync() {
	if !g.writer.isSyncRequested {
		g.writer.isSyncRequested = true
		g.config.Loop.Defer(g.submitSync)
	}
}

func (g *Detector) submitSync() {
	w := &g.writer
	if !w.isSyncRequested || w.isSyncing {
		return
	}
	w.isSyncing = true
	g.config.Liveness.SetGuardPendingSince(g.config.Loop.Now())
	write, onDurable := g.PrepareSync()
	g.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := g.config.Engine.NewBatch()
		write(batch)
		return batch.Commit(true)
	}, func() {
		w.isSyncing = false
		g.config.Liveness.SetGuardPendingSince(0)
		onDurable()
		g.submitSync()
	})
}

func (g *Detector) finishSync(sequence uint64) {
	w := &g.writer
	w.durable = max(w.durable, sequence)
	for len(w.waiters) > 0 && w.waiters[0].sequence <= w.durable {
		callback := w.waiters[0].callback
		w.waiters = w.waiters[1:]
		callback()
	}
}
