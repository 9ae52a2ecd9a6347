package staging

import (
	"bytes"
	"cmp"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A node that a restriction excludes sends each archive to the shard's leader, and deletes its own once that one is durable.
// The records keep their stored bytes, so they need not match any sum.

const (
	// A chunk's timeout is archiveChunkTimeout, plus its transmission at minArchiveRate bytes per second.
	archiveChunkTimeout = 10 * time.Second
	minArchiveRate      = 32 << 10
	// archiveRetryDelay follows a failure or a refusal, and archiveCreditDelay a reply without credit.
	archiveRetryDelay  = 3 * time.Second
	archiveCreditDelay = 50 * time.Millisecond
	// A move counts as blocked after maxArchiveFailureCount failures in a row, which take longer than a failover.
	maxArchiveFailureCount = 4
)

// LeaderResolver calls done with the leader of the shard of archive, or with 0.
type LeaderResolver func(archive *Archive, done func(leader topology.NodeID))

// archiveMove is the state of the sender of one archive.
type archiveMove struct {
	archive *Archive
	target  topology.NodeID
	// isActive is set from the search for a target until the end of that attempt.
	isActive     bool
	failureCount int
}

// SetLeaderResolver sets the function that selects the target of MoveArchive.
func (s *Service) SetLeaderResolver(resolveLeader LeaderResolver) { s.resolveLeader = resolveLeader }

// IsArchiveMovable reports whether MoveArchive can be expected to succeed without an operator.
func (s *Service) IsArchiveMovable(archiveID uint64) bool {
	move := s.archiveMoves[archiveID]
	return s.resolveLeader != nil && (move == nil || move.failureCount < maxArchiveFailureCount)
}

// MoveArchive starts an attempt to move archive to another node, unless one is running. Repeat it until the archive is gone.
func (s *Service) MoveArchive(archive *Archive) {
	if archive.isIncoming() {
		s.DeleteArchive(archive.Id) // Its sender still has it.
		return
	}
	move := cmp.Or(s.archiveMoves[archive.Id], &archiveMove{archive: archive})
	if move.isActive || !archive.IsComplete || s.isDeletingArchive(archive) || s.resolveLeader == nil {
		return
	}
	s.archiveMoves[archive.Id], move.isActive = move, true
	if move.target != 0 {
		s.sendArchiveChunk(move, &ArchiveChunkReply{})
		return
	}
	s.resolveLeader(archive, func(leader topology.NodeID) {
		if move.target = leader; leader == 0 {
			s.endArchiveAttempt(move, true)
		} else {
			s.sendArchiveChunk(move, &ArchiveChunkReply{})
		}
	})
}

// sendArchiveChunk answers previous. The first chunk of an attempt has no credit, so a target that refuses gets no record.
func (s *Service) sendArchiveChunk(move *archiveMove, previous *ArchiveChunkReply) {
	chunk, isPresent := &ArchiveChunk{Archive: move.archive, StartKey: previous.NextKey, NextKey: previous.NextKey}, false
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		isPresent, err = chunk.readRecords(snapshot, int(previous.CreditBytes))
		return err
	}, func() {
		if !isPresent {
			return
		}
		payload := peer.Marshal(chunk)
		timeout := archiveChunkTimeout + convertSeconds(float64(len(payload))/minArchiveRate)
		s.archiveMethod.Call(move.target, peer.ClassBulk, payload, timeout, func(encoded []byte, err error) {
			reply := &ArchiveChunkReply{}
			if err != nil || reply.UnmarshalVT(encoded) != nil {
				reply = &ArchiveChunkReply{}
			}
			s.receiveArchiveReply(move, reply)
		})
	})
}

// readRecords adds about maxBytes of records from c.StartKey. isPresent is false if the archive has been deleted.
func (c *ArchiveChunk) readRecords(snapshot storage.Reader, maxBytes int) (isPresent bool, err error) {
	id := shard.ID(c.Archive.ShardId)
	if state, err := LoadArchiveState(snapshot, id, c.Archive.Id); state == nil || maxBytes == 0 {
		return state != nil, err
	}
	c.IsLast, c.NextKey = true, nil
	return true, ScanArchive(snapshot, id, c.Archive.Id, c.StartKey, func(key []byte, record storage.Record) bool {
		if maxBytes <= 0 {
			c.IsLast, c.NextKey = false, bytes.Clone(key)
			return false
		}
		added := &ArchiveRecord{Key: bytes.Clone(key), Encoded: record.Append(nil)}
		c.Records, maxBytes = append(c.Records, added), maxBytes-added.SizeVT()
		return true
	})
}

func (s *Service) receiveArchiveReply(move *archiveMove, reply *ArchiveChunkReply) {
	if s.archiveMoves[move.archive.Id] != move {
		return // The archive has been deleted meanwhile.
	}
	switch reply.Status {
	case ArchiveChunkReply_STATUS_COMPLETE:
		s.config.Logger.Info("moved an archive to an allowed region", "shard", string(move.archive.Name), "archive", formatArchiveID(move.archive.Id))
		s.DeleteArchive(move.archive.Id)
	case ArchiveChunkReply_STATUS_ACCEPTED:
		if move.failureCount = 0; reply.CreditBytes > 0 {
			s.sendArchiveChunk(move, reply)
		} else {
			s.config.Loop.NewTimer(func() { s.sendArchiveChunk(move, reply) }).Reset(archiveCreditDelay)
		}
	case ArchiveChunkReply_STATUS_NOT_ALLOWED:
		// The shard itself is still moving.
		move.target, move.failureCount = 0, 0
		s.endArchiveAttempt(move, false)
	default:
		s.endArchiveAttempt(move, true)
	}
}

// endArchiveAttempt keeps the target after a first failure, because only the reply to its last chunk may have been lost.
func (s *Service) endArchiveAttempt(move *archiveMove, hasFailed bool) {
	if hasFailed {
		if move.failureCount++; move.failureCount > 1 {
			move.target = 0
		}
	}
	s.config.Loop.NewTimer(func() { move.isActive = false }).Reset(archiveRetryDelay)
}
