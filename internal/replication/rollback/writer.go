package rollback

import (
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// writer is the state of the synced batches, which the Host and the Detector submit to one queue in sequence order.
type writer struct {
	// prepared is the sequence of the last batch that was submitted, and durable that of the last one that is synced.
	prepared, durable                  uint64
	dirtyContacts                      []*contact
	isContinuityDirty, areWaiversDirty bool
	// isSyncRequested reports that a batch is needed. isSyncing reports a batch of the Detector's own.
	isSyncRequested, isSyncing bool
	// waiters is sorted by sequence.
	waiters []waiter
}

type waiter struct {
	sequence uint64
	callback func()
}

// PrepareSync implements shard.RollbackDetector.
func (d *Detector) PrepareSync() (write func(shard.RecordWriter), onDurable func()) {
	w := &d.writer
	w.prepared++
	w.isSyncRequested = false
	sequence, changes := w.prepared, d.takeChanges()
	write = func(batch shard.RecordWriter) {
		batch.Put([]byte(sequenceKey), peer.Marshal(&Position{Sequence: sequence}))
		for _, change := range changes {
			if change.isDeletion {
				batch.Delete(change.key)
			} else {
				batch.Put(change.key, change.value)
			}
		}
	}
	return write, func() { d.finishSync(sequence) }
}

// DurableSequence implements shard.RollbackDetector.
func (d *Detector) DurableSequence() uint64 { return d.writer.durable }

type change struct {
	key, value []byte
	isDeletion bool
}

func (d *Detector) takeChanges() []change {
	var changes []change
	for _, c := range d.writer.dirtyContacts {
		c.isDirty = false
		changes = append(changes, change{key: encodeContactKey(c.node), value: d.encodeContact(c), isDeletion: c.isDeleted})
	}
	d.writer.dirtyContacts = d.writer.dirtyContacts[:0]
	if d.witnesses.isDirty {
		d.witnesses.isDirty = false
		changes = append(changes, change{key: []byte(witnessesKey), value: peer.Marshal(d.witnesses.stored)})
	}
	if d.writer.isContinuityDirty {
		d.writer.isContinuityDirty = false
		changes = append(changes, change{key: []byte(continuityKey), value: peer.Marshal(d.continuity)})
	}
	if d.writer.areWaiversDirty {
		d.writer.areWaiversDirty = false
		changes = append(changes, change{key: []byte(waiversKey), value: peer.Marshal(d.waivers)})
	}
	return changes
}

// markDirty schedules a contact for storing. It returns the sequence of the batch that will hold it.
func (d *Detector) markDirty(c *contact) uint64 {
	if !c.isDirty {
		c.isDirty = true
		d.writer.dirtyContacts = append(d.writer.dirtyContacts, c)
	}
	return d.writer.prepared + 1
}

func (d *Detector) afterDurable(sequence uint64, callback func()) {
	d.writer.waiters = append(d.writer.waiters, waiter{sequence: sequence, callback: callback})
	d.requestSync()
}

// requestSync submits a batch unless the Host does so first.
func (d *Detector) requestSync() {
	if !d.writer.isSyncRequested {
		d.writer.isSyncRequested = true
		d.config.Loop.Defer(d.submitSync)
	}
}

func (d *Detector) submitSync() {
	w := &d.writer
	if !w.isSyncRequested || w.isSyncing {
		return
	}
	w.isSyncing = true
	d.config.Liveness.SetDetectorPendingSince(d.config.Loop.Now())
	write, onDurable := d.PrepareSync()
	d.config.Loop.Submit(eventloop.QueueLog, func() error { return d.config.Store.CommitSynced(write) }, func() {
		w.isSyncing = false
		d.config.Liveness.SetDetectorPendingSince(0)
		onDurable()
		d.submitSync()
	})
}

func (d *Detector) finishSync(sequence uint64) {
	w := &d.writer
	w.durable = max(w.durable, sequence)
	d.config.Volatile.Store(d.currentBoot().BootId, w.durable)
	for len(w.waiters) > 0 && w.waiters[0].sequence <= w.durable {
		callback := w.waiters[0].callback
		w.waiters = w.waiters[1:]
		callback()
	}
}
