package checksum

import (
	"cmp"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

// Records from before data format 5 have no sum, and records that an operator keeps may have a wrong one. A first log
// entry then sets every replica's record sum to 0. A check finds what the sum lacks, and a second entry adds that.

// needsSumEpoch reports whether the record sum is neither established nor counted from a common entry.
func (d *Digest) needsSumEpoch() bool { return !d.HasRecordSum && !d.AwaitsSumBase }

// beginSumEpoch commits the first entry together with update, and starts another pass.
func (c *check) beginSumEpoch(comparison *Comparison, update *SettingsUpdate) {
	update.SumEpoch = comparison.Digests[0].SumEpoch + 1
	c.updateSettings(comparison, update, func(isApplied bool) {
		if isApplied {
			c.startPass()
		} else {
			c.finish(adminapi.CheckIncomplete, "no leader of the shard can commit an entry")
		}
	})
}

// hasIndependentVoters reports whether the voters that have answered cannot all have copied their records from one.
func (c *Comparison) hasIndependentVoters() bool {
	return c.hasAllVoters() && !c.Config.HasUncomparedFormerVoter() || c.hasMajority(func(digest *Digest) bool { return !digest.IsUnverified })
}

// addSumBase adds the second entry to update, after a pass without a difference. It reports whether the shard then has a
// record sum.
func (c *check) addSumBase(update *SettingsUpdate) bool {
	digest := c.comparison.Digests[0]
	if !digest.HasRecordSum && (c.comparison.hasIndependentVoters() || c.findRequestedDigest() != nil) {
		update.SumEpoch, update.SumBase = digest.SumEpoch, new(digest.ScannedSum-digest.RecordSum)
	}
	return digest.HasRecordSum || update.SumBase != nil
}

// listUncomparedVoters returns the missing voters that may hold the only intact records of a shard without a record sum.
func (c *Comparison) listUncomparedVoters() (replicaIDs []uint64) {
	if c.Digests[0].HasRecordSum || c.hasIndependentVoters() {
		return nil
	}
	for _, member := range c.listMissingMembers() {
		if member.IsVoter() && !c.Config.IsQuarantined(member.ReplicaId) {
			replicaIDs = append(replicaIDs, member.ReplicaId)
		}
	}
	return replicaIDs
}

// storeUncomparedVoters reports whether config marks exactly current.uncomparedIDs among its voters as uncompared.
// Otherwise it proposes those settings. Former voters keep their marks, because they can return at any time.
func (s *Service) storeUncomparedVoters(config *shard.Config, current *verification) bool {
	stored := config.GetSettings().GetUncomparedReplicas()
	replicaIDs := slices.DeleteFunc(slices.Clone(stored), func(replicaID uint64) bool { return config.FindReplica(replicaID).IsVoter() })
	replicaIDs = append(replicaIDs, current.uncomparedIDs...)
	slices.Sort(replicaIDs)
	if replicaIDs = slices.Compact(replicaIDs); slices.Equal(replicaIDs, stored) {
		return true
	}
	settings := cmp.Or(config.Settings.CloneVT(), &shard.Settings{})
	settings.UncomparedReplicas = replicaIDs
	// If the leader is busy, the call that follows onComplete tries again.
	_ = s.config.Host.UpdateSettings(current.id, settings)
	s.runAfter(retryInterval, current.onComplete)
	return false
}
