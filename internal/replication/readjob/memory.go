package readjob

import "sync/atomic"

const (
	// maxLargeReadCount is the number of read workers that may run a large read, however many there are.
	maxLargeReadCount = 4
	// maxUndeliveredBytes is the size of the results that wait for the loop from which workers start no further read.
	maxUndeliveredBytes = 16 << 20
)

// readMemory bounds the memory of the read jobs of all shards. It is safe for concurrent use.
type readMemory struct {
	largeReadPermits chan struct{}
	undeliveredBytes atomic.Int64
}

func (m *readMemory) hasCapacity() bool { return m.undeliveredBytes.Load() < maxUndeliveredBytes }

// Memory is one job's share of a readMemory.
type Memory struct {
	*readMemory
	resultBytes int
	hasPermit   bool
}

// AdmitLargeRead implements kv.LargeReadLimiter. It waits only for other workers, never for the loop.
func (m *Memory) AdmitLargeRead() bool {
	m.largeReadPermits <- struct{}{}
	m.hasPermit = true
	return m.hasCapacity()
}

// EndRead counts the result that a read keeps before it releases the read's permit.
func (m *Memory) EndRead(result []byte) {
	m.resultBytes += len(result)
	m.undeliveredBytes.Add(int64(len(result)))
	if m.hasPermit {
		<-m.largeReadPermits
		m.hasPermit = false
	}
}

func (m *Memory) releaseResults() { m.undeliveredBytes.Add(-int64(m.resultBytes)) }
