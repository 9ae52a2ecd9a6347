package redisimport

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"sunkv/client"
)

const (
	// maxKeyBlockCount limits the blocks of one key that are in flight.
	maxKeyBlockCount = 8
	// sequenceSuffix, after a temporary key, names the number of its blocks that have been applied.
	sequenceSuffix = ":sequence"
)

// largeKeyWriter builds a value under a temporary key. The name is random, so that a delayed write of an earlier run cannot change it.
type largeKeyWriter struct {
	*rangeWriter
	temporaryKey string
	isOrdered    bool
	open         *block
	// inFlight runs the commits. Its context ends at the first failure.
	inFlight        *errgroup.Group
	inFlightContext context.Context

	sentCount int
	// These concern ordered blocks. previousDone is closed once all sent ones are committed.
	previousDone chan struct{}
	previousTime time.Time
	// latencyNanoseconds is that of the last commit, or 0 before the first.
	latencyNanoseconds atomic.Int64
	hasReordered       atomic.Bool
}

func (w *rangeWriter) startLargeKey(ctx context.Context, isOrdered bool, commands []command) (*largeKeyWriter, error) {
	large := &largeKeyWriter{
		rangeWriter: w, temporaryKey: formatInternalKey(w.shard, rand.Text()), isOrdered: isOrdered, open: new(block), previousDone: make(chan struct{}),
	}
	close(large.previousDone)
	large.inFlight, large.inFlightContext = errgroup.WithContext(ctx)
	large.inFlight.SetLimit(maxKeyBlockCount)
	err := w.checkpoint.append(checkpointRecord{CreatedKey: large.temporaryKey})
	for index := 0; index < len(commands) && err == nil; index++ {
		err = large.addCommand(commands[index])
	}
	return large, err
}

func (w *largeKeyWriter) addCommand(added command) error {
	next := newBlock(w.temporaryKey, added)
	if !w.open.canAdd(next) {
		w.sendOpenBlock()
	}
	w.open.addBlock(next)
	return context.Cause(w.inFlightContext)
}

func (w *largeKeyWriter) sendOpenBlock() {
	sent := w.open
	if w.open = new(block); len(sent.commands) == 0 {
		return
	}
	sent.addBlock(newBlock(w.temporaryKey+sequenceSuffix, newCommand("incr")))
	if w.isOrdered {
		w.sendOrderedBlock(w.inFlightContext, sent)
	} else {
		w.inFlight.Go(func() error { return w.commitBlock(w.inFlightContext, sent) })
	}
	w.sentCount++
}

// buildSequenceCondition requires that all sent blocks have been applied.
func (w *largeKeyWriter) buildSequenceCondition() []any {
	if w.sentCount == 0 {
		return []any{"require", w.temporaryKey + sequenceSuffix, "absent"}
	}
	return []any{"require", w.temporaryKey + sequenceSuffix, "eq", w.sentCount}
}

// sendOrderedBlock spreads the blocks over one commit's latency, so that they usually arrive in order. One that overtakes its
// predecessor fails its condition, and is sent again after that. The next new block then waits until none is in flight.
func (w *largeKeyWriter) sendOrderedBlock(ctx context.Context, sent *block) {
	previousDone, done := w.previousDone, make(chan struct{})
	sent.condition = w.buildSequenceCondition()
	var intervalEnd <-chan time.Time
	if latency := time.Duration(w.latencyNanoseconds.Load()); latency > 0 {
		intervalEnd = time.After(time.Until(w.previousTime.Add(latency / maxKeyBlockCount)))
	}
	waitForBlock(ctx, previousDone, intervalEnd)
	if w.hasReordered.Load() {
		waitForBlock(ctx, previousDone, nil)
		w.hasReordered.Store(false)
	}
	w.inFlight.Go(func() error {
		start := time.Now()
		err := w.commitBlock(ctx, sent)
		w.latencyNanoseconds.Store(int64(time.Since(start)))
		if client.IsConditionFailed(err) {
			w.hasReordered.Store(true)
			waitForBlock(ctx, previousDone, nil)
			err = w.commitBlock(ctx, sent)
		}
		if err == nil {
			close(done)
		}
		return err
	})
	w.previousDone, w.previousTime = done, time.Now()
}

// waitForBlock also returns when ctx ends, or at timeout unless that is nil.
func waitForBlock(ctx context.Context, done <-chan struct{}, timeout <-chan time.Time) {
	select {
	case <-done:
	case <-timeout:
	case <-ctx.Done():
	}
}

// finish renames the temporary key, or deletes it if the value is incomplete. After any other error, the next run deletes it.
func (w *largeKeyWriter) finish(ctx context.Context, value *sourceValue, exists bool, convertErr error) error {
	isComplete := exists && convertErr == nil
	if isComplete {
		w.sendOpenBlock()
	}
	if err := w.inFlight.Wait(); err != nil {
		return err
	} else if convertErr != nil && !isUnsupported(convertErr) {
		return convertErr
	}
	last := newBlock(w.temporaryKey+sequenceSuffix, newCommand("del"))
	if !isComplete {
		last.addBlock(newBlock(w.temporaryKey, newCommand("del")))
	} else {
		last.condition = w.buildSequenceCondition() // A drop or a replacement of the shard loses the earlier blocks.
		last.addBlock(w.newKeyStart(value.key))
		last.addBlock(newBlock(w.temporaryKey, newCommand("rename", value.key)))
		if value.expiryMs > 0 {
			last.addBlock(newBlock(value.key, newExpiryCommand(value)))
		}
		last.addBlock(w.newReceipt(keyInterval{value.key, value.key}))
	}
	// A hash ends when its last field expires.
	if err := w.commitBlock(ctx, last); err != nil && (value.kind != hashKind || !redis.HasErrorPrefix(err, "no such key")) {
		return err
	}
	if isComplete {
		w.progress.keyCount.Add(1)
	}
	return errors.Join(convertErr, w.checkpoint.append(checkpointRecord{RemovedKey: w.temporaryKey}))
}
