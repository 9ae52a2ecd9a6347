package leasecache

import (
	"sunkv/internal/kv"
	"sunkv/internal/replication/readjob"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// findOpenCache returns the cache of the shard with this name if its subscription is open, or nil. It is safe for concurrent use.
func (m *Manager) findOpenCache(name string) *Cache {
	value, _ := m.names.Load(name)
	c, _ := value.(*Cache)
	return c
}

// readRecords runs a read on the present contents, which are at least as new as any earlier replica.View.
func (c *Cache) readRecords(pending []kv.PendingWrite, limiter kv.LargeReadLimiter, timestampMs int64, payload, buffer []byte) (result []byte, status kv.ReadStatus, isHit bool) {
	records := c.Records()
	if records == nil {
		return nil, 0, false
	}
	reader := records.NewReader()
	defer reader.Release()
	reader.Limiter = limiter
	reader.RunMachine(func() {
		if len(pending) == 0 {
			result, status = c.machine.Read(reader, timestampMs, payload, buffer)
		} else {
			result, status = c.conflictTester.ReadBefore(pending, reader, timestampMs, payload, buffer)
		}
	})
	return result, status, !reader.IsMiss()
}

// TryRead is shard.Host.TryRead for a shard whose replica on this node, if there is one, has not admitted the read.
func (m *Manager) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	c := m.findOpenCache(request.Shard)
	if c == nil {
		return buffer, false
	}
	view, now, pending, isAdmitted := c.ReadState().Admit(m.config.Loop, request.Keys, c.conflictTester)
	if !isAdmitted {
		return buffer, false
	}
	result, status, isHit := c.readRecords(pending, request.Limiter, m.env.ComputeShardTimeMs(now, view.TimestampMs), request.Payload, buffer)
	if !isHit || !readjob.IsFinal(status, request) {
		return buffer, false
	}
	c.RecordRead(request)
	m.hitCount.Add(1)
	request.DirectCause = kv.CauseCache
	return result, true
}

// HasCacheLease implements shard.CacheHost.
func (m *Manager) HasCacheLease(name string) bool {
	c := m.findOpenCache(name)
	if c == nil {
		return false
	}
	m.env.ReadClock()
	return c.HasLease()
}

// ReadCache implements shard.CacheHost.
func (m *Manager) ReadCache(request *kv.Request, done func(shard.Outcome, []byte)) {
	c, stats, readCount := m.findOpenCache(request.Shard), &m.stats, uint64(max(request.MergedReadCount, 1))
	isPlain := request.BlockFor == 0
	c.Read(request, c.conflictTester, func(outcome shard.Outcome, result []byte) {
		if outcome != shard.OutcomeDone && outcome != shard.OutcomeEmpty {
			stats.MissCount += readCount
		} else if m.hitCount.Add(readCount); isPlain {
			stats.WaitCount += readCount
		}
		done(outcome, result)
	})
	m.markDirty(c)
}

// RunRead implements readjob.Source.
func (c *Cache) RunRead(read *replica.Read, memory *readjob.Memory, _ *readjob.Snapshot) (isFinished bool, err error) {
	result, status, isHit := c.readRecords(read.Pending, memory, c.manager.env.ComputeShardTimeMs(c.manager.config.Loop.Now(), read.View.TimestampMs), read.Request.Payload, nil)
	if read.IsMiss = !isHit; isHit {
		read.Result, read.Status = result, status
	}
	memory.EndRead(result)
	return true, nil
}

// FinishReads implements readjob.Source.
func (c *Cache) FinishReads(reads []*replica.Read) {
	for _, read := range reads {
		c.FinishRead(read)
	}
	c.manager.markDirty(c)
}
