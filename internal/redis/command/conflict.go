package command

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// The conflict test compares what a read observes with the effects of pending writes. The observe methods do nothing
// outside ReadBefore.

var _ kv.ConflictTester = Machine{}

// maxTrimCheckBytes bounds the work of proving that a trim ends before a page.
const maxTrimCheckBytes = 1 << 20

// errConflict ends a command whose reply will be discarded.
const errConflict = spec.Error("ERR the read conflicts with a pending write")

// readScope is the part of a key on which a command's reply depends.
type readScope uint8

const (
	// scopeValue is everything but the expiry and the version.
	scopeValue readScope = iota
	scopeVersion
	scopeExistence
	scopeExpiry
	// scopeElements is what the handler passes to the observe methods.
	scopeElements
	// scopeNames is the names of the elements and their order, and what the handler passes to the observe methods.
	scopeNames
)

// AlwaysConflicts implements kv.ConflictTester.
func (Machine) AlwaysConflicts(payload []byte) bool {
	if len(payload) < 2 || payload[0]&payloadKindMask != payloadSingle {
		return len(payload) > 0 && payload[0]&payloadKindMask == payloadTimeReset
	}
	spec := specsByOpcode[payload[1]]
	return spec != nil && spec.Write && spec.describe == nil && spec.LastKey > 0
}

// ReadBefore implements kv.ConflictTester.
func (Machine) ReadBefore(writes []kv.PendingWrite, reader kv.Reader, now int64, payload, buffer []byte) ([]byte, kv.ReadStatus) {
	e := acquireExecution(reader, now, buffer)
	defer e.release()
	if e.pending = summarizeWrites(writes, now); e.pending == nil {
		return buffer, kv.ReadConflict
	}
	e.runPayload(payload)
	// Records that grow could take a request over the work limit.
	if e.pending.hasConflict || e.status == kv.ReadNeedsWrite || e.workBytes() > maxWorkBytes/2 {
		return buffer, kv.ReadConflict
	}
	return e.reply, e.status
}

func (e *execution) reportConflictIf(hasConflict bool) {
	if hasConflict && e.pending != nil {
		e.pending.hasConflict = true
	}
}

func (e *execution) hasConflict() bool { return e.pending != nil && e.pending.hasConflict }

// findEffects returns nil if no pending write changes key.
func (e *execution) findEffects(key []byte) *keyEffects {
	if e.pending == nil {
		return nil
	}
	return e.pending.byKey[string(key)]
}

// observeExpiry records that the reply depends on expiry, which may be 0, not having passed.
func (e *execution) observeExpiry(expiry int64) {
	e.reportConflictIf(e.pending != nil && expiry != 0 && expiry <= e.pending.horizonMs)
}

// observeObject records that the running command has loaded an object.
func (e *execution) observeObject(loaded *object) {
	e.observeExpiry(loaded.expiry)
	effects := e.findEffects(loaded.key)
	if effects == nil {
		return
	}
	e.reportConflictIf(effects.isUnknown)
	changesValue := effects.kind != typeNone
	changesExistence := changesValue && (!loaded.exists() || effects.deletesElements)
	switch e.spec.scope {
	case scopeValue:
		e.reportConflictIf(changesValue)
	case scopeVersion:
		e.reportConflictIf(true)
	case scopeExistence:
		e.reportConflictIf(changesExistence)
	case scopeExpiry:
		e.reportConflictIf(changesExistence || effects.changesExpiry)
	case scopeElements:
		e.reportConflictIf(changesValue && effects.kind != e.spec.elementKind)
	case scopeNames:
		if changesValue {
			e.observeTable(loaded, effects)
		}
	}
}

// observeTable records that the reply depends on the names in a hash or a set, whose order changes when it stops being inline.
func (e *execution) observeTable(loaded *object, effects *keyEffects) {
	kind := e.spec.elementKind
	e.reportConflictIf(kind != effects.kind || loaded.exists() && loaded.kind.String() != kind.String())
	if e.hasConflict() {
		return
	}
	h := e.decodeTable(*loaded, kind)
	e.reportConflictIf(loaded.kind == typeInlineHash && (effects.setsFieldExpiry || len(loaded.body)+effects.countGrowthBytes() > maxInlineHashBytes))
	e.observeNames(loaded.key, h.hasField)
}

// observeKeyNames records that the reply depends on which keys exist. The running command must have scopeExistence.
func (e *execution) observeKeyNames() {
	if e.pending == nil {
		return
	}
	for key := range e.pending.byKey {
		e.reportConflictIf(e.exceedsWorkLimit())
		if e.hasConflict() {
			return
		}
		e.loadObject([]byte(key))
	}
}

// observeScannedKey records that the reply depends on a key not having expired.
func (e *execution) observeScannedKey(key, record []byte) {
	if e.pending != nil {
		scanned := decodeObject(key, record)
		e.reportConflictIf(scanned.isExpired(e.pending.horizonMs))
	}
}

// observeValue records that the reply depends on all elements of key.
func (e *execution) observeValue(key []byte) {
	effects := e.findEffects(key)
	e.reportConflictIf(effects != nil && effects.kind != typeNone)
}

// observeElement records that the reply depends on the value of a field or the score of a member.
func (e *execution) observeElement(key, name []byte) {
	effects := e.findEffects(key)
	e.reportConflictIf(effects != nil && effects.elements[string(name)] != 0)
}

func (effect elementEffect) changesMembership(isMember bool) bool {
	return isMember && effect&elementDeleted != 0 || !isMember && effect&elementPut != 0
}

// observeMembership records that the reply depends on whether an element exists.
func (e *execution) observeMembership(key, name []byte, isMember bool) {
	effects := e.findEffects(key)
	e.reportConflictIf(effects != nil && effects.elements[string(name)].changesMembership(isMember))
}

// observeNames records that the reply depends on which elements exist. contains must call observeMembership.
func (e *execution) observeNames(key []byte, contains func(name []byte) bool) {
	if effects := e.findEffects(key); effects != nil {
		for name := range effects.elements {
			e.reportConflictIf(e.exceedsWorkLimit())
			if e.hasConflict() {
				return
			}
			e.charge(stepChargeBytes)
			contains([]byte(name))
		}
	}
}

// mayAppendUpTo reports whether a pending write may add an entry whose id is at most last.
func (e *execution) mayAppendUpTo(s *stream, last streamID) bool {
	effects := e.findEffects(s.object.key)
	return effects != nil && effects.appendCount > 0 && (s.last.isBefore(last) || !s.object.exists())
}

// observePage records that the reply holds the entries from oldest to newest.
func (e *execution) observePage(s *stream, oldest, newest streamID) {
	effects := e.findEffects(s.object.key)
	if effects == nil {
		return
	}
	e.charge(len(effects.deletedIDs))
	e.reportConflictIf(slices.ContainsFunc(effects.deletedIDs, func(id streamID) bool { return !id.isBefore(oldest) && !newest.isBefore(id) }))
	e.reportConflictIf(oldest.isBefore(effects.minID))
	if excessCount := s.entryCount + effects.appendCount - effects.maxLength; excessCount >= effects.trimStep {
		firstKept, skippedCount := e.findEntry(s, excessCount, false, e.workBytes()+maxTrimCheckBytes)
		e.reportConflictIf(skippedCount < excessCount || oldest.isBefore(firstKept))
	}
}
