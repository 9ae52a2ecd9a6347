package backupjob

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
)

// skippingSource reads 1 MB per call, and returns no record.
type skippingSource struct {
	backupfile.Source
	readBytes uint64
}

func (s *skippingSource) ReadRecords() ([]byte, error) { s.readBytes += 1e6; return nil, nil }
func (s *skippingSource) ReadBytes() uint64            { return s.readBytes }

func TestRateLimitCountsSkippedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads, start := newThrottle(1), time.Now()
		err := uploads.run(t.Context(), &adminapi.BackupRequest{MaxMBPerSecond: 1}, func() (err error) {
			source := uploads.limitSource(t.Context(), &skippingSource{})
			for index := 0; index < 10 && err == nil; index++ {
				_, err = source.ReadRecords()
			}
			return err
		})
		if elapsed := time.Since(start); err != nil || elapsed < 8*time.Second {
			t.Errorf("10 MB at 1 MB/s took %v with the error %v, expected about 9 s", elapsed, err)
		}
	})
}

func TestShardWaitsForTheMemoryOfItsLayers(t *testing.T) {
	verifications, large := newThrottle(2), &backuprepository.Shard{Header: &backupfile.Header{}}
	for range maxLayerCount {
		large.Layers = append(large.Layers, &backuprepository.Layer{MaxChunkBytes: backupfile.MaxChunkBytes})
	}
	err := verifications.readShard(t.Context(), nil, large, func(backupfile.Source) error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		return verifications.readShard(ctx, nil, large, func(backupfile.Source) error { return nil })
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the read of a second large shard = %v, expected it to wait for the first", err)
	}
}
