package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// PUBLISH in a block or a script only adds its message to the result. The client's node publishes that, so a message never
// precedes its write, and a repeat with ONCE, which returns only the stored reply, does not publish it again.

const maxMessageCount = spec.MaxBlockCommands

var errTooManyMessages = spec.Errorf("ERR request publishes more than the limit of %d messages or %d bytes", maxMessageCount, spec.MaxRequestBytes)

var (
	publishSpec      = newInternalSpec(opcodePublish, spec.Command{Name: "publish", Arity: 3}, runPublish)
	shardPublishSpec = newInternalSpec(opcodeShardPublish, spec.Command{Name: "spublish", Arity: 3}, runPublish)
)

// Message is a message of a block or a script.
type Message struct {
	Channel, Payload []byte

	opcode byte
	// replyOffset is the index of its command's reply in that of the block, or 0 in a script.
	replyOffset int
	// totalBytes is the size of this message and the earlier ones.
	totalBytes int
}

// IsSharded reports whether the command was SPUBLISH.
func (m *Message) IsSharded() bool { return m.opcode == opcodeShardPublish }

// IsPublish reports whether command is PUBLISH or SPUBLISH.
func IsPublish(command *spec.Command) bool {
	return command.Name == "publish" || command.Name == "spublish"
}

func runPublish(e *execution, arguments [][]byte) error {
	if _, err := spec.FindChannelShard(arguments[0]); err != nil {
		return err
	}
	message := Message{Channel: bytes.Clone(arguments[0]), Payload: bytes.Clone(arguments[1]), opcode: e.spec.opcode, totalBytes: countChunkBytes(arguments)}
	e.countAccess(message.totalBytes, pointChargeBytes)
	if len(e.messages) > 0 {
		message.totalBytes += e.messages[len(e.messages)-1].totalBytes
	}
	if len(e.messages) == maxMessageCount || message.totalBytes > spec.MaxRequestBytes {
		return errTooManyMessages
	}
	if !e.inScript {
		message.replyOffset = len(e.reply)
	}
	e.messages = append(e.messages, message)
	return e.replyInteger(0)
}

// insertMessages moves e.messages in front of the reply that begins at start.
func (e *execution) insertMessages(start int) {
	var encoded []byte
	for _, message := range e.messages {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(message.opcode)), uint64(max(message.replyOffset-start, 0)))
		encoded = appendChunk(appendChunk(encoded, message.Channel), message.Payload)
	}
	e.reply, e.messages = slices.Insert(e.reply, start, appendChunk([]byte{messagesResultMarker}, encoded)...), nil
}

// CutMessages splits a result into its messages and the client's reply.
func CutMessages(result []byte) (messages []Message, reply []byte) {
	if len(result) == 0 || result[0] != messagesResultMarker {
		return nil, result
	}
	input := decoder{data: result[1:]}
	for fields := (decoder{data: input.readChunk()}); fields.hasMore(); {
		messages = append(messages, Message{opcode: byte(fields.readUvarint()), replyOffset: int(fields.readUvarint()), Channel: fields.readChunk(), Payload: fields.readChunk()})
	}
	return messages, input.data
}

// InsertSubscriberCounts returns a copy of reply in which each PUBLISH of a block has its element of counts.
func InsertSubscriberCounts(reply []byte, messages []Message, counts []int) (completed []byte) {
	copiedEnd := 0
	for index, message := range messages {
		if message.replyOffset > 0 {
			completed = resp.AppendInteger(append(completed, reply[copiedEnd:message.replyOffset]...), int64(counts[index]))
			copiedEnd = message.replyOffset + len(":0\r\n")
		}
	}
	return append(completed, reply[copiedEnd:]...)
}

// MayPublish reports whether the result of a command or a block must pass through CutMessages.
func MayPublish(payload []byte) bool {
	if payload[0]&payloadKindMask == payloadBlock {
		return containsChunk(payload[1:], mayCommandPublish)
	}
	return mayCommandPublish(payload[1:])
}

func mayCommandPublish(encoded []byte) bool {
	if !specsByOpcode[encoded[0]].IsScript() {
		return encoded[0] == opcodePublish || encoded[0] == opcodeShardPublish
	}
	return findScriptEnvelope(encoded).flags&scriptMayPublish != 0
}

// AddMessage queues PUBLISH or SPUBLISH. Its channel can be in any shard.
func (t *Transaction) AddMessage(words [][]byte) error {
	return t.AddCommand(spec.FindByName(connectionSpecs, words[0]), words)
}
