package checksum

import "sunkv/internal/adminapi"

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

// addSumBase follows a pass without a difference, and reports whether independent voters or an operator confirm the
// records. If so, it adds any missing second entry to update.
func (c *check) addSumBase(update *SettingsUpdate) (isConfirmed bool) {
	digest, isConfirmed := c.comparison.Digests[0], c.comparison.hasIndependentVoters() || c.findRequestedDigest() != nil
	if isConfirmed && !digest.HasRecordSum {
		update.SumEpoch, update.SumBase = digest.SumEpoch, new(digest.ScannedSum-digest.RecordSum)
	}
	return isConfirmed
}
