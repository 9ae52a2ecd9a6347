package replica

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// watchOverheadBytes is what a cache's repetition of a blocked read counts beyond its result. It runs on the event loop.
const watchOverheadBytes = 1 << 10

// estimateLookupCount returns the number of keys that the read of w visits.
func (w *watch) estimateLookupCount() int {
	const minKeyBytes = 2
	if len(w.keys.Hashes) == 0 {
		return len(w.payload) / minKeyBytes
	}
	return len(w.keys.Hashes)
}

// ReadState is Replica.ReadState. A reader must load it before it opens the Records.
func (c *Cache) ReadState() *ReadState { return &c.base.readState }

// RecordRead keeps the subscription from ending as idle. It is safe for concurrent use.
func (c *Cache) RecordRead(request *kv.Request) {
	if !request.IsBackground && !c.wasRead.Load() {
		c.wasRead.Store(true)
	}
}

// Read is Replica.Read for a cache that HasLease. A miss ends with shard.OutcomeRedirect.
func (c *Cache) Read(request *kv.Request, tester kv.ConflictTester, done func(shard.Outcome, []byte)) {
	c.RecordRead(request)
	c.base.Read(request, tester, done)
}

// FinishRead is Replica.FinishRead.
func (c *Cache) FinishRead(read *Read) {
	if read.IsMiss {
		c.base.endRead(read, shard.OutcomeRedirect, nil)
	} else {
		c.base.FinishRead(read)
	}
}

// runWatches is ApplyTask.runWatches on the cache's records. A read that misses or exceeds a limit runs again by itself, on a worker.
func (c *Cache) runWatches(task *ApplyTask, applied *entry, timestampMs int64) {
	for _, w := range task.watches {
		if w.isEnded || !applied.mayWake(w.keys) {
			continue
		}
		if w.isEnded = task.resultBytes >= maxTaskOutputBytes || !c.pool.AdmitLookups(w.estimateLookupCount()); w.isEnded {
			continue
		}
		reader := c.Records().NewReader()
		reader.Limiter = kv.SmallReadLimiter{}
		var result []byte
		var status kv.ReadStatus
		reader.RunMachine(func() { result, status = c.machine.Read(reader, timestampMs, w.payload, nil) })
		if w.isEnded = reader.IsMiss() || status != kv.ReadEmpty; !reader.IsMiss() && status == kv.ReadDone {
			w.result = slices.Clip(result)
		}
		reader.Release()
		task.resultBytes += len(result) + watchOverheadBytes
	}
}
