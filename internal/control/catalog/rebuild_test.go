package catalog

import (
	"testing"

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
