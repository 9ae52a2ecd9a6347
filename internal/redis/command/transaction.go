package command

import (
	"encoding/binary"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// Transaction collects the watched keys and then the commands of a MULTI block. Its zero value is empty. After a
// method returns an error, the transaction must not be executed.
type Transaction struct {
	request                  kv.Request
	watchCount, commandCount int
	// needsShard reports that a command must run in a shard, even if the block has no key.
	needsShard bool
	scripts    blockScripts
}

// Size returns the number of bytes collected.
func (t *Transaction) Size() int { return len(t.request.Payload) }

// Shard returns the shard of the keys collected, or "".
func (t *Transaction) Shard() string { return t.request.Shard }

// HasWatches reports whether a key is watched.
func (t *Transaction) HasWatches() bool { return t.watchCount > 0 }

// AddWatches makes the block conditional on the result of WATCH for keys.
func (t *Transaction) AddWatches(keys [][]byte, result []byte) error {
	if len(result) == 0 || result[0] != internalResultMarker {
		return errTooMuchWork
	}
	versions := decoder{data: result[1:]}
	for _, key := range keys {
		if err := declareKey(&t.request, key); err != nil {
			return err
		}
		if err := t.appendCommand(opcodeCheckVersion, key, binary.AppendUvarint(nil, versions.readUvarint())); err != nil {
			return err
		}
		t.watchCount++
	}
	return nil
}

// AddCommand queues a command. words starts with its name.
func (t *Transaction) AddCommand(added *Spec, words [][]byte) error {
	if err := added.declare(&t.request, words); err != nil {
		return err
	}
	var err error
	switch added.opcode {
	case opcodeWatch:
		err = NewNotInBlockError(added.Name)
	case opcodeRequire:
		_, err = parseRequirement(words[1:])
	case opcodeOnce:
		err = t.checkOnce(words[2])
	}
	if err != nil {
		return err
	}
	t.commandCount, t.needsShard = t.commandCount+1, t.needsShard || !IsPublish(&added.Command)
	return t.appendCommand(added.opcode, words[1:]...)
}

// NewNotInBlockError returns the reply to a command that cannot be queued.
func NewNotInBlockError(name string) error {
	return spec.Errorf("ERR Command '%s' not allowed inside a transaction", name)
}

func (t *Transaction) checkOnce(token []byte) error {
	if t.commandCount > 0 {
		return spec.Error("ERR ONCE must be the first command after MULTI")
	}
	if len(token) == 0 {
		return spec.Error("ERR ONCE token is empty")
	}
	return spec.CheckLength("ONCE token", len(token), spec.MaxTokenBytes)
}

// AddReply queues a command that touches no key, by its encoded reply.
func (t *Transaction) AddReply(reply []byte) error {
	t.commandCount++
	return t.appendCommand(opcodeLiteral, reply)
}

// AddScriptExistsReply is AddReply for SCRIPT EXISTS with digests.
func (t *Transaction) AddScriptExistsReply(reply []byte, digests [][]byte) error {
	t.commandCount++
	return t.appendCommand(opcodeLiteral, reply, hashDigests(digests))
}

func (t *Transaction) appendCommand(opcode byte, arguments ...[]byte) error {
	if t.watchCount+t.commandCount > spec.MaxBlockCommands {
		return spec.Errorf("ERR block exceeds the limit of %d commands and watched keys", spec.MaxBlockCommands)
	}
	t.reserveHeader()
	length := 1 + countChunkBytes(arguments)
	if err := spec.CheckLength("block", t.Size()+t.scripts.countReservedBytes()+binary.MaxVarintLen32+length, spec.MaxRequestBytes); err != nil {
		return err
	}
	t.request.Payload = appendChunks(append(binary.AppendUvarint(t.request.Payload, uint64(length)), opcode), arguments)
	return nil
}

func (t *Transaction) reserveHeader() {
	if len(t.request.Payload) == 0 {
		t.request.Payload = append(t.request.Payload, 0)
	}
}

// Finish returns the block's request. If its Shard is empty, the block has no key, and Machine.Read needs no reader.
func (t *Transaction) Finish(protocol resp.Protocol) kv.Request {
	t.reserveHeader()
	if t.needsShard && t.request.Shard == "" {
		t.request.Shard = spec.DefaultShard
	}
	if t.scripts.shardlessCount > 0 {
		t.assignScriptShards()
	}
	t.request.Payload[0] = encodeHeader(payloadBlock, protocol)
	return t.request
}

// HasToken reports whether payload is a block with a ONCE token.
func HasToken(payload []byte) bool { return findOnceCommand(payload) != nil }

// findOnceCommand returns the encoded ONCE of a block, or nil.
func findOnceCommand(payload []byte) []byte {
	if len(payload) == 0 || payload[0]&payloadKindMask != payloadBlock {
		return nil
	}
	for input := (decoder{data: payload[1:]}); input.hasMore(); {
		switch encoded := input.readChunk(); {
		case len(encoded) == 0 || encoded[0] == opcodeCheckVersion:
		case encoded[0] == opcodeOnce:
			return encoded
		default:
			return nil
		}
	}
	return nil
}
