package command_test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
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

func TestRepeatWithScriptExistsMatchesAcrossAnUpgrade(t *testing.T) {
	// A node can still queue the literal of version 5 while the leader logs version 6.
	type attempt struct{ nodeVersion, entryVersion version.Number }
	applyBlock := func(shard *kvtest.Shard, sent attempt, digest string) string {
		var block command.Transaction
		once, reply := bytes.Fields([]byte("ONCE k token")), []byte("*1\r\n:0\r\n")
		err := block.AddCommand(command.FindSpec(once[0]), once)
		if sent.nodeVersion >= 6 {
			err = errors.Join(err, block.AddScriptExistsReply(reply, [][]byte{[]byte(digest)}))
		} else {
			err = errors.Join(err, block.AddReply(reply))
		}
		payload := block.Finish(resp.RESP2).Payload
		if minVersion := (command.Machine{}).FindMinVersion(payload); err != nil || (minVersion == 6) != (sent.nodeVersion == 6) {
			t.Fatalf("the block of version %d has the error %v and needs version %d", sent.nodeVersion, err, minVersion)
		}
		return string(shard.Apply(versionedMachine{entryVersion: sent.entryVersion}, 1, payload))
	}
	attempts := []attempt{{5, 5}, {5, 6}, {6, 6}}
	for _, first := range attempts {
		for _, repeat := range attempts {
			if repeat.entryVersion < first.entryVersion {
				continue
			}
			shard := kvtest.NewShard()
			if expected, reply := applyBlock(shard, first, "a"), applyBlock(shard, repeat, "a"); reply != expected {
				t.Errorf("the repeat %v of %v got %q, expected %q", repeat, first, reply, expected)
			}
			if reply := applyBlock(shard, repeat, "b"); first.nodeVersion == 6 && repeat.nodeVersion == 6 && !strings.HasPrefix(reply, "-EXECABORT") {
				t.Errorf("a block with another digest got %q, expected EXECABORT", reply)
			}
		}
	}
}
