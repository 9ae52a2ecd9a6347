package command

import (
	"encoding/binary"
	"fmt"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// maxDeclaredKeys is the most key hashes in a read, and maxDeclaredWriteKeyCount in a write. A request with more keys declares
// the whole shard. For a write that repeats every blocked read, which only a very large one is worth.
const maxDeclaredKeys, maxDeclaredWriteKeyCount = 128, 16384

// Encode replaces request with one command, reusing the memory of its payload and keys. words starts with the name.
func (s *Spec) Encode(request *kv.Request, protocol resp.Protocol, words [][]byte) error {
	*request = kv.Request{Keys: kv.Keys{Hashes: request.Keys.Hashes[:0]}, Payload: request.Payload[:0]}
	if err := s.declare(request, words); err != nil {
		return err
	}
	if s.opcode == opcodeOnce || s.opcode == opcodeRequire {
		return spec.Errorf("ERR '%s' is allowed only between MULTI and EXEC", s.Name)
	}
	if s.opcode == opcodeXRead && request.Keys.All {
		keys, _, _ := s.FindKeys(words)
		declareWakingKeys(request, keys)
	}
	if request.Shard == "" {
		request.Shard = spec.DefaultShard
	}
	request.Payload = appendChunks(append(request.Payload, encodeHeader(payloadSingle, protocol), s.opcode), words[1:])
	return spec.CheckLength("command", len(request.Payload), spec.MaxRequestBytes)
}

// declare checks a command's arity and keys, and adds its shard, keys and kind to request.
func (s *Spec) declare(request *kv.Request, words [][]byte) error {
	if !s.AcceptsCount(len(words)) {
		return spec.NewArityError(s.Name)
	}
	request.Write = request.Write || s.Write
	if s.IsScript() {
		if err := declareScript(request, decodeScriptEnvelope(words[1])); err != nil {
			return err
		}
	}
	if s.ReadsAllKeys() {
		tag, err := s.FindCoveredShard(words[1:])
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
	if err := spec.CheckLength("key", len(key), spec.MaxKeyBytes); err != nil {
		return err
	}
	declareHash(request, kv.HashKey(key))
	return declareShard(request, spec.FindHashTag(key))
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

// CrossShardError is the reply to a request with keys in two shards.
type CrossShardError struct{ firstShard, secondShard string }

func (e CrossShardError) Error() string {
	return fmt.Sprintf("CROSSSLOT Keys in request don't hash to the same slot: they are in the shards %q and %q", e.firstShard, e.secondShard)
}

func declareShard(request *kv.Request, tag []byte) error {
	name, err := spec.InternShardName(tag)
	if err != nil {
		return err
	}
	if request.Shard != "" && request.Shard != name {
		return CrossShardError{request.Shard, name}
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
			merged.Keys = kv.Keys{All: true}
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

// EncodeErrorReply returns the payload of a write that changes nothing, and whose result is the error reply err.
func EncodeErrorReply(err error) []byte {
	return appendChunk([]byte{encodeHeader(payloadSingle, resp.RESP2), opcodeLiteral}, resp.AppendError(nil, err.Error()))
}
