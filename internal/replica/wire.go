package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"sunkv/internal/raftlog"
)

// The field numbers of Batch.messages, Message.entries and raftlog.Entry.data.
const messagesField, entriesField, dataField = 1, 9, 3

type unmarshaler interface{ UnmarshalVT([]byte) error }

// unmarshalExcept passes each value of one length-delimited field of data to visit, and the other fields to message.
func unmarshalExcept(data []byte, message unmarshaler, field protowire.Number, visit func(value []byte) error) error {
	for offset := 0; offset < len(data); {
		number, wireType, tagLength := protowire.ConsumeTag(data[offset:])
		if tagLength < 0 {
			return protowire.ParseError(tagLength)
		}
		rest := data[offset+tagLength:]
		length := protowire.ConsumeFieldValue(number, wireType, rest)
		if length < 0 {
			return protowire.ParseError(length)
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

// DecodeBatch equals Batch.UnmarshalVT, except that the entries share the memory of data. The caller may pass the
// messages to RecycleMessages once they are stepped.
func (e *Environment) DecodeBatch(batch *Batch, data []byte) error {
	return unmarshalExcept(data, batch, messagesField, func(data []byte) error {
		message := e.spareMessages.take()
		batch.Messages = append(batch.Messages, message)
		return unmarshalExcept(data, message, entriesField, func(data []byte) error {
			entry := e.spareEntries.take()
			message.Entries = append(message.Entries, entry)
			return unmarshalExcept(data, entry, dataField, func(data []byte) error {
				entry.Data = data
				return nil
			})
		})
	})
}

// RecycleMessages takes back messages that were encoded or stepped, and returns the emptied list.
func (e *Environment) RecycleMessages(messages []*Message) []*Message {
	for _, message := range messages {
		// Raft's answer to a vote request points into the request.
		if message.Kind.IsVoteRequest() {
			continue
		}
		for _, entry := range message.Entries {
			*entry = raftlog.Entry{}
			e.spareEntries.put(entry)
		}
		*message = Message{Entries: recycleList(message.Entries)}
		e.spareMessages.put(message)
	}
	clear(messages)
	return messages[:0]
}
