package staging

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A full spool also replaces the records that no entry has changed. If a record has the same index in the spool and in
// the replica, but another value, one of them is damaged. The replica may be the intact one, so it is archived first.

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
	s.submitJob(t, eventloop.QueueScan, func() error { return next.compareRange(s.config.Engine, t.id) }, func() { t.comparison = next })
}

func (c *spoolComparison) compareRange(reader storage.Reader, id shard.ID) error {
	startKey, digests, scannedBytes := c.nextKey, map[string]storage.RecordDigest{}, 0
	c.nextKey = nil
	replicaErr := storage.ScanPrefix(reader, storage.PrefixData, uint64(id), startKey, nil, func(key []byte, record storage.Record) bool {
		if scannedBytes >= mergeBatchBytes {
			c.nextKey = bytes.Clone(key)
			return false
		}
		if scannedBytes += len(key) + len(record.Value); !record.IsTombstone {
			digests[string(key)] = record.ComputeDigest()
		}
		return true
	})
	scannedBytes = 0
	spoolErr := storage.ScanPrefix(reader, storage.PrefixSpool, uint64(id), startKey, c.nextKey, func(key []byte, record storage.Record) bool {
		if scannedBytes >= 2*mergeBatchBytes {
			c.nextKey = bytes.Clone(key)
			return false
		}
		scannedBytes += len(key) + len(record.Value)
		digest, found := digests[string(key)]
		c.isDifferent = found && digest.Index == record.Index && digest != record.ComputeDigest()
		return !c.isDifferent
	})
	c.isComplete = c.isDifferent || c.nextKey == nil
	return cmp.Or(replicaErr, spoolErr)
}

// archiveIfDifferent is PrepareArchive for a replica that differs from its ready spool.
func (s *Service) archiveIfDifferent(t *transfer) func(storage.Batch) {
	if t.comparison.state != t.catchUp.state || !t.comparison.isDifferent || t.openArchive != nil {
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
