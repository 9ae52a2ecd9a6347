package server

import "sync/atomic"

// smallItemBytes is the largest request or reply that is accepted while the memory budget is exhausted. A connection
// then holds one at a time, so clients that fill the budget cannot lock out the others.
const smallItemBytes = 16 << 10

// memoryBudget counts the bytes that all connections hold beyond their fixed buffers.
type memoryBudget struct {
	limit int64
	used  atomic.Int64
	// pausedCount is the number of connections that isScarce has paused. They resume only when their clients read, even
	// if used has fallen meanwhile.
	pausedCount atomic.Int64
}

// reserve counts byteCount and reports true, unless that would exceed the limit.
func (b *memoryBudget) reserve(byteCount int) bool {
	if b.used.Add(int64(byteCount)) > b.limit {
		b.add(-byteCount)
		return false
	}
	return true
}

// add counts bytes that are already allocated, or releases bytes if byteCount is negative.
func (b *memoryBudget) add(byteCount int) { b.used.Add(int64(byteCount)) }

func (b *memoryBudget) isExhausted() bool { return b.used.Load() >= b.limit }

// isScarce reports whether connections with unsent replies must wait for their clients before they produce more.
func (b *memoryBudget) isScarce() bool { return b.used.Load() >= b.limit/2 }

// admits reports whether a request or reply of byteCount bytes may be buffered.
func (b *memoryBudget) admits(byteCount int) bool {
	return byteCount <= smallItemBytes || b.used.Load()+int64(byteCount) <= b.limit
}

// admitsPipelinedRead is admits for the reply of a read that is not its connection's only unanswered command. It
// leaves a quarter of the limit, so that clients that do not read their replies lock out no others.
func (b *memoryBudget) admitsPipelinedRead(byteCount int) bool {
	return byteCount <= smallItemBytes || b.admits(byteCount+int(b.limit/4))
}
