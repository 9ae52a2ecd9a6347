package virtualcluster

import (
	"sunkv/internal/replication/peerlink"
	"sunkv/internal/replication/replica"
)

// DecodeBatch is batch.UnmarshalVT, except that it moves any compressed messages to batch.Messages.
func DecodeBatch(payload []byte, batch *replica.Batch) error {
	if err := batch.UnmarshalVT(payload); err != nil || len(batch.CompressedMessages) == 0 {
		return err
	}
	decompressed, err := peerlink.DecompressMessages(batch)
	if err != nil {
		return err
	}
	batch.CompressedMessages = nil
	return batch.UnmarshalVT(decompressed)
}
