package replica

import (
	"math"
	"slices"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// An asynchronous read is admitted, runs and ends off the event loop. Its safety follows from ReadState.Admit alone, which it
// passes before each attempt. The replica decides only when a read that waits makes its next attempt, and lowers its wait
// index by a leader's response. It does both in passes that all reads of the shard share.

// AsyncRead is a read of shard.Host.StartRead.
type AsyncRead struct {
	Request *kv.Request
	// Ticket belongs to the replica from ReadState.AddWaiter until Output.ResumedReads. IsWaiting is set meanwhile.
	Ticket    ReadTicket
	IsWaiting atomic.Bool
	// Finish reports the outcome and sets IsFinished. Only its first call counts.
	Finish     func(shard.Outcome, []byte)
	IsFinished atomic.Bool

	// next links ReadState.newWaiters.
	next *AsyncRead
}

// ReadTicket bounds the entries that can change the reply of a read and were applied anywhere before it arrived. That holds in every
// later log, so later writes do not prolong the read's wait. The zero value bounds nothing.
type ReadTicket struct{ maxIndex uint64 }

// AddWaiter lists read in Output.ResumedReads once the index of its ticket is applied, or cannot be awaited any more. If isAdded is
// false, that is so already. If needsProcess is set, the caller must cause a call of Process.
func (s *ReadState) AddWaiter(read *AsyncRead) (isAdded, needsProcess bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read.Ticket.maxIndex <= s.view.appliedIndex {
		return false, false
	}
	read.IsWaiting.Store(true)
	read.next, s.newWaiters = s.newWaiters, read
	needsProcess = read.Ticket.maxIndex > s.view.appliedIndex+uint64(s.applyingCount) && !s.isProcessRequested
	s.isProcessRequested = s.isProcessRequested || needsProcess
	return true, needsProcess
}

// IsLeader reports whether the replica led at its last Process.
func (s *ReadState) IsLeader() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isLeader
}

type waiter struct {
	indexWait
	read *AsyncRead
}

// waiterList holds the asynchronous reads that wait for an index.
type waiterList struct {
	// items has those of earlier passes first. The last newCount have not been processed.
	items    []waiter
	newCount int
	// minIndex and maxIndex bound the wait indexes of the processed items, so that most passes visit none.
	minIndex, maxIndex uint64
}

func (l *waiterList) addWaiters(first *AsyncRead) {
	for read := first; read != nil; l.newCount++ {
		l.items = append(l.items, waiter{indexWait{waitIndex: read.Ticket.maxIndex}, read})
		read, read.next = read.next, nil
	}
}

func (l *waiterList) includeIndex(waitIndex uint64) {
	l.minIndex, l.maxIndex = min(l.minIndex, waitIndex), max(l.maxIndex, waitIndex)
}

func (l *waiterList) lowerWaitIndexes(response *Message) {
	for position := range l.items {
		l.items[position].lowerIndex(response)
	}
	l.minIndex = min(l.minIndex, response.Index)
}

func (q *requests) processWaiters(input *readInput) {
	l := &q.waiters
	for position := len(l.items) - l.newCount; position < len(l.items); position++ {
		added := &l.items[position]
		added.queryID = q.queryCommitIndex(added.waitIndex, input)
		l.includeIndex(added.waitIndex)
	}
	input.blockedCount, l.newCount = input.blockedCount+l.newCount, 0
	// Reads time out in about the order of their arrival.
	for len(l.items) > 0 && l.items[0].read.IsFinished.Load() {
		l.items[0], l.items = waiter{}, l.items[1:]
	}
	hasLease := input.view.lease.IsValid(q.env.Now)
	if len(l.items) == 0 || hasLease && l.minIndex > q.state.Index && l.maxIndex <= q.lastIndex {
		return
	}
	l.minIndex, l.maxIndex = math.MaxUint64, 0
	l.items = slices.DeleteFunc(l.items, func(item waiter) bool {
		switch {
		case item.waitIndex <= q.state.Index:
			item.read.Ticket.maxIndex = item.waitIndex
		case item.waitIndex > q.lastIndex || !hasLease:
			item.read.Ticket = ReadTicket{} // The read starts again (rule 13), or finds that it has no lease.
		default:
			l.includeIndex(item.waitIndex)
			return false
		}
		item.read.IsWaiting.Store(false)
		output := q.ensureOutput()
		output.ResumedReads = append(output.ResumedReads, item.read)
		return true
	})
}
