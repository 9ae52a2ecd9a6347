package rollback

import (
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// Store persists the Detector's records. It must be the store of the Raft log, whose batches also carry such records:
// see PrepareSync. After the start of a boot, only ArchivedBoot records are read.
type Store interface {
	storage.Reader
	// CommitSynced makes the records of write durable, atomically and after all earlier batches of the Raft log.
	CommitSynced(write func(shard.RecordWriter)) error
}

// EngineStore is the Store of a Raft log that is kept in an Engine.
type EngineStore struct{ storage.Engine }

// CommitSynced implements Store.
func (s EngineStore) CommitSynced(write func(shard.RecordWriter)) error {
	batch := s.NewBatch()
	write(batch)
	return batch.Commit(true)
}
