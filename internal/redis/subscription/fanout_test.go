package subscription

import (
	"testing"

	"sunkv/internal/pubsub"
)

func TestMessageSkipsSubscriptionsMadeAfterItsPublication(t *testing.T) {
	topic, earlier, later := pubsub.Topic{Name: "news"}, new(subscriber), new(subscriber)
	p := &partition{subscriptions: map[pubsub.Topic]map[*subscriber][]subscriptionStart{topic: {earlier: {{updateSequence: 6}}, later: {{updateSequence: 7}}}}}
	p.addMessage(topic, &pubsub.Message{UpdateSequences: []uint64{7}})
	if len(earlier.unsent) != 1 || len(later.unsent) != 0 {
		t.Errorf("the earlier subscriber has %d messages and the later %d, expected 1 and 0", len(earlier.unsent), len(later.unsent))
	}
}
