package replica

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/raftlog"
)

// The field numbers of Batch.messages, Message.entries and raftlog.Entry.data.
const messagesField, entriesField, dataField = 1, 9, 3

type unmarshaler interface{ UnmarshalVT([]byte) error }

// unmarshalExcept passes each value of one length-delimited field of data to visit, and the other fields to message.
// From a malformed field on, message gets all of them.
func unmarshalExcept(data []byte, message unmarshaler, field protowire.Number, visit func(value []byte) error) error {
	for offset := 0; offset < len(data); {
		number, wireType, tagLength := protowire.ConsumeTag(data[offset:])
		if tagLength < 0 {
			break
		}
		rest := data[offset+tagLength:]
		length := protowire.ConsumeFieldValue(number, wireType, rest)
		if length < 0 {
			break
		}
		if number != field || wireType != protowire.BytesType {
			offset += tagLength + length
			continue
		}
		value, _ := protowire.ConsumeBytes(rest)
		if err := cmp.Or(message.UnmarshalVT(data[:offset]), visit(slices.Clip(value))); err != nil {
			return err
		}
		data, offset = rest[length:], 0
	}
	return message.UnmarshalVT(data)
}

// SplitBatch decodes the fields of batch other than its messages, whose encodings it appends to messages.
func SplitBatch(batch *Batch, data []byte, messages [][]byte) ([][]byte, error) {
	err := unmarshalExcept(data, batch, messagesField, func(message []byte) error {
		messages = append(messages, message)
		return nil
	})
	if err == nil && len(batch.Messages) > 0 {
		err = errors.New("a malformed field precedes a message")
	}
	return messages, err
}

// AppendToBatch appends the encoding of a Batch that holds only m. Concatenated, such encodings form one Batch.
func (m *Message) AppendToBatch(batch []byte) []byte {
	const framingBytes = 64
	sizeBytes := m.SizeVT()
	batch = protowire.AppendTag(bufferpool.Grow(batch, sizeBytes+framingBytes), messagesField, protowire.BytesType)
	return peer.AppendMarshal(protowire.AppendVarint(batch, uint64(sizeBytes)), m)
}

// DecodeMessage equals Message.UnmarshalVT, except that the entries share the memory of data.
func (e *Environment) DecodeMessage(data []byte) (*Message, error) {
	message := e.spareMessages.take()
	return message, unmarshalExcept(data, message, entriesField, func(data []byte) error {
		entry := e.spareEntries.take()
		message.Entries = append(message.Entries, entry)
		return unmarshalExcept(data, entry, dataField, func(data []byte) error {
			entry.Data = data
			return nil
		})
	})
}

// RecycleMessage takes back a message that was encoded or stepped.
func (e *Environment) RecycleMessage(message *Message) {
	// Raft's answer to a vote request points into the request.
	if message.Kind.IsVoteRequest() {
		return
	}
	for _, entry := range message.Entries {
		*entry = raftlog.Entry{}
		e.spareEntries.put(entry)
	}
	*message = Message{Entries: recycleList(message.Entries)}
	e.spareMessages.put(message)
}
