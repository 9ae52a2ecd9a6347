package staging

import (
	"encoding/binary"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// A node remembers damage only until it restarts. That is safe, because each copy and each export is verified itself.
// The mark makes the next attempt use another source.

// MarkDamaged records that the local replica or copy, which has state, does not match its record sum or a stored hash.
func (s *Service) MarkDamaged(state *shard.State) {
	id := state.Config.ShardID()
	if s.IsDamaged(id) {
		return
	}
	s.config.Logger.Error("the records of a shard do not match their hashes", "shard", string(state.Config.Name), "index", state.Index)
	s.damagedEpochs[id] = state.Config.GetSettings().GetSumEpoch()
	s.notifyDamageChange(id)
}

func (s *Service) clearDamageMark(id shard.ID) {
	if s.IsDamaged(id) {
		delete(s.damagedEpochs, id)
		s.notifyDamageChange(id)
	}
}

func (s *Service) notifyDamageChange(id shard.ID) {
	if s.onDamageChange != nil {
		s.config.Loop.Defer(func() { s.onDamageChange(id) })
	}
}

// IsDamaged reports whether MarkDamaged applies to the present records of id. A new sum epoch accepts them as they are.
func (s *Service) IsDamaged(id shard.ID) bool {
	epoch, isMarked := s.damagedEpochs[id]
	if !isMarked {
		return false
	}
	status, _ := s.host.Status(id)
	if status.Config.GetSettings().GetSumEpoch() > epoch {
		delete(s.damagedEpochs, id)
		return false
	}
	return true
}

// OnDamageChange sets a callback that runs, deferred, when IsDamaged changes other than by a new sum epoch.
func (s *Service) OnDamageChange(callback func(shard.ID)) { s.onDamageChange = callback }

// clearDamage ends the mark and the effect of running scans, because all records of id are replaced or deleted.
func (s *Service) clearDamage(id shard.ID) {
	s.clearDamageMark(id)
	for _, scan := range s.scanner.running {
		scan.isObsolete = scan.isObsolete || scan.progress.id == id
	}
}

// VerifyRecords starts to compare the replica or the copy of id with its record sum, unless that is under way or has failed.
func (s *Service) VerifyRecords(id shard.ID, bytesPerSecond uint64) {
	if !s.IsDamaged(id) && !s.scanner.isScanning(id, bytesPerSecond) {
		s.StartScan(id, bytesPerSecond, func(progress Scan) bool { return progress.State.GetHasRecordSum() })
	}
}

// reportMismatch makes every member of config verify its records, because any of them may have been a source.
func (s *Service) reportMismatch(config *shard.Config) {
	for _, member := range config.Members {
		if member.Node() != s.config.Topology.Self().ID {
			s.config.Network.Send(member.Node(), peer.ClassReplication, kindMismatch, binary.BigEndian.AppendUint64(nil, config.Id))
		}
	}
}

func (s *Service) receiveMismatch(message peer.Message) {
	if len(message.Payload) == 8 {
		s.VerifyRecords(shard.ID(binary.BigEndian.Uint64(message.Payload)), UrgentScanRate)
	}
}
