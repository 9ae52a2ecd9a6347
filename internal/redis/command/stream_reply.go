package command

import (
	"sync"

	"sunkv/internal/redis/resp"
)

// pageReply is the state of the scan of replyEntriesWithin. It is pooled, because a closure would be allocated for each read.
type pageReply struct {
	e *execution
	// visit is addEntry, bound once.
	visit      func(key, fields []byte) bool
	limit      int64
	quotaBytes int
	// start is the offset of the first entry in e.reply.
	start, entryCount int
	oldest, newest    streamID
	err               error
}

var pageReplyPool = sync.Pool{New: func() any {
	page := new(pageReply)
	page.visit = page.addEntry
	return page
}}

func (p *pageReply) addEntry(key, fields []byte) bool {
	e, id := p.e, decodeEntryKey(key)
	e.countStep(key, fields)
	if p.entryCount == 0 || id.isBefore(p.oldest) {
		p.oldest = id
	}
	if p.newest.isBefore(id) {
		p.newest = id
	}
	entryStart := len(e.reply)
	if p.err = e.replyEntry(id, fields); p.quotaBytes > 0 && p.entryCount > 0 && (p.err != nil || len(e.reply)-p.start > p.quotaBytes) {
		e.reply, p.err = e.reply[:entryStart], nil
		return false
	}
	p.entryCount++
	return p.err == nil && int64(p.entryCount) < p.limit
}

// replyEntries replies with an array of at most limit entries, and returns their number.
func (e *execution) replyEntries(s *stream, first, last streamID, reverse bool, limit int64) (entryCount int, err error) {
	return e.replyEntriesWithin(s, first, last, reverse, limit, 0)
}

// replyEntriesWithin is replyEntries. Unless quotaBytes is 0, the entries after the first end where they would exceed it.
func (e *execution) replyEntriesWithin(s *stream, first, last streamID, reverse bool, limit int64, quotaBytes int) (entryCount int, err error) {
	mayGrow := e.mayAppendUpTo(s, last)
	if mayGrow && (reverse || limit > s.entryCount) {
		return 0, errConflict
	}
	page := pageReplyPool.Get().(*pageReply)
	defer pageReplyPool.Put(page)
	*page = pageReply{e: e, visit: page.visit, limit: limit, quotaBytes: quotaBytes, start: len(e.reply)}
	if e.setEntryBounds(s, first, last) {
		e.scanUncounted(e.lowerBound, e.upperBound, reverse, page.visit)
	}
	entryCount = page.entryCount
	e.reportConflictIf(mayGrow && int64(entryCount) < max(limit, 1))
	if entryCount > 0 {
		e.observePage(s, page.oldest, page.newest)
	}
	e.reply = resp.InsertArray(e.reply, page.start, entryCount)
	return entryCount, page.err
}

func (e *execution) replyStreamID(id streamID) {
	var text [maxStreamIDTextBytes]byte
	e.reply = resp.AppendBulk(e.reply, id.appendText(text[:0]))
}

func (e *execution) replyEntry(id streamID, fields []byte) error {
	e.reply = resp.AppendArray(e.reply, 2)
	e.replyStreamID(id)
	chunkCount := 0
	for input := (decoder{data: fields}); input.hasMore(); input.readChunk() {
		chunkCount++
	}
	e.reply = resp.AppendArray(e.reply, chunkCount)
	for input := (decoder{data: fields}); input.hasMore(); {
		if err := e.replyBulk(input.readChunk()); err != nil {
			return err
		}
	}
	return nil
}
