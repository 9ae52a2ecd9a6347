package lifecycle

import (
	"slices"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/peer"
	"sunkv/internal/shard"
	"sunkv/internal/staging"
)

const (
	queryTimeout = 2 * time.Second
	// maxQueryCount bounds the unanswered queries of one survey.
	maxQueryCount = 256
)

// nodeHolding is one node's answer to a Query.
type nodeHolding struct {
	*Holding
	node cluster.Node
}

// survey is what all nodes hold of a shard, in the order of Topology.Nodes.
type survey struct {
	holdings    []nodeHolding
	silentNodes []cluster.Node
}

func (v survey) findHolding(node cluster.NodeID) *Holding {
	if index := slices.IndexFunc(v.holdings, func(holding nodeHolding) bool { return holding.node.ID == node }); index >= 0 {
		return v.holdings[index].Holding
	}
	return nil
}

// collectSurvey sends query to every member, and tells each of the notices that this node has stored.
func (s *Service) collectSurvey(query *Query, done func(survey, error)) {
	nodes, payload := s.config.Topology.Nodes(), peer.Marshal(query)
	holdings := make([]*Holding, len(nodes))
	nextIndex, pendingCount := 0, 0
	var sendQueries func()
	sendQueries = func() {
		for ; nextIndex < len(nodes) && pendingCount < maxQueryCount; nextIndex++ {
			index := nextIndex
			pendingCount++
			s.sendPosition(nodes[index].ID)
			s.queries.Call(nodes[index].ID, peer.ClassReplication, payload, queryTimeout, decodeReply(func(holding *Holding, err error) {
				if pendingCount--; err == nil {
					holdings[index] = holding
				}
				sendQueries()
			}))
		}
		if pendingCount == 0 {
			done(buildSurvey(nodes, holdings), nil)
		}
	}
	sendQueries()
}

func buildSurvey(nodes []cluster.Node, holdings []*Holding) (result survey) {
	for index, node := range nodes {
		if holdings[index] == nil {
			result.silentNodes = append(result.silentNodes, node)
		} else {
			result.holdings = append(result.holdings, nodeHolding{Holding: holdings[index], node: node})
		}
	}
	return result
}

// findLocalShard returns the id of this node's replica of name, or else of its copy with the highest index, or 0.
func (s *Service) findLocalShard(name string) shard.ID {
	id, hasReplica := s.config.Host.FindShard(name)
	if hasReplica {
		return id
	}
	var baseIndex uint64
	for _, copied := range s.config.Staging.ListCopies() {
		if copied.Name == name && copied.BaseIndex > baseIndex {
			id, baseIndex = copied.ID, copied.BaseIndex
		}
	}
	return id
}

func (s *Service) serveQuery(message peer.Message, reply func([]byte)) {
	var query Query
	if query.UnmarshalVT(message.Payload) != nil {
		return
	}
	id := shard.ID(query.ShardId)
	if id == 0 {
		id = s.findLocalShard(string(query.Name))
	}
	replica, hasReplica := s.config.Host.Inspect(id)
	holding := &Holding{
		ShardId: uint64(id), HasData: hasReplica || s.config.Staging.HasRecords(id) || s.deletions[id].GetPurges(),
		Config: replica.Config, HasLease: replica.HasLease && !replica.IsFenced,
	}
	// The mark is visible on disk before it is durable, and before the replica is fenced.
	isStoring := s.notices.isStoring
	var state *shard.State
	s.config.Loop.Submit(eventloop.QueueRead, func() (err error) {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		if holding.IsRetired, err = shard.IsRetired(snapshot, id); err == nil {
			state, err = staging.LoadExactState(snapshot, id)
		}
		return err
	}, func() {
		holding.IsRetired = holding.IsRetired && !isStoring && !s.notices.isStoring
		holding.Index, holding.Stamp, holding.SizeBytes = state.GetIndex(), state.GetStamp(), state.GetUserBytes()
		if state.GetConfig().Phase() != shard.Phase_PHASE_SERVING {
			holding.Index = 0
		} else if state != nil && replica.Config != nil {
			holding.Index, holding.Term = max(replica.LastIndex, state.Index), replica.LastTerm
		}
		reply(peer.Marshal(holding))
	})
}
