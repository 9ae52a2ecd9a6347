package pebblestore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestBufferedBytesReachTheFileBeforeASyncOrClose(t *testing.T) {
	for name, finish := range map[string]func(vfs.File) error{"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData, "Close": vfs.File.Close} {
		memory := vfs.NewCrashableMem()
		file, _ := newBufferingFS(memory).Create(name, compactionCategory)
		directory, _ := memory.OpenDir("")
		_, err := file.Write([]byte(name))
		if err = errors.Join(err, directory.Sync(), finish(file)); err != nil {
			t.Fatal(err)
		}
		if name != "Close" {
			memory = memory.CrashClone(vfs.CrashCloneCfg{})
		}
		if info, err := memory.Stat(name); err != nil || info.Size() != int64(len(name)) {
			t.Errorf("the file lacks its %d bytes after %s (error: %v)", len(name), name, err)
		}
	}
}

func TestDefaultFileSystemReadsAndRemovesWhatItWrote(t *testing.T) {
	fs, path := newBufferingFS(newDefaultFileSystem()), filepath.Join(t.TempDir(), "table")
	expected := make([]byte, fileBufferBytes+1000)
	rand.Read(expected)
	file, err := fs.Create(path, flushCategory)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write(bytes.Clone(expected))
	_, rangeErr := file.SyncTo(4096)
	if err = errors.Join(err, rangeErr, file.Sync(), file.SyncData(), file.Close()); err != nil {
		t.Fatal(err)
	}
	if file, err = fs.Open(path, vfs.RandomReadsOption); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	// The reads are uncached, cached, partly cached, and cut short by the end of the file.
	for _, offset := range []int{100, 100, 5000, len(expected) - 10} {
		buffer := make([]byte, 8000)
		byteCount, err := file.ReadAt(buffer, int64(offset))
		end := min(offset+len(buffer), len(expected))
		if !bytes.Equal(buffer[:byteCount], expected[offset:end]) || (err != nil) != (end == len(expected)) || err != nil && !errors.Is(err, io.EOF) {
			t.Errorf("ReadAt(%d) returned %d bytes and error %v, expected the bytes up to %d", offset, byteCount, err, end)
		}
	}
	if first, second := fs.Remove(path), fs.Remove(path); first != nil || !errors.Is(second, os.ErrNotExist) {
		t.Errorf("two removals returned %v and %v, expected nil and ErrNotExist", first, second)
	}
}
