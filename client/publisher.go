package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// publishSwitchDelay is how long the messages that one node has accepted may take to reach all subscribers.
const publishSwitchDelay = time.Second

// publisher keeps a client's messages in order. A node orders only its own, and replies before they have arrived.
type publisher struct {
	mutex sync.Mutex
	// node gets the messages from startTime on.
	node                   *node
	startTime, lastReplyAt time.Time
}

// chooseNode returns the node for the next message, once that cannot overtake an earlier one or ctx has ended.
func (p *publisher) chooseNode(ctx context.Context, messageRoute *route) *node {
	candidate := messageRoute.chooseNode()
	p.mutex.Lock()
	isUsable := p.node != nil && !p.node.isUnreachable.Load() && !slices.Contains(messageRoute.failed, p.node)
	if candidate != p.node && (!isUsable || candidate.region != p.node.region) {
		p.node, p.startTime = candidate, p.lastReplyAt.Add(publishSwitchDelay)
	}
	chosen, delay := p.node, time.Until(p.startTime)
	p.mutex.Unlock()
	sleepWithContext(ctx, delay)
	return chosen
}

// recordAttempt notes that source may have accepted a message just now.
func (p *publisher) recordAttempt(source *node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastReplyAt = time.Now(); source != p.node {
		p.startTime = p.lastReplyAt.Add(publishSwitchDelay)
	}
}
