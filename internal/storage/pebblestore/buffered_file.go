package pebblestore

import (
	"bufio"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/platform/yield"
)

const (
	// fileBufferBytes replaces Pebble's writes of 4 KiB to tables, whose system calls cost more than the compaction itself,
	// and of 32 KiB to logs, after each of which the writer may have to queue for a processor.
	fileBufferBytes = 256 << 10

	logCategory        vfs.DiskWriteCategory = "pebble-wal"
	manifestCategory   vfs.DiskWriteCategory = "pebble-manifest"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

var fileBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, fileBufferBytes) }}

// bufferingFS creates logs and the outputs of flushes and compactions as bufferedFiles.
type bufferingFS struct {
	vfs.FS
	// fullMemTableCount counts the memtables that the current flush writes, or that wait for it.
	fullMemTableCount *atomic.Int32
}

func newBufferingFS(base vfs.FS) bufferingFS { return bufferingFS{base, new(atomic.Int32)} }

func (fs bufferingFS) Unwrap() vfs.FS { return fs.FS }

func (fs bufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if category == manifestCategory {
		// Pebble syncs this name together with that of the marker which refers to it, and a crash may keep only the marker.
		if err := fs.syncDirectory(fs.PathDir(name)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return fs.bufferFile(file, category), nil
}

func (fs bufferingFS) syncDirectory(name string) error {
	directory, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (fs bufferingFS) bufferFile(file vfs.File, category vfs.DiskWriteCategory) vfs.File {
	if category != logCategory && category != flushCategory && category != compactionCategory {
		return file
	}
	buffered := &bufferedFile{File: file, buffer: fileBufferPool.Get().(*bufio.Writer)}
	buffered.buffer.Reset(file)
	if category == flushCategory {
		pacer := yield.Pacer{MinShare: flushShare}
		buffered.yield = func() {
			if fs.fullMemTableCount.Load() <= 1 { // A flush that lags would stall all writes.
				pacer.Yield()
			}
		}
	}
	return buffered
}

// bufferedFile buffers a file that Pebble only appends to, syncs and closes.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
	// yield is set for a flush, for which Pebble has no other hook.
	yield func()
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	if f.yield != nil {
		f.yield()
	}
	return f.buffer.Write(data)
}

func (f *bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error {
	var err error
	if buffer := f.buffer; buffer != nil {
		err, f.buffer = buffer.Flush(), nil
		fileBufferPool.Put(buffer)
	}
	return errors.Join(err, f.File.Close())
}
