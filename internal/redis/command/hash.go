package command

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A hash is inline while its encoded fields and values fit these limits, so that a small hash is one record.
const (
	maxInlineHashBytes  = 2048
	maxInlineHashFields = 64
)

// hash is a loaded hash. Modifications take effect with save.
type hash struct {
	e      *execution
	object object
	// id is the collection id, or 0 while the hash is inline.
	id uint64
	// pairs alternates the fields and values of an inline hash.
	pairs      [][]byte
	fieldCount int
}

// loadHash returns an empty hash for a missing key.
func (e *execution) loadHash(key []byte) (*hash, error) {
	h := &hash{e: e, object: e.loadObject(key)}
	switch h.object.kind {
	case typeNone:
	case typeInlineHash:
		h.pairs, _ = splitChunks(make([][]byte, 0, 16), h.object.body)
		h.fieldCount = len(h.pairs) / 2
	case typeHash:
		input := decoder{data: h.object.body}
		h.id = input.readUvarint()
		h.fieldCount = int(input.readUvarint())
	default:
		return nil, errWrongType
	}
	return h, nil
}

// encodeFieldKey returns a record key that is valid until the next record access.
func (h *hash) encodeFieldKey(field []byte) []byte {
	h.e.keyScratch = appendPositionedName(appendCollectionPrefix(h.e.keyScratch[:0], h.id), field)
	return h.e.keyScratch
}

// checkFieldLookups is checkLookups for the fields at every step-th index of arguments.
func (h *hash) checkFieldLookups(arguments [][]byte, step int) error {
	if h.id == 0 {
		return nil
	}
	return h.e.checkLookups(len(arguments)/step, func(index int) []byte { return h.encodeFieldKey(arguments[index*step]) })
}

// findInline returns the index of field in pairs, or -1.
func (h *hash) findInline(field []byte) int {
	for index := 0; index+1 < len(h.pairs); index += 2 {
		if bytes.Equal(h.pairs[index], field) {
			return index
		}
	}
	return -1
}

func (h *hash) getField(field []byte) (value []byte, found bool) {
	h.e.observeElement(h.object.key, field)
	return h.lookUpField(field)
}

func (h *hash) hasField(field []byte) bool {
	_, found := h.lookUpField(field)
	h.e.observeMembership(h.object.key, field, found)
	return found
}

func (h *hash) lookUpField(field []byte) (value []byte, found bool) {
	if h.id != 0 {
		return h.e.getRecord(h.encodeFieldKey(field))
	}
	if index := h.findInline(field); index >= 0 {
		return h.pairs[index+1], true
	}
	return nil, false
}

// putField reports whether the field is new.
func (h *hash) putField(field, value []byte) (added bool) {
	_, found := h.getField(field)
	if !found {
		h.fieldCount++
	}
	switch {
	case h.id != 0:
		h.e.putRecord(h.encodeFieldKey(field), value)
	case found:
		h.pairs[h.findInline(field)+1] = value
	default:
		h.pairs = append(h.pairs, field, value)
	}
	if h.id == 0 && (h.fieldCount > maxInlineHashFields || countChunkBytes(h.pairs) > maxInlineHashBytes) {
		h.moveToRecords()
	}
	return !found
}

func (h *hash) moveToRecords() {
	h.id = h.e.allocateCollectionID()
	for index := 0; index+1 < len(h.pairs); index += 2 {
		h.e.putRecord(h.encodeFieldKey(h.pairs[index]), h.pairs[index+1])
	}
	h.pairs = nil
}

// deleteField reports whether the field existed.
func (h *hash) deleteField(field []byte) bool {
	if _, found := h.getField(field); !found {
		return false
	}
	h.fieldCount--
	if h.id != 0 {
		h.e.deleteRecord(h.encodeFieldKey(field))
	} else {
		index := h.findInline(field)
		h.pairs = slices.Delete(h.pairs, index, index+2)
	}
	return true
}

// visitFields calls visit for every field, until it returns an error.
func (h *hash) visitFields(visit func(field, value []byte) error) (err error) {
	if h.id == 0 {
		for index := 0; index+1 < len(h.pairs) && err == nil; index += 2 {
			err = visit(h.pairs[index], h.pairs[index+1])
		}
		return err
	}
	prefix := appendCollectionPrefix(nil, h.id)
	h.e.scanRecords(prefix, computePrefixEnd(prefix), false, func(key, value []byte) bool {
		err = visit(key[len(prefix)+positionBytes:], value)
		return err == nil
	})
	return err
}

func (h *hash) save() {
	switch {
	case h.fieldCount == 0:
		h.e.unlinkObject(&h.object)
	case h.id == 0:
		h.e.storeObject(&h.object, typeInlineHash, appendChunks(nil, h.pairs), h.object.liveExpiry())
	default:
		body := binary.AppendUvarint(binary.AppendUvarint(nil, h.id), uint64(h.fieldCount))
		h.e.storeObject(&h.object, typeHash, body, h.object.liveExpiry())
	}
}
