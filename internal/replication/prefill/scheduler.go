package prefill

import (
	"slices"
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	// A reply holds up to replyDuration of its link's budget, which is how long it can delay other traffic.
	replyDuration                = 15 * time.Millisecond
	minReplyBytes, maxReplyBytes = 4 << 10, 128 << 10
	// A source has up to a round trip plus windowMargin of the budget in flight, so that a slower link slows the requests.
	windowMargin          = 100 * time.Millisecond
	maxSourceRequestCount = 64
	// maxStepWorkBytes bounds the work of one callback of a scheduler. See cacheProbe.workBytes.
	maxStepWorkBytes = 1 << 20
)

// computeReplyBytes returns the size of a message with records, on a link whose budget is rate in bytes per second.
func computeReplyBytes(rate float64) int {
	return int(min(max(rate*replyDuration.Seconds(), minReplyBytes), maxReplyBytes))
}

// scheduledTransfer is a Transfer whose first part has readsPerByte. That is a share of the shard's own reads, so a busy shard
// has no precedence over a quiet one.
type scheduledTransfer struct {
	transfer     *Transfer
	readsPerByte float64
	sequence     uint64
}

func isScheduledBefore(a, b scheduledTransfer) bool {
	return a.readsPerByte > b.readsPerByte || a.readsPerByte == b.readsPerByte && a.sequence < b.sequence
}

// sourceQueue holds the transfers with a worthwhile part that fetch from one node. A silent node thus delays no other.
type sourceQueue struct {
	scheduler                   *scheduler
	node                        topology.NodeID
	transfers                   *btree.BTreeG[scheduledTransfer]
	requestCount, inFlightBytes int
	// offerEnd is when the pushes that OfferPush has allowed this source have arrived.
	offerEnd mono.Time
}

// scheduler sends the requests to the nodes of one region.
type scheduler struct {
	service *Service
	link    *bandwidth.Link
	pacer   *bandwidth.PriorityPacer
	sources []*sourceQueue
	timer   eventloop.Timer
	// isTimerSet reports that timer will fire.
	isTimerSet bool
}

func (s *Service) findSourceQueue(node topology.Node) *sourceQueue {
	regional := s.schedulers[node.Region]
	if regional == nil {
		regional = &scheduler{service: s, link: s.config.FindLink(node.Region)}
		regional.pacer, regional.timer = bandwidth.NewPriorityPacer(regional.link), s.config.Loop.NewTimer(regional.sendRequests)
		s.schedulers[node.Region] = regional
	}
	index := slices.IndexFunc(regional.sources, func(source *sourceQueue) bool { return source.node == node.ID })
	if index < 0 {
		index = len(regional.sources)
		regional.sources = append(regional.sources, &sourceQueue{scheduler: regional, node: node.ID, transfers: btree.NewG(16, isScheduledBefore)})
	}
	return regional.sources[index]
}

func (q *sourceQueue) addTransfer(t *Transfer, readsPerByte float64) {
	t.service.lastSequence++
	t.scheduled = scheduledTransfer{t, readsPerByte, t.service.lastSequence}
	q.transfers.ReplaceOrInsert(t.scheduled)
	q.scheduler.setTimer(0)
}

func (q *sourceQueue) removeTransfer(t *Transfer) {
	if t.scheduled.transfer != nil {
		q.transfers.Delete(t.scheduled)
		t.scheduled.transfer = nil
	}
}

func (s *scheduler) setTimer(delay time.Duration) {
	if !s.isTimerSet {
		s.isTimerSet = true
		s.timer.Reset(delay)
	}
}

// computeUtilization returns the share of a round trip's budget that is in flight, or that of the requests that q may have, up to 1.
func (q *sourceQueue) computeUtilization() float64 {
	s, inFlightBytes := q.scheduler, 0
	for _, source := range s.sources {
		inFlightBytes += source.inFlightBytes
	}
	linkShare := float64(inFlightBytes) / (s.pacer.Rate()*s.link.RoundTrip().Seconds() + 1)
	return min(max(linkShare, float64(q.requestCount)/maxSourceRequestCount), 1)
}

// findNextTransfer returns the first transfer of the sources whose window is open, or nil.
func (s *scheduler) findNextTransfer() *Transfer {
	windowBytes := s.pacer.Rate() * (s.link.RoundTrip() + windowMargin).Seconds()
	var next scheduledTransfer
	for _, source := range s.sources {
		isOpen := source.requestCount < maxSourceRequestCount && float64(source.inFlightBytes) < windowBytes
		if first, found := source.transfers.Min(); found && isOpen && (next.transfer == nil || isScheduledBefore(first, next)) {
			next = first
		}
	}
	return next.transfer
}

func (s *scheduler) sendRequests() {
	// The transfers that are scheduled again below must not set the timer.
	delay, workBytes := time.Duration(0), 0
	next := s.findNextTransfer()
	for ; next != nil && workBytes < maxStepWorkBytes; next = s.findNextTransfer() {
		if delay = s.pacer.Poll(); delay > 0 {
			break
		}
		workBytes += next.sendRequest(computeReplyBytes(s.pacer.Rate()))
		next.updateSchedule()
	}
	if s.isTimerSet = false; next != nil {
		s.setTimer(delay)
	}
}
