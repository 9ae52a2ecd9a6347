package command

import "encoding/binary"

// Handlers reach records only through the next five methods, which count the work and keep the scan cache current.

func (e *execution) getRecord(key []byte) ([]byte, bool) {
	value, found := e.reader.Get(key)
	e.countAccess(len(value), pointChargeBytes)
	return value, found
}

func (e *execution) putRecord(key, value []byte) {
	e.countAccess(len(key)+len(value), pointChargeBytes)
	e.txn.Put(key, value)
	e.scanCache.notePut(key, value)
}

func (e *execution) insertRecord(key, value []byte) {
	e.countAccess(len(key)+len(value), pointChargeBytes)
	e.txn.Insert(key, value)
	e.scanCache.notePut(key, value)
}

func (e *execution) deleteRecord(key []byte) {
	e.charge(pointChargeBytes)
	e.txn.Delete(key)
	e.scanCache.noteDelete(key)
}

// scanRecords is kv.Reader.Scan for bounds that are not nil.
func (e *execution) scanRecords(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	e.scanUncounted(lower, upper, reverse, func(key, value []byte) bool {
		e.countStep(key, value)
		return visit(key, value)
	})
}

func (e *execution) countStep(key, value []byte) { e.countAccess(len(key)+len(value), stepChargeBytes) }

// scanUncounted is scanRecords for a visitor that calls countStep itself.
func (e *execution) scanUncounted(lower, upper []byte, reverse bool, countAndVisit func(key, value []byte) bool) {
	e.charge(seekChargeBytes)
	if e.scanCount++; e.scanCount <= uncachedScanCount {
		e.reader.Scan(lower, upper, reverse, countAndVisit)
		return
	}
	if e.scanCache == nil {
		e.scanCache = newScanCache()
	}
	e.scanCache.scan(e.reader, keyRange{lower, upper}, reverse, countAndVisit)
}

// loadObject returns the object of key, of typeNone if the key is missing. Only a log entry decides that a key has
// expired: a write deletes it, and a read that finds it due is repeated as a write.
func (e *execution) loadObject(key []byte) object {
	e.keyScratch = appendObjectKey(e.keyScratch[:0], key)
	record, _ := e.getRecord(e.keyScratch)
	loaded := decodeObject(key, record)
	if e.pending != nil {
		e.observeObject(&loaded)
	}
	if !loaded.isExpired(e.now) {
		if loaded.kind == typeExpiringHash {
			return e.expireFields(loaded)
		}
		return loaded
	}
	if e.requireTxn() {
		e.deleteObject(&loaded)
	}
	return object{key: key}
}

// loadTyped is loadObject for a key that must be missing or of the given type.
func (e *execution) loadTyped(key []byte, kind objectType) (object, error) {
	loaded := e.loadObject(key)
	if loaded.exists() && loaded.kind != kind {
		return loaded, errWrongType
	}
	return loaded, nil
}

// storeObject replaces previous, the loaded object of a key, and leaves its elements alone.
func (e *execution) storeObject(previous *object, kind objectType, body []byte, expiry int64) {
	e.writeObject(previous, &object{key: previous.key, kind: kind, version: e.computeNextVersion(previous), expiry: expiry, body: body})
}

// versionOffset is above the versions of formats 2 and 3, which can be ahead of the log index.
const versionOffset = 1 << 48

// versionEpochShift is the position of the term epoch in a version. That makes a WATCH of a write fail once its loss is accepted,
// even if a later write of the key gets the same log index.
const versionEpochShift = 49

// computeNextVersion returns a version that the key has not had after any earlier entry, even if it was deleted since.
// The changes of one entry share it, because WATCH cannot run between them.
func (e *execution) computeNextVersion(previous *object) uint64 {
	if e.version < 4 {
		return max(e.txn.Index(), previous.version+1)
	}
	if e.version < 6 {
		return versionOffset + e.txn.Index()
	}
	return uint64(e.txn.TermEpoch())<<versionEpochShift + versionOffset + e.txn.Index()
}

func (e *execution) writeObject(previous, next *object) {
	e.moveExpiryTimer(next.key, previous.computeTimerDue(), next.computeTimerDue())
	e.keyScratch = appendObjectKey(e.keyScratch[:0], next.key)
	e.recordScratch = appendObject(e.recordScratch[:0], next)
	e.putRecord(e.keyScratch, e.recordScratch)
}

// updateExpiry changes the expiry of an existing key, and deletes the key if the expiry has passed.
func (e *execution) updateExpiry(current *object, expiry int64) {
	if expiry <= e.now {
		e.deleteObject(current)
		return
	}
	e.storeObject(current, current.kind, current.body, expiry)
}

// deleteObject deletes a key in constant time.
func (e *execution) deleteObject(current *object) {
	e.discardElements(current)
	e.unlinkObject(current)
}

// unlinkObject deletes a key and leaves its elements alone.
func (e *execution) unlinkObject(current *object) {
	e.retireStreamIDs(current)
	e.moveExpiryTimer(current.key, current.computeTimerDue(), 0)
	e.keyScratch = appendObjectKey(e.keyScratch[:0], current.key)
	e.deleteRecord(e.keyScratch)
}

// discardElements hands the element records of an object, if it has any, to maintenance.
func (e *execution) discardElements(current *object) {
	id := current.collectionID()
	if id == 0 {
		return
	}
	lower := appendCollectionPrefix(nil, id)
	upper := computePrefixEnd(lower)
	if current.kind == typeStream {
		e.retireStreamIDs(current)
		s := decodeStream(*current)
		if lower = appendEntryKey(nil, id, s.first); s.groupsID != 0 {
			groupsPrefix := appendCollectionPrefix(nil, s.groupsID)
			e.scheduleGarbage(groupsPrefix, computePrefixEnd(groupsPrefix))
		}
	}
	e.scheduleGarbage(lower, upper)
	if current.kind == typeExpiringHash {
		e.discardElements(&object{kind: typeSortedSet, body: decodeExpiringHash(current.body).expiries})
	}
}

func (e *execution) loadLastCollectionID() uint64 {
	record, _ := e.getRecord([]byte{prefixCounter})
	id, _ := binary.Uvarint(record)
	return id
}

func (e *execution) allocateCollectionID() uint64 {
	id := e.loadLastCollectionID() + 1
	e.putRecord([]byte{prefixCounter}, binary.AppendUvarint(nil, id))
	return id
}
