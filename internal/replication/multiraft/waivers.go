package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A learner takes no part in elections, so a leader that is elected after an accepted loss may lack entries that the
// learner has applied. Such a suspect learner takes no entries or grants, and asks the leader to remove it.

// handleWaiver marks the learners of the shards that have members on issuer and on one of skippedNodes.
func (h *Host) handleWaiver(issuer topology.NodeID, skippedNodes []uint64) {
	h.config.Copier.SetWaiverDigest(h.config.Detector.WaiverDigest())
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

// resolveSuspect reports whether message may be dispatched. A learner that has been promoted without knowing it resumes:
// it lacks an entry that the sender has, or the sender has matched its log.
func (h *Host) resolveSuspect(g *group, from topology.NodeID, message *replica.Message) bool {
	switch {
	case g.isFenced || g.IsRemoved() || message.To != g.ID():
	case message.Kind.IsVoteRequest() || message.Kind == replica.Kind_KIND_PROMOTED:
		h.setSuspect(false, g)
	case message.Kind.IsFromLeader():
		h.sendReply(from, message, replica.Kind_KIND_SUSPECT)
		return false
	case message.Kind == replica.Kind_KIND_GRANT:
		return false
	}
	return true
}

// removeSuspect handles KIND_SUSPECT. If the leader is busy, its next message to the learner causes another.
func (h *Host) removeSuspect(g *group, from topology.NodeID, message *replica.Message) {
	if g == nil || !g.isVisible() || !g.Status().IsLeader {
		return
	}
	if config := g.State().Config; slices.Contains(g.ListVoterNodes(), from) {
		h.sendReply(from, message, replica.Kind_KIND_PROMOTED)
	} else if config.FindReplica(message.From).Node() == from {
		settings := config.Settings.CloneVT()
		if settings != nil {
			settings.ReaderNodes = slices.DeleteFunc(settings.ReaderNodes, func(node uint64) bool { return node == uint64(from) })
		}
		_ = h.Reconfigure(g.id, shard.Change{RemovedLearners: []topology.NodeID{from}, Settings: settings})
	}
}

func (h *Host) sendReply(to topology.NodeID, request *replica.Message, kind replica.Kind) {
	h.queueMessage(to, &replica.Message{Kind: kind, ShardId: request.ShardId, From: request.To, To: request.From})
	h.scheduleFlush()
}
