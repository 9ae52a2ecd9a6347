package pubsub_test

import (
	"errors"
	"fmt"
	"runtime/metrics"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/glob"
	"sunkv/internal/testing/virtualcluster"
)

func startSmallCluster(t *testing.T) *fixture {
	f := &fixture{t: t, received: make(map[string][]int), Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "frankfurt", "virginia"}, RoundTrip: roundTrip,
	})}
	f.publisher = f.Node("tokyo")
	f.RunFor(time.Minute)
	return f
}

func (f *fixture) subscribeTopics(topics []pubsub.Topic) {
	isDone := false
	f.Node("frankfurt").PubSub.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: 1, OnConfirmed: func() { isDone = true }})
	f.WaitUntil("the subscription is confirmed", time.Minute, func() bool { return isDone })
}

// expectBoundedCallbacks runs for duration. A callback takes no virtual time, so its allocations measure its work.
func (f *fixture) expectBoundedCallbacks(phase string, duration time.Duration) {
	const maxAllocationCount = 25_000
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
	metrics.Read(samples)
	f.RunUntil(duration, func() bool {
		previous := samples[0].Value.Uint64()
		metrics.Read(samples)
		if samples[0].Value.Uint64()-previous > maxAllocationCount {
			f.t.Errorf("%s: a callback allocated %d objects, expected at most %d", phase, samples[0].Value.Uint64()-previous, maxAllocationCount)
		}
		return false
	})
}

func TestManySubscriptionsAreHandledInBoundedSteps(t *testing.T) {
	f := startSmallCluster(t)
	topics := make([]pubsub.Topic, 100_000)
	for index := range topics {
		// Half of the topics are in one shard.
		topics[index] = pubsub.Topic{Shard: fmt.Sprint(max(index, len(topics)/2) / 20), Name: fmt.Sprint("user:", index)}
		if index%9999 == 0 {
			f.channels = append(f.channels, topics[index])
		}
	}
	service := f.Node("frankfurt").PubSub
	service.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: 1})
	f.expectBoundedCallbacks("subscribe", 5*time.Second)
	f.expectSubscriberCount(1)
	f.Kill(f.publisher)
	f.expectBoundedCallbacks("stop", 3*time.Second)
	f.Restart(f.publisher)
	f.expectBoundedCallbacks("start", 30*time.Second)
	f.expectSubscriberCount(1)
	service.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: -1})
	f.expectBoundedCallbacks("unsubscribe", 5*time.Second)
	f.expectSubscriberCount(0)
}

func createPatterns(format string) []pubsub.Topic {
	patterns := make([]pubsub.Topic, 5000)
	for index := range patterns {
		patterns[index] = pubsub.Topic{Shard: "acme", Kind: pubsub.Kind_KIND_PATTERN, Name: fmt.Sprintf(format, index)}
	}
	return patterns
}

func TestPatternMatchingYieldsToOtherShardsAndExpires(t *testing.T) {
	const messageCount = 200
	f := startSmallCluster(t)
	f.subscribeTopics(createPatterns("{acme}*:%d"))
	deadline, acceptedCount, refusedCount, isOtherDone := f.publisher.Now().Add(2*time.Second), 0, 0, false
	for range messageCount {
		f.publisher.PubSub.Publish(pubsub.Publisher{ConnectionID: 1}, pubsub.Topic{Shard: "acme", Name: "{acme}user:7"}, nil, deadline, func(subscriberCount int, err error) {
			if errors.Is(err, kv.ErrUnavailable) {
				refusedCount++
			}
			acceptedCount += subscriberCount
		})
	}
	f.publisher.PubSub.Publish(pubsub.Publisher{ConnectionID: 2}, pubsub.Topic{Shard: "other", Name: "{other}news"}, nil, deadline, func(_ int, err error) { isOtherDone = err == nil })
	f.WaitUntil("the other shard's message is accepted", time.Second, func() bool { return isOtherDone })
	if acceptedCount > 10 {
		t.Fatalf("%d messages of acme ran before that of another shard, expected at most 10", acceptedCount)
	}
	f.publisher.Pause()
	f.RunFor(time.Second)
	f.publisher.Resume()
	f.RunFor(time.Millisecond)
	if refusedCount == 0 || acceptedCount+refusedCount != messageCount {
		t.Errorf("%d of %d messages were accepted and %d refused, expected the refusal of the backlog", acceptedCount, messageCount, refusedCount)
	}
}

func TestPatternIndexAgreesWithMatchGlob(t *testing.T) {
	f := startSmallCluster(t)
	generateText := func(alphabet string) string {
		text := make([]byte, f.Rand().IntN(7))
		for index := range text {
			text[index] = alphabet[f.Rand().IntN(len(alphabet))]
		}
		return string(text)
	}
	patterns := createPatterns("a%d*")[:100]
	for range 1000 {
		patterns = append(patterns, pubsub.Topic{Shard: "acme", Kind: pubsub.Kind_KIND_PATTERN, Name: generateText("aabb1\x00\xff*?[]\\")})
	}
	f.subscribeTopics(patterns)
	for range 1000 {
		channel, expected, actual := generateText("ab1\x00\xff*"), 0, -1
		for _, pattern := range patterns {
			if isMatch, _ := glob.Match([]byte(pattern.Name), []byte(channel)); isMatch {
				expected++
			}
		}
		f.publisher.PubSub.Publish(pubsub.Publisher{ConnectionID: 1}, pubsub.Topic{Shard: "acme", Name: channel}, nil, f.publisher.Now().Add(time.Second), func(count int, _ error) { actual = count })
		f.RunFor(time.Millisecond)
		if actual != expected {
			t.Fatalf("channel %q has %d subscribers, expected %d", channel, actual, expected)
		}
	}
}
