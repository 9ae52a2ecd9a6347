package pebblestore

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/storage"
)

// BenchmarkRangeSummary compares the change index (range length 0) with the highest index per range of keys. Range
// boundaries follow from a key's number, so the summary pays nothing to maintain them.
func BenchmarkRangeSummary(b *testing.B) {
	for _, pattern := range []string{"appended", "scattered"} {
		for _, rangeLength := range []int{0, 26, 256} {
			b.Run(fmt.Sprint(pattern, "/", rangeLength), func(b *testing.B) { measureRangeSummary(b, pattern, rangeLength) })
		}
	}
}

func measureRangeSummary(b *testing.B, pattern string, rangeLength int) {
	const keyCount, changeCount, valueBytes, shardBytes, shardID, prefixSummary = 1_000_000, 10_000, 300, 300e6, 1, 'u'
	directory, options := b.TempDir(), Options{CacheBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)}
	openEngine := func() *pebbleEngine {
		engine, err := Open(directory, options)
		check(b, err)
		return engine.(*pebbleEngine)
	}
	encodeKey := func(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }
	engine := openEngine()
	bulk := engine.NewBulkBatch()
	writer := storage.NewRecordWriter(bulk, shardID)
	for number := range keyCount {
		writer.WriteRecord(encodeKey(number), storage.Record{Index: 1, Value: createValue(shardID, number, valueBytes)}, storage.SizeAbsent)
	}
	check(b, bulk.Commit())

	var index storage.ChangeIndex
	numbers, startTime, batchBytes := rand.Perm(keyCount)[:changeCount], time.Now(), 0
	for position, number := range numbers {
		record := storage.Record{Index: uint64(position + 2), Value: createValue(shardID+1, number, valueBytes)}
		if pattern == "appended" {
			number = keyCount + position
		} else if position%2 == 0 {
			record.IsTombstone, record.Value = true, nil
		}
		batch := engine.NewBatch()
		writer := storage.NewRecordWriter(batch, shardID)
		if rangeLength == 0 {
			writer.TrackChanges(index, 1, shardBytes)
		} else {
			batch.Put(storage.AppendShardKey(nil, prefixSummary, shardID, encodeKey(number/rangeLength)), storage.Record{Index: record.Index}.Append(nil))
		}
		writer.WriteRecord(encodeKey(number), record, valueBytes)
		var err error
		index, err = writer.FinishChanges(engine, shardBytes)
		check(b, err)
		writer.Release()
		batchBytes += batch.SizeBytes()
		check(b, batch.Commit(false))
	}
	b.ReportMetric(float64(time.Since(startTime).Microseconds())/changeCount, "µs/write")
	b.ReportMetric(float64(batchBytes)/changeCount, "bytes/write")

	for _, state := range []string{"flushed", "compacted"} {
		if check(b, FlushLog(engine)); state == "compacted" {
			compactStore(b, engine)
		}
		check(b, engine.Close())
		engine = openEngine()
		before, scanner, foundCount, limitKey := readProcessIO(b), storage.NewChangeScanner(engine, shardID), 0, encodeKey(2*keyCount)
		countChange := func(key []byte, record storage.Record) bool {
			if string(key) < string(limitKey) && record.Index > 1 {
				foundCount++
			}
			return string(key) < string(limitKey)
		}
		if rangeLength == 0 {
			check(b, scanner.ListChanges(index, 1, shardBytes, 1<<30))
			check(b, scanner.Scan(nil, countChange))
		} else {
			check(b, storage.ScanPrefix(engine, prefixSummary, shardID, nil, nil, func(key []byte, _ storage.Record) bool {
				first := int(binary.BigEndian.Uint64(key)) * rangeLength
				for _, prefix := range []byte{storage.PrefixData, storage.PrefixTombstone} {
					check(b, storage.ScanPrefix(engine, prefix, shardID, encodeKey(first), encodeKey(first+rangeLength), countChange))
				}
				return true
			}))
		}
		if foundCount != changeCount {
			b.Fatalf("found %d changes, expected %d", foundCount, changeCount)
		}
		b.ReportMetric(100*float64(readProcessIO(b).RChar-before.RChar)/shardBytes, state+"-read-%")
	}
	check(b, engine.Close())
}
