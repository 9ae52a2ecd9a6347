package demand

import (
	"time"

	"sunkv/internal/topology"
)

// A slot's new owner continues the sessions of its shards. The low rates of a new one would cost the region its leases.

func (e *rateEstimator) encode() *Session_Rate {
	return &Session_Rate{Count: float32(e.count), StartNs: int64(e.start), BlockCount: float32(e.blockCount), BlockStartNs: int64(e.blockStart)}
}

func decodeRate(rate *Session_Rate) rateEstimator {
	return rateEstimator{
		count: sanitizeRate(rate.GetCount()), start: time.Duration(rate.GetStartNs()),
		blockCount: sanitizeRate(rate.GetBlockCount()), blockStart: time.Duration(rate.GetBlockStartNs()),
	}
}

// encodeSession returns nil if there is no session at now.
func (t *Tracker) encodeSession(now time.Time) *Session {
	if t.Live(now).RequestCount == 0 {
		return nil
	}
	return &Session{
		StartAgeNs: int64(now.Sub(t.sessionStart)), LastRequestAgeNs: int64(now.Sub(t.lastRequest)), RequestCount: int32(t.requestCount),
		IsUnexpected: t.isUnexpected, Reads: t.reads.encode(), Writes: t.writes.encode(),
	}
}

// resumeSession replaces the current session by session, which may be nil, if that has more requests.
func (t *Tracker) resumeSession(now time.Time, session *Session) {
	if int(session.GetRequestCount()) <= t.Live(now).RequestCount {
		return
	}
	t.sessionStart, t.lastRequest = now.Add(-time.Duration(session.StartAgeNs)), now.Add(-time.Duration(session.LastRequestAgeNs))
	t.requestCount, t.reportedCount, t.isUnexpected = int(session.RequestCount), int(session.RequestCount), session.IsUnexpected
	t.reads, t.writes, t.hasEndedRate = decodeRate(session.Reads), decodeRate(session.Writes), true
}

// transferRecord reports whether this node still has the record of a shard whose slot has moved to the live node owner.
// It then sends that record now, because counts that precede it would start a new session.
func (s *Service) transferRecord(name string, owner topology.NodeID, now time.Time, counts requestCounts) bool {
	r := s.records[name]
	if r == nil || r.isSubstitute || s.findOwner(s.self.Region, name) != owner || s.config.Topology.Health(owner) != topology.Live {
		return false
	}
	r.Observe(now, int(counts.reads), int(counts.writes))
	s.updateRecord(r, now)
	return true
}
