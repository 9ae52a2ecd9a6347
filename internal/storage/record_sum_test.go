package storage_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

func TestHashRecordIsPartOfTheStoredFormat(t *testing.T) {
	const expected = 0xf65d014ea949f77
	if hash := storage.HashRecord([]byte("key"), []byte("value")); hash != expected || hash == storage.HashRecord([]byte("value"), []byte("key")) {
		t.Errorf("HashRecord returned %#x, expected %#x, and another hash for swapped arguments", hash, uint64(expected))
	}
}

// The difference is 0 for an intact replica, and no write hides that of a damaged one.
func TestWritesKeepTheDifferenceBetweenRecordSumAndScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		batch := memstore.New().NewIndexedBatch()
		var recordSum uint64
		applyWrites := func(trackedSum *uint64) (difference uint64) {
			writer := storage.NewShardWriter(batch, 1)
			writer.TrackSum(trackedSum)
			for index := range rapid.Uint64Range(0, 50).Draw(t, "writeCount") {
				key, value := []byte{rapid.ByteMax(12).Draw(t, "key")}, rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "value")
				switch rapid.IntRange(0, 3).Draw(t, "operation") {
				case 0:
					writer.SetIndex(index)
				case 1:
					writer.Put(key, value)
				case 2:
					writer.Delete(key)
				default:
					if stored, found := writer.Get(key); found {
						writer.Put(key, append(stored, value...))
					} else {
						writer.Insert(key, value)
					}
				}
			}
			scannedSum, err := storage.ComputeRecordSum(batch, 1)
			if err != nil {
				t.Fatal(err)
			}
			return scannedSum - recordSum
		}
		if difference := applyWrites(&recordSum); difference != 0 {
			t.Fatalf("wrong record sum: a scan of intact records differs by %x", difference)
		}
		if expected, actual := applyWrites(nil), applyWrites(&recordSum); actual != expected {
			t.Fatalf("wrong record sum: writes changed the difference of damaged records from %x to %x", expected, actual)
		}
	})
}

func BenchmarkHashRecord(b *testing.B) {
	for _, valueBytes := range []int{16, 256, 4096, 1 << 20} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			key, value := make([]byte, 32), make([]byte, valueBytes)
			for b.Loop() {
				storage.HashRecord(key, value)
			}
		})
	}
}
