package pebblestore

import (
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes is large enough for the runtime to align it to a page, as a direct write requires.
const tableBufferBytes = 1 << 20

var tableBufferPool = sync.Pool{New: func() any { return new([tableBufferBytes]byte) }}

// directWriter is a file that can append whole pages without the page cache.
type directWriter interface {
	writeDirect(pages []byte) (writtenBytes int)
}

// incomingTable is the objstorage.Writable of a bulkBatch. It fills one buffer while the one before is written.
type incomingTable struct {
	file   vfs.File
	buffer []byte
	// writer has at most one goroutine, which owns file and err.
	writer sync.WaitGroup
	err    error
}

func (t *incomingTable) Write(data []byte) error {
	for len(data) > 0 {
		if t.buffer == nil {
			t.buffer = tableBufferPool.Get().(*[tableBufferBytes]byte)[:0]
		}
		byteCount := min(len(data), tableBufferBytes-len(t.buffer))
		if t.buffer, data = append(t.buffer, data[:byteCount]...), data[byteCount:]; len(t.buffer) == tableBufferBytes {
			t.writer.Wait()
			if t.err != nil {
				return t.err
			}
			full := t.buffer
			t.buffer = nil
			t.writer.Go(func() { t.err = t.writeBuffer(full) })
		}
	}
	return nil
}

func (t *incomingTable) writeBuffer(buffer []byte) (err error) {
	defer tableBufferPool.Put((*[tableBufferBytes]byte)(buffer[:tableBufferBytes]))
	if direct, ok := t.file.(directWriter); ok && len(buffer) == tableBufferBytes {
		buffer = buffer[direct.writeDirect(buffer):]
	}
	if len(buffer) > 0 {
		_, err = t.file.Write(buffer)
	}
	return err
}

func (t *incomingTable) Finish() error {
	t.writer.Wait()
	if t.err == nil && t.buffer != nil {
		t.err = t.writeBuffer(t.buffer)
	}
	return errors.Join(cmp.Or(t.err, t.file.Sync()), t.file.Close())
}

func (t *incomingTable) Abort() {
	t.writer.Wait()
	_ = t.file.Close() // The file is removed next.
}
