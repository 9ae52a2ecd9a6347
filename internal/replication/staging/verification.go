package staging

import (
	"encoding/binary"
	"fmt"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// A copy repeats any damage of its sources. So a replica is unverified from each installation until MarkVerified.

// IsUnverified reports whether the local replica of id has installed a copy that MarkVerified has not covered.
func (s *Service) IsUnverified(id shard.ID) bool {
	_, isUnverified := s.unverifiedIndexes[id]
	return isUnverified
}

// MarkVerified records that the local replica of id has equaled independent ones, in ranges from firstIndex on. It has no
// effect after a later installation, or during a transfer, whose installation the deletion of the mark could follow.
func (s *Service) MarkVerified(id shard.ID, firstIndex uint64) {
	if !s.IsUnverified(id) || s.unverifiedIndexes[id] > firstIndex || s.transfers[id] != nil {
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

// FindCopyQuarantineVersion returns the shard.Settings.QuarantineVersion of the local copy of id, or 0 if there is none.
// A check that has raised that version since may have rejected the copy's source.
func (s *Service) FindCopyQuarantineVersion(id shard.ID) uint64 {
	if t := s.transfers[id]; t != nil {
		return t.copy.cursor.GetQuarantineVersion()
	}
	return 0
}

// SupersedeCopy reports whether the copy of id precedes quarantineVersion, at which a quarantine has ended, or is being
// deleted. Such a copy is deleted once it is not requested, and the redundancy check passes. A restart forgets the call.
func (s *Service) SupersedeCopy(id shard.ID, quarantineVersion uint64) bool {
	t := s.transfers[id]
	if t == nil {
		return false
	}
	t.repairedVersion = max(t.repairedVersion, quarantineVersion)
	return t.isSuperseded() || t.copy.needsDeletion
}

func (t *transfer) isSuperseded() bool {
	return t.copy.cursor != nil && t.copy.cursor.QuarantineVersion < t.repairedVersion
}

func putUnverifiedIndex(batch storage.Batch, id shard.ID, index uint64) {
	batch.Put(encodeProgressKey(id, suffixUnverified), binary.BigEndian.AppendUint64(nil, index))
}

func (s *Service) restoreUnverifiedIndex(id shard.ID, value []byte) error {
	if len(value) != 8 {
		return fmt.Errorf("index has %d bytes, expected 8", len(value))
	}
	s.unverifiedIndexes[id] = binary.BigEndian.Uint64(value)
	return nil
}
