package catalog

import (
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// replicaQueries asks nodes about their replicas of a page of records, in one call per node.
type replicaQueries struct {
	nodes     []topology.NodeID
	positions map[topology.NodeID][]int
}

func (s *replicaQueries) addQuery(node topology.NodeID, position int) {
	if s.positions == nil {
		s.positions = make(map[topology.NodeID][]int)
	}
	if s.positions[node] == nil {
		s.nodes = append(s.nodes, node)
	}
	s.positions[node] = append(s.positions[node], position)
}

// run gives done the number of nodes that had a replica of each record, and whether all nodes answered.
func (s *replicaQueries) run(method *peer.Method, records []*Record, done func(replicaCounts []int, isComplete bool)) {
	replicaCounts, pendingCount, isComplete := make([]int, len(records)), len(s.nodes)+1, true
	finishCall := func() {
		if pendingCount--; pendingCount == 0 {
			done(replicaCounts, isComplete)
		}
	}
	for _, node := range s.nodes {
		request, positions := &ReplicaRequest{}, s.positions[node]
		for _, position := range positions {
			request.Configs = append(request.Configs, records[position].Value)
		}
		method.Call(node, peer.ClassBulk, peer.Marshal(request), sweepTimeout, func(payload []byte, _ error) {
			var reply ReplicaReply
			if reply.UnmarshalVT(payload) != nil || len(reply.HadReplica) != len(positions) {
				reply.HadReplica, isComplete = nil, false
			}
			for offset, hadReplica := range reply.HadReplica {
				if hadReplica {
					replicaCounts[positions[offset]]++
				}
			}
			finishCall()
		})
	}
	finishCall()
}

// serveReplicaQueries returns the handler of a method that replicaQueries calls.
func serveReplicaQueries(hasReplica func(*shard.Config) bool) func(peer.Message, func([]byte)) {
	return func(message peer.Message, reply func([]byte)) {
		var request ReplicaRequest
		if request.UnmarshalVT(message.Payload) != nil {
			return
		}
		answer := &ReplicaReply{HadReplica: make([]bool, len(request.Configs))}
		for position, encoded := range request.Configs {
			config, _ := decodeConfig(&Record{Value: encoded}, nil)
			answer.HadReplica[position] = len(config.GetMembers()) >= shard.VoterCount && hasReplica(config)
		}
		reply(peer.Marshal(answer))
	}
}
