package catalog

import (
	"testing"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

func TestMergeEvidenceOrdersCopyAndTombstoneByIncarnation(t *testing.T) {
	tombstone := &Record{Version: 2, Placeholder: encodePlaceholder(&shard.Config{Id: 1, Name: []byte("s"), Incarnation: recordShardStep + 1})}
	for name, test := range map[string]struct {
		record      *Record
		incarnation uint64
		isRecorded  bool
	}{
		"older than the dropped shard":    {tombstone, 1, false},
		"newer than the dropped shard":    {tombstone, recordShardStep + 3, true},
		"no incarnation, dropped name":    {tombstone, 0, false},
		"no incarnation, name never used": {&Record{}, 0, true},
	} {
		next, _, err := MergeEvidence(test.record, &shard.Config{Id: 3, Name: []byte("s"), Incarnation: test.incarnation})
		if err != nil || (next != nil) != test.isRecorded {
			t.Errorf("%s: next record = %v with the error %v, expected a record: %t", name, next, err, test.isRecorded)
		}
	}
}

func TestDropOfFormat3ErasesOnlyItsOwnRecord(t *testing.T) {
	live := &Record{Version: 1, Value: peer.Marshal(&shard.Config{Id: 1, Name: []byte("s"), Incarnation: 1})}
	for name, test := range map[string]struct {
		droppedID       uint64
		dropTimestampMs int64
		isErased        bool
	}{
		"format 3, other shard": {3, 0, false},
		"format 3, same shard":  {1, 0, true},
		"format 4, other shard": {3, 1000, true},
	} {
		settings := &shard.Settings{Phase: shard.Phase_PHASE_DROPPED, DropTimestampMs: test.dropTimestampMs}
		next, _, err := MergeEvidence(live, &shard.Config{Id: test.droppedID, Name: []byte("s"), Incarnation: 2, Settings: settings})
		if err != nil || (next != nil) != test.isErased {
			t.Errorf("%s: next record = %v with the error %v, expected a tombstone: %t", name, next, err, test.isErased)
		}
	}
}
