package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// publishSwitchDelay is how long the messages that one node has accepted may take to reach all subscribers. Later ones
// are discarded if a message of the next epoch has overtaken them.
const publishSwitchDelay = time.Second

// publisher keeps a client's messages in order. A node orders only its own, and replies before they have arrived.
type publisher struct {
	// id is random and constant.
	id    uint64
	mutex sync.Mutex
	// epoch counts the changes of node.
	epoch uint64
	// node gets the messages from startTime on.
	node                   *node
	startTime, lastReplyAt time.Time
}

// chooseNode returns the node for message and sets its epoch. After a change of node, it first waits for
// publishSwitchDelay or the end of ctx.
func (p *publisher) chooseNode(ctx context.Context, message *request, messageRoute *route) *node {
	candidate := messageRoute.chooseNode()
	p.mutex.Lock()
	if !p.keepsNode(candidate, messageRoute) {
		if p.node != nil {
			p.epoch++
		}
		p.node, p.startTime = candidate, p.lastReplyAt.Add(publishSwitchDelay)
	}
	message.publisherID, message.publisherEpoch = p.id, p.epoch
	chosen, delay := p.node, time.Until(p.startTime)
	p.mutex.Unlock()
	sleepWithContext(ctx, delay)
	return chosen
}

// keepsNode reports whether the current node is as good as candidate. The caller holds p.mutex.
func (p *publisher) keepsNode(candidate *node, messageRoute *route) bool {
	return candidate == p.node ||
		p.node != nil && candidate.region == p.node.region && !p.node.isUnreachable.Load() &&
			!p.node.hasBeenIsolated(publisherFailoverDelay) && !slices.Contains(messageRoute.failed, p.node)
}

// chooseWriteNode is chooseNode for a write with messages. A write also fails because of its shard, so it neither changes the
// node nor waits. If that node does not suit it, it uses another one, where its messages have no order with the others.
func (p *publisher) chooseWriteNode(write *request, writeRoute *route) *node {
	candidate := writeRoute.chooseNode()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.node = cmp.Or(p.node, candidate); !p.keepsNode(candidate, writeRoute) || time.Now().Before(p.startTime) {
		write.publisherID, write.publisherEpoch = 0, 0
		return candidate
	}
	write.publisherID, write.publisherEpoch = p.id, p.epoch
	return p.node
}

// recordAttempt notes that source may have accepted a message just now.
func (p *publisher) recordAttempt(source *node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastReplyAt = time.Now(); source != p.node {
		p.startTime = p.lastReplyAt.Add(publishSwitchDelay)
	}
}

// sendMessages repeats CLIENT PUBLISHER before each request, because go-redis may have replaced the connection. It undoes that
// afterwards, because an outdated epoch would discard the messages of a later script.
func (r *request) sendMessages(ctx context.Context, target *redis.Client, token string) {
	pipeline := target.Pipeline()
	pipeline.Do(ctx, "client", "publisher", r.publisherID, r.publisherEpoch)
	if r.isBlock {
		_, _ = pipeline.Exec(ctx) // A failed connection also fails the block.
		r.sendBlock(ctx, target, token)
	} else {
		_ = pipeline.Process(ctx, r.commands[0])
	}
	pipeline.Do(ctx, "client", "publisher", 0, 0)
	_, _ = pipeline.Exec(ctx) // The command holds its own error.
}
