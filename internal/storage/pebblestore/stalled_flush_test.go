package pebblestore

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/testing/testwait"
)

// stalledFlushFS creates no table from when isStalled is set until resumed is closed.
type stalledFlushFS struct {
	vfs.FS
	isStalled atomic.Bool
	resumed   chan struct{}
}

func (f *stalledFlushFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") && f.isStalled.Load() {
		<-f.resumed
	}
	return f.FS.Create(path, category)
}

func TestLogStaysWithinItsLimitWhileAFlushStalls(t *testing.T) {
	const segmentBytes, limitBytes, valueBytes = 64 << 10, 1 << 20, 8 << 10
	fileSystem := &stalledFlushFS{FS: vfs.NewMem(), resumed: make(chan struct{})}
	opened, err := Open("store", Options{
		FileSystem: fileSystem, CacheBytes: 64 << 20, LogSegmentBytes: segmentBytes, LogLimitBytes: limitBytes, Logger: slog.New(slog.DiscardHandler),
	})
	check(t, err)
	fileSystem.isStalled.Store(true)
	var writer errgroup.Group
	defer func() {
		close(fileSystem.resumed)
		check(t, errors.Join(writer.Wait(), opened.Close()))
	}()
	writer.Go(func() (err error) {
		for index := 0; err == nil && index < 4*limitBytes/valueBytes; index++ {
			batch := opened.NewBatch()
			batch.AppendEntry(1, uint64(index), createValue(1, index, valueBytes))
			err = batch.Commit(false)
		}
		return err
	})
	log := opened.(*pebbleEngine).log
	testwait.Until(t, "the log is near its limit", func() bool { return log.SealedBytes() >= limitBytes-3*segmentBytes })
	time.Sleep(300 * time.Millisecond) // A writer that is only throttled passes the limit meanwhile.
	if sizeBytes := log.SealedBytes(); sizeBytes > limitBytes {
		t.Errorf("the log has %d bytes, expected at most %d", sizeBytes, limitBytes)
	}
}
