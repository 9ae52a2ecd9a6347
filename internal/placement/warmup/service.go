// Package warmup follows a node's replicas from its start until they have their leaders and leases again. It asks each peer for
// one summary of the shards that it leads, which replaces the probes and pre-votes of every single shard, and it measures how
// much of the expected demand still lacks a lease. Nothing here affects correctness.
package warmup

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// The replicas are polled every minPollInterval, or after a pollAgeDivisor-th of the time since the start if that is longer.
	minPollInterval, pollAgeDivisor = 2 * eventloop.TimerResolution, 16
	// The leaders of the waiting replicas are asked again after a time without progress, which doubles from minRepeatInterval.
	minRepeatInterval = 2 * time.Second
)

// Host is the part of multiraft.Host that a Service uses.
type Host interface {
	Status(id shard.ID) (shard.Status, bool)
	ScanReplicas(visit func(*shard.Config) (shouldContinue bool), done func())
	SetPresumedLeaders(id shard.ID, nodes []topology.NodeID)
	SummarizeLeadership(id shard.ID, node topology.NodeID, readsPerHour uint32, isUrgent bool) (term uint64, isGrantee bool)
}

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Liveness *liveness.Monitor
	Versions *version.Gate
	Host     Host
	Self     topology.NodeID
	// EstimateReads returns the reads per hour that this region is now expected to send to a shard.
	EstimateReads func(shardName string) float64
	// OnAnswer is called when the result of FindLeader has changed for a shard of RecordRequest.
	OnAnswer func(shard.ID)
	// OnSettled is called once, when the warm-up is complete or no lease has arrived for StallTimeout.
	OnSettled func()
}

// replicaState is a replica that lacks its leader, or a lease that it may get.
type replicaState struct {
	id           shard.ID
	readsPerHour float64
	// askedNodes have a query that is queued or unanswered. It is never modified, because the replica shares it.
	askedNodes []topology.NodeID
	// leader has reported that it leads in term, or is 0.
	leader topology.NodeID
	term   uint64
	// awaitsLease is true until the replica has had a lease, or a leader has reported that it gets none.
	awaitsLease bool
	// hasKnownLeader reports that the replica itself has heard from a leader, and hasRequest that RecordRequest was called.
	hasKnownLeader, hasRequest bool
}

// Service is a node's warm-up. Unless their comments say otherwise, its methods must be called on the event loop.
type Service struct {
	meter

	config    Config
	startedAt mono.Time
	// lastProgressAt is when a replica last found its leader or its lease, or when the queries were last repeated.
	lastProgressAt mono.Time
	repeatInterval time.Duration
	// replicas has the busiest first, and replicasByID the same elements.
	replicas     []*replicaState
	replicasByID map[shard.ID]*replicaState
	method       *peer.Method
	queues       map[topology.NodeID]*queryQueue
}

// New returns a Service, which starts to work when the loop runs.
func New(config Config) *Service {
	s := &Service{config: config, startedAt: config.Loop.Now(), replicasByID: make(map[shard.ID]*replicaState), queues: make(map[topology.NodeID]*queryQueue)}
	s.lastProgressAt, s.repeatInterval = s.startedAt, minRepeatInterval
	s.start(s.startedAt)
	s.method = peer.NewMethod(config.Loop, config.Network, kindSummary, s.serveQuery)
	config.Liveness.Observe(s)
	config.Host.ScanReplicas(s.addReplica, s.startQueries)
	return s
}

func (s *Service) addReplica(config *shard.Config) (shouldContinue bool) {
	// A leader of the previous release answers no query, and grants only after a step.
	if !s.config.Versions.IsActive(7) {
		return false
	}
	if name := string(config.Name); !topology.IsSystemShard(name) {
		replica := &replicaState{id: config.ShardID(), readsPerHour: s.config.EstimateReads(name), awaitsLease: true}
		s.replicas, s.replicasByID[replica.id] = append(s.replicas, replica), replica
		s.addDemand(replica.readsPerHour)
	}
	return true
}

func (s *Service) startQueries() {
	slices.SortStableFunc(s.replicas, func(a, b *replicaState) int { return cmp.Compare(b.readsPerHour, a.readsPerHour) })
	eventloop.VisitInBatches(s.config.Loop, s.replicas, func(replica *replicaState) {
		if status, hasReplica := s.config.Host.Status(replica.id); hasReplica && status.Leader == 0 {
			s.askNodes(replica, status.Config.ListVoterNodes(s.config.Self))
		}
	}, s.finishPoll)
}

func (s *Service) pollReplicas() {
	now := s.config.Loop.Now()
	isRepeatDue := now.Sub(s.lastProgressAt) >= s.repeatInterval
	if isRepeatDue {
		s.lastProgressAt, s.repeatInterval = now, 2*s.repeatInterval
	}
	eventloop.VisitInBatches(s.config.Loop, s.replicas, func(replica *replicaState) { s.pollReplica(replica, isRepeatDue) }, s.finishPoll)
}

func (s *Service) pollReplica(replica *replicaState, isRepeatDue bool) {
	status, hasReplica := s.config.Host.Status(replica.id)
	now := s.config.Loop.Now()
	if replica.awaitsLease && (status.HasLease || !hasReplica) {
		replica.awaitsLease, s.lastProgressAt = false, now
		s.removeDemand(replica.readsPerHour, status.HasLease, now)
	}
	if status.Leader != 0 && !replica.hasKnownLeader {
		replica.hasKnownLeader, s.lastProgressAt = true, now
		s.config.Host.SetPresumedLeaders(replica.id, nil)
	}
	leader := cmp.Or(status.Leader, replica.leader)
	switch {
	case len(replica.askedNodes) > 0:
	case !hasReplica, (!replica.awaitsLease || s.IsComplete()) && (replica.hasKnownLeader || replica.leader == 0):
		delete(s.replicasByID, replica.id)
		if !hasReplica {
			s.config.Host.SetPresumedLeaders(replica.id, nil)
		}
	case leader != 0 && leader != s.config.Self && isRepeatDue:
		s.askNodes(replica, []topology.NodeID{leader})
	}
}

func (s *Service) finishPoll() {
	now := s.config.Loop.Now()
	if s.publish(now) {
		s.config.OnSettled()
	}
	if s.replicas = slices.DeleteFunc(s.replicas, func(replica *replicaState) bool { return s.replicasByID[replica.id] == nil }); len(s.replicas) == 0 {
		s.replicas, s.replicasByID = nil, nil
		return
	}
	s.config.Loop.NewTimer(s.pollReplicas).Reset(max(minPollInterval, now.Sub(s.startedAt)/pollAgeDivisor))
}

// FindLeader returns the node that has reported leading the shard of a replica that still waits, with its term. Without one,
// isPending reports whether an answer is due.
func (s *Service) FindLeader(id shard.ID) (leader topology.NodeID, term uint64, isPending bool) {
	replica := s.replicasByID[id]
	if replica == nil {
		return 0, 0, false
	}
	return replica.leader, replica.term, replica.leader == 0 && len(replica.askedNodes) > 0
}

// RecordRequest reports that a client's request has found a replica without a lease. Its query and its catch-up move ahead.
func (s *Service) RecordRequest(id shard.ID) {
	replica := s.replicasByID[id]
	if replica == nil || replica.hasRequest {
		return
	}
	replica.hasRequest = true
	if len(replica.askedNodes) == 0 && replica.awaitsLease && replica.leader != 0 {
		replica.askedNodes = []topology.NodeID{replica.leader}
	}
	for _, node := range replica.askedNodes {
		s.queueQuery(node, replica)
	}
}
