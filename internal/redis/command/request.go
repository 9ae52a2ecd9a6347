package command

import (
	"encoding/binary"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

// maxDeclaredKeys is the most key hashes in a read, and maxDeclaredWriteKeyCount in a write. A request with more keys declares
// the whole shard. For a write that repeats every blocked read, which only a very large one is worth.
const maxDeclaredKeys, maxDeclaredWriteKeyCount = 128, 16384

// FindKeys returns the arguments from the first key to the last, and the distance between keys. words starts with the
// command's name, and satisfies its arity.
func (s *Spec) FindKeys(words [][]byte) (keys [][]byte, step int, err error) {
	switch {
	case s.opcode == opcodeXRead:
		options, err := parseXRead(words[1:])
		return options.keys, 1, err
	case s.hasKeyCount && s.Write:
		keys, _, err = s.cutCountedKeys(words[2:])
		return slices.Concat(words[1:2], keys), 1, err
	case s.hasKeyCount:
		keys, _, err = s.cutCountedKeys(words[1:])
		return keys, 1, err
	case s.FirstKey == 0:
		return nil, 1, nil
	case s.LastKey < 0:
		return words[s.FirstKey:], s.KeyStep, nil
	}
	return words[s.FirstKey : s.LastKey+1], s.KeyStep, nil
}

// BlockTimeout returns how long a valid command may wait for data, or 0 if it never waits.
func (s *Spec) BlockTimeout(words [][]byte) time.Duration {
	if s.opcode != opcodeXRead {
		return 0
	}
	options, _ := parseXRead(words[1:])
	return options.blockTimeout
}

// Encode replaces request with one command, reusing the memory of its payload and keys. words starts with the name.
func (s *Spec) Encode(request *kv.Request, protocol resp.Protocol, words [][]byte) error {
	*request = kv.Request{Keys: kv.Keys{Hashes: request.Keys.Hashes[:0]}, Payload: request.Payload[:0]}
	if err := s.declare(request, words); err != nil {
		return err
	}
	if s.opcode == opcodeOnce || s.opcode == opcodeRequire {
		return Errorf("ERR '%s' is allowed only between MULTI and EXEC", s.Name)
	}
	request.Payload = appendChunks(append(request.Payload, encodeHeader(payloadSingle, protocol), s.opcode), words[1:])
	return checkLength("command", len(request.Payload), MaxRequestBytes)
}

// declare checks a command's arity and keys, and adds its shard, keys and kind to request.
func (s *Spec) declare(request *kv.Request, words [][]byte) error {
	if !s.AcceptsCount(len(words)) {
		return NewArityError(s.Name)
	}
	request.Write = request.Write || s.Write
	if s.opcode == opcodeScan {
		tag, err := findScanShard(words[1:])
		if err != nil {
			return err
		}
		request.Keys = kv.Keys{All: true}
		return declareShard(request, tag)
	}
	keys, step, err := s.FindKeys(words)
	for index := 0; index < len(keys) && err == nil; index += step {
		err = declareKey(request, keys[index])
	}
	return err
}

func declareKey(request *kv.Request, key []byte) error {
	if err := checkLength("key", len(key), MaxKeyBytes); err != nil {
		return err
	}
	declareHash(request, kv.HashKey(key))
	return declareShard(request, findHashTag(key))
}

// declareHash keeps duplicates beyond maxDeclaredKeys, where the search for them would take quadratic time.
func declareHash(request *kv.Request, hash uint64) {
	switch keys := &request.Keys; {
	case keys.All || len(keys.Hashes) <= maxDeclaredKeys && slices.Contains(keys.Hashes, hash):
	case len(keys.Hashes) == maxDeclaredKeys && !request.Write, len(keys.Hashes) == maxDeclaredWriteKeyCount:
		*keys = kv.Keys{All: true}
	default:
		keys.Hashes = append(keys.Hashes, hash)
	}
}

func declareShard(request *kv.Request, tag []byte) error {
	name, err := internShardName(tag)
	if err != nil {
		return err
	}
	if request.Shard != "" && request.Shard != name {
		return Errorf("CROSSSLOT Keys in request don't hash to the same slot: they are in the shards %q and %q", request.Shard, name)
	}
	request.Shard = name
	return nil
}

// MergeReads returns one read that answers reads of the same shard in order, from one consistent view. It ends
// at resultBytes of replies, but no earlier than at batchResultBytes, and no later than at maxBatchResultBytes.
func MergeReads(reads []*kv.Request, resultBytes int) *kv.Request {
	merged := &kv.Request{Shard: reads[0].Shard, Deadline: reads[0].Deadline, Payload: []byte{payloadBatch}}
	if resultBytes > batchResultBytes {
		merged.Payload = binary.AppendUvarint([]byte{payloadBatch | payloadVersionBits}, uint64(resultBytes))
	}
	for _, read := range reads {
		merged.Payload = appendChunk(merged.Payload, read.Payload)
		if read.Keys.All {
			merged.Keys = read.Keys
		}
		for _, hash := range read.Keys.Hashes {
			declareHash(merged, hash)
		}
	}
	return merged
}

// splitBatch returns the limit of a batch's result outside the log, and its chunks.
func splitBatch(payload []byte) (resultBytes int, chunks []byte) {
	if payload[0]&payloadSinceVersion4 == 0 {
		return batchResultBytes, payload[1:]
	}
	input := decoder{data: payload[1:]}
	resultBytes = int(max(min(input.readUvarint(), maxBatchResultBytes), batchResultBytes))
	return resultBytes, input.data
}

// SplitResults returns the replies in the result of MergeReads. If they are large, only the first reads are answered.
func SplitResults(result []byte) (replies [][]byte) {
	for len(result) >= 4 {
		end := min(4+int(binary.BigEndian.Uint32(result)), len(result))
		replies, result = append(replies, result[4:end:end]), result[end:]
	}
	return replies
}
