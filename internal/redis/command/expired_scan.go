package command

import (
	"encoding/binary"
	"slices"
)

// Expired fields keep their records until maintenance purges them. Passing them has its own limit, so that the live fields
// of a hash stay readable meanwhile.
const (
	// expiredPageCount is the number of expiries that such a scan holds in memory.
	expiredPageCount = 1024
	maxSkippedBytes  = 8 * maxWorkBytes
	// maxSkippingScanCount limits those scans in one request, since they bypass scanCache.
	maxSkippingScanCount = 4
)

// needsSkippingScan reports whether visitFields must call visitLiveFields.
func (h *hash) needsSkippingScan() bool {
	return h.e.version >= 4 && h.expiries != nil && h.e.skippingScanCount < maxSkippingScanCount && h.countExpired() > directPurgeCount
}

// visitLiveFields merges the records of the fields with those of their expiries, which have the same order.
func (h *hash) visitLiveFields(visit func(field, value []byte) error) (err error) {
	e, prefix, remainingCount := h.e, appendCollectionPrefix(nil, h.id), h.fieldCount
	if e.skippingScanCount++; !e.isLarge {
		e.admitLargeRead()
	}
	err = e.checkWork()
	for start := []byte{}; start != nil && remainingCount > 0 && err == nil; {
		isExpired, end := h.listExpiredPage(start)
		upper := computePrefixEnd(prefix)
		if end != nil {
			upper = slices.Concat(prefix, end)
		}
		e.reader.Scan(slices.Concat(prefix, start), upper, false, func(key, value []byte) bool {
			if field := key[len(prefix)+positionBytes:]; !isExpired[string(field)] {
				e.countAccess(len(key)+len(value), stepChargeBytes)
				err, remainingCount = visit(field, value), remainingCount-1
			} else if e.skippedBytes += len(key) + len(value) + 2*stepChargeBytes; e.skippedBytes > maxSkippedBytes {
				err = errTooMuchWork
			}
			return err == nil && remainingCount > 0
		})
		start = end
	}
	return err
}

// listExpiredPage returns the expired fields from the positioned name start to end, which is nil for the last page.
func (h *hash) listExpiredPage(start []byte) (isExpired map[string]bool, end []byte) {
	isExpired = make(map[string]bool)
	if h.expiries.root.isLeaf() {
		for _, field := range h.expiries.root {
			isExpired[string(field.name)] = int64(field.score) <= h.expiredUpTo
		}
		return isExpired, nil
	}
	prefix := h.expiries.appendMemberPrefix(nil)
	h.e.reader.Scan(slices.Concat(prefix, start), computePrefixEnd(prefix), false, func(key, expiry []byte) bool {
		if len(isExpired) == expiredPageCount {
			end = slices.Clone(key[len(prefix):])
			return false
		}
		isExpired[string(key[len(prefix)+positionBytes:])] = len(expiry) == scoreBytes && int64(binary.BigEndian.Uint64(expiry)) <= h.expiredUpTo
		return true
	})
	return isExpired, end
}
