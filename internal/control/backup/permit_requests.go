package backup

import (
	"slices"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	permitTimeout = 30 * time.Second
	// healthCheckInterval is how often the requests for permits check that their node is live.
	healthCheckInterval = 250 * time.Millisecond
	// probeInterval is the time without a reply after which an empty request shows whether the earlier ones are lost.
	probeInterval = time.Second
	// Each reply lets resendCount lost requests be sent again. All at once would delay a heartbeat on a link that their loss has
	// left idle, and the receiver would take that idle rate for the link's capacity.
	resendCount = 8
)

// permitQueueKey identifies the queue of a node for the budget from one region.
type permitQueueKey struct {
	node   topology.NodeID
	region string
}

// permitRequests holds the unanswered requests to one queue. That replies in order of arrival, so a reply shows that
// all earlier requests or their replies are lost.
type permitRequests struct {
	service *Service
	key     permitQueueKey
	pending []*permitRequest
	// unsent holds the lost requests, and those that follow them, in order.
	unsent  []*permitRequest
	timer   eventloop.Timer
	probeAt mono.Time
}

type permitRequest struct {
	permit *Permit
	// done is nil for a probe, and once it has been called.
	done func(grantBytes uint64)
}

func (r *permitRequest) finish(grantBytes uint64) {
	if done := r.done; done != nil {
		r.done = nil
		done(grantBytes)
	}
}

// requestPermit calls done once, with the size of node's next grant. It passes bandwidth.MaxGrantBytes if the request fails,
// or node stops being live, which loses its queued permits.
func (s *Service) requestPermit(node topology.NodeID, permit *Permit, done func(grantBytes uint64)) {
	key := permitQueueKey{node: node, region: permit.Region}
	requests := s.permitRequests[key]
	if requests == nil {
		requests = &permitRequests{service: s, key: key, probeAt: s.config.Loop.Now().Add(probeInterval)}
		requests.timer = s.config.Loop.NewTimer(requests.checkProgress)
		requests.timer.Reset(healthCheckInterval)
		s.permitRequests[key] = requests
	}
	if request := (&permitRequest{permit: permit, done: done}); len(requests.unsent) > 0 {
		requests.unsent = append(requests.unsent, request)
	} else {
		requests.sendRequest(request)
	}
}

func (q *permitRequests) sendRequest(request *permitRequest) {
	q.pending = append(q.pending, request)
	q.service.permits.Call(q.key.node, peer.ClassReplication, peer.Marshal(request.permit), permitTimeout, operation.DecodeReply(func(reply *Permit, err error) {
		index := slices.Index(q.pending, request)
		if index < 0 {
			return
		}
		if err != nil {
			q.pending = slices.Delete(q.pending, index, index+1)
			q.resendRequests()
			request.finish(bandwidth.MaxGrantBytes)
			return
		}
		var lost []*permitRequest
		for _, earlier := range q.pending[:index] {
			if earlier.done != nil {
				lost = append(lost, &permitRequest{permit: earlier.permit, done: earlier.done})
			}
		}
		q.pending, q.probeAt = q.pending[index+1:], q.service.config.Loop.Now().Add(probeInterval)
		q.unsent = slices.Insert(q.unsent, 0, lost...)
		q.resendRequests()
		request.finish(reply.ByteCount)
	}))
}

func (q *permitRequests) resendRequests() {
	for range min(len(q.unsent), resendCount) {
		request := q.unsent[0]
		q.unsent = q.unsent[1:]
		q.sendRequest(request)
	}
}

func (q *permitRequests) checkProgress() {
	s := q.service
	isWaiting := len(q.unsent) > 0 || slices.ContainsFunc(q.pending, func(request *permitRequest) bool { return request.done != nil })
	if !isWaiting || s.config.Topology.Health(q.key.node) != topology.Live {
		delete(s.permitRequests, q.key)
		pending := slices.Concat(q.pending, q.unsent)
		q.pending, q.unsent = nil, nil
		for _, request := range pending {
			request.finish(bandwidth.MaxGrantBytes)
		}
		return
	}
	if now := s.config.Loop.Now(); now >= q.probeAt {
		q.probeAt = now.Add(probeInterval)
		q.sendRequest(&permitRequest{permit: &Permit{Region: q.key.region}})
	}
	q.timer.Reset(healthCheckInterval)
}
