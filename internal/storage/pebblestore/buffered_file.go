package pebblestore

import (
	"bufio"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/platform/yield"
	"sunkv/internal/storage/wal"
)

const (
	// fileBufferBytes replaces Pebble's writes of 4 KiB to tables, whose system calls cost more than the compaction itself.
	fileBufferBytes = 256 << 10

	manifestCategory   vfs.DiskWriteCategory = "pebble-manifest"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

var fileBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, fileBufferBytes) }}

// bufferingFS creates the outputs of flushes and compactions as bufferedFiles.
type bufferingFS struct {
	vfs.FS
	// log is synced before a flush, so that a crash never leaves a part of a batch. It is nil until it is open.
	log atomic.Pointer[wal.Log]
	// committedBytes counts the writes after the first memtable of the last flush. From urgentFlushBytes on, that flush lags.
	committedBytes   atomic.Uint64
	urgentFlushBytes uint64
	// checkCompactionSpace ends a compaction by an error.
	checkCompactionSpace func() error
}

func newBufferingFS(base vfs.FS) *bufferingFS { return &bufferingFS{FS: base} }

func (fs *bufferingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *bufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if log := fs.log.Load(); log != nil && category == flushCategory {
		if err := log.Sync(log.End()); err != nil {
			return nil, err
		}
	}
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

func (fs *bufferingFS) syncDirectory(name string) error {
	directory, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (fs *bufferingFS) bufferFile(file vfs.File, category vfs.DiskWriteCategory) vfs.File {
	if category != flushCategory && category != compactionCategory {
		return file
	}
	buffered := &bufferedFile{File: file, buffer: fileBufferPool.Get().(*bufio.Writer)}
	buffered.buffer.Reset(file)
	if category == flushCategory {
		pacer := yield.Pacer{MinShare: flushShare}
		buffered.yield = func() {
			if fs.committedBytes.Load() < fs.urgentFlushBytes { // A flush that lags would stall all writes.
				pacer.Yield()
			}
		}
	} else {
		buffered.checkSpace = fs.checkCompactionSpace
	}
	return buffered
}

// bufferedFile buffers a file that Pebble only appends to, syncs and closes.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
	// yield is set for a flush, for which Pebble has no other hook.
	yield func()
	// checkSpace is set for a compaction, which has written uncheckedBytes since the last call.
	checkSpace     func() error
	uncheckedBytes int
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	if f.yield != nil {
		f.yield()
	}
	if f.uncheckedBytes += len(data); f.checkSpace != nil && f.uncheckedBytes >= spaceCheckBytes {
		f.uncheckedBytes = 0
		if err := f.checkSpace(); err != nil {
			return 0, err
		}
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
