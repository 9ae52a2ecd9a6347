package multiraft

import (
	"slices"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// This file implements groupHandler.

func (h *Host) perform(g *group, output *replica.Output) {
	h.registerName(g)
	if g.IsFenced() {
		output.Messages = slices.DeleteFunc(output.Messages, func(envelope replica.Envelope) bool { return !replica.IsCacheID(envelope.Message.To) })
	}
	for _, envelope := range output.Messages {
		if h.admitVoteRequest(g, h.config.Self.ID, envelope.Message) {
			if envelope.Message.Kind == replica.Kind_KIND_PRE_VOTE {
				h.campaigns.RecordPreVote(envelope.To)
			}
			h.Links.QueueMessage(envelope.To, envelope.Message)
		}
	}
	if output.CancelCatchUp {
		h.useCopier().CancelCatchUp(g.id)
	}
	for _, write := range output.LogWrites {
		h.queueLogWrite(g, write)
	}
	if output.CatchUp != nil {
		h.useCopier().CatchUp(*output.CatchUp, func(state *shard.State) {
			g.OfferState(state)
			h.markDirty(g)
		})
	}
	for _, point := range output.ReadPoints {
		point.Open(&h.readSnapshots)
	}
	if output.Apply != nil {
		h.queueApply(g, output.Apply)
	}
	if len(output.Reads) > 0 {
		h.readRunner.StartReads(groupReads{h, g}, &g.readJobs, output.Reads)
	}
	for _, scan := range output.ChangeScans {
		h.startChangeScan(g, scan)
	}
	if output.PlanMaintenance {
		h.queueMaintenance(g)
	}
	if output.IsChanged && g.IsInitialized() {
		h.markChanged(g)
	}
}

func (h *Host) finishProcess(g *group) {
	if h.orphanPass.hasStarted {
		h.markOrphan(g)
	}
	if g.CanDestroy() {
		h.destroyGroup(g)
	}
	if g.NeedsCampaignPermit() {
		h.queueCampaign(g)
	}
	if g.IsFenced() {
		h.updateFencedIDs(g)
	}
	h.totals.update(g)
	if g.counted.hasLease && !h.Caches.IsEmpty() && g.CanRead() {
		h.Caches.EraseCache(g.id)
	}
}

func (h *Host) processDirtyCaches() { h.Caches.ProcessDirty() }

func (h *Host) startIO() {
	h.logWriter.StartBatch()
	h.applier.StartJobs()
	h.Links.SendBatches()
}

func (h *Host) reportChange(g *group) {
	for _, observer := range h.observers {
		observer.OnShardChange(g.id)
	}
	if len(h.nodeObservers) > 0 {
		h.config.NodeLoop.Post(func() {
			for _, observer := range h.nodeObservers {
				observer.OnShardChange(g.id)
			}
		})
	}
}
