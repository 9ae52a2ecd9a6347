package history

import (
	"encoding/gob"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"sync"
	"time"
)

// chunkLength is the number of operations in one allocation and in one encoded batch.
const chunkLength = 4096

// storedOperation is an Operation in 48 bytes without pointers, which the garbage collector does not scan.
type storedOperation struct {
	call, returned time.Duration
	key            Key
	value          uint64
	// replyNumber is 0 for no entries, or 1 plus an index of Log.replies.
	replyNumber    uint32
	limit, session uint32
	kind           Kind
	outcome        Outcome
	region         uint8
	final          bool
}

// Log holds the operations that one clock timed. Its zero value is empty and ready for use. Add is safe for concurrent
// use; all other access must follow the last Add.
type Log struct {
	// Uncertainty bounds the difference between this log's clock and the reference clock of all logs in a check.
	Uncertainty time.Duration

	mutex  sync.Mutex
	chunks [][]storedOperation
	count  int
	// replies holds each distinct list of entries once, since most reads of a stream repeat an earlier reply.
	replies      [][]Entry
	replyNumbers map[uint64]uint32
}

var replySeed = maphash.MakeSeed()

// Add records operation. It does not retain operation.Entries.
func (l *Log) Add(operation Operation) {
	var digest uint64
	for _, entry := range operation.Entries {
		digest = digest*31 + maphash.Comparable(replySeed, entry)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count%chunkLength == 0 {
		l.chunks = append(l.chunks, make([]storedOperation, chunkLength))
	}
	l.chunks[l.count/chunkLength][l.count%chunkLength] = storedOperation{
		call: operation.Call, returned: operation.Return, key: operation.Key, value: operation.Value,
		replyNumber: l.internReply(operation.Entries, digest), limit: operation.Limit, session: operation.Session,
		kind: operation.Kind, outcome: operation.Outcome, region: operation.Region, final: operation.Final,
	}
	l.count++
}

func (l *Log) internReply(entries []Entry, digest uint64) uint32 {
	if len(entries) == 0 {
		return 0
	}
	if number := l.replyNumbers[digest]; number != 0 && slices.Equal(l.replies[number-1], entries) {
		return number
	}
	if l.replyNumbers == nil {
		l.replyNumbers = map[uint64]uint32{}
	}
	l.replies = append(l.replies, slices.Clone(entries))
	l.replyNumbers[digest] = uint32(len(l.replies))
	return uint32(len(l.replies))
}

// Len returns the number of operations.
func (l *Log) Len() int { return l.count }

func (l *Log) loadOperation(index int) Operation {
	stored := &l.chunks[index/chunkLength][index%chunkLength]
	operation := Operation{
		Call: stored.call, Return: stored.returned, Key: stored.key, Value: stored.value, Limit: stored.limit,
		Session: stored.session, Kind: stored.kind, Outcome: stored.outcome, Region: stored.region, Final: stored.final,
	}
	if stored.replyNumber != 0 {
		operation.Entries = l.replies[stored.replyNumber-1]
	}
	return operation
}

// All yields the operations in the order of their Add calls. Callers must not modify their Entries.
func (l *Log) All() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		for index := range l.count {
			if !yield(l.loadOperation(index)) {
				return
			}
		}
	}
}

type logHeader struct {
	Uncertainty    time.Duration
	OperationCount int
}

// Encode writes the log for DecodeLog.
func (l *Log) Encode(encoder *gob.Encoder) error {
	if err := encoder.Encode(logHeader{l.Uncertainty, l.count}); err != nil {
		return err
	}
	batch := make([]Operation, 0, chunkLength)
	for index := range l.count {
		batch = append(batch, l.loadOperation(index))
		if len(batch) == chunkLength || index == l.count-1 {
			if err := encoder.Encode(batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return nil
}

// DecodeLog reads what Encode wrote.
func DecodeLog(decoder *gob.Decoder) (*Log, error) {
	var header logHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("decode log header: %w", err)
	}
	log := &Log{Uncertainty: header.Uncertainty}
	for decodedCount := 0; decodedCount < header.OperationCount; {
		var batch []Operation
		if err := decoder.Decode(&batch); err != nil {
			return nil, fmt.Errorf("decode log after %d of %d operations: %w", decodedCount, header.OperationCount, err)
		}
		decodedCount += len(batch)
		for _, operation := range batch {
			log.Add(operation)
		}
	}
	return log, nil
}
