package command

import (
	"bytes"
	"encoding/binary"
	"math"

	"sunkv/internal/kv"
)

// The first byte of a kv.Part's Spec is its kind. Peers exchange these values.
const (
	partHashedRange = 1 + iota
	partRecordPage
	partRankPage
)

const (
	positionLimit = 1 << (8 * positionBytes)
	// maxSplitCount bounds the parts into which the remainder of a hashedRange is split, so that they can be fetched at once.
	maxSplitCount = 32
	// A value above maxSmallValueBytes is a part of its own.
	maxSmallValueBytes = 4 << 10
	// A value above maxValueFactor times the limit of a part would delay other traffic, and is cached only by a read.
	maxValueFactor = 4

	pageRecordCount, pageRankCount = 32, 128
	estimatedPageBytes             = pageRecordCount * estimatedRecordBytes
	maxPageDepth                   = 1 << 30
)

// ReadPart implements kv.WorkingSet.
func (Machine) ReadPart(reader kv.PartReader, part kv.Part, limitBytes int) (nextParts []kv.Part, isDone bool) {
	input := decoder{data: part.Spec}
	switch input.readUvarint() {
	case partHashedRange:
		return hashedRange{input.readChunk(), input.readUvarint(), input.readUvarint()}.readPart(reader, part, limitBytes)
	case partRecordPage:
		bounds := keyRange{input.readChunk(), input.readChunk()}
		isReverse, depth := decodePageStart(&input)
		return recordPage{bounds, isReverse, depth}.readPart(reader, part.ReadShare, limitBytes)
	case partRankPage:
		key := input.readChunk()
		isReverse, depth := decodePageStart(&input)
		return rankPage{key, isReverse, depth}.readPart(reader, part.ReadShare, limitBytes)
	}
	return nil, true
}

// hashedRange is the records under prefix whose position is in [start, end). Positions are hashes, so each piece of the range
// is a sample of the rest.
type hashedRange struct {
	prefix     []byte
	start, end uint64
}

func newHashedPart(prefix []byte, readShare, sizeBytes float64) kv.Part {
	return hashedRange{prefix, 0, positionLimit}.buildPart(readShare, sizeBytes)
}

func (r hashedRange) buildPart(readShare, sizeBytes float64) kv.Part {
	spec := appendChunk(append(make([]byte, 0, 16), partHashedRange), r.prefix)
	return kv.Part{Spec: binary.AppendUvarint(binary.AppendUvarint(spec, r.start), r.end), ReadShare: readShare, SizeBytes: sizeBytes}
}

// decodePosition pads a short suffix with zeros.
func decodePosition(suffix []byte) uint64 {
	return uint64(kv.NewKeyPrefix(suffix)) >> (64 - 8*positionBytes)
}

// encodeBound returns the lowest key with position.
func (r hashedRange) encodeBound(position uint64) []byte {
	if position == positionLimit {
		return computePrefixEnd(r.prefix)
	}
	return append(bytes.Clone(r.prefix), bytes.TrimRight(binary.BigEndian.AppendUint32(nil, uint32(position)), "\x00")...)
}

func (r hashedRange) readPart(reader kv.PartReader, part kv.Part, limitBytes int) (parts []kv.Part, isDone bool) {
	if len(r.prefix) == 0 || r.start >= r.end || r.end > positionLimit {
		return nil, true
	}
	isSingleKey := r.end == r.start+1
	if isSingleKey && part.SizeBytes > float64(max(maxValueFactor*limitBytes, maxSmallValueBytes)) {
		return nil, true
	}
	rest := hashedRange{r.prefix, r.end, r.end}
	var recordCount, includedCount, costBytes, totalBytes int
	reader.Scan(r.encodeBound(r.start), r.encodeBound(r.end), false, func(key, value []byte) bool {
		position := decodePosition(key[len(r.prefix):])
		if costBytes >= limitBytes {
			reader.OmitRecord()
			rest.start = max(position, r.start+1)
			return false
		}
		recordCount, totalBytes = recordCount+1, totalBytes+len(key)+len(value)
		partCount, isExpected := len(parts), isSingleKey && float64(len(value)) <= part.SizeBytes
		if len(value) <= maxSmallValueBytes || isExpected {
			includedCount, costBytes = includedCount+1, costBytes+len(key)+len(value)
		} else {
			reader.OmitRecord()
			costBytes += len(key) + len(value)/kv.OmittedCostDivisor
			parts = append(parts, hashedRange{r.prefix, position, position + 1}.buildPart(1, float64(len(value))))
		}
		parts = appendElementParts(parts, decodeObjectRecord(key, value), 2)
		for _, added := range parts[partCount:] {
			costBytes += len(added.Spec)
		}
		return true
	})
	if reader.IsMiss() {
		return nil, false
	}
	readFraction := float64(rest.start-r.start) / float64(r.end-r.start)
	for index := range parts {
		parts[index].ReadShare *= part.ReadShare * readFraction / float64(recordCount)
	}
	if rest.start == r.end {
		return parts, true
	}
	// The rest is worth either its small values alone, or all values at their whole size.
	usefulFraction := max(float64(includedCount)/float64(recordCount), min(float64(costBytes)/float64(totalBytes), 1))
	restBytes := float64(costBytes) / usefulFraction * (1 - readFraction) / readFraction
	return rest.appendSplit(parts, part.ReadShare*(1-readFraction), restBytes, limitBytes), true
}

// appendSplit appends r as equal parts, most of which fit in limitBytes.
func (r hashedRange) appendSplit(parts []kv.Part, readShare, sizeBytes float64, limitBytes int) []kv.Part {
	width := r.end - r.start
	splitCount := min(uint64(min(math.Floor(1.25*sizeBytes/float64(limitBytes))+1, maxSplitCount)), width)
	for index := range splitCount {
		piece := hashedRange{r.prefix, r.start + width*index/splitCount, r.start + width*(index+1)/splitCount}
		parts = append(parts, piece.buildPart(readShare/float64(splitCount), sizeBytes/float64(splitCount)))
	}
	return parts
}

func appendPageStart(spec []byte, isReverse bool, depth int) []byte {
	if isReverse {
		return binary.AppendUvarint(spec, uint64(depth)<<1|1)
	}
	return binary.AppendUvarint(spec, uint64(depth)<<1)
}

func decodePageStart(input *decoder) (isReverse bool, depth int) {
	encoded := input.readUvarint()
	return encoded&1 == 1, int(min(encoded>>1, maxPageDepth))
}

// computeNextPageShare returns the share of the page after pageCount pages, the last of which had readShare. Reads fall with the
// square of a page's number.
func computeNextPageShare(readShare float64, pageCount int) float64 {
	ratio := float64(pageCount) / float64(pageCount+1)
	return readShare * ratio * ratio
}

// recordPage is the first records of a range, or the last if isReverse is set, up to the end of a page. depth records precede them.
type recordPage struct {
	keyRange
	isReverse bool
	depth     int
}

func (p recordPage) buildPart(readShare, sizeBytes float64) kv.Part {
	spec := appendChunk(appendChunk([]byte{partRecordPage}, p.lower), p.upper)
	return kv.Part{Spec: appendPageStart(spec, p.isReverse, p.depth), ReadShare: readShare, SizeBytes: sizeBytes}
}

func (p recordPage) readPart(reader kv.PartReader, readShare float64, limitBytes int) (parts []kv.Part, isDone bool) {
	if bytes.Compare(p.lower, p.upper) >= 0 {
		return nil, true
	}
	var lastKey []byte
	recordCount, sizeBytes, hasMore := 0, 0, false
	reader.Scan(p.lower, p.upper, p.isReverse, func(key, value []byte) bool {
		if len(value) > maxValueFactor*limitBytes {
			reader.OmitRecord()
		}
		lastKey, recordCount, sizeBytes = append(lastKey[:0], key...), recordCount+1, sizeBytes+len(key)+len(value)
		hasMore = sizeBytes >= limitBytes || (p.depth+recordCount)%pageRecordCount == 0
		return !hasMore
	})
	if recordCount == 0 || !hasMore && !reader.IsMiss() {
		return nil, !reader.IsMiss()
	}
	if p.isReverse {
		p.upper = lastKey
	} else {
		p.lower = append(lastKey, 0)
	}
	if p.depth += recordCount; p.depth%pageRecordCount == 0 {
		readShare = computeNextPageShare(readShare, p.depth/pageRecordCount)
	}
	if bytes.Compare(p.lower, p.upper) < 0 {
		parts = append(parts, p.buildPart(readShare, float64(sizeBytes/recordCount*(pageRecordCount-p.depth%pageRecordCount))))
	}
	return parts, true
}

// rankPage is the nodes with a page of the sorted set at key, depth members from its lowest score, or its highest if isReverse is set.
// For a list, depth counts elements from its head or its tail.
type rankPage struct {
	key       []byte
	isReverse bool
	depth     int
}

func (p rankPage) buildPart(readShare float64) kv.Part {
	spec := appendPageStart(appendChunk([]byte{partRankPage}, p.key), p.isReverse, p.depth)
	return kv.Part{Spec: spec, ReadShare: readShare, SizeBytes: pageRankCount * estimatedMemberBytes}
}

func (p rankPage) readPart(reader kv.PartReader, readShare float64, limitBytes int) (parts []kv.Part, isDone bool) {
	e := acquireExecution(reader, 0, nil)
	defer e.release()
	record, _ := e.getRecord(appendObjectKey(nil, p.key))
	if current := decodeObject(p.key, record); current.kind == typeSortedSet {
		index := e.decodeScoreIndex(current.body)
		start := p.depth
		if p.depth += pageRankCount; p.isReverse {
			start = index.countMembers() - p.depth
		}
		if _, err := index.listRange(start, start+pageRankCount); err == nil && p.depth < index.countMembers() {
			parts = append(parts, p.buildPart(computeNextPageShare(readShare, p.depth/pageRankCount)))
		}
	} else if current.kind == typeList {
		parts = p.readListPage(e.decodeList(current), readShare, limitBytes)
	}
	return parts, !reader.IsMiss()
}

// readListPage reads nodes and small values up to the end of the page or limitBytes, and returns the following part.
func (p rankPage) readListPage(l *list, readShare float64, limitBytes int) []kv.Part {
	start, count := p.depth, pageRankCount-p.depth%pageRankCount
	if p.isReverse {
		start = l.countElements() - p.depth - count
	}
	firstDepth := p.depth
	for element := range l.iterateRange(start, start+count, listEnd(p.isReverse)) {
		if element.size <= maxSmallValueBytes {
			l.loadValue(element)
		}
		if p.depth++; l.e.accessedBytes >= limitBytes {
			break
		}
	}
	if p.depth == firstDepth || p.depth >= l.countElements() {
		return nil
	}
	if p.depth%pageRankCount == 0 {
		readShare = computeNextPageShare(readShare, p.depth/pageRankCount)
	}
	next := p.buildPart(readShare)
	next.SizeBytes = float64(l.e.accessedBytes * (pageRankCount - p.depth%pageRankCount) / (p.depth - firstDepth))
	return []kv.Part{next}
}
