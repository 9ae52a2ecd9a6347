package storage_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

func TestHashRecordIsPartOfTheStoredFormat(t *testing.T) {
	const expected = 0x6f25c498cca2ebde
	if hash := storage.HashRecord([]byte("key"), []byte("value")); hash != expected || hash == storage.HashRecord([]byte("value"), []byte("key")) {
		t.Errorf("HashRecord returned %#x, expected %#x, and another hash for swapped arguments", hash, uint64(expected))
	}
}

func TestRecordWithoutAHashKeepsItsMeaning(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := storage.Record{Index: rapid.Uint64Max(1<<63-1).Draw(t, "index"), Value: rapid.SliceOf(rapid.ByteMax(1)).Draw(t, "value")}
		batch := memstore.New().NewIndexedBatch()
		batch.Put(storage.AppendShardKey(nil, storage.PrefixData, 1, []byte("key")), append(binary.AppendUvarint(nil, expected.Index<<1), expected.Value...))
		reader := storage.NewShardReader(batch, 1)
		if value, found := reader.Get([]byte("key")); !found || !bytes.Equal(value, expected.Value) {
			t.Fatalf("Get returned %x and the error %v, expected %x", value, reader.Err(), expected.Value)
		}
	})
}

func TestReaderReturnsNoRecordWithAChangedKeyValueOrHash(t *testing.T) {
	batch, key := memstore.New().NewIndexedBatch(), []byte("key")
	writer := storage.NewShardWriter(batch, 1)
	writer.SetIndex(7)
	writer.Put(key, []byte("value"))
	encoded, _, _ := batch.Get(storage.AppendShardKey(nil, storage.PrefixData, 1, key), nil)
	const headerBytes = 2
	for bit := range 8 * (len(key) + len(encoded) - headerBytes) {
		changed, engine := slices.Concat(encoded, key), memstore.New().NewIndexedBatch()
		changed[headerBytes+bit/8] ^= 1 << (bit % 8)
		changedKey := changed[len(encoded):]
		engine.Put(storage.AppendShardKey(nil, storage.PrefixData, 1, changedKey), changed[:len(encoded)])
		getter, scanner := storage.NewShardReader(engine, 1), storage.NewShardReader(engine, 1)
		_, found := getter.Get(changedKey)
		scanner.Scan(nil, nil, false, func(_, _ []byte) bool { found = true; return true })
		if found || !errors.Is(getter.Err(), storage.ErrDamagedRecord) || !errors.Is(scanner.Err(), storage.ErrDamagedRecord) {
			t.Fatalf("bit %d: found is %t, and the errors are %v and %v, expected ErrDamagedRecord", bit, found, getter.Err(), scanner.Err())
		}
	}
}

func TestReaderReturnsNoWrongResultForAChangedHeaderByte(t *testing.T) {
	const key, expected, hashBytes = "key", "value", 4
	engineKey := storage.AppendShardKey(nil, storage.PrefixData, 1, []byte(key))
	for _, index := range []uint64{7, 300, 1 << 30} {
		batch := memstore.New().NewIndexedBatch()
		writer := storage.NewShardWriter(batch, 1)
		writer.SetIndex(index)
		writer.Put([]byte(key), []byte(expected))
		encoded, _, _ := batch.Get(engineKey, nil)
		for change := range 256 * (len(encoded) - len(expected) - hashBytes) {
			changed, engine := slices.Clone(encoded), memstore.New().NewIndexedBatch()
			changed[change/256] = byte(change)
			engine.Put(engineKey, changed)
			reader := storage.NewShardReader(engine, 1)
			reader.RequiresHashes = true
			if value, _ := reader.Get([]byte(key)); string(value) != expected && !errors.Is(reader.Err(), storage.ErrDamagedRecord) {
				t.Fatalf("record %x: Get returned %q and the error %v, expected %q or ErrDamagedRecord", changed, value, reader.Err(), expected)
			}
		}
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

// sliceReader returns one encoded record for each lookup, and pageLength of them for each scan.
type sliceReader struct{ engineKey, encoded []byte }

const pageLength = 50

func (r sliceReader) Get(_, buffer []byte) ([]byte, bool, error) {
	return append(buffer, r.encoded...), true, nil
}

func (r sliceReader) Scan(_, _ []byte, _ bool, visit func(key, value []byte) bool) error {
	for count := 0; count < pageLength && visit(r.engineKey, r.encoded); count++ {
	}
	return nil
}

// BenchmarkVerifiedRead measures a ShardReader without an engine. The difference is the cost of the stored hashes.
func BenchmarkVerifiedRead(b *testing.B) {
	key, batch, record := make([]byte, 32), memstore.New().NewIndexedBatch(), storage.Record{Index: 1, Value: make([]byte, 300)}
	engineKey := storage.AppendShardKey(nil, storage.PrefixData, 1, key)
	storage.NewRecordWriter(batch, 1).WriteRecord(key, record, storage.SizeAbsent)
	hashed, _, _ := batch.Get(engineKey, nil)
	for index, encoded := range [][]byte{record.Append(nil), hashed} {
		var source storage.Reader = sliceReader{engineKey, encoded}
		for _, isScan := range []bool{false, true} {
			b.Run(fmt.Sprintf("isScan=%t/hasHash=%t", isScan, index == 1), func(b *testing.B) {
				for b.Loop() {
					reader := storage.NewShardReader(source, 1)
					if isScan {
						reader.Scan(nil, nil, true, func(_, _ []byte) bool { return true })
					} else {
						reader.Get(key)
					}
					if reader.Err() != nil {
						b.Fatal(reader.Err())
					}
					reader.Release()
				}
			})
		}
	}
}
