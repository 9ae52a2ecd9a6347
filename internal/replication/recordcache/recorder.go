package recordcache

import (
	"bytes"
	"slices"

	"sunkv/internal/kv"
)

// entryOverheadBytes estimates the flags and lengths of an encoded entry.
const entryOverheadBytes = 4

// interval is [lower, upper). A nil upper is unbounded.
type interval struct{ lower, upper []byte }

// Recorder is a kv.Reader that collects a Fill of what is read through it. It is not safe for concurrent use.
type Recorder struct {
	source                kv.Reader
	sizeBytes, limitBytes int
	// isTruncated reports that a record exceeded limitBytes. Nothing is recorded afterwards.
	isTruncated bool
	// points has an entry for each key that Get has read, and for every record in intervals.
	points []entry
	// omittedPoints has those of the records for which a visitor has set isOmitted.
	omittedPoints []entry
	isOmitted     bool
	omittedBytes  int
	intervals     []interval
	arena         []byte
}

var _ kv.PartReader = (*Recorder)(nil)

// NewRecorder returns a Recorder that records about limitBytes at most. source must not change, and an error of it
// invalidates the Fill.
func NewRecorder(source kv.Reader, limitBytes int) *Recorder {
	return &Recorder{source: source, limitBytes: limitBytes}
}

// IsComplete reports whether the Fill has all that was read. If not, it is still valid, but the same read would miss on it.
func (r *Recorder) IsComplete() bool { return !r.isTruncated }

// SizeBytes estimates the size of the Fill.
func (r *Recorder) SizeBytes() int { return r.sizeBytes }

// OmittedBytes returns the size of the values for which OmitRecord was called.
func (r *Recorder) OmittedBytes() int { return r.omittedBytes }

// OmitRecord implements kv.PartReader.
func (r *Recorder) OmitRecord() { r.isOmitted = true }

// IsRecordOmitted reports whether OmitRecord was called for the record that a scan is visiting.
func (r *Recorder) IsRecordOmitted() bool { return r.isOmitted }

// IsMiss implements kv.PartReader.
func (r *Recorder) IsMiss() bool { return false }

// ShardID implements kv.Reader.
func (r *Recorder) ShardID() uint64 { return r.source.ShardID() }

// TermEpoch implements kv.Reader.
func (r *Recorder) TermEpoch() uint32 { return r.source.TermEpoch() }

// AdmitLargeRead implements kv.LargeReadLimiter.
func (r *Recorder) AdmitLargeRead() bool {
	limiter, isLimited := r.source.(kv.LargeReadLimiter)
	return !isLimited || limiter.AdmitLargeRead()
}

func (r *Recorder) copyBytes(data []byte) []byte {
	if r.arena == nil || len(data) > cap(r.arena)-len(r.arena) {
		r.arena = make([]byte, 0, max(len(data), r.sizeBytes, 256))
	}
	r.arena = append(r.arena, data...)
	return slices.Clip(r.arena[len(r.arena)-len(data):])
}

// reserveBytes reports whether an entry of sizeBytes may be recorded.
func (r *Recorder) reserveBytes(sizeBytes int) bool {
	if r.isTruncated = r.isTruncated || r.sizeBytes+sizeBytes+entryOverheadBytes > r.limitBytes; !r.isTruncated {
		r.sizeBytes += sizeBytes + entryOverheadBytes
	}
	return !r.isTruncated
}

// addPoint returns its copy of key, or nil if the limit is reached.
func (r *Recorder) addPoint(key, value []byte, flags entryFlags) []byte {
	if !r.reserveBytes(len(key) + len(value)) {
		return nil
	}
	if key = r.copyBytes(key); flags == 0 {
		r.omittedPoints = append(r.omittedPoints, entry{key: key})
	} else {
		r.points = append(r.points, entry{key: key, value: r.copyBytes(value), flags: flags})
	}
	return key
}

// Get implements kv.Reader.
func (r *Recorder) Get(key []byte) (value []byte, found bool) {
	if value, found = r.source.Get(key); found {
		r.addPoint(key, value, recordFlags)
	} else {
		r.addPoint(key, nil, flagCovered)
	}
	return value, found
}

// Scan implements kv.Reader.
func (r *Recorder) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	if !isBelow(lower, upper) {
		return
	} else if !r.reserveBytes(len(lower) + len(upper)) {
		r.source.Scan(lower, upper, reverse, visit)
		return
	}
	passed := interval{lower: r.copyBytes(lower), upper: bytes.Clone(upper)}
	var lastKey []byte
	isStopped := false
	r.source.Scan(lower, upper, reverse, func(key, value []byte) bool {
		flags := recordFlags
		if isStopped = !visit(key, value); r.isOmitted {
			r.omittedBytes += len(value)
			value, flags, r.isOmitted = nil, 0, false
		}
		if recordedKey := r.addPoint(key, value, flags); recordedKey != nil {
			lastKey = recordedKey
		}
		return !isStopped
	})
	isPartial := isStopped || r.isTruncated
	switch {
	case !isPartial:
	case lastKey == nil:
		return
	case reverse:
		passed.lower = lastKey
	default:
		passed.upper = append(lastKey, 0)
	}
	if passed.upper != nil && (reverse || !isPartial && bytes.HasSuffix(passed.upper, []byte{0})) {
		passed.upper = r.findNextKey(passed.upper)
	}
	r.intervals = append(r.intervals, passed)
}

// findNextKey returns the key of the first record from lower, or nil. A scan that is descending, or whose bound directly follows
// a key, is extended to it. That key often is a collection's last element, and later scans would miss on the gap before an appended one.
func (r *Recorder) findNextKey(lower []byte) (nextKey []byte) {
	r.source.Scan(lower, nil, false, func(key, _ []byte) bool {
		nextKey, r.sizeBytes = r.copyBytes(key), r.sizeBytes+len(key)
		return false
	})
	return nextKey
}

// EncodeFill returns what r has recorded. It does not use the source.
func (r *Recorder) EncodeFill() Fill {
	slices.SortFunc(r.intervals, func(a, b interval) int { return bytes.Compare(a.lower, b.lower) })
	var bounds []entry
	for rest := r.intervals; len(rest) > 0; {
		union := rest[0]
		for rest = rest[1:]; len(rest) > 0 && (union.upper == nil || bytes.Compare(rest[0].lower, union.upper) <= 0); rest = rest[1:] {
			if union.upper != nil && isBelow(union.upper, rest[0].upper) {
				union.upper = rest[0].upper
			}
		}
		if bounds = append(bounds, entry{key: union.lower, flags: absentFlags}); union.upper != nil {
			bounds = append(bounds, entry{key: union.upper})
		}
	}
	points := sortKeepingLast(slices.Concat(r.omittedPoints, r.points))
	fill := make(Fill, 0, r.sizeBytes)
	for _, current := range appendMerged(make([]entry, 0, len(bounds)+len(points)), bounds, 0, points, overlayPoints) {
		fill = appendEntry(fill, current)
	}
	return fill
}
