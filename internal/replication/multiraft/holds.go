package multiraft

import (
	"slices"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file has all of the host's requests to the shard.Gate.

// startReleasedGroups puts the held groups into service to which no hold applies any more.
func (h *Host) startReleasedGroups() {
	h.readClock()
	h.held = slices.DeleteFunc(h.held, func(g *group) bool {
		if g.IsHeld() && !h.isStartHeld(g) {
			g.Release()
			h.raiseLoadedTermEpoch(g)
			h.markBackground(g)
		}
		return !g.IsHeld()
	})
	h.updateLearnerLogs()
}

func (h *Host) isStartHeld(g *group) bool {
	config := g.State().Config
	return h.config.Gate.IsHeld(shard.GateRequest{Action: shard.ActionStart, ID: g.id, Config: config, Voters: g.ListVoterNodes(), Learners: config.ListLearnerNodes()})
}

// isCreationHeld takes the configuration and the voters that a message carries, if any, and its sender if that must be a voter.
func (h *Host) isCreationHeld(id shard.ID, config *shard.Config, namedVoters []uint64, sender ...topology.NodeID) bool {
	voters := append(config.ListVoterNodes(h.config.Self.ID), sender...)
	return h.config.Gate.IsHeld(shard.GateRequest{Action: shard.ActionCreate, ID: id, Config: config, Voters: voters, NamedVoters: convertNodeIDs(namedVoters)})
}

func (h *Host) isVoteHeld(id shard.ID, candidate topology.NodeID, namedVoters []uint64) bool {
	request := shard.GateRequest{Action: shard.ActionVote, ID: id, NamedVoters: convertNodeIDs(namedVoters), Candidate: candidate}
	if g := h.groups[id]; g != nil {
		request.Config = g.State().Config
	}
	return h.config.Gate.IsHeld(request)
}

func (h *Host) isVoteRequestHeld(from topology.NodeID, message *replica.Message) bool {
	return message.Kind.IsVoteRequest() && h.isVoteHeld(shard.ID(message.ShardId), from, message.VoterNodes)
}

func (h *Host) isReceiptHeld(id shard.ID, voters ...topology.NodeID) bool {
	return h.config.Gate.IsHeld(shard.GateRequest{Action: shard.ActionReceive, ID: id, Voters: voters})
}

// isMessageHeld reports whether message must be dropped because of a voter that it names.
func (h *Host) isMessageHeld(message *replica.Message) bool {
	return slices.ContainsFunc(message.VoterNodes, func(node uint64) bool { return h.isReceiptHeld(shard.ID(message.ShardId), topology.NodeID(node)) })
}

func convertNodeIDs(ids []uint64) (nodes []topology.NodeID) {
	for _, id := range ids {
		nodes = append(nodes, topology.NodeID(id))
	}
	return nodes
}
