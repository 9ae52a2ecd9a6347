package virtualtime

import (
	"slices"
	"time"

	"sunkv/internal/topology"
)

// reportInterval is how often the senders of a distributedShaper learn each other's usage.
const reportInterval = 100 * time.Millisecond

// senderQueue is one node's queue in a distributedShaper. Rates are in bytes per second.
type senderQueue struct {
	node        topology.NodeID
	queuedBytes float64
	// sentBytes have left the queue since the last report.
	sentBytes float64
	rate      float64
	// usage is the smoothed sending rate, and reportedUsage its value one reportInterval earlier.
	usage, reportedUsage float64
}

// distributedShaper enforces a link's capacity with a queue on each sending node. A queue drains at the node's max-min
// fair share, given the usage that the others have reported, so capacity takes about 0.4 s to move between nodes.
type distributedShaper struct {
	queues []*senderQueue
	// The queues are drained up to drainTime.
	drainTime time.Duration
}

// enqueue queues byteCount bytes of node at now, and returns when they leave the queue at its current rate.
func (s *distributedShaper) enqueue(node topology.NodeID, now time.Duration, byteCount int, capacity float64) time.Duration {
	s.drainUntil(now, capacity)
	index := slices.IndexFunc(s.queues, func(queue *senderQueue) bool { return queue.node == node })
	if index < 0 {
		index, s.queues = len(s.queues), append(s.queues, &senderQueue{node: node})
		s.queues[index].rate = s.computeFairShare(s.queues[index], capacity)
	}
	queue := s.queues[index]
	queue.queuedBytes += float64(byteCount)
	return now + time.Duration(queue.queuedBytes/queue.rate*float64(time.Second))
}

func (s *distributedShaper) drainUntil(now time.Duration, capacity float64) {
	for s.drainTime < now {
		reportTime := s.drainTime.Truncate(reportInterval) + reportInterval
		endTime := min(now, reportTime)
		for _, queue := range s.queues {
			byteCount := min(queue.queuedBytes, queue.rate*(endTime-s.drainTime).Seconds())
			queue.queuedBytes, queue.sentBytes = queue.queuedBytes-byteCount, queue.sentBytes+byteCount
		}
		if s.drainTime = endTime; endTime == reportTime {
			s.exchangeReports(capacity)
		}
	}
}

func (s *distributedShaper) exchangeReports(capacity float64) {
	for _, queue := range s.queues {
		queue.reportedUsage, queue.usage, queue.sentBytes = queue.usage, (queue.usage+queue.sentBytes/reportInterval.Seconds())/2, 0
	}
	for _, queue := range s.queues {
		queue.rate = s.computeFairShare(queue, capacity)
	}
}

// computeFairShare returns the max-min fair share of a queue with unlimited demand.
func (s *distributedShaper) computeFairShare(queue *senderQueue, capacity float64) float64 {
	usages := make([]float64, 0, len(s.queues))
	for _, other := range s.queues {
		if other != queue {
			usages = append(usages, other.reportedUsage)
		}
	}
	slices.Sort(usages)
	for len(usages) > 0 && usages[0] < capacity/float64(len(usages)+1) {
		capacity, usages = capacity-usages[0], usages[1:]
	}
	return capacity / float64(len(usages)+1)
}
