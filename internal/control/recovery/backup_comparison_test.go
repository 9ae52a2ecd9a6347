package recovery

import (
	"testing"

	"sunkv/internal/control/inventory"
	"sunkv/internal/shard"
)

func TestSavedStateIsOrderedByHistoryAndOtherwiseByTime(t *testing.T) {
	const epoch = 1 << shard.TermEpochShift
	saved, replica := SavedState{ShardID: 1, Index: 10, Term: epoch + 2, TimestampMs: 1000}, &shard.Config{}
	for name, test := range map[string]struct {
		source   *inventory.ReplicaInfo
		expected bool
	}{
		"earlier copy":           {&inventory.ReplicaInfo{ShardId: 1, Index: 9, Term: epoch + 2, TimestampMs: 1000}, true},
		"equal copy":             {&inventory.ReplicaInfo{ShardId: 1, Index: 10, Term: epoch + 2, TimestampMs: 1000}, false},
		"unapplied log":          {&inventory.ReplicaInfo{ShardId: 1, Index: 11, Term: epoch + 2, TimestampMs: 900, Config: replica}, false},
		"log of a former leader": {&inventory.ReplicaInfo{ShardId: 1, Index: 11, Term: epoch + 1, TimestampMs: 900, Config: replica}, true},
		"equal archive":          {&inventory.ReplicaInfo{ShardId: 1, Index: 10, ArchiveId: 1, TimestampMs: 1000}, false},
		"earlier archive":        {&inventory.ReplicaInfo{ShardId: 1, Index: 9, ArchiveId: 1, TimestampMs: 900}, true},
		"accepted loss":          {&inventory.ReplicaInfo{ShardId: 1, Index: 9, Term: 2*epoch + 1, TimestampMs: 900}, true},
		"write after a loss":     {&inventory.ReplicaInfo{ShardId: 1, Index: 9, Term: 2*epoch + 1, TimestampMs: 1100}, false},
		"earlier shard":          {&inventory.ReplicaInfo{ShardId: 3, Index: 20, Term: 1, TimestampMs: 900}, true},
		"later shard":            {&inventory.ReplicaInfo{ShardId: 3, Index: 5, Term: 1, TimestampMs: 1100}, false},
		"shard without a write":  {&inventory.ReplicaInfo{ShardId: 3, Index: 5, Term: 1}, false},
	} {
		if actual := saved.isLaterThan(test.source); actual != test.expected {
			t.Errorf("%s: isLaterThan = %t, expected %t", name, actual, test.expected)
		}
	}
}
