package wal

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// allocationsPerSegment is the number of steps in which a segment's file grows.
	allocationsPerSegment = 8
	pageBytes             = 4 << 10
	// zeroFillBytes is the space that one call of zeroFill initializes.
	zeroFillBytes = 128 << 10
	// minSmallSyncCount is the number of consecutive syncs of at most maxSmallSyncBytes from which space is initialized.
	// Larger writes would double their bytes for little gain.
	minSmallSyncCount, maxSmallSyncBytes = 8, 2 * pageBytes
)

var zeroPage [pageBytes]byte

// segmentWriter appends to one segment. It extends the file ahead of the records, so that few syncs write its size.
type segmentWriter struct {
	file vfs.File
	// The file holds records before offset, and zeros from there to sizeBytes.
	offset, sizeBytes int64
	allocationBytes   int64
	// zeroFillEnd is the end of the pages that zeroFill has written.
	zeroFillEnd    int64
	smallSyncCount int
}

func (w *segmentWriter) write(records []byte, sync bool) error {
	end := w.offset + int64(len(records))
	if end > w.sizeBytes {
		w.sizeBytes = end + w.allocationBytes
		// On a full disk this fails, and the records may still fit.
		if w.file.Preallocate(w.offset, w.sizeBytes-w.offset) == nil {
			_, _ = w.file.WriteAt([]byte{0}, w.sizeBytes-1)
		}
	}
	if _, err := w.file.WriteAt(records, w.offset); err != nil {
		return err
	}
	w.offset = end
	if w.smallSyncCount++; !sync || len(records) > maxSmallSyncBytes {
		w.smallSyncCount = 0
	}
	if w.smallSyncCount >= minSmallSyncCount && end > w.zeroFillEnd {
		w.zeroFill()
	}
	if sync {
		return w.file.SyncData()
	}
	return nil
}

// zeroFill writes zeros to the pages after the records. The first write to a preallocated page changes the file's extents,
// so its sync must also write metadata. Each page has its own call, because a sync rewrites the whole unit in which the
// kernel caches it, and a larger call creates a larger unit.
func (w *segmentWriter) zeroFill() {
	start := (w.offset + pageBytes - 1) / pageBytes * pageBytes
	limit := min(start+zeroFillBytes, w.sizeBytes)
	for w.zeroFillEnd = start; w.zeroFillEnd+pageBytes <= limit; w.zeroFillEnd += pageBytes {
		// On a full disk this fails, and the records have been written.
		if _, err := w.file.WriteAt(zeroPage[:], w.zeroFillEnd); err != nil {
			return
		}
	}
}

func (w *segmentWriter) close() error { return w.file.Close() }
