package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A learner takes no part in elections, so a leader that is elected after an accepted loss may lack entries that the
// learner has applied. Such a suspect learner takes no messages, and becomes an orphan once its shard has a leader.

// handleWaiver marks the learners of the shards that have members on issuer and on one of skippedNodes.
func (h *Host) handleWaiver(issuer topology.NodeID, skippedNodes []uint64) {
	h.config.Copier.SetWaiverDigest(h.config.Guard.WaiverDigest())
	var learners []*group
	for _, g := range h.groupOrder {
		config := g.State().Config
		isMember := func(node uint64) bool { return config.FindNode(topology.NodeID(node)) != nil }
		if !g.isDestroying && !config.FindReplica(g.ID()).IsVoter() && isMember(uint64(issuer)) && slices.ContainsFunc(skippedNodes, isMember) {
			learners = append(learners, g)
		}
	}
	h.setSuspect(true, learners...)
}

func (h *Host) setSuspect(isSuspect bool, groups ...*group) {
	for _, g := range groups {
		g.isSuspect = isSuspect
	}
	h.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := h.config.Engine.NewBatch()
		for _, g := range groups {
			if key := shard.EncodeReplicaKey(g.id, shard.SuffixSuspect); isSuspect {
				batch.Put(key, nil)
			} else {
				batch.Delete(key)
			}
		}
		return batch.Commit(true)
	}, func() {})
}

// resolveSuspect reports whether message may be dispatched. A vote request shows that the learner has been promoted, so
// that the election compares its log.
func (h *Host) resolveSuspect(g *group, message *replica.Message) bool {
	switch {
	case g.isFenced || g.IsRemoved() || message.To != g.ID() || message.Kind == replica.Kind_KIND_MEMBERS:
		return true
	case message.Kind.IsVoteRequest():
		h.setSuspect(false, g)
		return true
	case message.Kind.IsFromLeader():
		h.orphans[g.id] = h.config.Self.ID
		h.Fence(g.id)
	}
	return false
}
