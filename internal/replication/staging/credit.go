package staging

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	// maxLookaheadCount bounds the transfers among which a link's credit is divided.
	maxLookaheadCount = 32
	// Transfers whose reads per byte are within maxDensityRatio may run at the same time.
	maxDensityRatio = 2
	// A link takes one source for this many queued transfers. Each source makes the others' copies finish later,
	// which matters only in a short queue, and most where users wait.
	transfersPerFlow       = 4
	urgentTransfersPerFlow = 16
)

// creditRequest is a transfer that can use neededBytes of a link's budget now.
type creditRequest struct {
	transfer    *transfer
	source      topology.NodeID
	flow        *bandwidth.Flow
	neededBytes int
}

// fillClass spends the link's available budget on the transfers of one class. It opens no stream unless maySearch.
// retryAfter is 0 unless the budget is exhausted.
//
// Transfers from one source go in order. Those from different sources run at the same time where their order matters
// little, which keeps each source's rate steady: see journal/staging-storm.md.
func (s *scheduler) fillClass(class class, link *bandwidth.Link, maySearch bool) (retryAfter time.Duration, candidateCount int) {
	now := s.service.config.Loop.Now()
	s.queues[class].ensureRegion(link.Region()).Ascend(func(t *transfer) bool {
		if s.limitCredit(t, 1) == 0 {
			return false
		}
		s.service.planStripes(t)
		if request, ok := s.buildCreditRequest(t.findStripe(link), link, maySearch); ok {
			for retryAfter == 0 && len(s.requests) > 0 && (len(s.requests) == maxLookaheadCount || !t.mayOvertake(s.requests[0].transfer, now) ||
				s.raisesThrottledRate(t, s.requests[0].transfer, now)) {
				retryAfter = s.grantNext(class, link)
			}
			if s.requests = append(s.requests, request); len(s.requests) == 1 && retryAfter == 0 {
				// Most rounds find the budget exhausted, and then need not look ahead.
				_, retryAfter = link.Poll(s.limitCredit(t, request.neededBytes), classUrgencies[class])
			}
		}
		candidateCount++
		return retryAfter == 0 && candidateCount < maxCandidateCount
	})
	for retryAfter == 0 && len(s.requests) > 0 {
		retryAfter = s.grantNext(class, link)
	}
	s.requests = slices.Delete(s.requests, 0, len(s.requests))
	return retryAfter, candidateCount
}

func (s *scheduler) buildCreditRequest(t *transfer, link *bandwidth.Link, maySearch bool) (request creditRequest, ok bool) {
	if !maySearch && t.stream == nil {
		return request, false
	}
	s.offerCount++
	if t.stream != nil && t.stream.link == link {
		request = creditRequest{transfer: t, source: t.stream.source, flow: t.stream.flow, neededBytes: t.stream.countNeededBytes()}
	} else if source := s.chooseSource(t, link); source != 0 {
		request = creditRequest{transfer: t, source: source, flow: link.Flow(source), neededBytes: s.service.receiver.estimateWireBytes(t)}
	}
	return request, request.neededBytes > 0
}

// mayOvertake reports whether t may get credit while first, which precedes it in its class, still waits for some.
func (t *transfer) mayOvertake(first *transfer, now mono.Time) bool {
	hasSimilarDensity := maxDensityRatio*t.position.density >= first.position.density
	switch {
	case t.position.class == classFinalPass:
		return false
	case t.position.class != classForecast:
		return hasSimilarDensity
	case first.isLate(now):
		return hasSimilarDensity && t.isLate(now)
	}
	// Everything up to t fits before the first deadline, in any order.
	return t.position.finishTime != 0 && t.position.finishTime <= first.request.Deadline
}

// isLate reports whether a forecast transfer is expected to miss its deadline.
func (t *transfer) isLate(now mono.Time) bool {
	return max(t.position.finishTime, now) > t.request.Deadline
}

// pickRequest returns the index in s.requests that gets the next credit. retryAfter is 0 unless all must wait.
func (s *scheduler) pickRequest(class class, link *bandwidth.Link) (index int, retryAfter time.Duration) {
	// A final pass is small and somebody waits for it, so it overlaps with the streams that it interrupts.
	if class == classFinalPass || !s.admitStream(s.requests[0].transfer, link) {
		return 0, 0
	}
	flow, retryAfter := link.PickFlow(s.listWaitingFlows(class, link), classUrgencies[class])
	return slices.IndexFunc(s.requests, func(request creditRequest) bool { return request.flow == flow }), retryAfter
}

// admitStream reports whether t has a stream, or may open one on link.
func (s *scheduler) admitStream(t *transfer, link *bandwidth.Link) bool {
	if t.stream != nil {
		return s.service.hasDiskSpace(t)
	}
	return s.service.canStartPass(t) && s.hasStreamCapacity(t.position.class, link) && s.service.quota.admit(t)
}

// grantNext gives credit to one of s.requests, or drops one that cannot use it. It returns 0 unless the budget is exhausted.
func (s *scheduler) grantNext(class class, link *bandwidth.Link) (retryAfter time.Duration) {
	index, retryAfter := s.pickRequest(class, link)
	if retryAfter > 0 {
		return retryAfter
	}
	request, receiver := &s.requests[index], &s.service.receiver
	t := request.transfer
	allowedBytes := s.limitCredit(t, request.neededBytes)
	if allowedBytes == 0 || !s.admitStream(t, link) {
		if t.stream == nil {
			s.assignedBytes[link] -= t.estimateRemainingBytes()
		}
		s.requests = slices.Delete(s.requests, index, index+1)
		return 0
	}
	grantedBytes, retryAfter := request.flow.Reserve(allowedBytes, classUrgencies[class])
	if grantedBytes == 0 {
		return retryAfter
	}
	if t.stream == nil {
		s.assignedBytes[link] -= t.estimateRemainingBytes()
		receiver.openStream(t, request.source, link)
	}
	receiver.grantCredit(t.stream, grantedBytes)
	if t.isThrottled() {
		s.throttle.tokens -= float64(grantedBytes)
	}
	if request.neededBytes -= grantedBytes; request.neededBytes == 0 {
		s.requests = slices.Delete(s.requests, index, index+1)
	}
	// The lead never exceeds one grant, so that neither class saves up a share while the other is idle.
	switch class {
	case classRegionRepair:
		s.repairLeads[link] = min(s.repairLeads[link], 0) + grantedBytes
	case classForecast:
		s.repairLeads[link] = max(s.repairLeads[link], 0) - grantedBytes
	}
	return 0
}

// listWaitingFlows returns the distinct flows of the first of s.requests. The result is valid until the next call.
func (s *scheduler) listWaitingFlows(class class, link *bandwidth.Link) []*bandwidth.Flow {
	s.waitingFlows = s.waitingFlows[:0]
	divisor := transfersPerFlow
	if class.isUrgent() {
		divisor = urgentTransfersPerFlow
	}
	maxCount := min(max(s.queues[class].all.Len()/divisor, 1), link.MaxFlowCount())
	for _, request := range s.requests {
		if len(s.waitingFlows) < maxCount && !slices.Contains(s.waitingFlows, request.flow) {
			s.waitingFlows = append(s.waitingFlows, request.flow)
		}
	}
	return s.waitingFlows
}
