package replica

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/storage"
)

// A blocked read that its ApplyTask had no space to repeat is deferred to the read workers. It runs on a snapshot of the state that woke
// it, so the replica continues to apply entries. While its result is empty, it visits the state after each later entry of its keys.

// maxReadPointCount limits a replica's open snapshots. At that limit, the next entry that changes a key of the deferred reads waits for them.
const maxReadPointCount = 256

// ReadPoint is one applied state, which deferred reads share.
type ReadPoint struct {
	// Snapshot is set by Open, and closed by the replica.
	Snapshot storage.Snapshot
	view     View
	next     *ReadPoint
	// readCount counts the reads that are at this point.
	readCount int
	isClosed  bool
}

// Open takes the snapshot, unless no read needs it any more.
func (p *ReadPoint) Open(engine storage.Engine) {
	if !p.isClosed {
		p.Snapshot = engine.NewSnapshot()
	}
}

// deferredReads describes the deferred reads that have not ended or blocked again. It is the zero value while there is none.
type deferredReads struct {
	// keyHashes and hasAllKeys cover the reads that have started since it was the zero value.
	keyHashes  map[uint64]bool
	hasAllKeys bool
	// first is the oldest point that has a read, and last the newest point.
	first, last *ReadPoint
	pointCount  int
	// awaitsTask reports that the running ApplyTask can change their keys. parked holds the reads that were empty at last meanwhile.
	awaitsTask bool
	parked     []*Read
}

// finishDeferringTask follows each ApplyTask, with the reads that it has deferred.
func (r *Replica) finishDeferringTask(added []*Read) {
	if r.requests == nil || len(added) == 0 && !r.requests.deferred.awaitsTask {
		return
	}
	d, point := &r.requests.deferred, &ReadPoint{view: r.buildView()}
	if d.pointCount++; d.first == nil {
		d.first, d.keyHashes = point, make(map[uint64]bool)
	} else {
		d.last.next = point
	}
	parked, output := d.parked, r.ensureOutput()
	d.last, d.awaitsTask, d.parked, output.ReadPoints = point, false, nil, append(output.ReadPoints, point)
	for _, read := range added {
		d.hasAllKeys = d.hasAllKeys || read.Request.Keys.All
		for _, hash := range read.Request.Keys.Hashes {
			d.keyHashes[hash] = true
		}
	}
	for _, read := range slices.Concat(parked, added) {
		r.runAtPoint(read, point)
	}
	d.closeUnusedPoints()
}

func (r *Replica) runAtPoint(read *Read, point *ReadPoint) {
	if read.Point != nil {
		read.Point.readCount--
	}
	point.readCount++
	read.phase, read.Point, read.View, read.isStale = running, point, point.view, false
	output := r.ensureOutput()
	output.Reads = append(output.Reads, read)
}

// continueDeferredRead takes a read that has run at its point, and reports whether it remains deferred.
func (r *Replica) continueDeferredRead(read *Read) bool {
	d := &r.requests.deferred
	defer d.closeUnusedPoints()
	isEmpty := read.Status == kv.ReadEmpty && !read.IsExpired && !read.IsDamaged && read.PanicErr == nil && read.View.generation == r.computeGeneration()
	switch {
	case isEmpty && read.Point.next != nil:
		r.runAtPoint(read, read.Point.next)
	case isEmpty && d.awaitsTask:
		d.parked = append(d.parked, read)
	default:
		read.Point.readCount--
		read.Point = nil
	}
	return read.Point != nil
}

func (d *deferredReads) closeUnusedPoints() {
	for ; d.first != nil && d.first.readCount == 0; d.first, d.pointCount = d.first.next, d.pointCount-1 {
		if d.first.isClosed = true; d.first.Snapshot != nil {
			d.first.Snapshot.Close()
		}
	}
	if d.first == nil {
		*d = deferredReads{}
	}
}

// limitToReadPoint returns the length of the prefix of entries that one task may apply, and whether its last entry can change a key
// of the deferred reads. q may be nil.
func (q *requests) limitToReadPoint(entries []*entry) (count int, needsPoint bool) {
	if q == nil || q.deferred.first == nil {
		return len(entries), false
	}
	isDeferredKey := func(hash uint64) bool { return q.deferred.keyHashes[hash] }
	for index, e := range entries {
		if e.overlaps(kv.Keys{All: q.deferred.hasAllKeys}) || slices.ContainsFunc(e.command.Write.GetKeyHashes(), isDeferredKey) {
			if q.deferred.pointCount >= maxReadPointCount {
				return index, false
			}
			return index + 1, true
		}
	}
	return len(entries), false
}
