package command_test

import (
	"fmt"
	"hash/crc32"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

// versionedMachine applies entries that were logged with entryVersion.
type versionedMachine struct {
	command.Machine
	entryVersion version.Number
}

type versionedTxn struct {
	*kvtest.Shard
	entryVersion version.Number
}

func (t versionedTxn) Version() version.Number { return t.entryVersion }

func (m versionedMachine) Apply(txn kv.Txn, payload []byte) []byte {
	return m.Machine.Apply(versionedTxn{txn.(*kvtest.Shard), m.entryVersion}, payload)
}

// recordedEntry is a write with a checksum of its reply and of the shard after it.
type recordedEntry struct {
	StartsShard bool
	TimestampMs int64
	Payload     []byte
	Checksum    uint32
}

// applyRecordedEntry returns the value of entry.Checksum.
func applyRecordedEntry(shard *kvtest.Shard, machine kv.StateMachine, entry recordedEntry) uint32 {
	hash := crc32.NewIEEE()
	fmt.Fprintf(hash, "%d %d\n", shard.Apply(machine, entry.TimestampMs, entry.Payload), shard.MaintenanceDue())
	shard.Scan(nil, nil, false, func(key, value []byte) bool {
		fmt.Fprintf(hash, "%s %s\n", key, value)
		return true
	})
	return hash.Sum32()
}

// Each release up to version 5 has recorded its file, with the commands that all of them have. A failure means that a change lacks its gate.
func TestEntriesOfEachVersionKeepTheirEffects(t *testing.T) {
	for recorded := version.Number(2); recorded <= version.Initial; recorded++ {
		entries := recordedlog.LoadEntries[recordedEntry](t, fmt.Sprintf("testdata/log_%d.gob.gz", recorded))
		var shard *kvtest.Shard
		var machine versionedMachine
		if recorded >= version.Initial {
			machine.entryVersion = recorded
		}
		for index, entry := range entries {
			if entry.StartsShard {
				shard = kvtest.NewShard()
			}
			if applyRecordedEntry(shard, machine, entry) != entry.Checksum {
				t.Errorf("entry %d of version %d, %.100q, has another reply or effect than was recorded", index, recorded, entry.Payload)
				break
			}
		}
	}
}
