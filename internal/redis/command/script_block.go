package command

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/kv"
)

// blockScripts is the part of a Transaction that concerns its scripts.
type blockScripts struct {
	// codes holds the first code for each digestHash.
	codes map[uint64][]byte
	// shardlessCount is the number of scripts that get their shard from Transaction.Finish.
	shardlessCount int
}

// shareCode removes the code of envelope if an earlier script of the block carries it.
func (s *blockScripts) shareCode(envelope *scriptEnvelope) {
	switch earlier, found := s.codes[envelope.digestHash]; {
	case len(envelope.code) == 0:
	case found && bytes.Equal(earlier, envelope.code):
		envelope.flags, envelope.code = envelope.flags|scriptHasSharedCode, nil
	case !found:
		if s.codes == nil {
			s.codes = make(map[uint64][]byte)
		}
		s.codes[envelope.digestHash] = envelope.code
	}
}

// countReservedBytes bounds what assignScriptShards adds to the payload.
func (s *blockScripts) countReservedBytes() int {
	return s.shardlessCount * (kv.MaxShardNameBytes + 3*binary.MaxVarintLen16)
}

// assignScriptShards puts the scripts that may use keys, and have no shard, into that of the block.
func (t *Transaction) assignScriptShards() {
	chunks, _ := splitChunks(nil, t.request.Payload[1:])
	for index, encoded := range chunks {
		if !specsByOpcode[encoded[0]].IsScript() {
			continue
		}
		input := decoder{data: encoded[1:]}
		if envelope := decodeScriptEnvelope(input.readChunk()); envelope.flags&scriptMayUseUndeclaredKeys != 0 && len(envelope.shard) == 0 {
			envelope.shard = []byte(t.request.Shard)
			chunks[index] = append(appendChunk([]byte{encoded[0]}, envelope.encode()), input.data...)
		}
	}
	t.request.Payload, t.scripts.shardlessCount = appendChunks([]byte{0}, chunks), 0
}

// findScriptCode returns the code of envelope, or that of the earlier command of the running block to which it refers.
func (e *execution) findScriptCode(envelope scriptEnvelope) []byte {
	if envelope.flags&scriptHasSharedCode == 0 {
		return envelope.code
	}
	if e.blockScripts.codes == nil {
		for _, encoded := range e.blockCommands {
			if specsByOpcode[encoded[0]].IsScript() {
				e.blockScripts.shareCode(new(findScriptEnvelope(encoded)))
			}
		}
	}
	return e.blockScripts.codes[envelope.digestHash]
}
