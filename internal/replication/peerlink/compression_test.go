package peerlink

import (
	"testing"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
)

func TestSplitBatchRefusesInvalidCompressedMessages(t *testing.T) {
	plain := (&replica.Message{Kind: replica.Kind_KIND_VOTE}).AppendToBatch(nil)
	oversized := (&replica.Message{Holders: make([]uint64, peer.MaxPayloadBytes)}).AppendToBatch(nil)
	frame := getEncoder().EncodeAll(plain, nil)
	for name, test := range map[string]struct {
		compressed []byte
		isValid    bool
	}{
		"valid":           {frame, true},
		"not a frame":     {plain, false},
		"truncated frame": {frame[:len(frame)-1], false},
		"truncated batch": {getEncoder().EncodeAll(plain[:len(plain)-1], nil), false},
		"oversized":       {getEncoder().EncodeAll(oversized, nil), false},
	} {
		messages, err := splitBatch(&replica.Batch{}, peer.Marshal(&replica.Batch{CompressedMessages: test.compressed}), nil)
		if (err == nil) != test.isValid || test.isValid && len(messages) != 1 {
			t.Errorf("%s: splitBatch returned %d messages and error %v, expected success: %t", name, len(messages), err, test.isValid)
		}
	}
}
