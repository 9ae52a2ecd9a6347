package pubsub_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualtime"
)

func TestDirectoriesConvergeAfterRandomChangesAndFaults(t *testing.T) {
	f := newFixture(t, 0)
	subscriber := f.Node("frankfurt-1")
	// Each group exceeds one batch.
	groups := make([][]pubsub.Topic, 2*len(f.channels))
	for index := range groups {
		for number := range 300 {
			groups[index] = append(groups[index], pubsub.Topic{Shard: f.channels[index/2].Shard, Name: fmt.Sprint(number, ":", index)})
		}
	}
	isSubscribed := make([]bool, len(groups))
	for round := range 10 {
		f.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.05, DuplicateRate: 0.1, ReorderRate: 0.1, ReorderDelay: 300 * time.Millisecond})
		failed := f.Nodes[f.Rand().IntN(len(f.Nodes))]
		f.Isolate(failed.ID())
		for step := range 30 {
			index := f.Rand().IntN(len(groups))
			isSubscribed[index] = !isSubscribed[index]
			if isSubscribed[index] {
				subscriber.PubSub.ChangeCounts(pubsub.CountChange{Topics: groups[index], SubscriberDelta: 1})
			} else {
				subscriber.PubSub.ChangeCounts(pubsub.CountChange{Topics: groups[index], SubscriberDelta: -1})
			}
			f.RunFor(f.RandomDuration(time.Duration(round%5) * 400 * time.Millisecond))
			if step == 20 {
				f.UnblockAll()
				if failed != subscriber && round%2 == 0 {
					f.Restart(failed)
				}
			}
		}
		f.SetMessageFaults(virtualtime.MessageFaults{})
		f.RunFor(5 * time.Second)
		for index, group := range groups {
			var expected []string
			if isSubscribed[index] {
				for _, topic := range group {
					expected = append(expected, topic.Name)
				}
			}
			slices.Sort(expected)
			isDone := false
			failed.PubSub.ListChannels(pubsub.Topic{Shard: group[0].Shard, Name: fmt.Sprint("*:", index)}, func(names []string, err error) {
				isDone = true
				if err != nil || !slices.Equal(names, expected) {
					t.Fatalf("round %d: group %d has %d channels and the error %v, expected %d channels", round, index, len(names), err, len(expected))
				}
			})
			f.WaitUntil("the channels are listed", 2*time.Second, func() bool { return isDone })
		}
	}
}
