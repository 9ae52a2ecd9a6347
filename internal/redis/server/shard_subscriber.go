package server

import (
	"slices"
	"strings"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// When its slot map changes, an ioredis Cluster repeats all its SSUBSCRIBE commands, and relies on the previous owner to end those
// of the slots that have moved. An unrequested sunsubscribe makes it fetch the map, and so does a closed connection.
//
// The two subscriptions overlap, so that no message is lost. Each message has a pubsub.NodeFilter that selects one of them.
const (
	shardSubscriberName = "ioredis-cluster(ssubscriber)"
	// cutoverDelay after a change, the filters select the new owner. The client has subscribed there by then.
	cutoverDelay = 1300 * time.Millisecond
	// confirmationDelay lets the new owner confirm a subscription only after the cutover, and within the default deadline.
	confirmationDelay = 1600 * time.Millisecond
	// The previous owner ends a subscription subscriptionEndDelay after the change. Nodes apply the filters for filterDuration
	// after a change or a subscription.
	subscriptionEndDelay = 2500 * time.Millisecond
	filterDuration       = subscriptionEndDelay + 5*monitorInterval
	// subscriptionRedirectDelay precedes a MOVED. The client may have a newer map than this node. If it has an older one, it
	// retries here up to 16 times while it fetches the map.
	subscriptionRedirectDelay = 100 * time.Millisecond
	// resubscribeTimeout closes a connection whose client has fetched a map without the change.
	resubscribeTimeout = 2 * time.Second
)

// shardSubscriberState is the part of a subscriptionState that follows the slot map.
type shardSubscriberState struct {
	// checkedMap is the last map whose foreign subscriptions were ended, and repeatedMap that of the last repeated SSUBSCRIBE.
	checkedMap, repeatedMap *observedSlotMap
	// checkTime is that of the last search for foreign subscriptions.
	checkTime mono.Time
	// closeAt is 0 unless the client must repeat its subscriptions.
	closeAt   mono.Time
	retention shardRetentionState
}

func (c *connection) isShardSubscriber() bool { return strings.HasPrefix(c.name, shardSubscriberName) }

// computeClientSlot returns the slot by which a cluster client routes a key or a channel, also one without a hash tag.
func computeClientSlot(name []byte) uint16 {
	return topology.ComputeSlot(string(command.FindSlotName(name)))
}

// followSlotMap returns once a shard subscriber has input, or must be closed.
func (c *connection) followSlotMap() {
	for c.endMovedSubscriptions(); !c.isClosing && c.reader.Buffered() == 0 && !c.server.isDraining.Load(); c.endMovedSubscriptions() {
		c.awaitInput(monitorInterval)
	}
}

func (c *connection) endMovedSubscriptions() {
	state, current, now := &c.subscriptions.shardSubscriber, c.server.observeSlotMap(), c.server.config.Clock.Now()
	c.isClosing = c.isClosing || state.closeAt != 0 && now >= state.closeAt
	if current == state.checkedMap || now.Sub(state.checkTime) < monitorInterval/2 {
		return
	}
	state.checkTime = now
	var moved []pubsub.Topic
	subscribed := c.subscriptions.topicsByKind[pubsub.Kind_KIND_SHARD_CHANNEL]
	for topic := range subscribed {
		if !c.isOwnSlot(current.ranges, computeClientSlot([]byte(topic.Name))) {
			moved = append(moved, topic)
		}
	}
	if c.updateRetention(current, len(moved) > 0) {
		state.checkedMap = current
		return
	}
	if len(moved) > 0 && now.Sub(current.changedAt) < subscriptionEndDelay {
		if state.repeatedMap != current {
			// Without a channel, the push only makes the client fetch the map.
			c.replies = resp.AppendInteger(c.protocol.AppendNull(c.protocol.AppendPush(c.replies, 3, "sunsubscribe")), int64(len(subscribed)))
		}
		return
	}
	state.checkedMap = current
	for _, topic := range moved {
		delete(subscribed, topic)
		c.replies = c.appendConfirmation(c.replies, "unsubscribe", topic)
	}
	if c.releaseTopics(moved); len(moved) > 0 && state.repeatedMap != current {
		state.closeAt = now.Add(resubscribeTimeout)
		c.isClosing = c.isClosing || c.ignoresUnsubscribePush()
	}
}

// prepareShardSubscription precedes a subscribe command, and returns the least time until its confirmation.
func (c *connection) prepareShardSubscription(topic pubsub.Topic) (time.Duration, error) {
	if !c.isShardSubscriber() || topic.Kind != pubsub.Kind_KIND_SHARD_CHANNEL {
		return 0, nil
	}
	state, current := &c.subscriptions.shardSubscriber, c.server.observeSlotMap()
	if _, isRepeated := c.subscriptions.topicsByKind[topic.Kind][topic]; isRepeated {
		state.repeatedMap, state.closeAt, state.retention.repeatTime = current, 0, c.receiptTime
		c.endRetention()
		return 0, nil
	}
	slot := computeClientSlot([]byte(topic.Name))
	if !c.isOwnSlot(current.ranges, slot) {
		if state.retention.isActive() {
			return 0, nil
		}
		c.delayInput(subscriptionRedirectDelay)
		if current = c.server.observeSlotMap(); !c.isOwnSlot(current.ranges, slot) {
			return 0, newMovedError(slot, findSlotOwner(current.ranges, slot))
		}
	}
	// A node that hears no other has all slots in its own map only.
	wasOwn := func(ranges []topology.SlotRange) bool { return hasSeveralNodes(ranges) && c.isOwnSlot(ranges, slot) }
	delayed := c.server.slotMapObserver.delayed.Load()
	isGained := c.server.mayOverlapSubscriptions() && (delayed == nil || !wasOwn(delayed.ranges) || !wasOwn(current.previousRanges))
	if isGained || hasSeveralNodes(current.ranges) && c.server.pauses.findRecentPause(filterDuration) > 0 {
		return confirmationDelay, nil
	}
	return 0, nil
}

// mayOverlapSubscriptions reports whether a client can have one shard subscription at both this node and another.
func (s *Server) mayOverlapSubscriptions() bool {
	current := s.slotMapObserver.current.Load()
	return current != nil && s.config.Clock.Now() < current.overlapEnd
}

// computeOverlapEnd returns the overlapEnd of changed. previous is nil for the first map.
func (s *Server) computeOverlapEnd(previous, changed *observedSlotMap) mono.Time {
	// The client itself disconnects from a node that has no slots. At the other nodes, an earlier overlap continues.
	hasRemovedNode := slices.ContainsFunc(changed.previousRanges, func(served topology.SlotRange) bool { return !servesSlots(changed.ranges, served.Node.ID) })
	if !hasSeveralNodes(changed.ranges) || hasRemovedNode && (changed.changedAt >= previous.overlapEnd || !servesSlots(changed.ranges, s.config.Topology.Self().ID)) {
		return 0
	}
	return changed.changedAt.Add(filterDuration)
}

// chooseNodeFilter returns the filter of a message for this region. It runs on the event loop.
func (s *Server) chooseNodeFilter(shardChannel []byte) *pubsub.NodeFilter {
	slot, ranges := computeClientSlot(shardChannel), s.config.Topology.ServingRanges()
	owner, previousOwner := findSlotOwner(ranges, slot).ID, topology.NodeID(0)
	if delayed := s.slotMapObserver.delayed.Load(); delayed != nil {
		previousOwner = findSlotOwner(delayed.ranges, slot).ID
	}
	if previousOwner == owner || servesSlots(ranges, previousOwner) {
		return &pubsub.NodeFilter{Node: uint64(previousOwner)}
	}
	// A node that has just started does not know the previous owners of its slots.
	return &pubsub.NodeFilter{Node: uint64(owner), IsInverted: previousOwner == 0 && owner == s.config.Topology.Self().ID && hasSeveralNodes(ranges)}
}

// isDeliveredByOtherNode reports whether a shard subscriber that has subscribed at startTime gets message at another node.
func (s *Server) isDeliveredByOtherNode(message *pubsub.Message, startTime mono.Time) bool {
	filter := message.NodeFilter
	if filter == nil || (topology.NodeID(filter.Node) == s.config.Topology.Self().ID) != filter.IsInverted {
		return false
	}
	// The map of a node that was silent does not show that it had a substitute.
	return s.config.Clock.Now().Sub(startTime) < filterDuration || s.mayOverlapSubscriptions()
}
