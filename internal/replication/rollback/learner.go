package rollback

import (
	"maps"
	"slices"

	"sunkv/internal/topology"
)

// learnerState is the part of a contact that makes replicas compare their logs with the peer's learners.
type learnerState struct {
	// uncomparedSequence is stored. It is the first sequence of the earliest cold boot after which some replica has not
	// finished that comparison, or 0.
	uncomparedSequence uint64
	// needsLog reports that a replica waits for the peer's log.
	needsLog bool
	// unclearedSequence is Contact.UnclearedSequence.
	unclearedSequence uint64
}

// recordUncleared stores that the peer may have lost acknowledgments of this node. A peer that had closed contact before
// a confirmed reboot has lost none.
func (d *Detector) recordUncleared(c *contact, isUncleared bool) {
	if isUncleared {
		c.unclearedSequence = d.markDirty(c)
	}
}

// NeedsLearnerLog implements shard.RollbackDetector. A silent learner is skipped like a silent voter: if contact with
// it was closed before a confirmed boot.
func (d *Detector) NeedsLearnerLog(voters []topology.NodeID, learner topology.NodeID) bool {
	c := d.ensureContact(learner)
	if c.uncomparedSequence == 0 || c.phase == phaseClosed && d.isCleared(c) && d.isSilent(learner) {
		return false
	}
	return slices.ContainsFunc(voters, func(voter topology.NodeID) bool {
		other := d.ensureContact(voter)
		return voter != learner && min(other.memorySequence, other.unclearedSequence) > c.uncomparedSequence
	})
}

// SetUncomparedLearners implements shard.RollbackDetector.
func (d *Detector) SetUncomparedLearners(isAwaited map[topology.NodeID]bool) {
	if !d.continuity.HasWitnessVerification {
		for _, node := range slices.Sorted(maps.Keys(isAwaited)) {
			if c := d.ensureContact(node); c.uncomparedSequence == 0 && !c.hasSuccessor {
				c.uncomparedSequence = d.continuity.ColdBootSequence
				d.markDirty(c)
			}
		}
	}
	for _, c := range d.contactOrder {
		var isListed bool
		if c.needsLog, isListed = isAwaited[c.node]; !isListed {
			d.finishComparison(c)
		}
	}
}

func (d *Detector) finishComparison(c *contact) {
	if c.needsLog = false; c.uncomparedSequence != 0 {
		c.uncomparedSequence = 0
		d.markDirty(c)
	}
}
