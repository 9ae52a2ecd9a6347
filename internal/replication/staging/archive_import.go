package staging

import (
	"bytes"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	maxArchiveCreditBytes = 1 << 20
	// incomingArchiveTimeout is how long an incomplete archive waits for its sender's next chunk before it is deleted.
	incomingArchiveTimeout = 3 * time.Minute
)

// isIncoming reports whether another node is sending a, and still has all of it.
func (a *Archive) isIncoming() bool { return a.IsMoved && !a.IsComplete }

func (s *Service) serveArchiveChunk(message peer.Message, reply func([]byte)) {
	chunk := &ArchiveChunk{}
	if chunk.UnmarshalVT(message.Payload) != nil || chunk.Archive.GetId() == 0 {
		return
	}
	if status := s.admitArchive(chunk.Archive); status != ArchiveChunkReply_STATUS_ACCEPTED {
		reply(peer.Marshal(&ArchiveChunkReply{Status: status}))
		return
	}
	sender, _ := s.config.Topology.Node(message.From)
	link, stored := s.budget.Link(sender.Region), s.ensureIncomingArchive(chunk.Archive)
	link.Charge(len(message.Payload))
	sendProgress := func(archive *Archive) {
		result := &ArchiveChunkReply{Status: ArchiveChunkReply_STATUS_COMPLETE}
		if !archive.IsComplete {
			creditBytes, _ := link.Poll(maxArchiveCreditBytes, bandwidth.UrgencyBackground)
			result = &ArchiveChunkReply{Status: ArchiveChunkReply_STATUS_ACCEPTED, NextKey: archive.NextKey, CreditBytes: uint32(creditBytes)}
		}
		reply(peer.Marshal(result))
	}
	id := shard.ID(stored.ShardId)
	if t := s.transfers[id]; t != nil && (t.isBusy || t.isRetaining) || len(chunk.Records) == 0 && !chunk.IsLast || !bytes.Equal(chunk.StartKey, stored.NextKey) {
		sendProgress(stored)
		return
	}
	next := stored.CloneVT()
	s.chargeRecords(uint64(len(message.Payload)))
	s.submitJob(s.ensureTransfer(id), eventloop.QueueBulk, func() error {
		return commitBatch(s.config.Engine, chunk.IsLast, func(batch storage.Batch) error {
			next.importChunk(batch, chunk)
			return nil
		})
	}, func() {
		s.setArchive(next)
		if s.isDeletingArchive(next) {
			reply(peer.Marshal(&ArchiveChunkReply{Status: ArchiveChunkReply_STATUS_FAILED}))
		} else {
			sendProgress(next)
		}
	})
}

// admitArchive requires a replica of the shard, because the notice of a drop or a restriction stays pending until that is gone.
// It refuses an archive that this node is itself sending or deleting, so that two nodes never both rely on the other.
func (s *Service) admitArchive(offered *Archive) ArchiveChunkReply_Status {
	status, hasReplica := s.host.Status(shard.ID(offered.ShardId))
	stored, move := s.archives[offered.Id], s.archiveMoves[offered.Id]
	switch {
	case hasReplica && !status.Config.AllowsRegion(s.config.Topology.Self().Region):
		return ArchiveChunkReply_STATUS_NOT_ALLOWED
	case !hasReplica, move != nil && move.isActive, s.isDeletingArchive(offered):
		return ArchiveChunkReply_STATUS_FAILED
	case stored.GetIsComplete():
		return ArchiveChunkReply_STATUS_COMPLETE
	case int64(subtractSaturating(offered.SizeBytes, stored.GetSizeBytes())) > s.config.DiskSpace.ComputeHeadroom(diskspace.OptionalCopyFactor):
		return ArchiveChunkReply_STATUS_FAILED
	}
	return ArchiveChunkReply_STATUS_ACCEPTED
}

// ensureIncomingArchive returns the local part of offered, and restarts its incomingArchiveTimeout.
func (s *Service) ensureIncomingArchive(offered *Archive) *Archive {
	if s.archives[offered.Id] == nil {
		archive := offered.CloneVT()
		archive.IsMoved, archive.IsComplete, archive.SizeBytes = true, false, 0
		s.setArchive(archive)
	}
	s.archiveChunkTimes[offered.Id] = s.config.Loop.Now()
	return s.archives[offered.Id]
}

func (a *Archive) importChunk(batch storage.Batch, chunk *ArchiveChunk) {
	prefix, _ := a.encodeRecordBounds()
	engineKey := storage.AppendShardKey(nil, storage.PrefixArchive, a.ShardId, prefix)
	prefixLength := len(engineKey)
	for _, record := range chunk.Records {
		engineKey = append(engineKey[:prefixLength], record.Key...)
		batch.Put(engineKey, record.Encoded)
		a.SizeBytes += uint64(len(record.Key) + len(record.Encoded))
	}
	if a.NextKey, a.IsComplete = chunk.NextKey, chunk.IsLast; a.IsComplete {
		a.SizeBytes = chunk.Archive.SizeBytes
	}
	batch.Put(encodeArchiveKey(a.Id), peer.Marshal(a))
}

// deleteAbandonedArchives deletes the incoming archives whose senders have stopped.
func (s *Service) deleteAbandonedArchives() {
	for _, archive := range s.ListArchives() {
		if archive.isIncoming() && s.config.Loop.Now().Sub(max(s.archiveChunkTimes[archive.Id], s.startTime)) >= incomingArchiveTimeout {
			s.DeleteArchive(archive.Id)
		}
	}
}
