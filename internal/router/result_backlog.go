package router

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// resultRetryInterval is how often a resultBacklog offers its replies to the network.
const resultRetryInterval = 20 * time.Millisecond

// resultBacklog holds the replies to one node's pops that the network has refused, oldest first. It grows only by the pops that were
// proposed before it began.
type resultBacklog struct {
	replies    [][]byte
	progressAt mono.Time
	timer      eventloop.Timer
}

// hasResultBacklog reports whether so many results wait for the link to node that its further pops in the shard id must wait. That
// spares the shards that have added no large result, until the network refuses results.
func (s *server) hasResultBacklog(node topology.NodeID, id shard.ID) bool {
	queuedBytes := s.router.config.Network.QueuedBytes(node, peer.ClassLargeWrite)
	if queuedBytes == 0 {
		delete(s.largePopShards, node)
	}
	return s.resultBacklogs[node] != nil || queuedBytes >= popWindowBytes && s.largePopShards[node][id]
}

// recordLargePop takes a pop whose result exceeds maxSmallResultBytes.
func (s *server) recordLargePop(address replyAddress) {
	if s.largePopShards[address.to] == nil {
		s.largePopShards[address.to] = make(map[shard.ID]bool)
	}
	s.largePopShards[address.to][address.shardID] = true
}

// retainResult repeats an encoded reply until the network accepts it, or has accepted none for maxResultTransferTime.
func (s *server) retainResult(node topology.NodeID, reply []byte) {
	backlog := s.resultBacklogs[node]
	if backlog == nil {
		backlog = &resultBacklog{progressAt: s.router.loop.Now()}
		backlog.timer = s.router.loop.NewTimer(func() { s.sendRetainedResults(node, backlog) })
		backlog.timer.Reset(resultRetryInterval)
		s.resultBacklogs[node] = backlog
	}
	backlog.replies = append(backlog.replies, reply)
}

func (s *server) sendRetainedResults(node topology.NodeID, backlog *resultBacklog) {
	now := s.router.loop.Now()
	for len(backlog.replies) > 0 && s.router.config.Network.Send(node, peer.ClassLargeWrite, kindReply, backlog.replies[0]) {
		backlog.replies[0], backlog.replies, backlog.progressAt = nil, backlog.replies[1:], now
	}
	if len(backlog.replies) == 0 || now.Sub(backlog.progressAt) >= maxResultTransferTime {
		delete(s.resultBacklogs, node)
	} else {
		backlog.timer.Reset(resultRetryInterval)
	}
}
