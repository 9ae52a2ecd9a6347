package backup

import (
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/storage"
)

// changeReader reads the changes of a source after sinceIndex on a worker, and finds the damage that would make their
// merge with the earlier state differ from the record sum.
type changeReader struct {
	source     *sourceReader
	sinceIndex uint64
	scanner    *storage.ChangeScanner
	nextKey    []byte
	hasReadAll bool
	// hasOutdatedRecord reports a listed write whose record is older.
	hasOutdatedRecord bool
}

// needsFullScan reports whether the records contradict the change index. The record sum then decides.
func (r *changeReader) needsFullScan() bool {
	return r.hasOutdatedRecord || r.scanner.HasMissingRecord()
}

func (r *changeReader) isComplete() bool { return r.hasReadAll && !r.needsFullScan() }

// scan visits the next changes. It sets source.hasReadAll only if source.sum covers all records.
func (r *changeReader) scan(visit storage.RecordVisitor) (err error) {
	source, state := r.source, r.source.state
	if r.hasReadAll {
		return source.scanRecords(func([]byte, storage.Record) bool { return true })
	}
	if r.scanner == nil {
		r.scanner = storage.NewChangeScanner(source.records, uint64(source.id))
		if err := r.scanner.ListChanges(state.ChangeIndex(), r.sinceIndex, state.UserBytes, maxChangeListBytes); err != nil {
			return err
		}
	}
	isListed := r.scanner.IsListed()
	r.nextKey, err = recordstream.NewLiveSource(r.scanner.Scan).Scan(recordstream.KeyRange{Start: r.nextKey}, 0, func(key []byte, record storage.Record) bool {
		hash := record.Hash(key)
		if !isListed {
			source.sum += hash
		}
		if record.Index <= r.sinceIndex {
			r.hasOutdatedRecord = r.hasOutdatedRecord || isListed
			return true
		}
		source.hasDamagedRecord = source.hasDamagedRecord || state.IsDamagedRecord(&record, hash)
		return visit(key, record)
	})
	r.hasReadAll = r.nextKey == nil && err == nil
	source.hasReadAll = r.hasReadAll && !isListed
	return err
}
