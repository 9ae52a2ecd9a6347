//go:build (amd64 || arm64) && !race

package pebblestore

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"sunkv/internal/platform/yield"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The delay between the attempts of pollRead doubles from minPollDelay to maxPollDelay.
const minPollDelay, maxPollDelay = 200 * time.Microsecond, 1600 * time.Microsecond

// diskReadPermits holds the unused elements of runningDiskReads.
var diskReadPermits = func() chan *atomic.Uint64 {
	permits := make(chan *atomic.Uint64, maxDiskReadCount)
	for index := range runningDiskReads {
		permits <- &runningDiskReads[index]
	}
	return permits
}()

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
		var byteCount int
		var errno syscall.Errno
		if !pollRead(yield.HasQueuedGoroutines, func() bool {
			// An unexpected errno means that the file system cannot tell whether a read would block.
			byteCount, errno = f.readCached(buffer, offset)
			return errno != syscall.EAGAIN && (errno != 0 || byteCount == len(buffer))
		}) {
			byteCount, errno = f.readDisk(buffer, offset)
		}
		if errno == 0 && byteCount == len(buffer) {
			return byteCount, nil
		}
	}
	return f.File.ReadAt(buffer, offset) // It reports errors and the end of the file.
}

// pollRead reports whether tryRead has succeeded. A failed attempt starts the read from the disk, so on a busy node it is
// repeated after a timer. A blocking call would cost two thread switches, and then queue behind all requests.
func pollRead(isBusy, tryRead func() bool) bool {
	for delay := minPollDelay; !tryRead(); delay *= 2 {
		if delay > maxPollDelay || !isBusy() {
			return false
		}
		time.Sleep(delay)
	}
	return true
}

func (f *yieldingReadFile) readCached(buffer []byte, offset int64) (int, syscall.Errno) {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	byteCount, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, f.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return int(byteCount), errno
}

func (f *yieldingReadFile) readDisk(buffer []byte, offset int64) (int, syscall.Errno) {
	number := startedDiskReadCount.Add(1)
	defer finishedDiskReadCount.Add(1)
	permit := <-diskReadPermits
	permit.Store(number)
	defer func() {
		permit.Store(0)
		diskReadPermits <- permit
	}()
	return callBlocking(syscall.SYS_PREAD64, f.descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset))
}
