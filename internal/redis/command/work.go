package command

import (
	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// A request's work is the record bytes that it reads and writes, plus a charge in bytes for each operation. The charges
// follow the operations' CPU time. Results depend on them, so they are part of the stored format. They count only
// live records, since replicas remove tombstones at different times; scanCache bounds the cost of those.
//
// A handler must keep two rules. It calls checkWork in every loop over records that the size of its reply does not
// bound. It fails only before its first write, so it calls checkLookups before it changes many records.
const (
	// maxWorkBytes limits a request's work. A command that has begun to write finishes, and later commands fail.
	maxWorkBytes = 64 << 20
	// largeWriteBytes is the size of its records and its reply together from which a write needs a heaplimit.Permit.
	largeWriteBytes = 2 << 20

	// backlogChargeFactor weights the charges in the work of a shard's backlog, since copying large records is fast.
	backlogChargeFactor = 4

	// pointChargeBytes is for a lookup, a write or a deletion.
	pointChargeBytes = 256
	// memberChargeBytes is paid in advance for each member that a command is going to store or delete.
	memberChargeBytes = 3 * pointChargeBytes
	// seekChargeBytes is for starting a scan, and stepChargeBytes for each record that it visits.
	seekChargeBytes = 1024
	stepChargeBytes = 64
	// listItemChargeBytes is for each item of a decoded listNode.
	listItemChargeBytes = 16
	// floatDigitChargeBytes is for each character of a float, and each unit of its binary exponent.
	floatDigitChargeBytes = 32
	// scoreExponentChargeBytes is for each unit of the binary exponent of a subnormal score, or of one with excess digits.
	scoreExponentChargeBytes = 16
)

// maxValueBytes returns the limit of a string or a stream entry in the version of the running payload.
func (e *execution) maxValueBytes() int {
	if e.version < 5 {
		return 1 << 20
	}
	return spec.MaxValueBytes
}

// charge adds to the request's work. Legacy entries paid only for record bytes.
func (e *execution) charge(chargeBytes int) {
	if e.version >= 3 {
		e.chargedBytes += chargeBytes
	}
}

func (e *execution) countAccess(recordBytes, chargeBytes int) {
	e.accessedBytes += recordBytes
	e.charge(chargeBytes)
	e.checkReadSize()
}

func (e *execution) checkReadSize() {
	if e.workBytes()+len(e.reply) > kv.LargeReadBytes && !e.isLarge {
		e.admitLargeRead()
	}
	// A script has a memory permit of its own, whose holder must wait for no other.
	if e.accessedBytes+len(e.reply) > largeWriteBytes && e.txn != nil && !e.omitsValues && !e.inScript {
		e.permit.Acquire()
	}
}

// admitLargeRead ends a refused read by exhausting both of its limits. It also ends a prefetch, whose workers would
// copy large records faster than the collector frees them. It never affects Apply.
func (e *execution) admitLargeRead() {
	e.isLarge = true
	limiter, isLimited := e.reader.(kv.LargeReadLimiter)
	if e.omitsValues || isLimited && e.txn == nil && !limiter.AdmitLargeRead() {
		e.accessedBytes, e.replyLimit = maxWorkBytes+1, 0
	}
}

func (e *execution) workBytes() int { return e.accessedBytes + e.chargedBytes }

func (e *execution) exceedsWorkLimit() bool { return e.workBytes() > maxWorkBytes }

// isWithinWork reports whether a loop may continue. Legacy entries stopped only where exceedsWorkLimit is called.
func (e *execution) isWithinWork(limitBytes int) bool {
	return e.workBytes() <= limitBytes || e.version < 3
}

// computeHalfwayWork returns a limit for a first scan that leaves half of the remaining work to a second one.
func (e *execution) computeHalfwayWork() int { return (e.workBytes() + maxWorkBytes) / 2 }

// checkWork returns an error if the request must stop.
func (e *execution) checkWork() error {
	if !e.isWithinWork(maxWorkBytes) {
		return errTooMuchWork
	}
	return nil
}

// checkLookups returns an error if reading recordCount records would exceed the work limit. encodeKey returns the key
// of each. It reads them only if their number does not settle that.
func (e *execution) checkLookups(recordCount int, encodeKey func(index int) []byte) error {
	if e.version < 3 || recordCount <= 1+(maxWorkBytes-e.workBytes())/e.maxValueBytes() {
		return nil
	}
	accessedBytes, chargedBytes := e.accessedBytes, e.chargedBytes
	for index := range recordCount {
		e.getRecord(encodeKey(index))
		if err := e.checkWork(); err != nil {
			return err
		}
	}
	// The command pays when it reads them again.
	e.accessedBytes, e.chargedBytes = accessedBytes, chargedBytes
	return nil
}

// checkObjectLookups is checkLookups for the keys at every step-th index of arguments.
func (e *execution) checkObjectLookups(arguments [][]byte, step int) error {
	return e.checkLookups(len(arguments)/step, func(index int) []byte {
		e.keyScratch = appendObjectKey(e.keyScratch[:0], arguments[index*step])
		return e.keyScratch
	})
}
