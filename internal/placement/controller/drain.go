package controller

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A node that shuts down repeats its notice until it stops. A notice outlives the time until its peers suspect it.
	drainNoticeInterval = 200 * time.Millisecond
	drainNoticeLifetime = 3 * time.Second
	// RejoinDelay is the time after its restart until a drained node's peers have forgotten its notices.
	RejoinDelay = drainNoticeLifetime + 2*pollInterval
	// DrainTimeout bounds the wait for leases that no other voter can take.
	DrainTimeout = 15 * time.Second
)

type drainState struct {
	isShuttingDown bool
	// noticeExpiries holds the peers that are shutting down.
	noticeExpiries map[topology.NodeID]mono.Time
}

// Drain prepares this node to stop. It hands off its leaderships, and has its peers withdraw its read leases and give
// it none until it has restarted. done runs once it holds no lease, or after DrainTimeout.
func (s *Service) Drain(done func()) {
	s.drain.isShuttingDown = true
	s.replanAll(false)
	// The nodes of this region choose the first leaders of new shards among each other.
	regionNodes := topology.ListRegionNodes(s.config.Topology, s.self.Region)
	var timer eventloop.Timer
	timer = s.config.Loop.NewTimer(func() {
		timer.Reset(drainNoticeInterval)
		recipients := slices.Clone(s.config.ListPeers())
		for _, node := range regionNodes {
			if node.ID != s.self.ID && !slices.Contains(recipients, node.ID) {
				recipients = append(recipients, node.ID)
			}
		}
		for _, node := range recipients {
			s.config.Network.Send(node, peer.ClassReplication, kindDrain, nil)
		}
	})
	timer.Reset(0)
	s.waitForLeaseRelease(s.config.Loop.Now().Add(DrainTimeout), done)
}

func (s *Service) waitForLeaseRelease(deadline mono.Time, done func()) {
	hasLease := false
	s.config.Host.ScanReplicas(func(config *shard.Config) bool {
		hasLease = s.canReleaseLease(config.ShardID())
		return !hasLease
	}, func() {
		if hasLease && s.config.Loop.Now() < deadline {
			s.config.Loop.NewTimer(func() { s.waitForLeaseRelease(deadline, done) }).Reset(drainNoticeInterval)
		} else {
			done()
		}
	})
}

// canReleaseLease reports whether this node holds a lease of the shard, and the other voters could serve it alone.
func (s *Service) canReleaseLease(id shard.ID) bool {
	status, ok := s.config.Host.Status(id)
	isHandingOff := s.shards[id] != nil
	return ok && (status.IsLeader || isHandingOff || status.Config.IsReader(s.self.ID)) && status.Config.HasQuorum(func(member *shard.Member) bool {
		health := s.readHealth(member.Node())
		return member.Node() != s.self.ID && (health == topology.Live || health == topology.Draining)
	})
}

func (s *Service) receiveDrainNotice(message peer.Message) {
	if s.drain.noticeExpiries == nil {
		s.drain.noticeExpiries = make(map[topology.NodeID]mono.Time)
	}
	isNew := !s.IsShuttingDown(message.From)
	s.drain.noticeExpiries[message.From] = s.config.Loop.Now().Add(drainNoticeLifetime)
	if isNew {
		s.replanAll(false)
	}
}

// IsShuttingDown reports whether node is known to have called Drain.
func (s *Service) IsShuttingDown(node topology.NodeID) bool {
	return node == s.self.ID && s.drain.isShuttingDown || s.drain.noticeExpiries[node] != 0
}

// expireDrainNotices reports whether any notice has expired.
func (s *Service) expireDrainNotices() bool {
	noticeCount, now := len(s.drain.noticeExpiries), s.config.Loop.Now()
	maps.DeleteFunc(s.drain.noticeExpiries, func(_ topology.NodeID, expiry mono.Time) bool { return expiry <= now })
	return len(s.drain.noticeExpiries) < noticeCount
}
