package warmup

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	kindSummary = peer.KindBaseWarmup
	// A query has up to maxQueryShardCount shards of 9 bytes each. Without an urgent one, it waits while maxPendingShardCount are
	// unanswered, so that a slow link's queue stays short.
	maxQueryShardCount, maxPendingShardCount = 512, 1536
	// flushDelay collects the shards of neighboring requests into one query.
	flushDelay = 5 * time.Millisecond
	// queryTimeout is how long a summary may take beyond its round trip. The replicas then search by themselves.
	queryTimeout = time.Second
)

// queryQueue holds the replicas whose query to one node has not been sent.
type queryQueue struct {
	node           topology.NodeID
	urgent, others []*replicaState
	pendingCount   int
	timer          eventloop.Timer
}

func (s *Service) askNodes(replica *replicaState, nodes []topology.NodeID) {
	replica.askedNodes = nodes
	s.updatePresumedLeaders(replica)
	for _, node := range nodes {
		s.queueQuery(node, replica)
	}
}

func (s *Service) updatePresumedLeaders(replica *replicaState) {
	switch {
	case replica.hasKnownLeader:
	case replica.leader != 0:
		s.config.Host.SetPresumedLeaders(replica.id, []topology.NodeID{replica.leader})
	default:
		s.config.Host.SetPresumedLeaders(replica.id, replica.askedNodes)
	}
}

func (s *Service) queueQuery(node topology.NodeID, replica *replicaState) {
	q := s.queues[node]
	if q == nil {
		q = &queryQueue{node: node}
		q.timer = s.config.Loop.NewTimer(func() { s.sendQuery(q) })
		s.queues[node] = q
	}
	list := &q.others
	if replica.hasRequest {
		list = &q.urgent
	}
	if *list = append(*list, replica); len(*list) == 1 {
		q.timer.Reset(flushDelay)
	}
}

// OnPeerChange implements liveness.Observer.
func (s *Service) OnPeerChange(node topology.NodeID) {
	if q := s.queues[node]; q != nil && len(q.urgent)+len(q.others) > 0 {
		q.timer.Reset(0)
	}
}

// takeReplicas removes the replicas of the next query. The first urgentCount have a request.
func (q *queryQueue) takeReplicas() (replicas []*replicaState, urgentCount int) {
	urgentCount = min(len(q.urgent), maxQueryShardCount)
	replicas, q.urgent = slices.Clone(q.urgent[:urgentCount]), q.urgent[urgentCount:]
	for ; len(q.others) > 0 && len(replicas) < maxQueryShardCount && q.pendingCount < maxPendingShardCount; q.others = q.others[1:] {
		// One with a request is in urgent too.
		if replica := q.others[0]; !replica.hasRequest {
			replicas = append(replicas, replica)
		}
	}
	return replicas, urgentCount
}

// sendQuery sends one query, or ends it at once unless its node responds. The first heartbeat to that node may take a moment.
func (s *Service) sendQuery(q *queryQueue) {
	monitor := s.config.Liveness
	if !monitor.IsResponsive(q.node) && monitor.SilentFor(q.node) == 0 && slices.Contains(monitor.Peers(), q.node) {
		q.timer.Reset(eventloop.TimerResolution)
		return
	}
	replicas, urgentCount := q.takeReplicas()
	if len(replicas) == 0 {
		return
	}
	q.timer.Reset(0)
	if !monitor.IsResponsive(q.node) {
		s.applySummary(q.node, replicas, &Summary{})
		return
	}
	query := &Query{UrgentCount: uint32(urgentCount)}
	for _, replica := range replicas {
		query.ShardIds = append(query.ShardIds, uint64(replica.id))
		query.DemandLevels = append(query.DemandLevels, byte(bits.Len32(uint32(min(replica.readsPerHour, math.MaxUint32)))))
	}
	q.pendingCount += len(replicas)
	s.method.Call(q.node, peer.ClassReplication, peer.Marshal(query), monitor.RoundTrip(q.node)+queryTimeout, func(reply []byte, err error) {
		q.pendingCount -= len(replicas)
		q.timer.Reset(0)
		summary := &Summary{}
		if err != nil || summary.UnmarshalVT(reply) != nil {
			summary = &Summary{}
		}
		s.applySummary(q.node, replicas, summary)
	})
}

// applySummary ends the queries of replicas to node. One for which summary has no element keeps what it knows.
func (s *Service) applySummary(node topology.NodeID, replicas []*replicaState, summary *Summary) {
	for index, replica := range replicas {
		if s.replicasByID[replica.id] == nil {
			continue
		}
		var leadership uint64
		if index < len(summary.Leaderships) {
			leadership = summary.Leaderships[index]
		}
		switch term := leadership >> 1; {
		case term != 0 && term >= replica.term:
			replica.leader, replica.term = node, term
			if isGrantee := leadership&1 != 0; replica.awaitsLease && !isGrantee {
				replica.awaitsLease = false
				s.removeDemand(replica.readsPerHour, false, s.config.Loop.Now())
			}
		case replica.leader == node && index < len(summary.Leaderships):
			replica.leader = 0
		}
		replica.askedNodes = slices.DeleteFunc(slices.Clone(replica.askedNodes), func(asked topology.NodeID) bool { return asked == node })
		if s.updatePresumedLeaders(replica); replica.hasRequest {
			s.config.OnAnswer(replica.id)
		}
	}
}

func (s *Service) serveQuery(request peer.Message, reply func([]byte)) {
	var query Query
	if query.UnmarshalVT(request.Payload) != nil || len(query.ShardIds) > maxQueryShardCount || len(query.DemandLevels) != len(query.ShardIds) {
		reply(nil)
		return
	}
	summary := &Summary{Leaderships: make([]uint64, len(query.ShardIds))}
	for index, id := range query.ShardIds {
		readsPerHour := uint32(uint64(1)<<min(query.DemandLevels[index], 32) - 1)
		term, isGrantee := s.config.Host.SummarizeLeadership(shard.ID(id), request.From, readsPerHour, uint32(index) < query.UrgentCount)
		if summary.Leaderships[index] = term << 1; isGrantee {
			summary.Leaderships[index]++
		}
	}
	reply(peer.Marshal(summary))
}
