package bench

import (
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/respclient"
)

// failoverDuration is how long after the start of an outage the report describes each second.
const failoverDuration = 30 * time.Second

// RequestSummary describes the requests that were scheduled in a part of a failover. Only FaultedErrorCount includes
// faulted ones.
type RequestSummary struct {
	RequestCount int64 `json:"request_count"`
	ErrorCount   int64 `json:"error_count"`
	// FaultedErrorCount shows when an outage that was injected manually took effect.
	FaultedErrorCount int64 `json:"faulted_error_count"`
	// LastFailureMs is the time from the outage's start until the last failed request returned.
	LastFailureMs int64 `json:"last_failure_ms"`
	MaxLatencyMs  int64 `json:"max_latency_ms"`
}

func (s *RequestSummary) merge(other *RequestSummary) {
	s.RequestCount += other.RequestCount
	s.ErrorCount += other.ErrorCount
	s.FaultedErrorCount += other.FaultedErrorCount
	s.LastFailureMs, s.MaxLatencyMs = max(s.LastFailureMs, other.LastFailureMs), max(s.MaxLatencyMs, other.MaxLatencyMs)
}

// electionSummary describes the elections that ended between two samples.
type electionSummary struct {
	ElectionCount   int   `json:"election_count"`
	MaxLeaderlessMs int64 `json:"max_leaderless_ms"`
}

func (s *electionSummary) merge(other electionSummary) {
	s.ElectionCount, s.MaxLeaderlessMs = s.ElectionCount+other.ElectionCount, max(s.MaxLeaderlessMs, other.MaxLeaderlessMs)
}

// summarizeElections compares two replies of one process. The maximum is exact if it is the process's highest so far,
// and otherwise rounded up to the bound of its bucket.
func summarizeElections(previous, current *adminapi.Stats) (summary electionSummary) {
	if current.MaxLeaderlessMs > previous.MaxLeaderlessMs {
		summary.MaxLeaderlessMs = current.MaxLeaderlessMs
	}
	for boundMs, count := range current.ElectionCounts {
		if added := count - previous.ElectionCounts[boundMs]; added > 0 {
			summary.merge(electionSummary{added, min(boundMs, current.MaxLeaderlessMs)})
		}
	}
	return summary
}

// lastElection is a node's last election, other than a handoff, as of some sample.
type lastElection struct {
	// BootID and FailoverCount identify the election.
	BootID        uint64
	FailoverCount int
	// Offset is late by the delay of the fastest reply that reported the election.
	Offset time.Duration
}

// recordLastElection updates one node's elections with its reply that arrived at receiptOffset.
func recordLastElection(elections []lastElection, stats *adminapi.Stats, receiptOffset time.Duration) []lastElection {
	// The clocks of two machines may run at different rates, which matters for an old election.
	const maxRefinedAge = 5 * time.Second
	age := time.Duration(stats.LastFailoverAgeMs) * time.Millisecond
	reported, last := lastElection{stats.BootID, stats.FailoverCount, receiptOffset - age}, len(elections)-1
	switch {
	case reported.FailoverCount == 0:
	case last < 0 || elections[last].BootID != reported.BootID || elections[last].FailoverCount != reported.FailoverCount:
		return append(elections, reported)
	case age <= maxRefinedAge:
		elections[last].Offset = min(elections[last].Offset, reported.Offset)
	}
	return elections
}

// measureLastElection returns the time from the start of measured to the last election before end and before the next
// outage, or 0 if there was none.
func (l outageList) measureLastElection(measured outage, end time.Duration, electionsByNode [][]lastElection) (delay time.Duration) {
	for _, o := range l {
		if o.start > measured.start {
			end = min(end, o.start)
		}
	}
	for _, election := range slices.Concat(electionsByNode...) {
		if election.Offset < end {
			delay = max(delay, election.Offset-measured.start)
		}
	}
	return delay
}

// Leadership sums up the nodes that answered one sample. They answer at slightly different times, so a shard that is
// handed off can count twice or not at all.
type Leadership struct {
	// SampleEndSeconds is the real time since replay_start by which all of them had answered or timed out.
	SampleEndSeconds float64 `json:"sample_end_seconds"`
	NodeCount        int     `json:"node_count"`
	LeaderCount      int     `json:"leader_count"`
	// OverdueVoterCount counts the voters that have known no leader for longer than a handoff takes.
	OverdueVoterCount int `json:"overdue_voter_count"`
}

type leadershipSample struct {
	Offset time.Duration
	Leadership
	Elections electionSummary
}

// FailoverSecond describes the requests that were scheduled in one second, and the sample at its end.
type FailoverSecond struct {
	RequestSummary
	electionSummary
	Leadership
}

// Failover describes the failoverDuration after the start of an outage, or the rest of the replay.
type Failover struct {
	Target string `json:"target"`
	// StartSeconds is real time since replay_start.
	StartSeconds float64 `json:"start_seconds"`
	RequestSummary
	electionSummary
	// LastElectionMs is the time from the start until the last election before the next outage, other than
	// a handoff. Unlike MaxLeaderlessMs, it includes the time in which voters did not notice the outage or hear each other.
	LastElectionMs int64 `json:"last_election_ms"`
	// LastOutageElectionMs leaves out the elections after the outage has ended.
	LastOutageElectionMs int64            `json:"last_outage_election_ms"`
	Seconds              []FailoverSecond `json:"seconds"`
}

type failoverSecondID struct {
	OutageIndex, Second int
}

// findFailoverSecond returns the whole seconds from the outage's start to offset, and whether its failover covers that.
func (o outage) findFailoverSecond(offset time.Duration) (int, bool) {
	return int((offset - o.start) / time.Second), offset >= o.start && offset-o.start < failoverDuration
}

// findQuietEnd returns the time before which a scheduled request cannot overlap an outage. It is negative without outages.
func (l outageList) findQuietEnd() time.Duration {
	if len(l) == 0 {
		return -1
	}
	return l[0].start - respclient.RequestTimeout
}

// findNextSampleTime returns the first time after offset at which the outages require a sample of the nodes.
func (l outageList) findNextSampleTime(offset time.Duration) time.Duration {
	if quietEnd := l.findQuietEnd(); offset < quietEnd {
		return quietEnd
	}
	next := endOfTime
	for _, o := range l {
		if second, ok := o.findFailoverSecond(offset); ok {
			next = o.start + time.Duration(second+1)*time.Second // Of overlapping failovers, the latest sets the phase.
		} else if offset < o.start {
			next = min(next, o.start)
		}
	}
	return next
}

func (a *aggregate) addFailoverSample(outages outageList, current *sample) {
	for index, o := range outages {
		second, ok := o.findFailoverSecond(current.scheduled)
		if !ok {
			continue
		}
		added := RequestSummary{RequestCount: 1, MaxLatencyMs: current.latency().Milliseconds()}
		if current.errorNumber != 0 {
			added.ErrorCount, added.LastFailureMs = 1, (current.scheduled + current.latency() - o.start).Milliseconds()
		}
		if current.isFaulted {
			added = RequestSummary{FaultedErrorCount: added.ErrorCount}
		}
		findOrAdd(a.Seconds, failoverSecondID{index, second}).merge(&added)
	}
}

func listFailovers(w *Workload, observed *clusterRecord, requests map[failoverSecondID]*RequestSummary) (failovers []Failover) {
	outages := w.listOutages(observed.FaultDelays)
	for index, o := range outages {
		duration := min(failoverDuration, w.ReplayDuration()-o.start)
		if duration <= 0 {
			continue
		}
		failover := Failover{Target: o.target, StartSeconds: o.start.Seconds(), Seconds: make([]FailoverSecond, (duration-1)/time.Second+1)}
		for second := range failover.Seconds {
			failover.Seconds[second].RequestSummary = *findOrAdd(requests, failoverSecondID{index, second})
			failover.RequestSummary.merge(&failover.Seconds[second].RequestSummary)
		}
		for _, sampled := range observed.Leadership {
			if second, ok := o.findFailoverSecond(sampled.Offset - 1); ok {
				failover.Seconds[second].Leadership = sampled.Leadership
				failover.Seconds[second].electionSummary.merge(sampled.Elections)
				failover.electionSummary.merge(sampled.Elections)
			}
		}
		failover.LastElectionMs = outages.measureLastElection(o, o.start+duration, observed.LastElections).Milliseconds()
		failover.LastOutageElectionMs = outages.measureLastElection(o, min(o.start+duration, o.end), observed.LastElections).Milliseconds()
		failovers = append(failovers, failover)
	}
	return failovers
}
