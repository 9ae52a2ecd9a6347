package command

import "encoding/binary"

// The expiries of a hash's fields are a scoreIndex. One log entry expires any number of fields in logarithmic time, by
// advancing expiredUpTo. Their records are hidden from then on, and are purged in bounded steps.

// directPurgeCount is the most expired fields that a command purges. It leaves more to maintenance.
const directPurgeCount = 32

// expiringHashBody is the body of typeExpiringHash. Its timestamps are 0 for never.
type expiringHashBody struct {
	id         uint64
	fieldCount int
	// The fields whose expiry is at most expiredUpTo are expired, and are not counted in fieldCount.
	expiredUpTo int64
	// nextExpiry is the earliest expiry after that, and lastExpiry is when no field remains.
	nextExpiry, lastExpiry int64
	// timerDue is nextExpiry, or earlier while expired fields await their purge.
	timerDue int64
	// expiries is the input of decodeScoreIndex.
	expiries []byte
}

func decodeExpiringHash(body []byte) expiringHashBody {
	input := decoder{data: body}
	decoded := expiringHashBody{
		id: input.readUvarint(), fieldCount: int(input.readUvarint()), expiredUpTo: int64(input.readUvarint()),
		nextExpiry: int64(input.readUvarint()), lastExpiry: int64(input.readUvarint()), timerDue: int64(input.readUvarint()),
	}
	decoded.expiries = input.data
	return decoded
}

// flushExpiries writes the changed expiries, and appends the fields of expiringHashBody from expiredUpTo on.
func (h *hash) flushExpiries(body []byte) []byte {
	expiredCount, totalCount := h.countExpired(), h.expiries.countMembers()
	nextExpiry := h.expiries.findScoreAt(expiredCount)
	lastExpiry, timerDue := uint64(0), nextExpiry
	if totalCount-expiredCount == h.fieldCount {
		lastExpiry = h.expiries.findScoreAt(totalCount - 1)
	}
	if expiredCount > 0 {
		timerDue = uint64(h.e.now + 1)
	}
	for _, value := range [...]uint64{uint64(h.expiredUpTo), nextExpiry, lastExpiry, timerDue} {
		body = binary.AppendUvarint(body, value)
	}
	return h.expiries.flush(body)
}

func (h *hash) countExpired() int {
	return h.expiries.countWithin(newScoreBound(uint64(h.expiredUpTo), true))
}

// requireUnexpired repeats a read as a write if expiry, which may be 0, is due. Only a log entry decides an expiry.
func (e *execution) requireUnexpired(expiry int64) {
	e.observeExpiry(expiry)
	if expiry != 0 && expiry <= e.now {
		e.requireTxn()
	}
}

// expireFields returns current, of typeExpiringHash, without the fields that are due. At least one field remains.
func (e *execution) expireFields(current object) object {
	switch body := decodeExpiringHash(current.body); {
	case e.txn != nil && (body.timerDue <= e.now || e.version >= 4 && body.expiredUpTo > e.now):
		current, _ = e.purgeFields(current, directPurgeCount)
	case e.txn != nil:
	case e.spec.scope == scopeValue || e.spec.scope == scopeVersion || e.spec.scope == scopeNames:
		e.requireUnexpired(body.nextExpiry)
	default:
		e.requireUnexpired(body.lastExpiry)
	}
	return current
}

// purgeFields expires the due fields of current, and deletes the records of up to limit expired ones.
func (e *execution) purgeFields(current object, limit int) (next object, purgedCount int) {
	h := e.decodeTable(current, typeHash)
	earlierCount := h.countExpired()
	// After a reset of the shard's time, expiredUpTo stays ahead for as long as it hides a field.
	if e.now > h.expiredUpTo || e.version < 4 {
		h.expiredUpTo = e.now
	}
	expiredCount := h.countExpired()
	h.fieldCount -= expiredCount - earlierCount
	// At the work limit the list is shorter, and the timer continues the purge.
	expired, _ := h.expiries.listRange(0, min(expiredCount, limit))
	for ; purgedCount < len(expired) && e.accessedBytes <= maintenanceBytes; purgedCount++ {
		field := expired[purgedCount]
		e.getRecord(h.encodeFieldKey(field.name)) // A deletion costs the store a read of the value.
		e.deleteRecord(h.encodeFieldKey(field.name))
		h.expiries.deleteMember(field.score, field.name)
	}
	if purgedCount == expiredCount {
		h.expiredUpTo = e.now
	}
	next = current
	if next.kind, next.body = h.flush(); expiredCount > earlierCount {
		next.version = e.computeNextVersion(&current)
	}
	e.writeObject(&current, &next)
	return next, purgedCount
}

// findExpiry returns the expiry of a field that has a record, or 0.
func (h *hash) findExpiry(field []byte) int64 {
	if h.expiries == nil {
		return 0
	}
	expiry, _ := h.expiries.findScore(field)
	return int64(expiry)
}

// isExpired reports whether the record of field is hidden.
func (h *hash) isExpired(field []byte) bool {
	expiry := h.findExpiry(field)
	if expiry > h.expiredUpTo {
		h.e.requireUnexpired(expiry)
	}
	return expiry != 0 && expiry <= h.expiredUpTo
}

// listExpired returns the fields whose records are hidden.
func (h *hash) listExpired() (map[string]bool, error) {
	if h.expiries == nil {
		return nil, nil
	}
	fields, err := h.expiries.listRange(0, h.countExpired())
	isExpired := make(map[string]bool, len(fields))
	for _, field := range fields {
		isExpired[string(field.name)] = true
	}
	return isExpired, err
}

// persistField reports whether field had an expiry.
func (h *hash) persistField(field []byte) bool {
	return h.expiries != nil && h.expiries.deleteName(field)
}

// setExpiry changes the expiry of an existing field, and deletes the field if the expiry has passed.
func (h *hash) setExpiry(field []byte, expiry int64) {
	if expiry <= h.e.now {
		h.deleteField(field)
		return
	}
	if h.expiries == nil {
		h.expiries = new(h.e.decodeScoreIndex(nil))
	}
	if h.id == 0 {
		h.moveToRecords()
	}
	h.persistField(field)
	h.expiries.insertMember(uint64(expiry), field)
}

// checkExpiryLookups loads the nodes that hold the expiries of the fields at every step-th index of arguments, or would
// hold newExpiry if that is not 0. It returns an error at the work limit.
func (h *hash) checkExpiryLookups(arguments [][]byte, step int, newExpiry int64) (err error) {
	for index := 0; h.expiries != nil && index < len(arguments) && err == nil; index += step {
		field, expiry := arguments[index], newExpiry
		if expiry == 0 {
			expiry = h.findExpiry(field)
		}
		h.expiries.countWithin(h.expiries.newMemberBound(uint64(expiry), field, true))
		err = h.e.checkWork()
	}
	return err
}
