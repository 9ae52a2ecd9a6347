package staging

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/storage"
)

// DefaultMinBulkBytes is the default of Config.MinBulkBytes.
const DefaultMinBulkBytes = 4 << 20

const (
	// A bulk batch is committed at bulkSizeFactor times Config.MinBulkBytes, or at maxBulkAge. That bounds what a crash
	// makes a node fetch again.
	bulkSizeFactor = 8
	maxBulkAge     = time.Minute
	// A link that needs longer than minBulkDuration for Config.MinBulkBytes is scarcer than the disk. Its chunks are
	// committed one by one.
	minBulkDuration = 2 * time.Second
	// A copy is ingested from the inverse of smallCopyDivisor of Config.MinBulkBytes, since compactions would rewrite it up to
	// 12 times. Smaller copies would leave too many small tables.
	smallCopyDivisor = 4
)

// openBulk holds the chunks of a large first pass that the cursor of area covers in memory, and not yet on disk. The
// cursor is committed with them.
type openBulk struct {
	// batch belongs to the shard's job while there is one.
	batch    storage.BulkBatch
	area     *area
	openTime mono.Time
}

// ensureBulk returns the batch for the next chunk of area, or nil if that chunk gets a batch of its own.
func (s *Service) ensureBulk(t *transfer, area *area) storage.BulkBatch {
	remainingBytes := subtractSaturating(t.shardBytes, area.cursor.SizeBytes)
	isLarge := min(smallCopyDivisor*float64(remainingBytes), t.linkRate*minBulkDuration.Seconds()) >= float64(s.config.MinBulkBytes)
	if t.bulk == nil && area.cursor.BaseIndex == 0 && isLarge && s.bulkCount < storage.MaxBulkBatchCount {
		t.bulk = &openBulk{batch: s.config.Engine.NewBulkBatch(), area: area, openTime: s.config.Loop.Now()}
		s.bulkCount++
	}
	if t.bulk == nil || t.bulk.area != area {
		return nil
	}
	return t.bulk.batch
}

// takeBulk returns the open batch of t, which the caller must commit or discard, or nil.
func (s *Service) takeBulk(t *transfer) (batch storage.BulkBatch) {
	if t.bulk != nil {
		batch, t.bulk = t.bulk.batch, nil
		s.bulkCount--
	}
	return batch
}

func (s *Service) isBulkOverdue(t *transfer) bool {
	return t.bulk != nil && s.config.Loop.Now().Sub(t.bulk.openTime) > maxBulkAge
}

func (s *Service) startBulkCommit(t *transfer) {
	s.submitJob(t, eventloop.QueueBulk, s.takeBulk(t).Commit, func() {})
}

func (s *Service) startBulkDiscard(t *transfer) {
	batch := s.takeBulk(t)
	s.submitJob(t, eventloop.QueueBulk, func() error { batch.Discard(); return nil }, func() {})
}
