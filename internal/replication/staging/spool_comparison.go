package staging

import (
	"fmt"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A full spool also replaces the records that no entry has changed. If those differ, the replica may be the intact side,
// so it is archived first.

// spoolComparison is the progress of the comparison of one complete spool with its replica.
type spoolComparison struct {
	// state is the catchUp.state of the compared spool.
	state                   *shard.State
	nextKey                 []byte
	isComplete, isDifferent bool
}

// needsSpoolComparison is false without a BaseIndex: a rebuild always archives, and another term epoch reuses indexes.
func (t *transfer) needsSpoolComparison() bool {
	c := t.catchUp
	return c != nil && c.state != nil && c.IsInitialized && c.BaseIndex > 0 && t.spool.cursor.GetOriginIndex() == 0 &&
		(t.comparison.state != c.state || !t.comparison.isComplete)
}

func (s *Service) continueSpoolComparison(t *transfer) {
	next := t.comparison
	if next.state != t.catchUp.state {
		next = spoolComparison{state: t.catchUp.state}
	}
	s.submitJob(t, eventloop.QueueScan, func() error {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		return next.compareRange(snapshot, t.id)
	}, func() { t.comparison = next })
}

func (c *spoolComparison) compareRange(reader storage.Reader, id shard.ID) error {
	state, err := shard.LoadState(reader, id)
	if c.isComplete = state == nil || state.Index > c.state.Index; c.isComplete {
		return err
	}
	summary := &RangeSummary{BaseIndex: state.Index, StartKey: c.nextKey, AllowsExtraRecords: true}
	if _, err = summary.addRecords(newPrefixScan(reader, storage.PrefixSpool, uint64(id))); err == nil {
		c.isDifferent, err = summary.contradicts(newPrefixScan(reader, storage.PrefixData, uint64(id)))
	}
	c.nextKey, c.isComplete = summary.NextKey, c.isDifferent || summary.NextKey == nil
	return err
}

// archiveIfDifferent is PrepareArchive for a replica that differs from its source.
func (s *Service) archiveIfDifferent(t *transfer) func(storage.Batch) {
	isDifferent := s.isReplicaDifferent(t) || t.comparison.state == t.catchUp.state && t.comparison.isDifferent
	if !isDifferent || t.openArchive != nil {
		return func(storage.Batch) {}
	}
	state, err := shard.LoadState(s.config.Engine, t.id)
	if err != nil {
		s.config.Loop.Fail(fmt.Errorf("archive shard %x: %w", t.id, err))
	}
	if state == nil {
		return func(storage.Batch) {}
	}
	return s.PrepareArchive(state, s.needsArchiveComparison(t.catchUp.state.Config))
}

// needsArchiveComparison reports whether the archive of the local member of config must be compared with the shard.
// While all voters are up, the check that follows the installation compares independent replicas. A learner's
// installation overwrites no voter, so a responsive majority suffices, unless all voters may have one source.
func (s *Service) needsArchiveComparison(config *shard.Config) bool {
	self, isResponsive := s.config.Topology.Self().ID, s.config.Liveness.IsResponsive
	if !config.FindNode(self).IsVoter() && !config.HasUncomparedFormerVoter() {
		return !config.HasQuorum(func(member *shard.Member) bool { return isResponsive(member.Node()) })
	}
	return slices.ContainsFunc(config.ListVoterNodes(self), func(node topology.NodeID) bool { return !isResponsive(node) })
}
