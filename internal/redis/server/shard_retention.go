package server

import (
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/resp"
)

// No push makes ioredis 5 fetch the map. The previous owner therefore retains its moved subscriptions for as long as it can tell
// that the client has no others: after a fetch of a changed map, the client would repeat a subscription whose slot has not moved.

// resubscribeBatchDuration is how far apart the SSUBSCRIBE commands that follow one fetch of the map may arrive.
const resubscribeBatchDuration = 250 * time.Millisecond

// shardRetentionState is the part of a shardSubscriberState for ioredis 5.
type shardRetentionState struct {
	// repeatTime is that of the last repeated SSUBSCRIBE, or 0.
	repeatTime mono.Time
	// firstMap is the map in which the retention has started, or nil. The connection's partition reads it.
	firstMap atomic.Pointer[observedSlotMap]
}

func (s *shardRetentionState) isActive() bool { return s.firstMap.Load() != nil }

// ignoresUnsubscribePush reports whether the connection is a shard subscriber of ioredis 5.
func (c *connection) ignoresUnsubscribePush() bool {
	return c.isShardSubscriber() && c.protocol == resp.RESP2 && c.library.name == libraryIoredis && !c.library.randomRouting.supportsRoles
}

// scheduleRetentionCheck follows an unsubscribe command, which can remove the last subscription that the client would repeat.
func (s *shardSubscriberState) scheduleRetentionCheck() {
	if s.retention.isActive() {
		s.checkedMap = nil
	}
}

// canRetainSubscriptions reports whether the client has no subscription of this connection at its owner in current, and would repeat
// one here after a fetch of current.
func (c *connection) canRetainSubscriptions(current *observedSlotMap) (wouldRepeat bool) {
	// The client can fetch a map from another node before this one has it.
	retention, earliestFetch := &c.subscriptions.shardSubscriber.retention, current.changedAt.Add(-cutoverDelay)
	if !c.ignoresUnsubscribePush() || retention.repeatTime > earliestFetch {
		return false
	}
	for topic, subscribeTime := range c.subscriptions.topicsByKind[pubsub.Kind_KIND_SHARD_CHANNEL] {
		if slot := computeClientSlot([]byte(topic.Name)); c.isOwnSlot(current.ranges, slot) {
			wouldRepeat = wouldRepeat || retention.isActive() || subscribeTime <= earliestFetch && c.isOwnSlot(current.previousRanges, slot)
		} else if retention.repeatTime.Sub(subscribeTime) > resubscribeBatchDuration {
			// The last repeats have omitted topic, so the client's map already had another owner.
			return false
		}
	}
	return wouldRepeat
}

// updateRetention reports whether the connection keeps all its subscriptions in current.
func (c *connection) updateRetention(current *observedSlotMap, hasMovedTopics bool) bool {
	retention := &c.subscriptions.shardSubscriber.retention
	if !c.canRetainSubscriptions(current) {
		c.endRetention()
	} else if hasMovedTopics {
		retention.firstMap.CompareAndSwap(nil, current)
	}
	return retention.isActive()
}

// endRetention closes the connection after subscriptionEndDelay. No filter separates two subscriptions by then, and a repeat can be the
// application's own, after which only a closed connection makes the client subscribe at the new owner.
func (c *connection) endRetention() {
	state := &c.subscriptions.shardSubscriber
	if firstMap := state.retention.firstMap.Swap(nil); firstMap != nil {
		state.checkedMap = nil
		c.isClosing = c.isClosing || c.server.config.Clock.Now().Sub(firstMap.changedAt) >= subscriptionEndDelay
	}
}

// isSoleSubscription reports whether no other node delivers a subscription from startTime to the client. It is safe for concurrent use.
func (c *connection) isSoleSubscription(startTime mono.Time) bool {
	firstMap := c.subscriptions.shardSubscriber.retention.firstMap.Load()
	// A subscription that has followed an earlier change overlaps another until that change's cutover.
	return firstMap != nil && (startTime >= firstMap.changedAt || c.server.config.Clock.Now().Sub(startTime) >= cutoverDelay)
}
