package command

import (
	"bytes"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/script"
)

const minLargeRecordBytes = 64 << 10

// maxRestoredBytes limits the replaced records that a rollBack writes again, from version 6. Further changes are deferred.
const maxRestoredBytes = 1 << 20

// undoLog is a kv.Txn whose changes can be reverted.
type undoLog struct {
	kv.Txn
	maintenanceDue             int64
	replaced                   []replacedRecord
	storedBytes, replacedBytes int
	// largeKeys holds the existing keys for which Put has stored minLargeRecordBytes or more.
	largeKeys map[string]bool
	permit    script.Permit
	// deferred is nil before version 6. Reads must use it otherwise.
	deferred *deferredWrites
}

type replacedRecord struct {
	key, value []byte
	existed    bool
}

// prepareChange saves the record of key, unless its change must be deferred.
func (u *undoLog) prepareChange(key []byte) (existed, mustDefer bool) {
	if u.deferred.isDeferred(key) {
		return true, true
	}
	value, existed := u.Get(key)
	u.replacedBytes += len(key) + len(value)
	if mustDefer = existed && u.deferred != nil && u.replacedBytes > maxRestoredBytes; !mustDefer {
		u.replaced = append(u.replaced, replacedRecord{bytes.Clone(key), value, existed})
	}
	u.ensurePermit()
	return existed, mustDefer
}

// ensurePermit counts a stored record in its command and in the batch, and a replaced one here and after a rollBack.
func (u *undoLog) ensurePermit() {
	_ = u.permit.AcquireIfLarge(2*(u.storedBytes+u.replacedBytes), true)
}

// Put implements kv.Txn.
func (u *undoLog) Put(key, value []byte) {
	u.storedBytes += len(key) + len(value)
	// An earlier entry of the log restores a key in largeKeys, so its intermediate value is not needed.
	existed, mustDefer := true, false
	if !u.largeKeys[string(key)] {
		existed, mustDefer = u.prepareChange(key)
	}
	switch {
	case mustDefer:
		u.deferred.deferWrite(key, value, false)
	case existed:
		u.Txn.Put(key, value)
	default:
		u.Txn.Insert(key, value)
	}
	if u.ensurePermit(); len(value) >= minLargeRecordBytes && !mustDefer {
		if u.largeKeys == nil {
			u.largeKeys = make(map[string]bool)
		}
		u.largeKeys[string(key)] = true
	}
}

// Insert implements kv.Txn.
func (u *undoLog) Insert(key, value []byte) {
	if u.deferred.isDeferred(key) {
		u.Put(key, value)
		return
	}
	u.storedBytes += len(key) + len(value)
	u.replaced = append(u.replaced, replacedRecord{key: bytes.Clone(key)})
	u.ensurePermit()
	u.Txn.Insert(key, value)
}

// Delete implements kv.Txn.
func (u *undoLog) Delete(key []byte) {
	delete(u.largeKeys, string(key))
	if _, mustDefer := u.prepareChange(key); mustDefer {
		u.deferred.deferWrite(key, nil, true)
	} else {
		u.Txn.Delete(key)
	}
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
