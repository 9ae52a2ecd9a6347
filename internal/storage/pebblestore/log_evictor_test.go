package pebblestore

import (
	"slices"
	"testing"

	"sunkv/internal/storage/wal"
)

func TestOnlySealedSegmentsWithoutEntriesAreEvicted(t *testing.T) {
	index, evictor := &entryIndex{shards: map[uint64]shardEntries{}}, &logEvictor{nextSegment: 1}
	for shardID, segments := range map[uint64][]wal.Position{7: {1, 4}, 8: {2, 2}} {
		for _, segment := range segments {
			extent := wal.NewExtent(segment*wal.FirstPosition, nil)
			index.shards[shardID] = shardEntries{extents: append(index.shards[shardID].extents, extent)}
		}
	}
	evictor.noteSegment(6)
	for _, expected := range [][]uint32{{3, 5}, {1, 4}, nil} {
		if unused := evictor.takeUnusedSegments(index); !slices.Equal(unused, expected) {
			t.Errorf("evicted segments %v, expected %v", unused, expected)
		}
		delete(index.shards, 7)
	}
}
