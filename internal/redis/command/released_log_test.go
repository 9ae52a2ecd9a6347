package command_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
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

func loadRecordedLog(path string) (entries []recordedEntry, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = gob.NewDecoder(reader).Decode(&entries)
	}
	return entries, err
}

// A failure means that a change lacks its gate. Record a file again only while its version is unreleased.
func TestEntriesOfEachVersionKeepTheirEffects(t *testing.T) {
	for recorded := version.Number(2); recorded <= version.Max; recorded++ {
		entries, err := loadRecordedLog(fmt.Sprintf("testdata/log_%d.gob.gz", recorded))
		if len(entries) == 0 {
			t.Fatalf("version %d has no entries: %v", recorded, err)
		}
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
