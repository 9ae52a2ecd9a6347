package backupjob

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/platform/yield"
)

const (
	// An upload buffers one part of its object, and a verification or a load one chunk of each layer. A load of a small
	// shard mostly waits for round trips.
	maxUploadCount, maxVerificationCount, maxLoadCount = 16, 16, 64
	burstBytes                                         = 1 << 20
	// processorShare is the share of all processors that one transfer keeps while it yields to clients' reads.
	processorShare = 0.01
)

// throttle limits the concurrency and the rate of one kind of transfer on this node.
type throttle struct {
	slots   *semaphore.Weighted
	limiter *rate.Limiter
}

func newThrottle(maxCount int64) *throttle {
	return &throttle{slots: semaphore.NewWeighted(maxCount), limiter: rate.NewLimiter(rate.Inf, burstBytes)}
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

// limitSource returns source at the rate of t.
func (t *throttle) limitSource(ctx context.Context, source backupfile.Source) backupfile.Source {
	return &limitedSource{Source: source, ctx: ctx, limiter: t.limiter, pacer: yield.Pacer{MinShare: processorShare}}
}

type limitedSource struct {
	backupfile.Source
	ctx     context.Context
	limiter *rate.Limiter
	pacer   yield.Pacer
}

func (s *limitedSource) ReadRecords() ([]byte, error) {
	s.pacer.Yield()
	records, err := s.Source.ReadRecords()
	for byteCount := len(records); byteCount > 0 && err == nil; byteCount -= burstBytes {
		err = s.limiter.WaitN(s.ctx, min(byteCount, burstBytes))
	}
	return records, err
}
