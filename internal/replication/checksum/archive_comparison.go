package checksum

import (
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
		if !archive.IsComplete || !archive.IsUncompared || archive.IsDamaged() || s.comparedArchives[archive.Id] || s.archiveComparisonCount >= maxRequestedCount {
			continue
		}
		s.comparedArchives[archive.Id] = true
		s.archiveComparisonCount++
		s.compareArchive(archive, &staging.Comparison{ShardID: shard.ID(archive.ShardId)}, func(isComplete bool) {
			s.comparedArchives[archive.Id] = isComplete
			s.archiveComparisonCount--
		})
	}
}

// compareArchive compares each remaining range with the node that leads then.
func (s *Service) compareArchive(archive *staging.Archive, comparison *staging.Comparison, done func(isComplete bool)) {
	s.config.Resolve(string(archive.Name), comparison.ShardID, true, func(_ shard.ID, leader topology.NodeID, err error) {
		if err != nil {
			done(false)
			return
		}
		previousBytes := comparison.ScannedBytes
		comparison.Earlier, comparison.Later = staging.StateLocation{Node: s.config.Topology.Self().ID, ArchiveID: archive.Id}, staging.StateLocation{Node: leader}
		s.comparer.CompareRange(comparison, func(err error) {
			scannedBytes := comparison.ScannedBytes - previousBytes
			switch s.stats.CheckedBytes += scannedBytes; {
			case comparison.IsDifferent:
				s.confirmConflict(archive, leader, done)
			case err != nil || comparison.IsComplete || comparison.Earlier.ArchiveID == 0:
				done(comparison.IsComplete)
			default:
				s.runAfter(time.Duration(scannedBytes)*(time.Second/staging.BackgroundScanRate), func() { s.compareArchive(archive, comparison, done) })
			}
		})
	})
}

// confirmConflict reports the difference between archive and the replica on leader, unless one of them fails its own record
// sum. A damaged archive proves nothing. A damaged replica is quarantined alone, and the comparison is then repeated.
func (s *Service) confirmConflict(archive *staging.Archive, leader topology.NodeID, done func(isComplete bool)) {
	s.config.Copier.VerifyArchive(archive, func(isDamaged bool) {
		if isDamaged {
			s.config.Logger.Error("an archive does not match its record sum", "shard", string(archive.Name), "archive", fmt.Sprintf("%016x", archive.Id))
			done(true)
			return
		}
		var started *check
		started = s.startCheck(adminapi.CheckRequest{Name: string(archive.Name)}, staging.UrgentScanRate, func() {
			if started.id == shard.ID(archive.ShardId) && slices.Contains(started.damagedNodes, leader) {
				done(false)
			} else {
				s.reportConflict(archive, done)
			}
		})
	})
}

func (s *Service) reportConflict(archive *staging.Archive, done func(isApplied bool)) {
	s.config.Logger.Error("an archive contradicts the voters of its shard", "shard", string(archive.Name), "archive", fmt.Sprintf("%016x", archive.Id))
	sender := &check{service: s, id: shard.ID(archive.ShardId), request: adminapi.CheckRequest{Name: string(archive.Name)}}
	sender.updateSettings(&Comparison{}, &SettingsUpdate{ConflictingArchive: archive.Id}, done)
}
