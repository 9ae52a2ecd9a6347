package server

import (
	"slices"

	"sunkv/internal/pubsub"
)

// If node-redis unsubscribes before the confirmation of a subscription, it loses a further subscription to that topic which
// starts between the two replies. They are therefore written together.

func (p *pipeline) addUnconfirmedTopics(subscription *operation, topics []pubsub.Topic) {
	if p.unconfirmedTopics == nil {
		p.unconfirmedTopics = make(map[pubsub.Topic]*operation)
	}
	for _, topic := range topics {
		p.unconfirmedTopics[topic] = subscription
	}
}

func (p *pipeline) removeUnconfirmedTopics(subscription *operation, topics []pubsub.Topic) {
	for _, topic := range topics {
		if p.unconfirmedTopics[topic] == subscription {
			delete(p.unconfirmedTopics, topic)
		}
	}
	if len(p.unconfirmedTopics) == 0 {
		p.unconfirmedTopics = nil
	}
}

func (p *pipeline) pairWithConfirmations(release *operation, topics []pubsub.Topic) {
	for _, topic := range topics {
		if subscription := p.unconfirmedTopics[topic]; subscription != nil {
			subscription.releaseSequence = release.sequence
		}
	}
}

// holdConfirmations returns how many of the first doneCount pending operations can be written without separating such a pair.
// Overlapping pairs could hold all replies forever, so the first holdEnd releases them all.
func (p *pipeline) holdConfirmations(doneCount int) int {
	if doneCount == len(p.pending) || p.unconfirmedTopics == nil {
		return doneCount
	}
	count := doneCount
	for index, done := range slices.Backward(p.pending[:doneCount]) {
		if done.releaseSequence >= p.pending[count].sequence {
			count = index
		}
	}
	if count == doneCount || p.server.config.Clock.Now() >= p.pending[count].holdEnd {
		return doneCount
	}
	p.scheduleAdvance(p.pending[count].holdEnd)
	return count
}
