package multiraft

import (
	"maps"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// An orphan is a replica of a node id that this node has given up. It is fenced, and keeps its records and its log as
// a source for recovery and salvage until Purge deletes it.

// disposal is what a purge has requested for a replica's records. Of several requests, the highest value applies.
type disposal uint8

const (
	// retainUnlessOrphan is the default.
	retainUnlessOrphan disposal = iota
	// retainRecords keeps them as the base of a later copy, unless they are quarantined.
	retainRecords
	// discardRecords and archiveRecords are for records that may hold writes whose loss an operator has accepted.
	discardRecords
	archiveRecords
)

// markOrphan ignores a group that has no records yet, has applied its own removal, or is destroyed.
func (h *Host) markOrphan(g *group) {
	if node := g.FindMemberNode(); node != 0 && h.groups[g.id] == g {
		h.orphans[g.id] = node
		h.Fence(g.id)
		h.updateFencedIDs(g)
	}
}

// orphanPass holds the groups that OrphanReplicas has yet to visit.
type orphanPass struct {
	task       *eventloop.Task
	remaining  []*group
	hasStarted bool
}

// OrphanReplicas turns every present and future replica into an orphan, because the node id was removed from the cluster. It
// returns the number of replicas that later callbacks will visit.
func (h *Host) OrphanReplicas() (remainingCount int) {
	if pass := &h.orphanPass; !pass.hasStarted {
		pass.hasStarted, pass.remaining = true, slices.Clone(h.groupOrder)
		h.Caches.RefuseCaches()
		if h.continueOrphanPass() {
			pass.task.Schedule()
		}
	}
	return len(h.orphanPass.remaining)
}

func (h *Host) continueOrphanPass() (hasMoreWork bool) {
	h.readClock()
	pass := &h.orphanPass
	count := min(len(pass.remaining), h.scanBatchCount())
	for _, g := range pass.remaining[:count] {
		h.markOrphan(g)
	}
	pass.remaining = pass.remaining[count:]
	return len(pass.remaining) > 0
}

// ListOrphans returns the ids of the orphans, sorted.
func (h *Host) ListOrphans() []shard.ID { return slices.Sorted(maps.Keys(h.orphans)) }

// OrphanCount returns the length of ListOrphans.
func (h *Host) OrphanCount() int { return len(h.orphans) }

// RetainOrphan is Purge for an orphan whose applied state is a past state of its shard.
func (h *Host) RetainOrphan(id shard.ID) {
	g := h.groups[id]
	g.disposal = max(g.disposal, retainRecords)
	h.Purge(id)
}

// PurgeOrphan is Purge for an orphan or a forked replica of a shard that is now in termEpoch. It archives the records of an
// earlier term epoch, which may be the last copy of writes whose loss an operator has accepted.
func (h *Host) PurgeOrphan(id shard.ID, termEpoch uint32) {
	switch g := h.groups[id]; {
	case !g.IsSuspect(termEpoch):
	case topology.IsSystemShard(g.name):
		g.disposal = discardRecords
	default:
		g.disposal = archiveRecords
	}
	h.Purge(id)
}

// findRetainedState returns the argument of shard.Copier.PrepareRetain. Any other orphan is no base for a later copy:
// if an operator has accepted a loss, its indexes may denote other entries than the shard's.
func (h *Host) findRetainedState(g *group) *shard.State {
	if g.State().Config.IsQuarantined(g.ID()) || g.disposal >= discardRecords || h.orphans[g.id] != 0 && g.disposal == retainUnlessOrphan {
		return &shard.State{Config: g.State().Config}
	}
	return g.State()
}
