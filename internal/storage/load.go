package storage

import (
	"bytes"
	"slices"
)

// LoadRecords has the effect of Put for each record, but leaves them out of the record cache. If their keys ascend within
// an empty range, one scan replaces their lookups. visitRecords is called twice, and its keys must stay valid.
func (w *ShardWriter) LoadRecords(visitRecords func(visit func(key, value []byte))) {
	w.batch.SkipCache()
	var firstKey, lastKey []byte
	recordCount, areAbsent := 0, true
	visitRecords(func(key, _ []byte) {
		if recordCount++; recordCount == 1 {
			firstKey = key
		} else if bytes.Compare(key, lastKey) <= 0 {
			areAbsent = false
		}
		lastKey = key
	})
	if areAbsent {
		w.Scan(firstKey, append(slices.Clip(lastKey), 0), false, func(_, _ []byte) bool {
			areAbsent = false
			return false
		})
	}
	if areAbsent {
		visitRecords(w.Insert)
	} else {
		visitRecords(w.Put)
	}
}
