//go:build !race

package storage

import (
	"errors"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

func TestSyncDataReachesTheKernel(t *testing.T) {
	// The device accepts writes, and only a sync fails.
	device, err := wrapFile(vfs.Default.OpenReadWrite("/dev/null", vfs.WriteCategoryUnspecified))
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	if err := device.SyncData(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("SyncData of /dev/null returned %v, expected EINVAL", err)
	}

	file, err := newDefaultFileSystem().Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if _, isYielding := file.(yieldingFile); err != nil || !isYielding {
		t.Fatalf("Create returned a %T and error %v", file, err)
	}
	defer file.Close()
	// Collections scan the stacks of goroutines that are in the system call.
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
