package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file has all of the host's requests to the shard.Gate.

// holdCheck is a pass over Host.held.
type holdCheck struct {
	task *eventloop.Task
	// The pass has visited the first visitedCount groups, and has moved the keptCount that are still held to the front.
	visitedCount, keptCount int
	// learners has a key for each learner of the kept groups.
	learners map[topology.NodeID]bool
	// mustRepeat reports a release that the visited groups have missed.
	mustRepeat bool
}

// startReleasedGroups puts the held groups into service to which no hold applies any more.
func (h *Host) startReleasedGroups() {
	if h.useGate().IsRechecking() {
		h.holdCheck.mustRepeat = true
	} else if h.continueHoldCheck() {
		h.holdCheck.task.Schedule()
	}
}

func (h *Host) continueHoldCheck() (hasMoreWork bool) {
	h.readClock()
	check := &h.holdCheck
	if check.visitedCount == 0 {
		check.learners = make(map[topology.NodeID]bool)
	}
	for end := min(len(h.held), check.visitedCount+h.scanBatchCount()); check.visitedCount < end; check.visitedCount++ {
		g := h.held[check.visitedCount]
		h.startGroupIfReleased(g)
		if g.IsHeld() {
			h.held[check.keptCount] = g
			check.keptCount++
			for _, learner := range g.ListLearnerNodes() {
				check.learners[learner] = false
			}
		}
	}
	if check.visitedCount < len(h.held) {
		h.useGate().SetRechecking(true)
		return true
	}
	h.held = slices.Delete(h.held, check.keptCount, len(h.held))
	h.updateLearnerLogs(check.learners)
	hasMoreWork, *check = check.mustRepeat, holdCheck{task: check.task}
	h.useGate().SetRechecking(false)
	return hasMoreWork
}

// ListHeldReplicas returns the ids of the replicas that a hold keeps from starting.
func (h *Host) ListHeldReplicas() (ids []shard.ID) {
	for _, g := range h.held {
		if g.IsHeld() && h.groups[g.id] == g {
			ids = append(ids, g.id)
		}
	}
	return ids
}

func (h *Host) startGroupIfReleased(g *group) {
	h.countVisit(g)
	if g.IsHeld() && !h.isStartHeld(g) {
		g.Release()
		h.raiseLoadedTermEpoch(g)
		h.markBackground(g)
		h.pruneLastEntries(g.id, g)
	}
}

func (h *Host) isStartHeld(g *group) bool {
	config := g.State().Config
	return h.useGate().IsHeld(shard.GateRequest{
		Action: shard.ActionStart, ID: g.id, Config: config, Voters: g.ListVoterNodes(), Learners: config.ListLearnerNodes(), IsLearner: g.IsOnlyLearner(),
	})
}

// isCreationHeld takes the configuration and the voters that a message carries, if any, and its sender if that must be a voter.
func (h *Host) isCreationHeld(id shard.ID, config *shard.Config, namedVoters []uint64, sender ...topology.NodeID) bool {
	voters := append(config.ListVoterNodes(h.config.Self.ID), sender...)
	return h.useGate().IsHeld(shard.GateRequest{Action: shard.ActionCreate, ID: id, Config: config, Voters: voters, NamedVoters: convertNodeIDs(namedVoters)})
}

func (h *Host) isVoteHeld(id shard.ID, candidate topology.NodeID, namedVoters []uint64) bool {
	request := shard.GateRequest{Action: shard.ActionVote, ID: id, NamedVoters: convertNodeIDs(namedVoters), Candidate: candidate}
	if g := h.groups[id]; g != nil {
		request.Config = g.State().Config
	}
	return h.useGate().IsHeld(request)
}

func (h *Host) isVoteRequestHeld(from topology.NodeID, message *replica.Message) bool {
	return message.Kind.IsVoteRequest() && h.isVoteHeld(shard.ID(message.ShardId), from, message.VoterNodes)
}

// isReceiptHeld takes a vote request as proof that the local replica is a voter, because a learner can miss its promotion.
func (h *Host) isReceiptHeld(message *replica.Message, voters ...topology.NodeID) bool {
	id := shard.ID(message.ShardId)
	g := h.groups[id]
	isLearner := g != nil && g.IsOnlyLearner() && !message.Kind.IsVoteRequest()
	return h.useGate().IsHeld(shard.GateRequest{Action: shard.ActionReceive, ID: id, Voters: voters, IsLearner: isLearner})
}

// isMessageHeld reports whether message must be dropped because of a voter that it names.
func (h *Host) isMessageHeld(message *replica.Message) bool {
	return slices.ContainsFunc(message.VoterNodes, func(node uint64) bool { return h.isReceiptHeld(message, topology.NodeID(node)) })
}

func convertNodeIDs(ids []uint64) (nodes []topology.NodeID) {
	for _, id := range ids {
		nodes = append(nodes, topology.NodeID(id))
	}
	return nodes
}
