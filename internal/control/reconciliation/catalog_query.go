package reconciliation

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

func (s *Service) serveCatalogQuery(message peer.Message, send func([]byte)) {
	var query CatalogQuery
	if query.UnmarshalVT(message.Payload) != nil {
		return
	}
	membership := s.config.Membership
	membership.AdoptState(query.State)
	if query.RecordShardIndex == 0 || membership.Version() == 0 {
		s.answerCatalogQuery(&query, nil, send)
		return
	}
	s.collectEvidence(query.RecordShardIndex, func(evidence []*shard.Config) { s.answerCatalogQuery(&query, evidence, send) })
}

func (s *Service) answerCatalogQuery(query *CatalogQuery, evidence []*shard.Config, send func([]byte)) {
	membership := s.config.Membership
	reply := &CatalogReply{StoredVersion: membership.StoredVersion(), State: membership.EncodeState(query.StateVersion), StoredSequence: s.config.Notices.StoredPosition().Sequence}
	reply.HasOrphans = s.config.Host.OrphanCount() > 0
	s.reportRollbackWait(reply, query)
	reply.UnreconciledIndexes, reply.WaivedNodes = s.config.Notices.StoredPosition().UnreconciledIndexes, s.config.Detector.ListWaivedNodes()
	reply.Evidence, reply.CollectedSequence = evidence, s.config.Notices.StoredPosition().CollectedSequence
	s.config.Loop.Submit(eventloop.QueueRead, func() (err error) {
		if query.FirstSequence != 0 {
			reply.Notices, err = noticelog.LoadPage(s.config.Engine, query.FirstSequence)
		}
		return err
	}, func() { send(peer.Marshal(reply)) })
}

// reportRollbackWait sets the fields of reply that describe the wait of a replica with query.VoterNodes, or of any replica if that is empty.
func (s *Service) reportRollbackWait(reply *CatalogReply, query *CatalogQuery) {
	detector := s.config.Detector
	var members []topology.NodeID
	for _, id := range query.VoterNodes {
		members = append(members, topology.NodeID(id))
	}
	wait := detector.FindWait(members)
	if query.IsPlannedShard {
		wait = detector.PredictWait(members)
	}
	bootWait := detector.FindWait([]topology.NodeID{})
	reply.LacksWitnesses, reply.RollbackWait = detector.LacksWitnesses() || len(bootWait.SilentNodes) > 0, detector.FormatWait(wait)
	for _, id := range wait.SilentNodes {
		node, _ := s.config.Topology.Node(id)
		reply.AwaitedNodeNames = append(reply.AwaitedNodeNames, node.Name)
	}
}

// QueryCatalog sends query to node. The reply is never nil.
func (s *Service) QueryCatalog(node topology.NodeID, query *CatalogQuery, timeout time.Duration, done func(*CatalogReply, error)) {
	s.catalogQueries.Call(node, peer.ClassReplication, peer.Marshal(query), timeout, operation.DecodeReply(done))
}

// ChooseNoticeSource returns the index of the reply whose node has deleted the fewest notices from firstSequence on, and
// among those has stored the most. It returns -1 if no node has any.
func ChooseNoticeSource(replies []*CatalogReply, firstSequence uint64) int {
	candidates := slices.DeleteFunc(slices.Clone(replies), func(reply *CatalogReply) bool { return reply.StoredSequence < firstSequence })
	if len(candidates) == 0 {
		return -1
	}
	return slices.Index(replies, slices.MaxFunc(candidates, func(a, b *CatalogReply) int {
		return cmp.Or(cmp.Compare(max(b.CollectedSequence+1, firstSequence), max(a.CollectedSequence+1, firstSequence)), cmp.Compare(a.StoredSequence, b.StoredSequence))
	}))
}
