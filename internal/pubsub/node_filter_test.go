package pubsub_test

import (
	"testing"

	"sunkv/internal/pubsub"
)

func TestNodesOfARegionGetTheSameNodeFilter(t *testing.T) {
	f := newFixture(t, 0)
	f.channels[0].Kind = pubsub.Kind_KIND_SHARD_CHANNEL
	names := []string{"tokyo-1", "tokyo-2", "tokyo-3", "frankfurt-1", "frankfurt-2", "frankfurt-3"}
	f.subscribe(names...)
	sourceIndexes := make([]int, len(names))
	for index, name := range names {
		service := f.Node(name).PubSub
		service.SetNodeFilterSource(func([]byte) *pubsub.NodeFilter { return &pubsub.NodeFilter{Node: uint64(index)} })
		service.SetHandler(func(message *pubsub.Message) { sourceIndexes[index] = int(message.NodeFilter.Node) })
		sourceIndexes[index] = len(names)
	}
	f.publish(1, 0)
	for index, sourceIndex := range sourceIndexes {
		if sourceIndex/3 != index/3 || sourceIndex != sourceIndexes[index/3*3] {
			t.Fatalf("%v got the filters of the nodes with the indexes %v, expected one node of each region", names, sourceIndexes)
		}
	}
}
