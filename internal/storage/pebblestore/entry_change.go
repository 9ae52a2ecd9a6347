package pebblestore

import (
	"encoding/binary"
	"fmt"

	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

// The first byte of a log record names its kind. These values are part of the stored format.
const (
	// A batch continues with the length of its entry changes as a varint, those changes, and a Pebble batch.
	recordBatch = 'b'
	// A checkpoint continues with the fields of checkpoint, in big-endian order.
	recordCheckpoint = 'c'
)

var errUnreadableRecord = fmt.Errorf("%w: a record of its write-ahead log is unreadable", storage.ErrCorruptStore)

// entryChange deletes deletedCount Raft log entries from index on. If that count is 0, it appends value at index.
type entryChange struct {
	shardID, index, deletedCount uint64
	value                        []byte
}

func (c entryChange) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, c.shardID), c.index)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, c.deletedCount), uint64(len(c.value)))
	return append(buffer, c.value...)
}

// encodedChanges is a sequence of entryChange, which the log holds from start on.
type encodedChanges struct {
	start wal.Position
	data  []byte
}

// decode visits each change with the position of its value.
func (e encodedChanges) decode(visit func(change entryChange, valueStart wal.Position) error) error {
	for data := e.data; len(data) > 0; {
		var fields [4]uint64
		for index := range fields {
			field, length := binary.Uvarint(data)
			if length <= 0 {
				return errUnreadableRecord
			}
			fields[index], data = field, data[length:]
		}
		valueBytes := fields[3]
		if valueBytes > uint64(len(data)) {
			return errUnreadableRecord
		}
		if err := visit(entryChange{fields[0], fields[1], fields[2], data[:valueBytes]}, e.start+wal.Position(len(e.data)-len(data))); err != nil {
			return err
		}
		data = data[valueBytes:]
	}
	return nil
}

// visitBatches returns a wal.Visitor that passes on the two parts of each batch.
func visitBatches(visit func(changes encodedChanges, writes []byte) error) wal.Visitor {
	return func(start wal.Position, payload []byte) error {
		if payload[0] != recordBatch {
			return nil
		}
		changeBytes, length := binary.Uvarint(payload[1:])
		if length <= 0 || changeBytes > uint64(len(payload)-1-length) {
			return errUnreadableRecord
		}
		body := payload[1+length:]
		return visit(encodedChanges{start + wal.Position(1+length), body[:changeBytes]}, body[changeBytes:])
	}
}
