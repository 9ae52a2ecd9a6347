//go:build (amd64 || arm64) && !race

package pebblestore

import (
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxDiskReadCount bounds the threads that wait for reads from the disk.
const maxDiskReadCount = 64

var diskReadPermits = make(chan struct{}, maxDiskReadCount)

func (fs yieldingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &yieldingReadFile{File: file, descriptor: file.Fd()}, nil
}

// yieldingReadFile holds a processor only for reads that the page cache serves. Pebble closes no file that it reads.
type yieldingReadFile struct {
	vfs.File
	descriptor uintptr
}

func (f *yieldingReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && offset >= 0 {
		// An unexpected errno means that the file system cannot tell whether a read would block.
		byteCount, errno := f.readCached(buffer, offset)
		if errno == syscall.EAGAIN || errno == 0 && byteCount < len(buffer) {
			byteCount, errno = f.readDisk(buffer, offset)
		}
		if errno == 0 && byteCount == len(buffer) {
			return byteCount, nil
		}
	}
	return f.File.ReadAt(buffer, offset) // It reports errors and the end of the file.
}

func (f *yieldingReadFile) readCached(buffer []byte, offset int64) (int, syscall.Errno) {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	byteCount, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, f.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return int(byteCount), errno
}

func (f *yieldingReadFile) readDisk(buffer []byte, offset int64) (int, syscall.Errno) {
	diskReadPermits <- struct{}{}
	defer func() { <-diskReadPermits }()
	return callBlocking(syscall.SYS_PREAD64, f.descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset))
}
