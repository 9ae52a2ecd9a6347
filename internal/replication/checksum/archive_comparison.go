package checksum

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// The archive of an uncompared voter may be the only state that is independent of the current voters. If it contradicts
// the leader, the shard refuses requests until an operator chooses a replica.

// startArchiveComparisons starts up to maxRequestedCount comparisons. Its order is random, since some can keep failing.
func (s *Service) startArchiveComparisons() {
	archives := s.config.Copier.ListArchives()
	for _, index := range s.config.Loop.Rand().Perm(len(archives)) {
		archive := archives[index]
		if !archive.IsComplete || !archive.IsUncompared || s.comparedArchives[archive.Id] || s.archiveComparisonCount >= maxRequestedCount {
			continue
		}
		s.comparedArchives[archive.Id] = true
		s.archiveComparisonCount++
		s.compareArchive(archive, 0, &staging.Comparison{ShardID: shard.ID(archive.ShardId)}, func(isComplete bool) {
			s.comparedArchives[archive.Id] = isComplete
			s.archiveComparisonCount--
		})
	}
}

// compareArchive compares each remaining range with the replica on node, or with the node that leads then if node is 0.
func (s *Service) compareArchive(archive *staging.Archive, node topology.NodeID, comparison *staging.Comparison, done func(isComplete bool)) {
	s.config.Resolve(string(archive.Name), comparison.ShardID, true, func(_ shard.ID, leader topology.NodeID, err error) {
		if err != nil {
			done(false)
			return
		}
		previousBytes := comparison.ScannedBytes
		comparison.Earlier, comparison.Later = staging.StateLocation{Node: s.config.Topology.Self().ID, ArchiveID: archive.Id}, staging.StateLocation{Node: cmp.Or(node, leader)}
		s.comparer.CompareRange(comparison, func(err error) {
			scannedBytes := comparison.ScannedBytes - previousBytes
			switch s.stats.CheckedBytes += scannedBytes; {
			case comparison.IsDifferent:
				s.confirmConflict(archive, node, comparison, done)
			case err != nil || comparison.IsComplete || comparison.Earlier.ArchiveID == 0:
				done(comparison.IsComplete)
			default:
				s.runAfter(time.Duration(scannedBytes)*(time.Second/staging.BackgroundScanRate), func() { s.compareArchive(archive, node, comparison, done) })
			}
		})
	})
}

// confirmConflict reports the difference that comparison has found, unless damage that fails a record sum explains it. It
// repeats the comparison without an archive's only damaged record, or with another voter in place of a damaged leader.
// An archive with other damage proves nothing.
func (s *Service) confirmConflict(archive *staging.Archive, node topology.NodeID, comparison *staging.Comparison, done func(isComplete bool)) {
	s.config.Copier.VerifyArchive(archive, func(isDamaged bool, record staging.DamagedRecord) {
		next := &staging.Comparison{ShardID: comparison.ShardID, DamagedRecord: record}
		isLocated := record != staging.DamagedRecord{}
		if isDamaged && (!isLocated || record != comparison.DamagedRecord) {
			s.config.Logger.Error("an archive does not match its record sum", "shard", string(archive.Name), "archive", fmt.Sprintf("%016x", archive.Id))
			if isLocated {
				s.compareArchive(archive, node, next, done)
			} else {
				done(true)
			}
			return
		}
		var started *check
		started = s.startCheck(adminapi.CheckRequest{Name: string(archive.Name)}, staging.UrgentScanRate, func() {
			if started.id != comparison.ShardID || !slices.Contains(started.damagedNodes, comparison.Later.Node) {
				s.reportConflict(archive, done)
			} else if intactNode := started.findIntactVoter(); intactNode != 0 && node == 0 {
				s.compareArchive(archive, intactNode, next, done)
			} else {
				done(false)
			}
		})
	})
}

// findIntactVoter returns the node of a voter that has answered the last pass, and was damaged in none, or 0.
func (c *check) findIntactVoter() topology.NodeID {
	for _, digest := range c.comparison.GetDigests() {
		if member := c.comparison.Config.FindReplica(digest.ReplicaId); member.IsVoter() && !slices.Contains(c.damagedNodes, member.Node()) {
			return member.Node()
		}
	}
	return 0
}

func (s *Service) reportConflict(archive *staging.Archive, done func(isApplied bool)) {
	s.config.Logger.Error("an archive contradicts the voters of its shard", "shard", string(archive.Name), "archive", fmt.Sprintf("%016x", archive.Id))
	sender := &check{service: s, id: shard.ID(archive.ShardId), request: adminapi.CheckRequest{Name: string(archive.Name)}}
	sender.updateSettings(&Comparison{}, &SettingsUpdate{ConflictingArchive: archive.Id}, done)
}
