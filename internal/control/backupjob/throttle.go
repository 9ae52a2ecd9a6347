package backupjob

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/yield"
)

const (
	// An upload buffers one part of its object, and a verification or a load one chunk of each layer. A load of a small
	// shard mostly waits for round trips.
	maxUploadCount, maxVerificationCount, maxLoadCount = 16, 16, 64
	// A copy of a layer buffers one part, like an upload, and can run beside the uploads of the next backup.
	maxRelocationCount = 4
	// memoryDivisor gives each throttle a share of the node's memory limit for its open layers or its large parts.
	memoryDivisor = 32
	burstBytes    = 1 << 20
	// processorShare is the share of all processors that one transfer keeps while it yields to clients' reads.
	processorShare = 0.01
)

// throttle limits the concurrency and the rate of one kind of transfer on this node.
type throttle struct {
	slots, memory  *semaphore.Weighted
	maxMemoryBytes uint64
	limiter        *rate.Limiter
}

func newThrottle(maxCount int64) *throttle {
	memoryBytes := memorybudget.LimitBytes() / memoryDivisor
	return &throttle{
		slots: semaphore.NewWeighted(maxCount), memory: semaphore.NewWeighted(memoryBytes), maxMemoryBytes: uint64(memoryBytes), limiter: rate.NewLimiter(rate.Inf, burstBytes),
	}
}

// run calls transfer once a slot is free.
func (t *throttle) run(ctx context.Context, request *adminapi.BackupRequest, transfer func() error) error {
	if err := t.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.slots.Release(1)
	t.limiter.SetLimit(rate.Limit(request.MaxMBPerSecond * 1e6))
	return transfer()
}

// readShard calls read with the records of saved, once their layers fit into the memory of t.
func (t *throttle) readShard(ctx context.Context, repository *backuprepository.Repository, saved *backuprepository.Shard, read func(backupfile.Source) error) error {
	return t.useMemory(ctx, saved.EstimateReaderBytes(), func() error {
		reader := repository.NewShardReader(ctx, saved)
		defer reader.Close()
		return read(t.limitSource(ctx, reader))
	})
}

// useMemory calls transfer once byteCount fits into the memory of t. A larger transfer runs alone.
func (t *throttle) useMemory(ctx context.Context, byteCount uint64, transfer func() error) error {
	if weight := int64(min(byteCount, t.maxMemoryBytes)); weight > 0 {
		if err := t.memory.Acquire(ctx, weight); err != nil {
			return err
		}
		defer t.memory.Release(weight)
	}
	return transfer()
}

// meteredSource also counts the records that it skips.
type meteredSource interface {
	backupfile.Source
	ReadBytes() uint64
}

// limitSource returns source at the rate of t.
func (t *throttle) limitSource(ctx context.Context, source meteredSource) backupfile.Source {
	return &limitedSource{meteredSource: source, ctx: ctx, limiter: t.limiter, pacer: yield.Pacer{MinShare: processorShare}}
}

type limitedSource struct {
	meteredSource
	chargedBytes uint64
	ctx          context.Context
	limiter      *rate.Limiter
	pacer        yield.Pacer
}

func (s *limitedSource) ReadRecords() ([]byte, error) {
	s.pacer.Yield()
	records, err := s.meteredSource.ReadRecords()
	byteCount := max(len(records), int(s.ReadBytes()-s.chargedBytes))
	if s.chargedBytes = s.ReadBytes(); err == nil {
		err = waitForBytes(s.ctx, s.limiter, byteCount)
	}
	return records, err
}

func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= burstBytes {
		err = limiter.WaitN(ctx, min(byteCount, burstBytes))
	}
	return err
}

// limitedWriter is an io.Writer at the rate of limiter.
type limitedWriter struct {
	io.Writer
	ctx     context.Context
	limiter *rate.Limiter
}

func (w limitedWriter) Write(data []byte) (int, error) {
	if err := waitForBytes(w.ctx, w.limiter, len(data)); err != nil {
		return 0, err
	}
	return w.Writer.Write(data)
}
