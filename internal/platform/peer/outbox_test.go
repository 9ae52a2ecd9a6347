package peer_test

import (
	"encoding/binary"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestEveryKeyArrivesInBatchesDespiteLoss(t *testing.T) {
	const keyCount = 5000
	world := virtualtime.NewWorld(virtualtime.Config{Seed: 1})
	world.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.3, DuplicateRate: 0.1})
	received, batchCount := make(map[uint16]bool), 0
	var outboxes []*peer.Outbox[uint16]
	for index, region := range []string{"a", "b"} {
		node := world.StartNode(topology.Node{ID: topology.NodeID(index + 1), Region: region})
		outboxes = append(outboxes, peer.NewOutbox(peer.OutboxConfig[uint16]{
			Loop: node, Network: node,
			Encode: func(_ topology.NodeID, keys []uint16) (payload []byte, sentKeys []uint16) {
				for _, key := range keys {
					payload = binary.LittleEndian.AppendUint16(payload, key)
				}
				return payload, keys
			},
			Serve: func(_ topology.NodeID, payload []byte) []byte {
				for batchCount++; len(payload) > 0; payload = payload[2:] {
					received[binary.LittleEndian.Uint16(payload)] = true
				}
				return nil
			},
		}))
	}
	for key := range 2 * keyCount {
		outboxes[0].Add(2, uint16(key%keyCount))
	}
	world.RunFor(5 * time.Minute)
	if len(received) != keyCount || batchCount > 3*keyCount/peer.MaxBatchKeys {
		t.Fatalf("%d of %d keys arrived, in %d batches", len(received), keyCount, batchCount)
	}
	fingerprint := world.Fingerprint()
	world.RunFor(time.Minute)
	if world.Fingerprint() != fingerprint {
		t.Fatal("an empty outbox sent a message")
	}
}
