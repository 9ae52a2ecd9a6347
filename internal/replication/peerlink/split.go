package peerlink

import (
	"encoding/binary"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// SplitBatches passes the messages of each batch to the Set of their partition.
func SplitBatches(network peer.PartitionedNetwork, sets []*Set) {
	findPartition := func(encoded []byte) int {
		if len(encoded) < 9 {
			return 0
		}
		return shard.ID(binary.LittleEndian.Uint64(encoded[1:])).FindPartition(len(sets))
	}
	network.Split(kindBatch, func(message peer.Message, deliver func(int, func())) {
		batch := new(replica.Batch)
		messages, err := splitBatch(batch, message.Payload, nil)
		if err != nil {
			return
		}
		var counts [16]int
		for _, encoded := range messages {
			counts[findPartition(encoded)]++
		}
		for index, s := range sets {
			own := messages
			if counts[index] < len(messages) {
				if own = nil; counts[index] > 0 {
					own = slices.DeleteFunc(slices.Clone(messages), func(encoded []byte) bool { return findPartition(encoded) != index })
				}
			}
			if len(own) > 0 || len(messages) == 0 {
				deliver(index, func() { s.receiveMessages(message, batch, own) })
			}
		}
	})
}
