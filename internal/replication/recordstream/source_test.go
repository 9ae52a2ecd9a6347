package recordstream

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

// Each scan has its own range, index and page size, so the Source must also discard and rebuild its list of changes.
func TestReplicaSourceMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keyGenerator := rapid.StringMatching("[a-h]")
		engine, state, model := memstore.New(), &shard.State{Config: &shard.Config{Id: 1}, UserBytes: 1 << 30}, make(map[string]storage.Record)
		for _, key := range rapid.SliceOfN(keyGenerator, 1, 30).Draw(t, "written keys") {
			batch := engine.NewIndexedBatch()
			writer := state.BeginWrites(batch)
			state.Index++
			writer.SetIndex(state.Index)
			if model[key].Value != nil && rapid.Bool().Draw(t, "is deletion") {
				writer.Delete([]byte(key))
				model[key] = storage.Record{Index: state.Index, IsTombstone: true}
			} else {
				model[key] = storage.Record{Index: state.Index, Value: []byte{byte(state.Index)}}
				writer.Put([]byte(key), model[key].Value)
			}
			if err := errors.Join(state.FinishWrites(batch, writer), batch.Commit(false)); err != nil {
				t.Fatal(err)
			}
		}
		source := NewReplicaSource(engine, state, 0, rapid.SampledFrom([]int{0, 1 << 20}).Draw(t, "maxMemoryBytes"))
		indexGenerator := rapid.SampledFrom([]uint64{0, state.Index / 3, state.Index / 2, state.Index})
		for range 10 {
			start, end := keyGenerator.Draw(t, "start"), rapid.StringMatching("[a-h]?").Draw(t, "end")
			sinceIndex, pageSize := indexGenerator.Draw(t, "sinceIndex"), rapid.IntRange(1, 4).Draw(t, "pageSize")
			var expected, actual []string
			for _, key := range slices.Sorted(maps.Keys(model)) {
				if key >= start && (end == "" || key < end) && model[key].Index > sinceIndex {
					expected = append(expected, fmt.Sprintf("%q %d %t %x", key, model[key].Index, model[key].IsTombstone, model[key].Value))
				}
			}
			for keys := (KeyRange{Start: []byte(start), End: []byte(end)}); keys.Start != nil; {
				var err error
				if keys.Start, err = source.Scan(keys, sinceIndex, func(key []byte, record storage.Record) bool {
					actual = append(actual, fmt.Sprintf("%q %d %t %x", key, record.Index, record.IsTombstone, record.Value))
					return len(actual)%pageSize != 0
				}); err != nil {
					t.Fatal(err)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("records = %q, expected %q", actual, expected)
			}
		}
	})
}

func TestScanRefusesChangesWhoseTombstonesMayBeMissing(t *testing.T) {
	replica := NewReplicaSource(memstore.New(), &shard.State{Config: &shard.Config{Id: 1}, Index: 9}, 5, 0)
	live := NewLiveSource(func([]byte, storage.RecordVisitor) error { return nil })
	for _, test := range []struct {
		source     *Source
		sinceIndex uint64
		expected   error
	}{{replica, 0, nil}, {replica, 4, ErrMissingTombstones}, {replica, 5, nil}, {live, 0, nil}, {live, 9, ErrMissingTombstones}} {
		if _, err := test.source.Scan(KeyRange{}, test.sinceIndex, nil); !errors.Is(err, test.expected) {
			t.Errorf("error with sinceIndex %d = %v, expected %v", test.sinceIndex, err, test.expected)
		}
	}
}
