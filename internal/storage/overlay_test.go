package storage_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

func TestOverlayReadsLikeAnIndexedBatch(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange('a', 'd'), 1, 2)
	rapid.Check(t, func(t *rapid.T) {
		writeRandomKeys := func(writers ...storage.Writer) {
			for range rapid.IntRange(0, 20).Draw(t, "write count") {
				key, value, isDeletion := keys.Draw(t, "key"), rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "value"), rapid.Bool().Draw(t, "is deletion")
				for _, writer := range writers {
					if isDeletion {
						writer.Delete(key)
					} else {
						writer.Put(key, value)
					}
				}
			}
		}
		base, expected := memstore.New().NewIndexedBatch(), memstore.New().NewIndexedBatch()
		writeRandomKeys(base, expected)
		overlay := storage.NewOverlay(base)
		writeRandomKeys(overlay, expected)

		lower, upper, reverse, limit := keys.Draw(t, "lower"), keys.Draw(t, "upper"), rapid.Bool().Draw(t, "reverse"), rapid.IntRange(1, 20).Draw(t, "limit")
		readAll := func(reader storage.Reader) (results []string) {
			scanErr := reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
				results = append(results, string(key)+"="+string(value))
				return len(results) < limit
			})
			value, found, err := reader.Get(lower, nil)
			if err != nil || scanErr != nil {
				t.Fatal(err, scanErr)
			}
			if found {
				results = append(results, "Get: "+string(value))
			}
			return results
		}
		if !slices.Equal(readAll(overlay), readAll(expected)) {
			t.Fatalf("the overlay returned %q, expected %q", readAll(overlay), readAll(expected))
		}
	})
}
