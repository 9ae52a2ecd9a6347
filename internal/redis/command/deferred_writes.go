package command

import (
	"bytes"

	"sunkv/internal/kv"
)

// deferredWrites keeps changes of existing records out of its Txn until applyDeferred, and shows them to reads. Discarding
// such a change writes nothing, whereas reverting it would write the replaced value again.
type deferredWrites struct {
	kv.Txn
	// records has only keys that exist in Txn, so a scan of Txn visits each. keys lists them in the order of their first change.
	records map[string]deferredRecord
	keys    []string
}

type deferredRecord struct {
	value     []byte
	isDeleted bool
}

// isDeferred accepts a nil d.
func (d *deferredWrites) isDeferred(key []byte) bool {
	if d == nil {
		return false
	}
	_, isDeferred := d.records[string(key)]
	return isDeferred
}

// deferWrite takes a key that exists in d.Txn.
func (d *deferredWrites) deferWrite(key, value []byte, isDeleted bool) {
	if d.records == nil {
		d.records = make(map[string]deferredRecord)
	}
	if !d.isDeferred(key) {
		d.keys = append(d.keys, string(key))
	}
	d.records[string(key)] = deferredRecord{bytes.Clone(value), isDeleted}
}

// Get implements kv.Reader.
func (d *deferredWrites) Get(key []byte) (value []byte, found bool) {
	if record, isDeferred := d.records[string(key)]; isDeferred {
		return record.value, !record.isDeleted
	}
	return d.Txn.Get(key)
}

// Scan implements kv.Reader.
func (d *deferredWrites) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	d.Txn.Scan(lower, upper, reverse, func(key, value []byte) bool {
		if record, isDeferred := d.records[string(key)]; isDeferred {
			return record.isDeleted || visit(key, record.value)
		}
		return visit(key, value)
	})
}

func (d *deferredWrites) applyDeferred() {
	for _, key := range d.keys {
		if record := d.records[key]; record.isDeleted {
			d.Delete([]byte(key))
		} else {
			d.Put([]byte(key), record.value)
		}
	}
}
