package command

import (
	"bytes"
	"slices"

	"sunkv/internal/kv"
)

// undoLog is a kv.Txn whose changes can be reverted.
type undoLog struct {
	kv.Txn
	maintenanceDue int64
	replaced       []replacedRecord
	storedBytes    int
}

type replacedRecord struct {
	key, value []byte
	existed    bool
}

func (u *undoLog) saveRecord(key []byte) (existed bool) {
	value, existed := u.Get(key)
	u.replaced = append(u.replaced, replacedRecord{bytes.Clone(key), value, existed})
	return existed
}

// Put implements kv.Txn.
func (u *undoLog) Put(key, value []byte) {
	if u.storedBytes += len(key) + len(value); u.saveRecord(key) {
		u.Txn.Put(key, value)
	} else {
		u.Txn.Insert(key, value)
	}
}

// Insert implements kv.Txn.
func (u *undoLog) Insert(key, value []byte) {
	u.storedBytes += len(key) + len(value)
	u.replaced = append(u.replaced, replacedRecord{key: bytes.Clone(key)})
	u.Txn.Insert(key, value)
}

// Delete implements kv.Txn.
func (u *undoLog) Delete(key []byte) {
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
