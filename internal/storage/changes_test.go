package storage_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

const (
	modelKeyCount   = 3000
	modelShardBytes = 256 << 10
)

// changeModel is a shard with the last write of each key.
type changeModel struct {
	t         *testing.T
	random    *rand.Rand
	engine    *memstore.Engine
	index     storage.ChangeIndex
	lastIndex uint64
	version   uint32
	records   map[string]storage.Record
}

// writeBatch writes or deletes a run of adjacent keys, or scattered ones.
func (m *changeModel) writeBatch() {
	batch := m.engine.NewBatch()
	writer := storage.NewRecordWriter(batch, 1)
	writer.TrackChanges(m.index, m.lastIndex, modelShardBytes)
	writer.TrackVersion(&m.version)
	number, step := m.random.IntN(modelKeyCount), []int{0, 1, 1, 37}[m.random.IntN(4)]
	m.lastIndex++
	for range m.random.IntN(300) {
		number, m.lastIndex = (number+step)%modelKeyCount, m.lastIndex+uint64(m.random.IntN(2))
		key, record := fmt.Sprintf("%04d", number), storage.Record{Index: m.lastIndex, IsTombstone: m.random.IntN(3) == 0}
		if number == 0 {
			key = ""
		}
		m.records[key] = record
		writer.WriteRecord([]byte(key), record, storage.SizeUnknown)
	}
	var err error
	if m.index, err = writer.FinishChanges(m.engine, modelShardBytes); cmp.Or(err, batch.Commit(true)) != nil {
		m.t.Fatal(err)
	}
}

// checkPass reads the changes after baseIndex in chunks of a random length.
func (m *changeModel) checkPass(baseIndex uint64) {
	var expected, actual []string
	describe := func(key string, record storage.Record) string {
		return fmt.Sprintln(key, record.Index, record.IsTombstone)
	}
	for _, key := range slices.Sorted(maps.Keys(m.records)) {
		if m.records[key].Index > baseIndex || baseIndex+1 < m.index.Start {
			expected = append(expected, describe(key, m.records[key]))
		}
	}
	scanner := storage.NewChangeScanner(m.engine, 1)
	err := scanner.ListChanges(m.index, baseIndex, math.MaxUint64, math.MaxInt)
	for nextKey, hasMore := "", true; hasMore && err == nil; {
		endCount := len(actual) + 1 + m.random.IntN(1<<m.random.IntN(12))
		hasMore = false
		err = scanner.Scan([]byte(nextKey), func(key []byte, record storage.Record) bool {
			if nextKey, hasMore = string(key), len(actual) == endCount; !hasMore {
				actual = append(actual, describe(string(key), record))
			}
			return !hasMore
		})
	}
	if err != nil || !slices.Equal(actual, expected) {
		m.t.Fatalf("a pass after index %d visited %d records with error %v, expected %d", baseIndex, len(actual), err, len(expected))
	}
}

func (m *changeModel) checkIndexSize() {
	var storedBytes uint64
	_ = m.engine.Scan([]byte{storage.PrefixChanges}, []byte{storage.PrefixChanges + 1}, false, func(key, value []byte) bool {
		storedBytes += uint64(len(key) + len(value))
		return true
	})
	if storedBytes != m.index.SizeBytes || storedBytes > modelShardBytes/16 {
		m.t.Fatalf("the change index has %d bytes and counts %d, expected at most %d", storedBytes, m.index.SizeBytes, modelShardBytes/16)
	}
}

func TestChangeScannerMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		m := &changeModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), engine: memstore.New(), records: make(map[string]storage.Record)}
		for batchNumber := range uint64(80) {
			if batchNumber >= 30*seed {
				m.version = storage.IndexHashVersion
			}
			m.writeBatch()
			m.checkIndexSize()
			m.checkPass(m.index.Start - 1)
			m.checkPass(m.random.Uint64N(m.lastIndex + 1))
		}
		if m.index.Start == 1 {
			t.Error("the change index was never trimmed")
		}
	}
}

func TestChangeIndexIsNotUsedWithAChangedOrLostEntry(t *testing.T) {
	engine, version := memstore.New(), uint32(storage.IndexHashVersion)
	var index storage.ChangeIndex
	const baseIndex, lastIndex = 12, 15
	for recordIndex := uint64(10); recordIndex <= lastIndex; recordIndex++ {
		batch := engine.NewBatch()
		writer := storage.NewRecordWriter(batch, 1)
		writer.TrackChanges(index, recordIndex-1, modelShardBytes)
		writer.TrackVersion(&version)
		writer.WriteRecord([]byte("key"), storage.Record{Index: recordIndex, IsTombstone: recordIndex%2 == 0}, storage.SizeUnknown)
		var err error
		if index, err = writer.FinishChanges(engine, modelShardBytes); cmp.Or(err, batch.Commit(true)) != nil {
			t.Fatal(err)
		}
	}
	isListed := func(reader storage.Reader) bool {
		scanner := storage.NewChangeScanner(reader, 1)
		return scanner.ListChanges(index, baseIndex, math.MaxUint64, math.MaxInt) == nil && scanner.IsListed()
	}
	if !isListed(engine) {
		t.Fatal("the intact change index is not used")
	}
	lower := binary.BigEndian.AppendUint64(storage.AppendShardKey(nil, storage.PrefixChanges, 1, nil), baseIndex+1)
	_ = engine.Scan(lower, []byte{storage.PrefixChanges + 1}, false, func(key, list []byte) bool {
		// A change of the key's prefix loses the entry.
		for bit := range 8 * len(key) {
			batch, changedKey := engine.NewIndexedBatch(), slices.Clone(key)
			changedKey[bit/8] ^= 1 << (bit % 8)
			batch.Delete(key)
			if batch.Put(changedKey, list); isListed(batch) {
				t.Fatalf("the change index is used although the key %x has become %x", key, changedKey)
			}
			batch.Discard()
		}
		return true
	})
}
