package checksum

import (
	"time"

	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
)

// A state machine panics because of a lost record or of a bug. A bug affects all replicas alike, so a panic alone must not
// quarantine one. A scan tells the two apart, and a check finds a replica that alone has skipped the write.

// panicScanInterval bounds the scans and the log lines that a client can cause by repeating such a command.
const panicScanInterval = time.Minute

// scanAfterPanic follows a panic of the state machine of the local replica of id.
func (s *Service) scanAfterPanic(id shard.ID, err error) {
	if _, isRecent := s.panics[id]; isRecent {
		s.panics[id] = err
		return
	}
	status, exists := s.config.Host.Status(id)
	if !exists {
		return
	}
	name := string(status.Config.Name)
	s.config.Logger.Error("a command has panicked and was undone, so the records of its shard are checked", "shard", name, "error", err)
	s.panics[id] = nil
	s.config.Copier.VerifyRecords(id, staging.UrgentScanRate)
	s.runAfter(confirmationDelay, func() { s.schedule.repairs.add(name) })
	s.runAfter(panicScanInterval, func() {
		laterErr := s.panics[id]
		if delete(s.panics, id); laterErr != nil {
			s.scanAfterPanic(id, laterErr)
		}
	})
}
