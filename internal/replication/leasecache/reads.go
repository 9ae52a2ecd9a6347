package leasecache

import (
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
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
	result, verdict := c.TryRead(request, request.Limiter, nil, buffer)
	if verdict.HasResult() {
		m.hitCount.Add(1)
		request.DirectCause = kv.CauseCache
	}
	return result, verdict.HasResult()
}

// StartRead is shard.Host.StartRead for a shard whose replica on this node, if there is one, has not taken the read.
func (m *Manager) StartRead(request *kv.Request, done func(shard.ReadReport)) (isStarted bool) {
	c := m.findOpenCache(request.Shard)
	return c != nil && m.config.Reads.StartAsyncRead(c, &c.readJobs, shard.HolderCache, request, func(report shard.ReadReport) {
		c.RecordRead(request)
		if m.countRead(request, report.Outcome); !report.HasResult() {
			report.Outcome = shard.OutcomeRedirect // It has missed, and would do so again.
		}
		done(report)
	})
}

// countRead counts a read that TryRead has not served. It is safe for concurrent use.
func (m *Manager) countRead(request *kv.Request, outcome shard.Outcome) {
	readCount := uint64(max(request.MergedReadCount, 1))
	if outcome != shard.OutcomeDone && outcome != shard.OutcomeEmpty {
		m.missCount.Add(readCount)
	} else if m.hitCount.Add(readCount); request.BlockFor == 0 {
		m.waitCount.Add(readCount)
	}
}

// TryRead implements readjob.Source.
func (c *Cache) TryRead(request *kv.Request, limiter kv.LargeReadLimiter, ticket *replica.ReadTicket, buffer []byte) ([]byte, readjob.Verdict) {
	view, now, pending, admission := c.Admit(request.Keys, ticket)
	if admission != replica.Admitted {
		return buffer, readjob.ClassifyRefusal(admission)
	}
	result, status, isHit := c.readRecords(pending, limiter, c.manager.env.ComputeShardTimeMs(now, view.TimestampMs), request.Payload, buffer)
	if !isHit {
		return buffer, readjob.VerdictFailed
	}
	verdict := readjob.ClassifyStatus(status, request)
	if !verdict.HasResult() {
		return buffer, verdict
	}
	c.RecordRead(request)
	return result, verdict
}

// Admit implements readjob.Source.
func (c *Cache) Admit(keys kv.Keys, ticket *replica.ReadTicket) (replica.View, mono.Time, []kv.PendingWrite, replica.Admission) {
	return c.ReadState().Admit(&c.manager.env.NodeView, c.manager.config.Loop, keys, c.conflictTester, ticket)
}

// RequestProcess implements readjob.Source.
func (c *Cache) RequestProcess() {
	m := c.manager
	m.config.Loop.Post(func() {
		if m.byID[c.id] == c {
			m.markDirty(c)
		}
	})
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
	c := m.findOpenCache(request.Shard)
	c.Read(request, c.conflictTester, func(outcome shard.Outcome, result []byte) {
		m.countRead(request, outcome)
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
