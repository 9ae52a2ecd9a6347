package pebblestore

import (
	"encoding/binary"
	"fmt"

	"sunkv/internal/storage"
)

// writeKind is part of the stored format of redo records.
type writeKind uint8

const (
	kindPut writeKind = iota
	// kindInsert is a put of an absent key.
	kindInsert
	// kindDelete may have the size of the deleted value as its value, a varint.
	kindDelete
	// kindDeleteRange deletes [key, value). No redo record holds one.
	kindDeleteRange
)

// write is one operation of a batch.
type write struct {
	key, value []byte
	kind       writeKind
}

// appendTo appends the encoding of w to buffer.
func (w *write) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(w.kind)), uint64(len(w.key)))
	buffer = binary.AppendUvarint(buffer, uint64(len(w.value)))
	return append(append(buffer, w.key...), w.value...)
}

// addTo adds w to batch.
func (w *write) addTo(batch *pebbleBatch) {
	switch w.kind {
	case kindPut, kindInsert:
		batch.Put(w.key, w.value)
	case kindDelete:
		if valueBytes, length := binary.Uvarint(w.value); length > 0 {
			batch.DeleteSized(w.key, int(valueBytes))
		} else {
			batch.Delete(w.key)
		}
	case kindDeleteRange:
		batch.DeleteRange(w.key, w.value)
	}
}

// decodeWrites visits the writes in encoded, whose memory they share.
func decodeWrites(encoded []byte, visit func(write)) error {
	for len(encoded) > 0 {
		kind := writeKind(encoded[0])
		keyLength, keyLengthBytes := binary.Uvarint(encoded[1:])
		valueLength, valueLengthBytes := binary.Uvarint(encoded[1+max(keyLengthBytes, 0):])
		data := encoded[1+max(keyLengthBytes, 0)+max(valueLengthBytes, 0):]
		if kind > kindDeleteRange || keyLengthBytes <= 0 || valueLengthBytes <= 0 ||
			keyLength > uint64(len(data)) || valueLength > uint64(len(data))-keyLength {
			return fmt.Errorf("%w: the last %d bytes of a redo record are unreadable", storage.ErrCorruptStore, len(encoded))
		}
		end := keyLength + valueLength
		visit(write{key: data[:keyLength:keyLength], value: data[keyLength:end:end], kind: kind})
		encoded = data[end:]
	}
	return nil
}
