package pebblestore

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"sunkv/internal/storage"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// classifyError marks Pebble's reports of damaged files with ErrCorruptStore.
func classifyError(err error) error {
	if !pebble.IsCorruptionError(err) && !record.IsInvalidRecord(err) {
		return err
	}
	if details := pebble.ExtractDataCorruptionInfo(err); details != nil {
		err = details.Details
	}
	return fmt.Errorf("%w: %w", storage.ErrCorruptStore, err)
}

var markerPrefix = append([]byte{storage.PrefixNode}, "log-marker/"...)

// logMarkers puts a consecutively numbered key into each write-ahead log, so that a gap reveals lost writes.
//
// Pebble takes a damaged record of its manifest for the end of the file, and ignores a missing log. It then opens
// with recent writes but without earlier ones, and the check for old disks sees only the recent ones.
type logMarkers struct {
	// isDue is set when Pebble starts a new log.
	isDue      atomic.Bool
	mutex      sync.Mutex
	nextNumber uint64
}

func encodeMarker(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(nil), markerPrefix...), number)
}

// load fails if a marker is missing before a later one.
func (m *logMarkers) load(reader storage.Reader) error {
	hasGap := false
	err := reader.Scan(encodeMarker(0), encodeMarker(1<<63), false, func(key, _ []byte) bool {
		if hasGap = string(key) != string(encodeMarker(m.nextNumber)); !hasGap {
			m.nextNumber++
		}
		return !hasGap
	})
	if hasGap {
		return fmt.Errorf("%w: it lacks the writes of its log number %d, and has later ones", storage.ErrCorruptStore, m.nextNumber)
	}
	return err
}

func (m *logMarkers) writeIfDue(db *pebble.DB) error {
	if !m.isDue.Load() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isDue.Swap(false) {
		return nil
	}
	m.nextNumber++
	return db.Set(encodeMarker(m.nextNumber-1), nil, pebble.NoSync)
}

// commit marks the current log, and also the next one if batch starts it.
func (m *logMarkers) commit(db *pebble.DB, batch *pebble.Batch, options *pebble.WriteOptions) error {
	if err := m.writeIfDue(db); err != nil {
		return err
	}
	if err := batch.Commit(options); err != nil || !m.isDue.Load() {
		return err
	}
	if err := m.writeIfDue(db); err != nil || !options.Sync {
		return err
	}
	return db.LogData(nil, options)
}
