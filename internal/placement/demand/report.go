package demand

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// maxResolveCount bounds the concurrent calls of ResolveLeader.
	maxResolveCount = 64
	// rejectionDelay gives a new leader time to subscribe before it is searched for.
	rejectionDelay = time.Second
	// failoverDelay does the same for the successor of a leader that has failed.
	failoverDelay = 5 * time.Second
)

// report sends changes, and whatever is still unsent, to the shard's leader.
func (s *Service) report(r *record, changes Changes) {
	r.unsent = Changes{HasLive: r.unsent.HasLive || changes.HasLive, HasPrediction: r.unsent.HasPrediction || changes.HasPrediction}
	if r.unsent == (Changes{}) {
		return
	}
	if subscription := s.subscriptions[r.name]; subscription != nil {
		r.leader, r.isProvisional = s.self.ID, false
		s.applyReport(subscription, s.self.Region, s.takeReport(r))
	} else if r.leader != 0 && r.leader != s.self.ID {
		s.reports.Add(r.leader, recordVersion{record: r})
	} else {
		s.queueResolving(r)
	}
}

// resolvePhase is how far the search for a record's leader has got.
type resolvePhase uint8

const (
	resolveNone resolvePhase = iota
	resolveQueued
	resolveQueuedLive
	resolveRunning
)

// queueResolving lets live demand precede forecasts, which a node that has restarted reports for all its shards.
func (s *Service) queueResolving(r *record) {
	phase, queue := resolveQueued, &s.unresolved
	if r.unsent.HasLive {
		phase, queue = resolveQueuedLive, &s.unresolvedLive
	}
	if phase > r.resolvePhase {
		r.resolvePhase, *queue = phase, append(*queue, r)
		s.resolveLeaders()
	}
}

// takeReport returns the record's unsent changes.
func (s *Service) takeReport(r *record) *Report {
	report, now := &Report{Shard: []byte(r.name)}, s.config.Clock.Now()
	if r.unsent.HasPrediction {
		report.Prediction, _ = r.Prediction().MarshalBinary() // Encoding a prediction cannot fail.
	}
	if live := r.Live(now); live.RequestCount > 0 {
		report.Live = &LiveReport{
			StartAge: computeAge(now, live.Start), LastRequestAge: computeAge(now, live.LastRequest),
			RequestCount: uint32(live.RequestCount), ReadsPerHour: float32(live.ReadsPerHour), WritesPerHour: float32(live.WritesPerHour),
			WaitShare: float32(live.WaitShare), MissShare: float32(live.MissShare),
		}
	}
	r.unsent = Changes{}
	return report
}

func computeAge(now, instant time.Time) uint32 {
	return uint32(min(max(now.Sub(instant), 0), 365*24*time.Hour) / time.Second)
}

// DeferForecasts makes the Service search only for the leaders of shards with live demand, until ResumeForecasts.
func (s *Service) DeferForecasts() { s.defersForecasts = true }

// ResumeForecasts reports the forecasts that have waited.
func (s *Service) ResumeForecasts() {
	s.defersForecasts = false
	s.resolveLeaders()
}

func (s *Service) resolveLeaders() {
	for s.resolveCount < maxResolveCount && (len(s.unresolvedLive) > 0 || len(s.unresolved) > 0 && !s.defersForecasts) {
		phase, queue := resolveQueued, &s.unresolved
		if len(s.unresolvedLive) > 0 {
			phase, queue = resolveQueuedLive, &s.unresolvedLive
		}
		r := (*queue)[0]
		if *queue = (*queue)[1:]; r.resolvePhase != phase {
			continue
		}
		if r.unsent == (Changes{}) {
			// A subscription has fetched the report.
			r.resolvePhase = resolveNone
			continue
		}
		r.resolvePhase = resolveRunning
		s.resolveCount++
		s.config.ResolveLeader(r.name, func(leader topology.NodeID, err error) {
			s.config.Loop.Defer(func() { s.finishResolving(r, leader, err) })
		})
	}
}

// finishResolving leaves a report that has no receiver unsent. The next leader's subscription fetches it. The search
// for the receiver of a prediction is repeated too, because the leader may only have been unreachable.
func (s *Service) finishResolving(r *record, leader topology.NodeID, err error) {
	s.resolveCount--
	r.resolvePhase = resolveNone
	switch {
	case errors.Is(err, ErrNoShard) && (r.isProvisional || r.isEmpty(s.config.Clock.Now())):
		s.deleteRecord(r)
	case err == nil && leader != s.self.ID && leader != 0:
		if r.leader == 0 || r.leader == s.self.ID {
			r.leader = leader
		}
		r.isProvisional = false
		s.report(r, Changes{})
	case !errors.Is(err, ErrNoShard) && r.unsent.HasPrediction && s.records[r.name] == r:
		s.updates.Add(r, failoverDelay)
	}
	s.resolveLeaders()
}

// encodeReports keeps a record's prediction unsent until the leader has acknowledged it.
func (s *Service) encodeReports(to topology.NodeID, versions []recordVersion) ([]byte, []recordVersion) {
	isRelayed := slices.Contains(s.config.Topology.BrokenPaths(), topology.BrokenPath{FromRegion: s.self.Region, To: to})
	isLive := isRelayed || s.config.Topology.Health(to) == topology.Live || s.config.Topology.Health(to) == topology.Draining
	versions = slices.DeleteFunc(versions, func(version recordVersion) bool {
		r := version.record
		if r.leader == to && !isLive && s.records[r.name] == r {
			r.leader, r.unsent.HasPrediction = 0, r.unsent.HasPrediction || r.isPredictionUnacknowledged
			s.updates.Add(r, failoverDelay)
		}
		return r.leader != to || s.records[r.name] != r
	})
	batch := s.createReportBatch()
	for index, version := range versions {
		r := version.record
		if r.unsent.HasPrediction {
			r.predictionRevision++
		}
		versions[index].revision = r.predictionRevision
		r.unsent.HasPrediction = r.unsent.HasPrediction || r.isPredictionUnacknowledged
		r.isPredictionUnacknowledged = r.unsent.HasPrediction
		batch.Reports = append(batch.Reports, s.takeReport(r))
	}
	return peer.Marshal(batch), versions
}

func (s *Service) receiveReportReply(to topology.NodeID, versions []recordVersion, payload []byte) {
	var reply ReportReply
	if reply.UnmarshalVT(payload) != nil {
		return
	}
	for index, version := range versions {
		r := version.record
		if !slices.Contains(reply.RejectedIndexes, uint32(index)) {
			r.isPredictionUnacknowledged = r.isPredictionUnacknowledged && version.revision != r.predictionRevision
		} else if r.leader == to && s.records[r.name] == r {
			r.leader, r.unsent = 0, Changes{HasLive: true, HasPrediction: r.unsent.HasPrediction || r.isPredictionUnacknowledged}
			s.updates.Add(r, rejectionDelay)
		}
	}
}

// serveSubscriptions makes the sender the receiver of the shards' reports, and replies with their current state.
func (s *Service) serveSubscriptions(from topology.NodeID, payload []byte) []byte {
	var batch SubscriptionBatch
	if batch.UnmarshalVT(payload) != nil {
		return nil
	}
	reply, now := s.createReportBatch(), s.config.Clock.Now()
	for _, name := range batch.Shards {
		if r := s.records[string(name)]; r == nil {
			s.rememberLeader(name, from)
		} else {
			if s.advanceRecord(r, now).HasLive {
				s.markDirty(r)
			}
			r.leader, r.isProvisional, r.unsent.HasPrediction = from, false, !r.Prediction().IsEmpty() && !r.isSubstitute
			if report := s.takeReport(r); report.Prediction != nil || report.Live != nil {
				reply.Reports = append(reply.Reports, report)
			}
		}
	}
	return peer.Marshal(reply)
}

func (s *Service) rememberLeader(shardName []byte, leader topology.NodeID) {
	if len(s.leaders) >= computeMaxRecordCount() {
		clear(s.leaders)
	}
	s.leaders[xxhash.Sum64(shardName)] = leader
}
