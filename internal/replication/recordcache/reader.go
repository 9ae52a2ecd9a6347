package recordcache

import (
	"bytes"
	"slices"
	"sync"

	"sunkv/internal/kv"
)

// view is the immutable content of a Cache at one log index.
type view struct {
	tree           pageTree
	shardID, index uint64
	termEpoch      uint32
}

// Reader is a kv.Reader of a cache's content at one log index, whatever happens to the cache later. It is not safe for
// concurrent use. After an access to a key that the cache does not cover, it returns no further record.
type Reader struct {
	// Limiter may be nil. Its refusal counts as a miss.
	Limiter kv.LargeReadLimiter

	view   *view
	isMiss bool
	// bounds holds the last bound of each running scan.
	bounds []byte
	// verifiedPages identifies the pages whose hashes r has compared last. A command alternates between few of them.
	verifiedPages [4]*byte
}

var _ kv.Reader = (*Reader)(nil)

var readerPool = sync.Pool{New: func() any { return new(Reader) }}

func newReader(content *view) *Reader {
	reader := readerPool.Get().(*Reader)
	reader.view = content
	return reader
}

// Release returns r to a pool. The values that it has returned stay valid.
func (r *Reader) Release() {
	*r = Reader{bounds: r.bounds[:0]}
	readerPool.Put(r)
}

// IsMiss reports whether r has lacked a key. If so, every result must be discarded.
func (r *Reader) IsMiss() bool { return r.isMiss }

// RunMachine calls run, which reads through r. An error of kv.CatchRecordPanic counts as a miss, so that a replica answers.
func (r *Reader) RunMachine(run func()) {
	if kv.CatchRecordPanic(run) != nil {
		r.isMiss = true
	}
}

// Index returns the log index of the content.
func (r *Reader) Index() uint64 { return r.view.index }

// ShardID implements kv.Reader.
func (r *Reader) ShardID() uint64 { return r.view.shardID }

// TermEpoch implements kv.Reader.
func (r *Reader) TermEpoch() uint32 { return r.view.termEpoch }

// AdmitLargeRead implements kv.LargeReadLimiter.
func (r *Reader) AdmitLargeRead() bool {
	r.isMiss = r.isMiss || r.Limiter != nil && !r.Limiter.AdmitLargeRead()
	return !r.isMiss
}

// verifyPage reports whether current is intact. A damaged page is a miss, and the fill of that miss replaces it.
func (r *Reader) verifyPage(current *page) bool {
	if address := &current.data[0]; !slices.Contains(r.verifiedPages[:], address) {
		if current.isDamaged() {
			r.isMiss = true
			return false
		}
		copy(r.verifiedPages[1:], r.verifiedPages[:])
		r.verifiedPages[0] = address
	}
	return true
}

// cursor is at one entry of the view of a Reader. It does not move to a damaged page.
type cursor struct {
	entry
	page  page
	index int
}

func (c *cursor) moveTo(index int) {
	c.index = index
	c.decodeFrom(c.page.findEncoded(index))
}

// seekFloor moves to the last entry below key, or at key if isInclusive is set.
func (c *cursor) seekFloor(r *Reader, key []byte, isInclusive bool) (found bool) {
	c.page, found = r.view.tree.findFloor(key, isInclusive)
	if found = found && r.verifyPage(&c.page); found {
		c.page.markReferenced()
		c.moveTo(c.page.findFloor(key, isInclusive))
	}
	return found
}

func (c *cursor) moveToNext(r *Reader) (found bool) {
	if c.index+1 < c.page.entryCount() {
		c.moveTo(c.index + 1)
		return true
	}
	c.page, found = r.view.tree.findNext(c.key)
	if found = found && r.verifyPage(&c.page); found {
		c.page.markReferenced()
		c.moveTo(0)
	}
	return found
}

func (c *cursor) moveToPrevious(r *Reader) (found bool) {
	if c.index == 0 {
		return c.seekFloor(r, c.key, false)
	}
	c.moveTo(c.index - 1)
	return true
}

// Get implements kv.Reader.
func (r *Reader) Get(key []byte) (value []byte, found bool) {
	var current cursor
	if !r.isMiss && current.seekFloor(r, key, true) && !bytes.Equal(current.key, key) {
		current.entry = entry{flags: current.flags.computeGapFlags()}
	}
	r.isMiss = current.flags&flagCovered == 0
	return current.value, current.flags&flagRecord != 0
}

// Scan implements kv.Reader. It needs coverage from its start to where it stops.
func (r *Reader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	if r.isMiss || !isBelow(lower, upper) {
		return
	}
	var isCovered bool
	outerBytes := len(r.bounds)
	if reverse {
		isCovered = r.scanDescending(r.copyBound(lower), upper, visit)
	} else {
		isCovered = r.scanAscending(lower, r.copyBound(upper), visit)
	}
	r.isMiss, r.bounds = r.isMiss || !isCovered, r.bounds[:outerBytes]
}

// copyBound protects bound from a visitor that reuses its memory.
func (r *Reader) copyBound(bound []byte) []byte {
	if bound == nil {
		return nil
	}
	r.bounds = append(r.bounds, bound...)
	return r.bounds[len(r.bounds)-len(bound):]
}

// isBelow reports whether key is below upper, where nil is unbounded.
func isBelow(key, upper []byte) bool { return upper == nil || bytes.Compare(key, upper) < 0 }

// isGapKnown reports whether all keys after e and below upper are absent. No entry may lie between them.
func (e *entry) isGapKnown(upper []byte) bool {
	return e.flags&flagGapCovered != 0 || isSuccessor(e.key, upper)
}

func (r *Reader) scanAscending(lower, upper []byte, visit func(key, value []byte) bool) (isCovered bool) {
	var current cursor
	if !current.seekFloor(r, lower, true) {
		return false
	}
	for isInRange := bytes.Equal(current.key, lower); ; isInRange = true {
		if isInRange && current.flags&flagCovered == 0 {
			return false
		}
		if isInRange && current.flags&flagRecord != 0 && !visit(current.key, current.value) {
			return true
		}
		previous := current.entry
		if !current.moveToNext(r) || !isBelow(current.key, upper) {
			return previous.isGapKnown(upper)
		}
		if !previous.isGapKnown(current.key) {
			return false
		}
	}
}

func (r *Reader) scanDescending(lower, upper []byte, visit func(key, value []byte) bool) (isCovered bool) {
	var current cursor
	var found bool
	if upper != nil {
		found = current.seekFloor(r, upper, false)
	} else if current.page, found = r.view.tree.pages.Max(); found {
		if !r.verifyPage(&current.page) {
			return false
		}
		current.moveTo(current.page.entryCount() - 1)
	}
	for ; found && current.isGapKnown(upper); found = current.moveToPrevious(r) {
		order := bytes.Compare(current.key, lower)
		if order < 0 || current.flags&flagCovered == 0 {
			return order < 0
		}
		if current.flags&flagRecord != 0 && !visit(current.key, current.value) || order == 0 {
			return true
		}
		upper = current.key
	}
	return false
}
