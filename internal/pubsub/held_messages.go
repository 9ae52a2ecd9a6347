package pubsub

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"sunkv/internal/kv"
)

// The message of an applied request cannot be refused. If no directory answers in time, or its window stays full, its caller gets the reply, and the
// sender holds the message in its publisher's queue until it can be sent.

const (
	// heldWindowPollInterval exceeds windowPollInterval, so that publishers that still wait for a reply get the window first.
	heldWindowPollInterval = 20 * time.Millisecond
	// maxHeldBytes limits the held messages of a node, each of which also counts heldOverheadBytes.
	maxHeldBytes, heldOverheadBytes = 32 << 20, 256
	// backlogBytes of held messages make CheckBacklog fail. The rest of maxHeldBytes is for the requests in flight.
	backlogBytes = maxHeldBytes / 2
)

var (
	errEarlierMessageHeld = fmt.Errorf("%w: an earlier message of this connection waits for its shard's subscriptions", kv.ErrUnavailable)
	errBacklog            = fmt.Errorf("%w: the node holds %d bytes or more of unsent messages, and some are this connection's", kv.ErrUnavailable, backlogBytes)
)

// holdMessage reports whether held stays in its queue beyond its reply.
func (s *sender) holdMessage(held *publication) bool {
	if errors.Is(held.err, errTooMuchWork) {
		return false // A repeat of the query would fail too.
	}
	if held.heldBytes > 0 {
		return true
	}
	byteCount := len(held.channel.Name) + len(held.payload) + heldOverheadBytes
	if !held.publisher.IsApplied || s.heldBytes.Load()+int64(byteCount) > maxHeldBytes {
		return false
	}
	s.heldBytes.Add(int64(byteCount))
	s.heldPublishers.Store(held.publisher.ConnectionID, nil)
	held.heldBytes, held.payload = byteCount, bytes.Clone(held.payload)
	held.done(sumSubscribers(held.registrations), nil)
	s.heldChecks.Add(held.publisher.ConnectionID, pollInterval)
	return true
}

// finishMessage ends a publication that leaves its queue.
func (s *sender) finishMessage(finished *publication, subscriberCount int, err error) {
	if finished.heldBytes == 0 {
		finished.done(subscriberCount, err)
		return
	}
	if s.heldBytes.Add(-int64(finished.heldBytes)); err != nil {
		s.outbox.droppedCount.Add(1)
	}
}

// checkHeldMessages applies the deadlines in a queue with held messages, and repeats the query of its first.
func (s *sender) checkHeldMessages(publisherID int64) {
	s.drainQueue(publisherID)
	if !slices.ContainsFunc(s.queues[publisherID], func(queued *publication) bool { return queued.heldBytes > 0 }) {
		s.heldPublishers.Delete(publisherID)
		return
	}
	s.heldChecks.Add(publisherID, pollInterval)
	now, cause := s.Loop.Now(), errEarlierMessageHeld
	if s.queues[publisherID][0].isResolved {
		cause = kv.ErrPublishWindowFull
	}
	s.queues[publisherID] = slices.DeleteFunc(s.queues[publisherID], func(queued *publication) bool {
		isRefused := queued.isResolved && now.Add(pollInterval) >= queued.deadline && !s.holdMessage(queued)
		if isRefused {
			s.finishMessage(queued, 0, cause)
		}
		return isRefused
	})
	s.drainQueue(publisherID)
	if queue := s.queues[publisherID]; len(queue) > 0 && queue[0].needsQuery {
		// The others follow only its success, so that an outage costs one query at a time. This one has no deadline, so that the queue
		// advances however many pages a query has.
		s.resolveMessage(queue[0], math.MaxInt64, func() {
			for _, queued := range s.queues[publisherID][1:] {
				if queued.needsQuery {
					s.resolveMessage(queued, s.Loop.Now().Add(queryRetryTimeout), nil)
				}
			}
		})
	}
}

// checkBacklog is safe for concurrent use.
func (s *sender) checkBacklog(publisherID int64) error {
	if s.heldBytes.Load() < backlogBytes {
		return nil
	}
	if _, hasHeldMessages := s.heldPublishers.Load(publisherID); !hasHeldMessages {
		return nil
	}
	return errBacklog
}
