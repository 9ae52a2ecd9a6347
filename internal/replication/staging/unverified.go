package staging

import (
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// A copy repeats a wrong apply of its sources, and any damage that predates their record sum.
// So a replica is unverified from each installation until MarkVerified.

// IsUnverified reports whether the local replica of id has installed a copy that MarkVerified has not covered.
func (s *Service) IsUnverified(id shard.ID) bool {
	_, isUnverified := s.unverifiedIndexes[id]
	return isUnverified
}

// MarkVerified records that the local replica of id has had the record sum of all voters at index. It has no
// effect after a later installation, or during a transfer, whose installation the deletion of the mark could follow.
func (s *Service) MarkVerified(id shard.ID, index uint64) {
	if !s.IsUnverified(id) || s.unverifiedIndexes[id] > index || s.transfers[id] != nil {
		return
	}
	delete(s.unverifiedIndexes, id)
	s.submitJob(s.ensureTransfer(id), eventloop.QueueBulk, func() error {
		return writeBatch(s.config.Engine, func(batch storage.Batch) error {
			batch.Delete(encodeProgressKey(id, suffixUnverified))
			return nil
		})
	}, func() {})
}
