package multiraft

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/logwriter"
	"sunkv/internal/replication/peerlink"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file connects the replicas to peerlink.Set.

func (h *Host) startLinks() {
	h.detector = partitionDetector{detector: h.config.Detector, partition: h.config.Partition, openAt: map[topology.NodeID]int64{}}
	h.Links = peerlink.NewSet(peerlink.Config{
		Loop: h.config.Loop, Network: h.config.Network, Liveness: h.config.Liveness, Topology: h.config.Topology, Detector: &h.detector,
		Logger: h.config.Logger, Self: h.config.Self.ID, StartedAt: h.env.StartedAt, ScheduleFlush: h.scheduleFlush, Receive: h.receiveMessages,
		ReceiveRefused: h.dispatchReleases, RecycleMessage: h.env.RecycleMessage, Resync: h.resyncGroup, AwaitsReleases: h.awaitsReleases,
		Versions: h.config.Versions, MinCompressedCount: h.config.MinCompressedCount,
	}, &h.env.EventClock)
	h.env.Links = h.Links
}

// ConfirmLink implements shard.Host.
func (h *Host) ConfirmLink(node topology.NodeID, sentAt mono.Time) bool {
	return h.Links.ConfirmLink(node, sentAt)
}

// HasRecentQueue is replica.Links.HasRecentQueue.
func (h *Host) HasRecentQueue(node topology.NodeID) bool { return h.Links.HasRecentQueue(node) }

// AddForwardedBytes adds byteCount, which may be negative, to flow.WriteWindow.ForwardedBytes.
func (h *Host) AddForwardedBytes(byteCount int) { h.env.WriteWindow.ForwardedBytes += byteCount }

func (h *Host) resyncGroup(id shard.ID, node topology.NodeID, budgetBytes int) (sentBytes int, isPresent bool) {
	g := h.groups[id]
	if g == nil {
		return 0, false
	}
	sentBytes = g.Resync(node, budgetBytes)
	h.markDirty(g)
	return sentBytes, true
}

func (h *Host) awaitsReleases(id shard.ID) bool {
	g := h.groups[id]
	return g != nil && g.AwaitsReleases()
}

func (h *Host) receiveMessages(from topology.NodeID, encoded [][]byte) error {
	for chunk := range slices.Chunk(encoded, chunkLength) {
		if err := h.dispatchChunk(from, chunk); err != nil {
			return err
		}
	}
	return nil
}

// dispatchReleases handles the releases in a batch that the rollback detector refuses, if boot holds their node lease.
// They depend on no disk, and only end a grant sooner than that node lease would.
func (h *Host) dispatchReleases(from topology.NodeID, boot topology.BootID, encoded [][]byte) {
	issuedLease := h.config.Liveness.FindIssuedNodeLease(from)
	if issuedLease == nil || issuedLease.Boot != boot {
		return
	}
	h.readClock()
	for _, data := range encoded {
		message, err := h.env.DecodeMessage(data)
		if err != nil {
			return
		}
		g := h.groups[shard.ID(message.ShardId)]
		if message.Kind == replica.Kind_KIND_RELEASE && message.Epoch == issuedLease.Epoch && g != nil && g.ID() == message.To {
			h.dispatch(from, message)
		}
		h.env.RecycleMessage(message)
	}
}

func (h *Host) dispatchChunk(from topology.NodeID, encoded [][]byte) error {
	messages := make([]*replica.Message, 0, chunkLength)
	for _, data := range encoded {
		message, err := h.env.DecodeMessage(data)
		if err != nil {
			return err
		}
		messages = append(messages, message)
	}
	handleInChunks(h.Partition, messages, func(message *replica.Message) { h.receiveMessage(from, message) })
	return nil
}

// receiveMessage dispatches and recycles message, now or after the next synced batch.
func (h *Host) receiveMessage(from topology.NodeID, message *replica.Message) {
	if !h.mayCompleteQuorum(message) || h.detector.hasStoredSequence {
		h.dispatchAndRecycle(from, message)
	} else {
		h.logWriter.DeferAck(logwriter.Ack{From: from, Message: message})
	}
}

// mayCompleteQuorum reports whether message may commit an entry.
func (h *Host) mayCompleteQuorum(message *replica.Message) bool {
	if message.Kind != replica.Kind_KIND_APPEND_RESPONSE || message.Reject {
		return false
	}
	g := h.groups[shard.ID(message.ShardId)]
	return g != nil && message.Index > g.CommitIndex()
}

func (h *Host) dispatchAcks(acks []logwriter.Ack) {
	handleInChunks(h.Partition, acks, func(ack logwriter.Ack) { h.dispatchAndRecycle(ack.From, ack.Message) })
}

func (h *Host) dispatchAndRecycle(from topology.NodeID, message *replica.Message) {
	h.dispatch(from, message)
	h.env.RecycleMessage(message)
}
