package router

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// explainFullShard returns the cause for the result of shard.OutcomeShardFull.
func explainFullShard(result []byte) error {
	input := bytes.NewBuffer(result)
	sizeBytes, _ := binary.ReadUvarint(input)
	limitBytes, _ := binary.ReadUvarint(input)
	return fmt.Errorf("shard %q has %d bytes and has reached its size limit of %d, so it accepts only reads and deletions", input.Bytes(), sizeBytes, limitBytes)
}
