package shard

import (
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// CatchUpRequest asks for the state of a shard at a committed index, for a replica that the log cannot reach.
type CatchUpRequest struct {
	// Config is the leader's configuration. Its other members are the possible sources.
	Config *Config
	Leader topology.NodeID
	// MinIndex is the lowest acceptable State.Index.
	MinIndex uint64
	// IsInitialized reports that the replica has records of its own. They stay untouched and in use, and the changes
	// after BaseIndex go to the spool. Otherwise the changes go into this node's copy of the shard, which may be empty.
	IsInitialized bool
	// BaseIndex is 0 if the spool must replace all records of an initialized replica.
	BaseIndex uint64
	// DiscardsCopy discards what was copied earlier, and makes Config the only list of sources.
	DiscardsCopy bool
}

// Copier moves records into and out of replicas. The records of a shard on a node belong to its initialized replica if
// there is one, and otherwise to the Copier. Methods are called on the event loop. A returned function adds writes to
// an atomic batch of the Host, and runs on a worker.
type Copier interface {
	// CatchUp copies until the spool or the copy yields exactly one State, with an index of at least MinIndex. It then
	// calls ready, never within CatchUp, and holds those records still until PrepareInstall or CancelCatchUp. It retries
	// for as long as it takes. A repeated call replaces the request and the callback, and keeps the progress.
	CatchUp(request CatchUpRequest, ready func(*State))
	// CancelCatchUp ends a catch-up, if there is one. A spool is discarded, and a copy is retained.
	CancelCatchUp(id ID)
	// PrepareArchive precedes PrepareInstall, or a PrepareRetain that deletes, in the same batch. The replica's records,
	// which are exactly state, are then copied to an archive before they change, unless the settings exclude this region.
	// With isUncompared, checksums compare the archive with the shard.
	PrepareArchive(state *State, isUncompared bool) func(storage.Batch)
	// PrepareInstall hands the ready records to the replica, in the synced batch that stores its new State.
	PrepareInstall(id ID) func(storage.Batch)
	// FinishInstall is called once that batch is durable, and at startup if IsInstalling. It merges the spool, if any,
	// in bounded batches that a crash can repeat, and then calls done. Meanwhile the replica neither applies nor reads.
	FinishInstall(id ID, done func())
	// IsInstalling reports whether an installation was prepared and has not finished.
	IsInstalling(id ID) bool
	// PrepareRetain turns the records of a removed replica, which are exactly state, into a retained copy, in the batch
	// that deletes the replica. It is not called while IsInstalling.
	PrepareRetain(state *State) func(storage.Batch)
	// FinishRetain is called once that batch is durable.
	FinishRetain(id ID)
	// HasCopy reports whether the Copier holds, writes or is deleting any records of id. If so, the Host does not start
	// an empty replica from a first configuration, and lets it catch up instead.
	HasCopy(id ID) bool
}
