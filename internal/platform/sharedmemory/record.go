// Package sharedmemory keeps a small record in memory that outlives the process, but not the kernel.
package sharedmemory

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// recordBytes holds eight words. The third and the sixth are unused, because processes of versions 5 and 6 write a byte there.
	recordBytes = 64
	// retention is how long after its last Open or Close a record that no process holds is deleted.
	retention = 30 * 24 * time.Hour
)

// Record is a boot id with a sequence, and two readings of time. One process holds it at a time. It is not safe for concurrent use.
type Record struct {
	file           *os.File
	mapping        []byte
	position, time *wordPair
	// These name the states of the machine in which position and time were stored, or are 0 if those are unknown.
	positionStamp, timeStamp *atomic.Uint64
}

// wordPair is a key, which is 0 while its value changes to that of another key.
type wordPair struct{ key, value atomic.Uint64 }

func (p *wordPair) store(key, value uint64) {
	if p.key.Load() != key {
		p.key.Store(0)
	}
	p.value.Store(value)
	p.key.Store(key)
}

// replaceStamp erases the pair before it replaces a different, known stamp, so a crash between the two steps is safe.
func (p *wordPair) replaceStamp(stored *atomic.Uint64, stamp uint64) {
	if previous := stored.Load(); previous != 0 && previous != stamp {
		p.store(0, 0)
	}
	stored.Store(stamp)
}

// Open returns the current user's record with name, which holds zeros if it is new. It fails if another process holds it.
func Open(name string) (*Record, error) {
	directory, err := findDirectory()
	if err != nil {
		return nil, err
	}
	return openInDirectory(directory, name)
}

func openInDirectory(directory, name string) (*Record, error) {
	if err := createPrivateDirectory(directory); err != nil {
		return nil, err
	}
	file, err := openLocked(filepath.Join(directory, name), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	mapping, err := mapFile(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	deleteExpiredRecords(directory)
	return &Record{
		file: file, mapping: mapping, position: (*wordPair)(unsafe.Pointer(&mapping[0])), time: (*wordPair)(unsafe.Pointer(&mapping[24])),
		positionStamp: (*atomic.Uint64)(unsafe.Pointer(&mapping[48])), timeStamp: (*atomic.Uint64)(unsafe.Pointer(&mapping[56])),
	}, nil
}

func createPrivateDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	var status syscall.Stat_t
	if err := syscall.Lstat(directory, &status); err != nil {
		return fmt.Errorf("stat %s: %w", directory, err)
	}
	if int(status.Uid) != os.Getuid() || status.Mode&0o022 != 0 {
		return fmt.Errorf("directory %s is writable by another user", directory)
	}
	return nil
}

func openLocked(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

func mapFile(file *os.File) ([]byte, error) {
	if err := touchFile(file); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, recordBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// touchFile updates the modification time, and allocates the page so that a full file system cannot raise SIGBUS later.
func touchFile(file *os.File) error {
	_, err := file.WriteAt([]byte{0}, recordBytes)
	return err
}

// deleteExpiredRecords ignores errors, which only leave a page in use.
func deleteExpiredRecords(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || time.Since(info.ModTime()) < retention {
			continue
		}
		if file, err := openLocked(filepath.Join(directory, entry.Name()), 0); err == nil {
			_ = errors.Join(os.Remove(file.Name()), file.Close())
		}
	}
}

// SetStamps erases the values of Store and of StoreTime if the previous call had another positionStamp or timeStamp.
// A stamp names a state of the machine, such as its generation, or is 0 if that is unknown. Values under 0 are kept.
func (r *Record) SetStamps(positionStamp, timeStamp uint64) {
	r.position.replaceStamp(r.positionStamp, positionStamp)
	r.time.replaceStamp(r.timeStamp, timeStamp)
}

// Load returns the arguments of the last Store. bootID is 0 if there was none, or if a crash interrupted it.
func (r *Record) Load() (bootID, sequence uint64) {
	return r.position.key.Load(), r.position.value.Load()
}

// Store replaces them without a system call.
func (r *Record) Store(bootID, sequence uint64) { r.position.store(bootID, sequence) }

// LoadTime is Load for StoreTime.
func (r *Record) LoadTime() (monotonicNs, unixNs int64) {
	return int64(r.time.key.Load()), int64(r.time.value.Load())
}

// StoreTime is Store for a reading of the monotonic clock, and the time at that reading.
func (r *Record) StoreTime(monotonicNs, unixNs int64) {
	r.time.store(uint64(monotonicNs), uint64(unixNs))
}

// Close releases the record and keeps its value.
func (r *Record) Close() error {
	return errors.Join(unix.Munmap(r.mapping), touchFile(r.file), r.file.Close())
}
