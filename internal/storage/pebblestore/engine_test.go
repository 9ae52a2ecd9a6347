package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/version"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func check(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func openTestStore(t reporter, directory string, fileSystem vfs.FS) *pebbleEngine {
	t.Helper()
	engine, err := Open(directory, Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	return engine.(*pebbleEngine)
}

func put(t reporter, engine storage.Engine, key, value string, sync bool) {
	t.Helper()
	batch := engine.NewBatch()
	batch.Put([]byte(key), []byte(value))
	check(t, batch.Commit(sync))
}

func listKeys(t reporter, reader storage.Reader) string {
	t.Helper()
	var keys []string
	check(t, reader.Scan([]byte("a"), []byte("d"), false, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	}))
	return strings.Join(keys, "")
}

// shardModel is the expected content of one shard.
type shardModel struct {
	values  map[string]string
	indexes map[string]uint64
}

func (m *shardModel) sumBytes() (total int64) {
	for key, value := range m.values {
		total += int64(len(key) + len(value))
	}
	return total
}

var keyGenerator = rapid.StringOfN(rapid.SampledFrom([]rune{0, 'a', 'b', 'c'}), 0, 2, -1)

func (m *shardModel) checkScan(t *rapid.T, scan func(lower, upper []byte, reverse bool, visit func(key, value []byte) bool)) {
	lower, upper, reverse := []byte(keyGenerator.Draw(t, "lower")), []byte(keyGenerator.Draw(t, "upper")), rapid.Bool().Draw(t, "reverse")
	if rapid.Bool().Draw(t, "isUnbounded") {
		upper = nil
	}
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		if key >= string(lower) && (upper == nil || key < string(upper)) {
			expected = append(expected, key+"="+m.values[key])
		}
	}
	if reverse {
		slices.Reverse(expected)
	}
	scan(lower, upper, reverse, func(key, value []byte) bool {
		actual = append(actual, string(key)+"="+string(value))
		return true
	})
	if !slices.Equal(expected, actual) {
		t.Fatalf("scan returned %q, expected %q", actual, expected)
	}
}

func (m *shardModel) applyEntry(t *rapid.T, engine storage.Engine, shardID, index uint64) {
	batch := engine.NewIndexedBatch()
	writer := storage.NewShardWriter(batch, shardID)
	defer writer.Release()
	writer.SetIndex(index)
	bytesBefore, deletionCount := m.sumBytes(), uint64(0)
	for range rapid.IntRange(1, 14).Draw(t, "operationCount") {
		key := keyGenerator.Draw(t, "key")
		expected, exists := m.values[key]
		switch rapid.IntRange(0, 3).Draw(t, "operation") {
		case 3:
			panickedKey := keyGenerator.Draw(t, "panickedKey")
			_ = writer.RunMachine(func() {
				writer.Delete([]byte(key))
				writer.Put([]byte(panickedKey), []byte("undone"))
				writer.Scan(nil, nil, false, func(_, _ []byte) bool { panic(kv.ErrInconsistentRecords) })
			})
		case 0:
			m.values[key], m.indexes[key] = rapid.StringN(0, 5, -1).Draw(t, "value"), index
			writer.Put([]byte(key), []byte(m.values[key]))
		case 1:
			writer.Delete([]byte(key))
			delete(m.values, key)
			if exists {
				m.indexes[key] = index
				deletionCount++
			}
		default:
			if value, found := writer.Get([]byte(key)); found != exists || string(value) != expected {
				t.Fatalf("Get(%q) = %q, %v; expected %q, %v", key, value, found, expected, exists)
			}
		}
	}
	m.checkScan(t, writer.Scan)
	if delta := m.sumBytes() - bytesBefore; writer.ByteDelta() != delta || writer.DeletionCount() != deletionCount {
		t.Fatalf("writer counted %d bytes and %d deletions, expected %d and %d", writer.ByteDelta(), writer.DeletionCount(), delta, deletionCount)
	}
	check(t, writer.Err())
	check(t, batch.Commit(false))
}

func (m *shardModel) checkIndexes(t *rapid.T, engine storage.Engine, shardID uint64) {
	actual := make(map[string]uint64)
	check(t, storage.NewChangeScanner(engine, shardID).Scan(nil, func(key []byte, record storage.Record) bool {
		actual[string(key)] = record.Index
		return true
	}))
	if !maps.Equal(m.indexes, actual) {
		t.Fatalf("records have indexes %v, expected %v", actual, m.indexes)
	}
}

func TestRecordsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var engine storage.Engine = memstore.New()
		if rapid.Bool().Draw(t, "usesPebble") {
			engine = openTestStore(t, "store", vfs.NewMem())
		}
		defer engine.Close()
		shardID := rapid.SampledFrom([]uint64{1, 255, 1<<64 - 1}).Draw(t, "shardID")
		for _, neighbor := range []uint64{shardID - 1, shardID + 1} {
			put(t, engine, string(storage.AppendShardKey(nil, storage.PrefixData, neighbor, nil)), string(storage.Record{Index: 99}.Append(nil)), false)
		}
		model := &shardModel{values: map[string]string{}, indexes: map[string]uint64{}}
		for range rapid.IntRange(1, 8).Draw(t, "entryCount") {
			model.applyEntry(t, engine, shardID, rapid.Uint64Range(1, 20).Draw(t, "index"))
			if store, ok := engine.(*pebbleEngine); ok && rapid.Bool().Draw(t, "flushes") {
				check(t, store.db.Flush())
			}
			model.checkIndexes(t, engine, shardID)
			reader := storage.NewShardReader(engine, shardID)
			model.checkScan(t, reader.Scan)
			check(t, reader.Err())
			reader.Release()
		}
	})
}

func TestEmptySyncedBatchSyncsEarlierOnes(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	engine := openTestStore(t, "store", fileSystem)
	defer engine.Close()
	put(t, engine, "a", "", false)
	check(t, engine.NewBatch().Commit(true))
	restarted := openTestStore(t, "store", fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Close()
	if keys := listKeys(t, restarted); keys != "a" {
		t.Errorf("the store holds %q after a power loss", keys)
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	for _, stored := range []string{fmt.Sprint(storage.MinFormatVersion - 1), fmt.Sprint(version.Max + 1)} {
		fileSystem := vfs.NewMem()
		engine := openTestStore(t, "store", fileSystem)
		put(t, engine, storage.FormatVersionKey, stored, true)
		check(t, engine.db.Flush())
		engine.NewSnapshot()
		check(t, engine.Close())
		if _, err := Open("store", Options{FileSystem: fileSystem}); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("format version is %q", stored)) {
			t.Errorf("Open returned %v for version %s", err, stored)
		}
	}
}

func TestCorruptTableIsAnError(t *testing.T) {
	directory := t.TempDir()
	engine := openTestStore(t, directory, nil)
	check(t, engine.db.Flush())
	put(t, engine, string(storage.AppendShardKey(nil, storage.PrefixData, 1, nil)), string(storage.Record{Index: 1, Value: []byte("original")}.Append(nil)), true)
	fillShard(t, engine, storage.PrefixData, 2, 4, 16<<10) // Open reads the last block, and must not be the one to find the damage.
	check(t, engine.db.Flush())
	tables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	check(t, engine.Close())
	content, err := os.ReadFile(slices.Max(tables))
	check(t, err)
	check(t, os.WriteFile(slices.Max(tables), bytes.Replace(content, []byte("original"), []byte("modified"), 1), 0o600))
	engine = openTestStore(t, directory, nil)
	defer engine.Close()
	reader := storage.NewShardReader(engine, 1)
	if value, found := reader.Get(nil); found || !errors.Is(reader.Err(), storage.ErrCorruptStore) {
		t.Errorf("Get returned %q and error %v", value, reader.Err())
	}
	if _, err := storage.ComputeRecordSum(engine, 1); err == nil {
		t.Error("ComputeRecordSum returned no error")
	}
}

func TestChecksumCoversOnlyLiveRecords(t *testing.T) {
	computeChecksum := func(records map[string]storage.Record) uint64 {
		engine := memstore.New()
		for key, record := range records {
			put(t, engine, string(storage.AppendShardKey(nil, storage.PrefixData, 1, []byte(key))), string(record.Append(nil)), true)
		}
		checksum, err := storage.ComputeRecordSum(engine, 1)
		check(t, err)
		return checksum
	}
	expected := computeChecksum(map[string]storage.Record{"a": {Index: 1, Value: []byte("bc")}})
	if computeChecksum(map[string]storage.Record{"a": {Index: 2, Value: []byte("bc")}, "b": {IsTombstone: true}}) != expected {
		t.Error("an index or a tombstone changed the checksum")
	}
	if computeChecksum(map[string]storage.Record{"ab": {Index: 1, Value: []byte("c")}}) == expected {
		t.Error("different records have the same checksum")
	}
}

const benchmarkRecordCount = 1_000_000

func openBenchmarkStore(b *testing.B) storage.Engine {
	engine := openTestStore(b, b.TempDir(), nil)
	b.Cleanup(func() { check(b, engine.Close()) })
	value := make([]byte, 300)
	random := rand.NewChaCha8([32]byte{})
	for number := range benchmarkRecordCount {
		_, _ = random.Read(value)
		key := storage.AppendShardKey(nil, storage.PrefixData, 1, fmt.Appendf(nil, "key%08d", number))
		put(b, engine, string(key), string(storage.Record{Index: 1, Value: value}.Append(nil)), false)
	}
	check(b, engine.db.Compact(context.Background(), []byte{0}, []byte{255}, true))
	return engine
}

func BenchmarkShardReaderGet(b *testing.B) {
	engine := openBenchmarkStore(b)
	b.ReportAllocs()
	for key := []byte("key00001234"); b.Loop(); {
		reader := storage.NewShardReader(engine, 1)
		if _, found := reader.Get(key); !found {
			b.Fatal("record is missing")
		}
		reader.Release()
	}
}

// BenchmarkScanRecords reads a shard of 300 MB, as a pass does to find its changes.
func BenchmarkScanRecords(b *testing.B) {
	engine := openBenchmarkStore(b)
	for b.Loop() {
		recordCount := 0
		check(b, storage.ScanRecords(engine, 1, nil, func([]byte, storage.Record) bool { recordCount++; return true }))
		if recordCount != benchmarkRecordCount {
			b.Fatalf("found %d records", recordCount)
		}
	}
}
