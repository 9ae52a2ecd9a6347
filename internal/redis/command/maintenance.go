package command

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/kv"
)

// Timers order a shard's future work by timestamp. A new timer is always due after the current timestamp, and so sorts after
// every timer that has run. Maintenance can therefore keep a cursor and never scans the deleted timers before it.
const (
	// timerExpiry is named by the key that expires, or whose fields do.
	timerExpiry = 'x'
	// timerToken is named by the token to delete, and holds its deadline in kv.Txn.ElapsedMs as a varint, or nothing.
	timerToken = 'o'
	// timerGarbage is named by the lower bound of records to delete, and holds the upper bound.
	timerGarbage = 'g'

	timerHeaderBytes = 1 + 8 + 1
)

const (
	// maintenanceTimerCount and maintenanceGarbageCount bound the work of one log entry.
	maintenanceTimerCount   = kv.MaintenanceTimerCount
	maintenanceGarbageCount = 1024
	// maintenanceBytes bounds the record bytes that one log entry reads.
	maintenanceBytes = 4 << 20
	// maintenanceIntervalMilliseconds rounds the maintenance timestamp up, so that one entry serves many timers.
	maintenanceIntervalMilliseconds = 250
)

type timer struct {
	key, value []byte
}

func (t timer) due() int64   { return int64(binary.BigEndian.Uint64(t.key[1:])) }
func (t timer) kind() byte   { return t.key[timerHeaderBytes-1] }
func (t timer) name() []byte { return t.key[timerHeaderBytes:] }

func encodeTimerKey(due int64, kind byte, name []byte) []byte {
	key := append(make([]byte, 0, timerHeaderBytes+len(name)), prefixTimer)
	return append(append(binary.BigEndian.AppendUint64(key, uint64(due)), kind), name...)
}

func roundUp(timestampMs, interval int64) int64 {
	return addSaturating(timestampMs, interval-1) / interval * interval
}

func (e *execution) addTimer(due int64, kind byte, name, value []byte) {
	e.putRecord(encodeTimerKey(due, kind, name), value)
	e.requestMaintenance(roundUp(due, maintenanceIntervalMilliseconds))
}

// requestMaintenance lowers the maintenance timestamp to due.
func (e *execution) requestMaintenance(due int64) {
	if current := e.txn.MaintenanceDue(); current == 0 || due < current {
		e.txn.SetMaintenanceDue(due)
	}
}

func (e *execution) moveExpiryTimer(key []byte, from, to int64) {
	if from == to {
		return
	}
	if from != 0 {
		e.deleteRecord(encodeTimerKey(from, timerExpiry, key))
	}
	if to != 0 {
		e.addTimer(to, timerExpiry, key, nil)
	}
}

// scheduleGarbage makes maintenance delete the records in [lower, upper), which no command may reach any more.
func (e *execution) scheduleGarbage(lower, upper []byte) {
	e.addTimer(e.now+1, timerGarbage, lower, upper)
}

// loadTimers returns up to limit timers that are due at now, and the timer after them if there is one.
func loadTimers(reader kv.Reader, now int64, limit int) []timer {
	cursor, found := reader.Get([]byte{prefixTimerCursor})
	if !found {
		cursor = []byte{prefixTimer}
	}
	var timers []timer
	reader.Scan(cursor, []byte{prefixTimer + 1}, false, func(key, value []byte) bool {
		if len(key) < timerHeaderBytes {
			return true
		}
		next := timer{key: bytes.Clone(key), value: bytes.Clone(value)}
		timers = append(timers, next)
		return next.due() <= now && len(timers) <= limit
	})
	return timers
}

// PlanMaintenance implements kv.StateMachine. Each write starts at the timer where the previous one is expected to stop.
func (Machine) PlanMaintenance(reader kv.Reader, now int64, writeCount int) []kv.MaintenanceWrite {
	timers, writes := loadTimers(reader, now, writeCount*maintenanceTimerCount), make([]kv.MaintenanceWrite, writeCount)
	for index := range writes {
		writes[index] = encodeMaintenance(timers[:min(len(timers), maintenanceTimerCount+1)], now)
		if index+1 < writeCount {
			timers = timers[estimateRunTimerCount(reader, timers, now):]
		}
	}
	return writes
}

// estimateRunTimerCount returns how many of timers one call of runMaintenance is expected to run at now.
func estimateRunTimerCount(reader kv.Reader, timers []timer, now int64) int {
	recordCount, recordBytes := 0, 0
	hasAllowance := func() bool { return recordCount < maintenanceGarbageCount && recordBytes <= maintenanceBytes }
	for index, next := range timers {
		if index == maintenanceTimerCount || next.due() > now || !hasAllowance() {
			return index
		}
		switch next.kind() {
		case timerExpiry:
			purgedCount, accessedBytes := estimateExpiry(reader, next.name(), now)
			recordCount, recordBytes = recordCount+purgedCount, recordBytes+accessedBytes
		case timerGarbage:
			reader.Scan(next.name(), next.value, false, func(key, value []byte) bool {
				recordCount, recordBytes = recordCount+1, recordBytes+len(key)+len(value)
				return hasAllowance()
			})
		}
	}
	return len(timers)
}

// estimateExpiry returns the result of expireKey without a limit, and a lower bound of the bytes that it reads.
func estimateExpiry(reader kv.Reader, key []byte, now int64) (purgedCount, accessedBytes int) {
	var hashRecord []byte
	objectKey := appendObjectKey(nil, key)
	// Get would keep each expiring string in memory until the plan ends.
	reader.Scan(objectKey, append(bytes.Clone(objectKey), 0), false, func(_, record []byte) bool {
		if accessedBytes = len(record); decodeObject(key, record).kind == typeExpiringHash {
			hashRecord = bytes.Clone(record)
		}
		return false
	})
	current := decodeObject(key, hashRecord)
	if !current.exists() || current.isExpired(now) {
		return 0, accessedBytes
	}
	e := acquireExecution(reader, now, nil)
	defer e.release()
	expiredCount := e.decodeTable(current, typeHash).expiries.countWithin(newScoreBound(uint64(now), true))
	return max(expiredCount-directPurgeCount, 0), accessedBytes + e.accessedBytes
}

// encodeMaintenance returns a write whose payload names the keys that it may expire.
func encodeMaintenance(timers []timer, now int64) kv.MaintenanceWrite {
	write := kv.MaintenanceWrite{Payload: []byte{payloadMaintenance | payloadVersionBits}}
	for _, next := range timers {
		if next.kind() == timerExpiry && next.due() <= now {
			hash := kv.HashKey(next.name())
			write.Keys.Hashes = append(write.Keys.Hashes, hash)
			write.Payload = binary.BigEndian.AppendUint64(write.Payload, hash)
		}
	}
	return write
}

// runMaintenance runs due timers in order. It stops at an expiry that the plan did not declare.
// isExhausted reports that it reached the bound on one entry's work.
func (e *execution) runMaintenance(body []byte) (isExhausted bool) {
	declared := make(map[uint64]bool, len(body)/8)
	for ; len(body) >= 8; body = body[8:] {
		declared[binary.BigEndian.Uint64(body)] = true
	}
	timers := loadTimers(e.reader, e.now, maintenanceTimerCount)
	e.txn.SetMaintenanceDue(0)
	garbageAllowance := maintenanceGarbageCount
	for index, next := range timers {
		if next.due() > e.now || isExhausted || next.kind() == timerExpiry && !declared[kv.HashKey(next.name())] {
			e.suspendMaintenance(next)
			return isExhausted
		}
		e.deleteRecord(next.key)
		switch next.kind() {
		case timerExpiry:
			garbageAllowance -= e.expireKey(next.name(), garbageAllowance)
		case timerToken:
			e.expireToken(next.name(), next.value)
		case timerGarbage:
			garbageAllowance -= e.collectGarbage(next.name(), next.value, garbageAllowance)
		}
		isExhausted = index+1 == maintenanceTimerCount || garbageAllowance == 0 || e.accessedBytes > maintenanceBytes
	}
	e.putRecord([]byte{prefixTimerCursor}, encodeTimerKey(e.now+1, 0, nil))
	return isExhausted
}

// expireKey runs the timer of key, and purges up to limit expired fields beyond directPurgeCount.
func (e *execution) expireKey(key []byte, limit int) (purgedCount int) {
	if current := e.loadObject(key); current.kind == typeExpiringHash && current.computeTimerDue() == e.now+1 {
		// Commands must skip expired fields, so the purge does not wait for the next interval.
		_, purgedCount = e.purgeFields(current, limit)
		e.requestMaintenance(e.now + 1)
	}
	return purgedCount
}

// suspendMaintenance records that next is the first timer that has not run.
func (e *execution) suspendMaintenance(next timer) {
	cursor, due := next.key, next.due()
	if due > e.now {
		cursor, due = encodeTimerKey(e.now+1, 0, nil), roundUp(due, maintenanceIntervalMilliseconds)
	}
	e.putRecord([]byte{prefixTimerCursor}, cursor)
	e.requestMaintenance(due)
}

// collectGarbage deletes up to limit records of [lower, upper), and queues the rest behind the timers that are due.
func (e *execution) collectGarbage(lower, upper []byte, limit int) (deletedCount int) {
	var keys [][]byte
	var resumeAt []byte
	e.scanRecords(lower, upper, false, func(key, _ []byte) bool {
		if len(keys) == limit || len(keys) > 0 && e.accessedBytes > maintenanceBytes {
			resumeAt = bytes.Clone(key)
			return false
		}
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		e.deleteRecord(key)
	}
	if resumeAt != nil {
		e.scheduleGarbage(resumeAt, upper)
	}
	return len(keys)
}
