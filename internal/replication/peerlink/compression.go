package peerlink

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
)

// When many shards change their leader or their leases at once, their messages to one peer differ in little but the shard id.
// Such a batch is compressed to about a third. See journal/batched-failover.md.

const (
	defaultMinCompressedCount = 8
	// maxBytesPerControlMessage excludes a batch that consists mostly of entries, which take long and compress little.
	maxBytesPerControlMessage = 256
	compressionWindowBytes    = 64 << 10
)

// The options of both are valid, and their methods for whole buffers are safe for concurrent use.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(compressionWindowBytes))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(peer.MaxPayloadBytes))
		return decoder
	})
)

// isControlMessage excludes the messages that every write causes, so that their batches cost no compression.
func isControlMessage(message *replica.Message) bool {
	if message.Kind == replica.Kind_KIND_APPEND {
		return len(message.Entries) == 1 && len(message.Entries[0].Data) == 0
	}
	return message.Kind != replica.Kind_KIND_APPEND_RESPONSE && message.Kind < replica.Kind_KIND_READ_INDEX
}

// compressLastBatch replaces the messages in l.lastBatch by Batch.CompressedMessages, if enough of them are control messages.
func (s *Set) compressLastBatch(l *link) {
	if l.controlCount < s.config.MinCompressedCount || len(l.lastBatch) > l.controlCount*maxBytesPerControlMessage || !s.config.Versions.IsActive(7) {
		return
	}
	compressed := getEncoder().EncodeAll(l.lastBatch, make([]byte, 0, len(l.lastBatch)))
	l.lastBatch = peer.AppendMarshal(l.lastBatch[:0], &replica.Batch{CompressedMessages: compressed})
}

// DecompressMessages returns the encoding of a Batch with the messages in batch.CompressedMessages.
func DecompressMessages(batch *replica.Batch) ([]byte, error) {
	return getDecoder().DecodeAll(batch.CompressedMessages, nil)
}

// splitBatch is replica.SplitBatch for a payload that may be compressed.
func splitBatch(batch *replica.Batch, payload []byte, messages [][]byte) ([][]byte, error) {
	messages, err := replica.SplitBatch(batch, payload, messages)
	if err != nil || len(batch.CompressedMessages) == 0 {
		return messages, err
	}
	decompressed, err := DecompressMessages(batch)
	if err != nil {
		return messages, err
	}
	return replica.SplitBatch(&replica.Batch{}, decompressed, messages)
}
