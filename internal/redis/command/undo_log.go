package command

import (
	"bytes"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/script"
)

const minLargeRecordBytes = 64 << 10

// undoLog is a kv.Txn whose changes can be reverted.
type undoLog struct {
	kv.Txn
	maintenanceDue             int64
	replaced                   []replacedRecord
	storedBytes, replacedBytes int
	// largeKeys holds the existing keys for which Put has stored minLargeRecordBytes or more.
	largeKeys map[string]bool
	permit    script.Permit
}

type replacedRecord struct {
	key, value []byte
	existed    bool
}

func (u *undoLog) saveRecord(key []byte) (existed bool) {
	value, existed := u.Get(key)
	u.replaced, u.replacedBytes = append(u.replaced, replacedRecord{bytes.Clone(key), value, existed}), u.replacedBytes+len(key)+len(value)
	u.ensurePermit()
	return existed
}

// ensurePermit counts a stored record in its command and in the batch, and a replaced one here and after a rollBack.
func (u *undoLog) ensurePermit() {
	_ = u.permit.AcquireIfLarge(2*(u.storedBytes+u.replacedBytes), true)
}

// Put implements kv.Txn.
func (u *undoLog) Put(key, value []byte) {
	// An earlier entry of the log restores a key in largeKeys, so its intermediate value is not needed.
	if u.storedBytes += len(key) + len(value); u.largeKeys[string(key)] || u.saveRecord(key) {
		u.Txn.Put(key, value)
	} else {
		u.Txn.Insert(key, value)
	}
	if u.ensurePermit(); len(value) >= minLargeRecordBytes {
		if u.largeKeys == nil {
			u.largeKeys = make(map[string]bool)
		}
		u.largeKeys[string(key)] = true
	}
}

// Insert implements kv.Txn.
func (u *undoLog) Insert(key, value []byte) {
	u.storedBytes += len(key) + len(value)
	u.replaced = append(u.replaced, replacedRecord{key: bytes.Clone(key)})
	u.ensurePermit()
	u.Txn.Insert(key, value)
}

// Delete implements kv.Txn.
func (u *undoLog) Delete(key []byte) {
	delete(u.largeKeys, string(key))
	u.saveRecord(key)
	u.Txn.Delete(key)
}

// rollBack does nothing if u.Txn is nil.
func (u *undoLog) rollBack() {
	for _, record := range slices.Backward(u.replaced) {
		if record.existed {
			u.Txn.Put(record.key, record.value)
		} else {
			u.Txn.Delete(record.key)
		}
	}
	if u.Txn != nil {
		u.SetMaintenanceDue(u.maintenanceDue)
	}
}
