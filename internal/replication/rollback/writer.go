package rollback

import (
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

const (
	// From slowSyncLatency on, the Detector's batches yield to those of the Host. Otherwise the queue would never be empty,
	// and each step of an election or a write would take two syncs.
	slowSyncLatency = tickInterval / 2
	// A periodic batch then waits until the disk has been idle for idleSyncCount syncs, which exceeds the pause between two
	// such steps. The sequence still advances every maxSyncPeriod, well within maxStalledTickCount.
	idleSyncCount = 3
	maxSyncPeriod = 1500 * time.Millisecond
)

// writer is the state of the synced batches, which the Host and the Detector submit to one queue in sequence order.
type writer struct {
	// prepared is the sequence of the last batch that was submitted, and durable that of the last one that is synced.
	prepared, durable                  uint64
	dirtyContacts                      []*contact
	isContinuityDirty, areWaiversDirty bool
	// isSyncRequested reports that a batch is needed. isSyncing reports a batch of the Detector's own.
	isSyncRequested, isSyncing bool
	// lastEventTime is when the running batch started, or else when the last one finished.
	lastEventTime mono.Time
	// latencies holds the durations of the last two batches, without their waits for the queue.
	latencies [2]time.Duration
	// waiters is sorted by sequence.
	waiters []waiter
	// published is durable, for partitions.
	published atomic.Uint64
}

// findSlowLatency returns the latency of a slow disk, or 0. One long batch can be a pause of the process.
func (w *writer) findSlowLatency() time.Duration {
	if latency := min(w.latencies[0], w.latencies[1]); latency >= slowSyncLatency {
		return latency
	}
	return 0
}

func (w *writer) hasPendingBatch() bool { return w.prepared > w.durable }

type waiter struct {
	sequence uint64
	callback func()
}

// PrepareSync implements shard.RollbackDetector.
func (d *Detector) PrepareSync() (write func(shard.RecordWriter), onDurable func()) {
	w := &d.writer
	if !w.hasPendingBatch() {
		w.lastEventTime = d.config.Loop.Now()
	}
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
func (d *Detector) DurableSequence() uint64 {
	if published := d.writer.published.Load(); published != 0 {
		return published
	}
	return d.writer.durable
}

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

// requestPeriodicSync advances the sequence, and stores the changes that nothing waits for.
func (d *Detector) requestPeriodicSync() {
	w := &d.writer
	latency := w.findSlowLatency()
	if latency == 0 || !w.hasPendingBatch() && d.config.Loop.Now().Sub(w.lastEventTime) >= min(idleSyncCount*latency, maxSyncPeriod-latency) {
		d.requestSync()
	}
}

func (d *Detector) submitSync() {
	w := &d.writer
	if !w.isSyncRequested || w.isSyncing || w.hasPendingBatch() && w.findSlowLatency() > 0 {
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
	w, now := &d.writer, d.config.Loop.Now()
	if w.isSyncRequested && w.findSlowLatency() > 0 {
		// The Host defers its next batch after this call, and that batch must get its turn first.
		d.config.Loop.Defer(func() { d.config.Loop.Defer(d.submitSync) })
	}
	w.durable, w.lastEventTime, w.latencies = max(w.durable, sequence), now, [...]time.Duration{now.Sub(w.lastEventTime), w.latencies[0]}
	d.config.Volatile.Store(d.currentBoot().BootId, w.durable)
	w.published.Store(w.durable)
	if !d.config.HasPartitions {
		d.callWaiters()
	} else if len(w.waiters) > 0 && w.waiters[0].sequence <= w.durable {
		d.config.Loop.Defer(d.callWaiters)
	}
}

func (d *Detector) callWaiters() {
	w := &d.writer
	for len(w.waiters) > 0 && w.waiters[0].sequence <= w.durable {
		callback := w.waiters[0].callback
		w.waiters = w.waiters[1:]
		callback()
	}
}
