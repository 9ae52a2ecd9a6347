package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// allocationsPerSegment is the number of steps in which a segment's file grows.
const allocationsPerSegment = 8

// segmentWriter appends to one segment. It extends the file ahead of the records, so that few syncs write its size.
type segmentWriter struct {
	file vfs.File
	// The file holds records before offset, and zeros from there to sizeBytes.
	offset, sizeBytes int64
	allocationBytes   int64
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
	if w.offset = end; sync {
		return w.file.SyncData()
	}
	return nil
}

func (w *segmentWriter) close() error { return w.file.Close() }
