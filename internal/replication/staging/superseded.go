package staging

import "sunkv/internal/shard"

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
