package staging

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A source that failed is avoided for a time that doubles from minBackoff to maxBackoff.
	minBackoff = 250 * time.Millisecond
	maxBackoff = 4 * time.Second
	// maxBehindDuration is how long a copy waits for any source to reach its highest index before it starts again.
	maxBehindDuration = 20 * time.Second
	// maxVoterBehindDuration replaces it for a voter whose leader is behind. That leader may be unable to commit, and so
	// to reach the index, until this voter has caught up.
	maxVoterBehindDuration = 200 * time.Millisecond
)

type sourceFailure struct {
	node      topology.NodeID
	backoff   time.Duration
	retryTime mono.Time
	// lacksTombstones reports that the source's horizon has passed the copy.
	lacksTombstones bool
	// isBehind reports that the source has not reached the index that a catch-up needs.
	isBehind bool
}

// sourceFailures records what went wrong since a transfer last made progress.
type sourceFailures struct {
	sources []*sourceFailure
	// behindSince is when a source that is otherwise acceptable first proved older than the copy, or 0.
	behindSince mono.Time
}

func (f *sourceFailures) find(node topology.NodeID) *sourceFailure {
	if index := slices.IndexFunc(f.sources, func(failure *sourceFailure) bool { return failure.node == node }); index >= 0 {
		return f.sources[index]
	}
	return nil
}

func (f *sourceFailures) record(node topology.NodeID, now mono.Time) *sourceFailure {
	failure := f.find(node)
	if failure == nil {
		failure = &sourceFailure{node: node}
		f.sources = append(f.sources, failure)
	}
	failure.backoff = min(max(2*failure.backoff, minBackoff), maxBackoff)
	failure.retryTime = now.Add(failure.backoff)
	return failure
}

// isReachable reports whether member is another node that is not known to be silent. Health decides only for nodes
// that are not peers, because the Monitor knows better, and a member on a lost node may have returned.
func (s *Service) isReachable(member *shard.Member) bool {
	node := member.Node()
	if node == s.config.Topology.Self().ID || s.config.Liveness.SilentFor(node) > 0 {
		return false
	}
	health := s.config.Topology.Health(node)
	return health == topology.Live || health == topology.Draining || s.config.Liveness.IsResponsive(node)
}

func (s *Service) isTrustedSource(t *transfer, member *shard.Member) bool {
	return t.findConfig().IsTrustedSource(member.Node(), s.config.Topology.Self().ID)
}

// isUsableSource reports whether a stream from member may be opened now.
func (s *Service) isUsableSource(t *transfer, member *shard.Member) bool {
	if !s.isReachable(member) || !s.isTrustedSource(t, member) {
		return false
	}
	isImpaired := func(member *shard.Member) bool { return s.config.Liveness.IsImpaired(member.Node()) }
	if isImpaired(member) && slices.ContainsFunc(t.findConfig().GetMembers(), func(other *shard.Member) bool {
		return !isImpaired(other) && t.failures.find(other.Node()) == nil && s.isUsableSource(t, other)
	}) {
		return false
	}
	failure := t.failures.find(member.Node())
	// If the sources that might have the tombstones have fallen silent since, a second refusal starts the full copy.
	return failure == nil || s.config.Loop.Now() >= failure.retryTime || failure.lacksTombstones && !s.hasUntriedSource(t)
}

// handleRefusal ends a stream that its source refused, and restarts a copy that no source can continue.
func (s *Service) handleRefusal(t *transfer, refusal *recordstream.Fragment) {
	now := s.config.Loop.Now()
	failure := t.failures.record(t.stream.source, now)
	s.receiver.closeStream(t, false)
	switch refusal.Refusal {
	case recordstream.Refusal_REFUSAL_HORIZON:
		isRepeated := failure.lacksTombstones
		failure.lacksTombstones, failure.retryTime = true, now.Add(maxBackoff)
		if isRepeated || !s.hasUntriedSource(t) {
			s.startFullCopy(t)
		}
	case recordstream.Refusal_REFUSAL_UNAVAILABLE:
		failure.lacksTombstones = false // Otherwise a source that has lost its replica would be retried without a backoff.
	case recordstream.Refusal_REFUSAL_BEHIND:
		failure.isBehind = t.catchUp != nil && refusal.AppliedIndex < t.catchUp.findMinIndex()
		if slices.ContainsFunc(t.failures.sources, func(other *sourceFailure) bool { return other.lacksTombstones }) && !s.hasUntriedSource(t) {
			s.startFullCopy(t)
			return
		}
		// Starting again helps only if the copy alone is what the source is behind.
		if t.catchUp == nil && refusal.AppliedIndex < t.request.AppliedIndex || failure.isBehind {
			return
		}
		limit := maxBehindDuration
		if c := t.catchUp; c != nil && c.Leader == failure.node && c.Config.FindNode(s.config.Topology.Self().ID).IsVoter() {
			limit = maxVoterBehindDuration
		}
		if t.failures.behindSince == 0 {
			t.failures.behindSince = now
		} else if now.Sub(t.failures.behindSince) > limit && (limit == maxVoterBehindDuration || s.mayEvict(t)) {
			s.restartArea(t, "no reachable source has reached its highest index")
		}
	}
}

func (s *Service) startFullCopy(t *transfer) {
	t.needsFullSpool = t.currentArea() == &t.spool
	s.restartArea(t, "the sources have swept tombstones that it needs")
}

func (s *Service) hasUntriedSource(t *transfer) bool {
	return slices.ContainsFunc(t.findConfig().Members, func(member *shard.Member) bool {
		failure := t.failures.find(member.Node())
		if failure != nil && failure.backoff > minBackoff && t.catchUp != nil {
			return false // A shard's quorum may be waiting, and this source has failed twice.
		}
		return s.isReachable(member) && s.isTrustedSource(t, member) && (failure == nil || !failure.lacksTombstones && !failure.isBehind)
	})
}
