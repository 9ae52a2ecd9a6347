package server

import (
	"slices"
	"strings"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/topology"
)

// When its slot map changes, an ioredis Cluster repeats all its SSUBSCRIBE commands, and relies on the previous owner to end those
// of the slots that have moved. An unrequested sunsubscribe makes it fetch the map, and so does a closed connection.
const (
	shardSubscriberName = "ioredis-cluster(ssubscriber)"
	// The previous owner ends a subscription subscriptionEndDelay after the change, when the other nodes know it too. The new owner
	// starts none before subscriptionStartDelay.
	subscriptionEndDelay   = 400 * time.Millisecond
	subscriptionStartDelay = time.Second
	// resubscribeTimeout closes a connection whose client has fetched a map without the change.
	resubscribeTimeout = 2 * time.Second
)

// shardSubscriberState is the part of a subscriptionState that follows the slot map.
type shardSubscriberState struct {
	// checkedMap is the last map whose foreign subscriptions were ended, and repeatedMap that of the last repeated SSUBSCRIBE.
	checkedMap, repeatedMap *observedSlotMap
	// closeAt is 0 unless the client must repeat its subscriptions.
	closeAt mono.Time
}

func (c *connection) isShardSubscriber() bool { return strings.HasPrefix(c.name, shardSubscriberName) }

// followSlotMap returns once a shard subscriber has input, or must be closed.
func (c *connection) followSlotMap() {
	for c.endMovedSubscriptions(); !c.isClosing && c.reader.Buffered() == 0 && !c.server.isDraining.Load(); c.endMovedSubscriptions() {
		c.awaitInput(monitorInterval)
	}
}

func (c *connection) endMovedSubscriptions() {
	state, current, now := &c.subscriptions.shardSubscriber, c.server.observeSlotMap(), c.server.config.Clock.Now()
	c.isClosing = c.isClosing || state.closeAt != 0 && now >= state.closeAt
	if current == state.checkedMap || now.Sub(current.changedAt) < subscriptionEndDelay {
		return
	}
	state.checkedMap = current
	var moved []pubsub.Topic
	subscribed := c.subscriptions.topicsByKind[pubsub.Kind_KIND_SHARD_CHANNEL]
	for topic := range subscribed {
		if !c.isOwnSlot(current.ranges, topology.ComputeSlot(string(command.FindSlotName([]byte(topic.Name))))) {
			delete(subscribed, topic)
			moved, c.replies = append(moved, topic), c.appendConfirmation(c.replies, "unsubscribe", topic)
		}
	}
	if c.releaseTopics(moved); len(moved) > 0 && state.repeatedMap != current {
		state.closeAt = now.Add(resubscribeTimeout)
	}
}

// prepareShardSubscription precedes an SSUBSCRIBE of a shard subscriber.
func (c *connection) prepareShardSubscription(topic pubsub.Topic) {
	state, current := &c.subscriptions.shardSubscriber, c.server.observeSlotMap()
	if _, isRepeated := c.subscriptions.topicsByKind[topic.Kind][topic]; isRepeated {
		state.repeatedMap, state.closeAt = current, 0
		return
	}
	// The client itself disconnects from a node that has no slots.
	hasLostNode := slices.ContainsFunc(current.previousRanges, func(served topology.SlotRange) bool { return !servesSlots(current.ranges, served.Node.ID) })
	if delay := subscriptionStartDelay - c.server.measureStableDuration(current); delay > 0 && !hasLostNode && len(current.ranges) > 1 {
		c.flush()
		time.Sleep(delay)
	}
}
