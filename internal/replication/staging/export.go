package staging

import (
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// Link returns this node's share of the bulk budget from region, for bulk traffic that is not staging.
func (s *Service) Link(region string) *bandwidth.Link { return s.budget.Link(region) }

// LoadExactState returns the state that the records of id in snapshot are exactly, or nil if there is none. The state
// of a copy has no members, and if it has stored no term, TimestampMs is only an upper bound, and
// Term is the start of its term epoch, which no entry has.
func LoadExactState(snapshot storage.Reader, id shard.ID) (*shard.State, error) {
	var spool, copied Cursor
	if err := loadMessage(snapshot, id, suffixSpool, &spool); err != nil || spool.IsInstalling {
		return nil, err
	}
	if state, err := shard.LoadState(snapshot, id); state != nil || err != nil {
		return state, err
	}
	if err := loadMessage(snapshot, id, suffixCopy, &copied); err != nil || copied.BaseIndex == 0 || !copied.isExact() {
		return nil, err
	}
	config := &shard.Config{Id: uint64(id), Name: copied.Name, Incarnation: copied.Incarnation, Settings: &shard.Settings{Origin: &shard.Origin{Index: copied.IndexOffset}}}
	if copied.IsLoading {
		config.Settings.Phase = shard.Phase_PHASE_LOADING
	}
	term := max(copied.Term, uint64(copied.TermEpoch)<<shard.TermEpochShift)
	if copied.Term == 0 {
		copied.TimestampMs = copied.UpdateTime
	}
	return &shard.State{
		Index: copied.BaseIndex, Term: term, TimestampMs: copied.TimestampMs, UserBytes: copied.SizeBytes, Config: config,
		RecordSum: copied.GetExpectedSum(), HasRecordSum: copied.ExpectedSum != nil,
	}, nil
}

// HasRecords reports whether the Service holds, writes or is deleting a copy or a spool of id.
func (s *Service) HasRecords(id shard.ID) bool { return s.transfers[id] != nil }

// ListNamedIDs returns the shards with this name of which the node has a copy or an archive, in no particular order.
func (s *Service) ListNamedIDs(name string) (ids []uint64) {
	for _, copied := range s.ListNamedCopies(name) {
		ids = append(ids, uint64(copied.ID))
	}
	for _, archive := range s.archives {
		if string(archive.Name) == name {
			ids = append(ids, archive.ShardId)
		}
	}
	return ids
}
