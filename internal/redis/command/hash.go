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

// hash is a loaded hash, or a set, whose members are fields with empty values. Modifications take effect with save.
type hash struct {
	e      *execution
	object object
	// kind is typeHash or typeSet.
	kind objectType
	// id is the collection id, or 0 while the hash is inline.
	id uint64
	// pairs alternates the fields and values of an inline hash.
	pairs      [][]byte
	fieldCount int
	// expiries is nil unless a field has an expiry. See expiringHashBody for the timestamps.
	expiries                *scoreIndex
	expiredUpTo, nextExpiry int64
}

func (e *execution) loadHash(key []byte) (*hash, error) { return e.loadTable(key, typeHash) }

// loadTable loads a key of typeHash or typeSet. It returns an empty table for a missing key.
func (e *execution) loadTable(key []byte, kind objectType) (*hash, error) {
	current := e.loadObject(key)
	if current.exists() && current.kind.String() != kind.String() {
		return nil, errWrongType
	}
	return e.decodeTable(current, kind), nil
}

func (e *execution) decodeTable(current object, kind objectType) *hash {
	h := &hash{e: e, object: current, kind: kind}
	switch current.kind {
	case typeInlineHash, typeInlineSet:
		h.pairs, _ = splitChunks(make([][]byte, 0, 16), current.body)
		h.fieldCount = len(h.pairs) / 2
	case typeExpiringHash:
		body := decodeExpiringHash(current.body)
		h.id, h.fieldCount, h.expiredUpTo, h.nextExpiry = body.id, body.fieldCount, body.expiredUpTo, body.nextExpiry
		h.expiries = new(e.decodeScoreIndex(body.expiries))
	default:
		input := decoder{data: current.body}
		h.id = input.readUvarint()
		h.fieldCount = int(input.readUvarint())
	}
	return h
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
	if err := h.checkExpiryLookups(arguments, step, 0); err != nil {
		return err
	}
	return h.e.checkLookups(len(arguments)/step, func(index int) []byte { return h.encodeFieldKey(arguments[index*step]) })
}

// findInline returns the index of field in pairs, or -1. It charges a byte of work for each element.
func (h *hash) findInline(field []byte) int {
	if h.e.version >= 6 {
		h.e.charge(len(h.pairs))
	}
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
	if h.isExpired(field) {
		return nil, false
	} else if h.id != 0 {
		return h.e.getRecord(h.encodeFieldKey(field))
	}
	if index := h.findInline(field); index >= 0 {
		return h.pairs[index+1], true
	}
	return nil, false
}

// putField reports whether the field is new. An existing field keeps its expiry.
func (h *hash) putField(field, value []byte) (added bool) {
	_, found := h.getField(field)
	h.writeField(field, value, found)
	return !found
}

func (h *hash) writeField(field, value []byte, found bool) {
	if !found {
		h.persistField(field)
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
	h.persistField(field)
	if h.id != 0 {
		h.e.deleteRecord(h.encodeFieldKey(field))
	} else {
		index := h.findInline(field)
		h.pairs = slices.Delete(h.pairs, index, index+2)
	}
	return true
}

// deleteFields deletes the fields at every step-th index of arguments, and saves the hash.
func (h *hash) deleteFields(arguments [][]byte, step int) (deletedCount int64) {
	for index := 0; index < len(arguments); index += step {
		if h.deleteField(arguments[index]) {
			deletedCount++
		}
	}
	if deletedCount > 0 {
		h.save()
	}
	return deletedCount
}

// visitFields calls visit for every field, until it returns an error.
func (h *hash) visitFields(visit func(field, value []byte) error) (err error) {
	if h.id == 0 {
		for index := 0; index+1 < len(h.pairs) && err == nil; index += 2 {
			err = visit(h.pairs[index], h.pairs[index+1])
		}
		return err
	}
	if h.e.hasConflict() {
		return errConflict
	} else if h.needsSkippingScan() {
		return h.visitLiveFields(visit)
	}
	isExpired, err := h.listExpired()
	if err != nil {
		return err
	}
	prefix := appendCollectionPrefix(nil, h.id)
	h.e.scanRecords(prefix, computePrefixEnd(prefix), false, func(key, value []byte) bool {
		if field := key[len(prefix)+positionBytes:]; isExpired[string(field)] {
			err = h.e.checkWork()
		} else {
			err = visit(field, value)
		}
		return err == nil
	})
	return err
}

func (h *hash) listFields() (fields [][]byte, err error) {
	err = h.visitFields(func(field, _ []byte) error {
		fields = append(fields, bytes.Clone(field))
		h.e.charge(stepChargeBytes)
		return h.e.checkWork()
	})
	return fields, err
}

// flush returns the type and the body of the object, which must have a field.
func (h *hash) flush() (kind objectType, body []byte) {
	if h.id == 0 && h.kind == typeSet {
		return typeInlineSet, appendChunks(nil, h.pairs)
	} else if h.id == 0 {
		return typeInlineHash, appendChunks(nil, h.pairs)
	}
	body = binary.AppendUvarint(binary.AppendUvarint(nil, h.id), uint64(h.fieldCount))
	if h.expiries != nil {
		if expiringBody := h.flushExpiries(body); h.expiries.countMembers() > 0 {
			return typeExpiringHash, expiringBody
		}
	}
	return h.kind, body
}

func (h *hash) save() {
	switch {
	case h.fieldCount > 0:
		kind, body := h.flush()
		h.e.storeObject(&h.object, kind, body, h.object.liveExpiry())
	case h.object.kind == typeExpiringHash:
		h.e.deleteObject(&h.object)
	default:
		h.e.unlinkObject(&h.object)
	}
}
