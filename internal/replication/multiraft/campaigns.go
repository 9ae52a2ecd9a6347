package multiraft

import (
	"sunkv/internal/replication/campaign"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file connects the replicas to campaign.Scheduler.

func (h *Host) startCampaigns() {
	h.campaigns = campaign.NewScheduler(campaign.Config[*group]{
		Loop: h.config.Loop, Links: h.Links, Liveness: h.config.Liveness, Topology: h.config.Topology, Versions: h.config.Versions,
		CountFailovers: func() int { return h.env.FailoverCount }, Permit: h.permitCampaign,
	}, &h.env.EventClock)
}

func (h *Host) queueCampaign(g *group) {
	if !g.isInCampaignQueue {
		g.isInCampaignQueue = true
		h.campaigns.Add(g, g.BuildCampaignRequest())
	}
}

func (h *Host) permitCampaign(g *group) (isNeeded bool) {
	g.isInCampaignQueue = false
	if isNeeded = g.PermitCampaign(); isNeeded {
		h.markDirty(g)
	}
	return isNeeded
}

// observeVoteRequest precedes the step of message.
func (h *Host) observeVoteRequest(from topology.NodeID, message *replica.Message) {
	h.campaigns.CountElection()
	if g := h.groups[shard.ID(message.ShardId)]; g != nil && g.isInCampaignQueue && g.IsUnchallenged() {
		h.campaigns.RecordRivalCampaign(from)
	}
}

// RecordLocalRequest calls that method of the replica of id.
func (h *Host) RecordLocalRequest(id shard.ID) {
	if g := h.findGroup(id); g != nil {
		g.RecordLocalRequest()
	}
}
