package multiraft

import (
	"sunkv/internal/kv"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// findOpenCache returns the cache of the shard with this name if its subscription is open, or nil. It is safe for concurrent use.
func (h *Host) findOpenCache(name string) *Cache {
	value, _ := h.caches.names.Load(name)
	c, _ := value.(*Cache)
	return c
}

// readRecords runs a read on the present contents, which are at least as new as any earlier replica.View.
func (c *Cache) readRecords(pending []kv.PendingWrite, limiter kv.LargeReadLimiter, timestampMs int64, payload, buffer []byte) (read readResult, isHit bool) {
	records := c.Records()
	if records == nil {
		return read, false
	}
	reader := records.NewReader()
	defer reader.Release()
	reader.Limiter = limiter
	reader.RunMachine(func() {
		if len(pending) == 0 {
			read.result, read.status = c.machine.Read(reader, timestampMs, payload, buffer)
		} else {
			read.result, read.status = c.conflictTester.ReadBefore(pending, reader, timestampMs, payload, buffer)
		}
	})
	return read, !reader.IsMiss()
}

// tryCacheRead is TryRead for a shard whose replica on this node, if there is one, has not admitted the read.
func (h *Host) tryCacheRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	c := h.findOpenCache(request.Shard)
	if c == nil {
		return buffer, false
	}
	view, now, pending, isAdmitted := c.ReadState().Admit(h.config.Loop, request.Keys, c.conflictTester)
	if !isAdmitted {
		return buffer, false
	}
	read, isHit := c.readRecords(pending, request.Limiter, h.env.ComputeShardTimeMs(now, view.TimestampMs), request.Payload, buffer)
	if !isHit || !read.isFinal(request) {
		return buffer, false
	}
	c.RecordRead(request)
	h.caches.hitCount.Add(1)
	request.DirectCause = kv.CauseCache
	return read.result, true
}

// HasCacheLease implements shard.CacheHost.
func (h *Host) HasCacheLease(name string) bool {
	c := h.findOpenCache(name)
	if c == nil {
		return false
	}
	h.readClock()
	return c.HasLease()
}

// ReadCache implements shard.CacheHost.
func (h *Host) ReadCache(request *kv.Request, done func(shard.Outcome, []byte)) {
	c, stats, readCount := h.findOpenCache(request.Shard), &h.caches.stats, uint64(max(request.MergedReadCount, 1))
	isPlain := request.BlockFor == 0
	c.Read(request, c.conflictTester, func(outcome shard.Outcome, result []byte) {
		if outcome != shard.OutcomeDone && outcome != shard.OutcomeEmpty {
			stats.MissCount += readCount
		} else if h.caches.hitCount.Add(readCount); isPlain {
			stats.WaitCount += readCount
		}
		done(outcome, result)
	})
	h.markCacheDirty(c)
}

// runRead implements readSource.
func (c *Cache) runRead(h *Host, read *replica.Read, memory *readJobMemory, _ *jobSnapshot) (isFinished bool, err error) {
	outcome, isHit := c.readRecords(read.Pending, memory, h.env.ComputeShardTimeMs(h.config.Loop.Now(), read.View.TimestampMs), read.Request.Payload, nil)
	if read.IsMiss = !isHit; isHit {
		read.Result, read.Status = outcome.result, outcome.status
	}
	memory.endRead(outcome.result)
	return true, nil
}

// finishReads implements readSource.
func (c *Cache) finishReads(h *Host, reads []*replica.Read) {
	for _, read := range reads {
		c.FinishRead(read)
	}
	h.markCacheDirty(c)
}
