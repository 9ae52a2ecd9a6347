package shard

import "sunkv/internal/storage"

// FindRecordSum returns the sum that the hashes of the records of s must have, or nil if it is not established. s may be nil.
func (s *State) FindRecordSum() *uint64 {
	if !s.GetHasRecordSum() {
		return nil
	}
	return new(s.RecordSum)
}

// RequiresHashes is RequiresHashesIn for a replica that has added no hashes. s may be nil.
func (s *State) RequiresHashes() bool { return s.RequiresHashesIn(0) }

// RequiresHashesIn reports whether s is that of a replica whose records must all have hashes, if it has last added the
// missing ones in the sum epoch hashedEpoch. Only a shard that was created with data format 5 or later, and in which no
// operator has kept damaged records, has a record sum without a sum epoch. s may be nil.
func (s *State) RequiresHashesIn(hashedEpoch uint64) bool {
	return s.GetHasRecordSum() && s.Config.IsSumEpoch(hashedEpoch)
}

// IsSumEpoch is the part of State.RequiresHashesIn that depends only on the configuration.
func (c *Config) IsSumEpoch(epoch uint64) bool {
	return c.GetSettings().GetSumEpoch() == epoch && len(c.GetMembers()) > 0
}

// AssumeHashes makes RequiresHashes true for a result of LoadState that only serves to read records. s must not be stored or sent.
func (s *State) AssumeHashes() {
	if settings := s.Config.Settings; settings != nil {
		settings.SumEpoch = 0
	}
}

// IsDamagedRecord reports whether record, whose Record.Hash is hash, cannot be one that s has stored. s may be nil.
func (s *State) IsDamagedRecord(record *storage.Record, hash uint64) bool {
	return record.IsDamaged(hash, s.GetAcceptedIndex()) || record.LacksHash() && s.RequiresHashes()
}

// NewReader returns a reader of the records of shard id in snapshot, which applies IsDamagedRecord. s may be nil.
func (s *State) NewReader(snapshot storage.Reader, id ID) *storage.ShardReader {
	reader := storage.NewShardReader(snapshot, uint64(id))
	reader.AcceptedIndex, reader.RequiresHashes = s.GetAcceptedIndex(), s.RequiresHashes()
	reader.Epoch = ComputeTermEpoch(s.GetTerm())
	return reader
}

// RecordDamage sets HasReadDamage. It also falsifies the record sum, so that no copy or backup of s can match it, even one
// that holds only the records which were derived from the damaged one.
func (s *State) RecordDamage() {
	if !s.HasReadDamage {
		s.HasReadDamage, s.RecordSum = true, s.RecordSum+1
	}
}

// AwaitsSumBase reports whether a sum epoch has begun, and its SumBase is unknown. s may be nil.
func (s *Settings) AwaitsSumBase() bool { return s.GetSumEpoch() > 0 && s.SumBase == nil }

// AdoptSettings replaces the Config of s by one with settings. Every replica does so at the same log entry, so all
// restart and complete their record sums alike.
func (s *State) AdoptSettings(settings *Settings) {
	switch previous := s.Config.Settings; {
	case settings.SumEpoch > previous.GetSumEpoch():
		if s.RecordSum, s.HasRecordSum = 0, false; settings.AcceptsDamage {
			s.HasReadDamage, s.AcceptedIndex = false, s.Index
		}
	case previous.AwaitsSumBase() && settings.SumBase != nil:
		s.RecordSum, s.HasRecordSum = s.RecordSum+*settings.SumBase, true
	}
	s.Config = s.Config.CloneVT()
	s.Config.Settings = settings
}
