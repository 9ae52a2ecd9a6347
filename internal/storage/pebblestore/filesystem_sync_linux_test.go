//go:build (amd64 || arm64) && !race

package pebblestore

import (
	"errors"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

func TestSyncsReachTheKernel(t *testing.T) {
	// The device accepts writes, and only a sync fails.
	device, err := wrapFile(vfs.Default.OpenReadWrite("/dev/null", vfs.WriteCategoryUnspecified))
	if err != nil {
		t.Fatal(err)
	}
	device = newBufferingFS(nil).bufferFile(device, compactionCategory)
	defer device.Close()
	for name, syncFile := range map[string]func() error{"Sync": device.Sync, "SyncData": device.SyncData} {
		if err := syncFile(); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("%s of /dev/null returned %v, expected EINVAL", name, err)
		}
	}
}

func TestCollectionScansStacksInBlockingCalls(t *testing.T) {
	file, err := newDefaultFileSystem().Create(filepath.Join(t.TempDir(), "log"), compactionCategory)
	if _, isYielding := file.(yieldingFile); err != nil || !isYielding {
		t.Fatalf("Create returned a %T and error %v", file, err)
	}
	defer file.Close()
	var group errgroup.Group
	for step := range 400 {
		group.Go(file.SyncData)
		if step%20 == 0 {
			runtime.GC()
		}
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}
