//go:build (amd64 || arm64) && !race

package pebblestore

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The runtime keeps these two functions for other packages: see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// callBlocking makes a system call without a processor. An ordinary one keeps its processor until the runtime's monitor
// notices, up to 20 ms later, so the syncs of the log would keep most of a core from all other goroutines.
//
//go:nosplit
//go:uintptrescapes
func callBlocking(trap, argument1, argument2, argument3, argument4 uintptr) (int, syscall.Errno) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(trap, argument1, argument2, argument3, argument4, 0, 0)
	exitSyscall()
	return int(result), errno
}

// yieldingFS is the operating system's file system, with syncs, deletions and reads from the disk through callBlocking.
type yieldingFS struct{ vfs.FS }

func newDefaultFileSystem() vfs.FS { return yieldingFS{vfs.Default} }

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.Create(name, category))
}

func (fs yieldingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs yieldingFS) OpenDir(name string) (vfs.File, error) { return wrapFile(fs.FS.OpenDir(name)) }

func (fs yieldingFS) Remove(name string) error {
	if path, err := syscall.BytePtrFromString(name); err == nil {
		directory := unix.AT_FDCWD
		if _, errno := callBlocking(syscall.SYS_UNLINKAT, uintptr(directory), uintptr(unsafe.Pointer(path)), 0, 0); errno == 0 {
			return nil
		}
	}
	return fs.FS.Remove(name) // It removes directories, and reports errors.
}

type yieldingFile struct{ vfs.File }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

func (f yieldingFile) callBlocking(trap, argument2, argument3, argument4 uintptr) error {
	for {
		if _, errno := callBlocking(trap, f.Fd(), argument2, argument3, argument4); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return errno
		}
	}
}

func (f yieldingFile) Sync() error { return f.callBlocking(syscall.SYS_FSYNC, 0, 0, 0) }

func (f yieldingFile) SyncData() error { return f.callBlocking(syscall.SYS_FDATASYNC, 0, 0, 0) }

// SyncTo starts the writeback of the first length bytes, after the previous one has ended.
func (f yieldingFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.callBlocking(syscall.SYS_SYNC_FILE_RANGE, 0, uintptr(length), unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		return f.File.SyncTo(length)
	}
	return false, err
}
