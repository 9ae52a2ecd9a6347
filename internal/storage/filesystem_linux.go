//go:build !race

package storage

import (
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The runtime keeps these two functions for other packages: see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// syncDescriptor gives up its processor before it blocks. An ordinary system call keeps it until the runtime's monitor
// notices, up to 20 ms later, so the syncs of the log would keep most of a core from all other goroutines.
//
//go:nosplit
func syncDescriptor(descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitSyscall()
	return errno
}

// yieldingFS is the operating system's file system, with SyncData through syncDescriptor.
type yieldingFS struct{ vfs.FS }

func newDefaultFileSystem() vfs.FS { return yieldingFS{vfs.Default} }

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.Create(name, category))
}

func (fs yieldingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

type yieldingFile struct{ vfs.File }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

func (f yieldingFile) SyncData() error {
	if errno := syncDescriptor(f.Fd()); errno != 0 {
		return errno
	}
	return nil
}
