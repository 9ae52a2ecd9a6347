package netemu

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minQueueDelay is the size of the queue of a link with a shorter round trip.
	minQueueDelay = 20 * time.Millisecond
	// A capped link interleaves its connections in segments of segmentDuration, but not smaller than one packet.
	segmentDuration = 2 * time.Millisecond
	minSegmentBytes = 1460
	maxSegmentBytes = 256 << 10
)

// link is one direction of a region pair: a first-in, first-out queue that drains at one rate, followed by a delay.
// The queue is represented by the time at which it will be empty.
type link struct {
	delay      time.Duration
	queueDelay time.Duration
	byteCount  atomic.Uint64

	mutex          sync.Mutex
	bytesPerSecond float64 // 0 means uncapped
	emptyAt        time.Time
}

func newLink(roundTrip time.Duration) *link {
	return &link{delay: roundTrip / 2, queueDelay: max(roundTrip, minQueueDelay)}
}

func (l *link) setRate(mbitPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = mbitPerSecond * 1e6 / 8
}

// reservation is the position of one segment in a link's queue.
type reservation struct {
	byteCount int
	arrival   time.Time
	// resumeAt is when the queue has capacity for the sender's next segment.
	resumeAt time.Time
}

// enqueue appends a segment of at most availableBytes to the queue.
func (l *link) enqueue(now time.Time, availableBytes int) reservation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.emptyAt.Before(now) {
		l.emptyAt = now
	}
	byteCount := availableBytes
	if l.bytesPerSecond > 0 {
		segmentBytes := min(max(l.bytesPerSecond*segmentDuration.Seconds(), minSegmentBytes), maxSegmentBytes)
		byteCount = min(byteCount, int(segmentBytes))
		l.emptyAt = l.emptyAt.Add(time.Duration(float64(byteCount) / l.bytesPerSecond * float64(time.Second)))
	}
	l.byteCount.Add(uint64(byteCount))
	return reservation{byteCount: byteCount, arrival: l.emptyAt.Add(l.delay), resumeAt: l.emptyAt.Add(-l.queueDelay)}
}
