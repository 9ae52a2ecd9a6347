package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"sunkv/internal/kv"
	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/version"
)

// entry is a decoded log entry. It is never modified once it is in the log.
type entry struct {
	index, term uint64
	// logged is the encoded form, or nil for a notice.
	logged     *raftpb.Entry
	command    Command
	visibility lease.Visibility
	// change and members are set for a membership entry.
	change  *raftpb.ConfChangeV2
	members *shard.Config
	// write and keyHashes save the allocations of command.Write and of a single key.
	write     shard.Write
	keyHashes [1]uint64
}

// The field numbers of Command.write and of Write.payload.
const writeField, payloadField = 2, 7

// decodeCommand equals Command.UnmarshalVT, except that the payload shares the memory of data.
func (e *entry) decodeCommand(data []byte) error {
	e.write.KeyHashes = e.keyHashes[:0]
	return unmarshalExcept(data, &e.command, writeField, func(write []byte) error {
		e.command.Write = &e.write
		return unmarshalExcept(write, &e.write, payloadField, func(payload []byte) error {
			e.write.Payload = payload
			return nil
		})
	})
}

func decodeEntry(raftEntry *raftpb.Entry) (*entry, error) {
	decoded := &entry{index: raftEntry.GetIndex(), term: raftEntry.GetTerm(), logged: raftEntry}
	if raftEntry.GetType() != raftpb.EntryConfChangeV2 {
		return decoded, decoded.decodeCommand(raftEntry.Data)
	}
	decoded.change, decoded.members = &raftpb.ConfChangeV2{}, &shard.Config{}
	if err := proto.Unmarshal(raftEntry.Data, decoded.change); err != nil {
		return nil, err
	}
	err := decoded.members.UnmarshalVT(decoded.change.Context)
	decoded.command.Settings, decoded.command.Version = decoded.members.Settings, decoded.members.EntryVersion
	return decoded, err
}

// overlaps reports whether the entry can change what a read of keys returns.
func (e *entry) overlaps(keys kv.Keys) bool {
	if e.command.Version > version.Max {
		return true
	}
	write := e.command.Write
	if write == nil {
		return e.command.Settings.GetPhase() == shard.Phase_PHASE_DROPPED || e.command.Settings.GetSuccessorId() != 0
	}
	if write.AllKeys || keys.All {
		return true
	}
	for _, hash := range write.KeyHashes {
		if slices.Contains(keys.Hashes, hash) {
			return true
		}
	}
	return false
}

// mayWake is overlaps for a blocked read, whose keys can have Hashes beside All.
func (e *entry) mayWake(keys kv.Keys) bool {
	if !keys.All || len(keys.Hashes) == 0 {
		return e.overlaps(keys)
	}
	return e.overlaps(kv.Keys{}) || slices.ContainsFunc(e.command.Write.GetKeyHashes(), func(hash uint64) bool {
		_, found := slices.BinarySearch(keys.Hashes, hash)
		return found
	})
}

func decodeEntries(decoded []*entry, entries []*raftpb.Entry) ([]*entry, error) {
	for _, raftEntry := range entries {
		next, err := decodeEntry(raftEntry)
		if err != nil {
			return nil, fmt.Errorf("entry %d is corrupt: %w", raftEntry.GetIndex(), err)
		}
		decoded = append(decoded, next)
	}
	return decoded, nil
}

func (r *Replica) appendUnapplied(entries []*raftpb.Entry) (err error) {
	oldCount := len(r.unapplied)
	if len(r.env.received) > 0 {
		// Raft appends a suffix of the entries that it is given.
		r.unapplied = append(r.unapplied, r.env.received[len(r.env.received)-len(entries):]...)
	} else if r.unapplied, err = decodeEntries(r.unapplied, entries); err != nil {
		return fmt.Errorf("log of shard %x: %w", r.shardID, err)
	}
	for _, added := range r.unapplied[oldCount:] {
		r.adoptEntry(added)
		if !added.mayBeBatched() {
			r.io.unbatchedIndex = added.index
		}
		if added.command.AmplifiedBytes > 0 {
			r.reserveDiskSpace(added)
		}
	}
	return nil
}

// adoptEntry completes an entry or a notice that has just been appended, before readers see it.
func (r *Replica) adoptEntry(added *entry) {
	r.leases.needsEvaluation = r.leases.needsEvaluation || added.members != nil
	if command := &added.command; command.VisibleAtNs != 0 {
		r.hasHadVisibilityTime = true
		added.visibility = lease.NewVisibility(command.VisibleAtNs, time.Duration(command.VisibilityDelayUs)*time.Microsecond, r.env.Now)
	}
}

// findUnapplied returns the unapplied entry at index, or nil.
func (c *core) findUnapplied(index uint64) *entry {
	if index <= c.state.Index || index > c.lastIndex {
		return nil
	}
	return c.unapplied[index-c.state.Index-1]
}

func (c *core) hasUnappliedEntry(index, term uint64) bool {
	entry := c.findUnapplied(index)
	return entry != nil && entry.term == term
}
