package inventory

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	QueryTimeout = 2 * time.Second
	// maxQueryCount bounds the unanswered queries of one inventory.
	maxQueryCount = 1024
)

// Answer is one node's answer to a Query.
type Answer struct {
	*ReplicaInfo
	Node topology.Node
	// isUnlisted reports that node is not in Topology.Nodes.
	isUnlisted bool
	// IsQuarantined reports a replica whose records may be wrong.
	IsQuarantined bool
	// IsSelected reports a replica that an operator has named by its id.
	IsSelected bool
	// AllowsDamage reports that an operator has named these records, although they are damaged or quarantined.
	AllowsDamage bool
}

// Inventory is what all nodes hold of a shard, in the order of Topology.Nodes.
type Inventory struct {
	ReplicaInfos []Answer
	SilentNodes  []topology.Node
	// homeRegion, if set, is preferred among equally new sources.
	homeRegion string
}

func (v Inventory) FindReplicaInfo(node topology.NodeID) *ReplicaInfo {
	if index := slices.IndexFunc(v.ReplicaInfos, func(replicaInfo Answer) bool { return replicaInfo.Node.ID == node }); index >= 0 {
		return v.ReplicaInfos[index].ReplicaInfo
	}
	return nil
}

// Collect sends query to every member, and tells each of the notices that this node has stored.
func (s *Service) Collect(query *Query, done func(Inventory, error)) {
	s.QueryNodes(s.config.Topology.Nodes(), query, done)
}

// CollectSources is Collect, and adds the answers of the nodes that are not members.
func (o *Operator) CollectSources(query *Query) (Inventory, error) {
	result, err := o.Collect(query)
	if err != nil {
		return result, err
	}
	nodes, err := o.FindUnlistedNodes(result)
	if err != nil {
		return result, err
	}
	unlisted, err := operation.Await(o.caller, func(done func(Inventory, error)) { o.service.QueryNodes(nodes, query, done) })
	for _, replicaInfo := range unlisted.ReplicaInfos {
		if result.FindReplicaInfo(replicaInfo.Node.ID) == nil {
			replicaInfo.isUnlisted = true
			result.ReplicaInfos = append(result.ReplicaInfos, replicaInfo)
		}
	}
	result.markQuarantined()
	result.homeRegion = o.service.config.Topology.Self().Region
	return result, err
}

// FindUnlistedNodes returns the running nodes that are not listed members, and that this node or one in members knows of.
func (o *Operator) FindUnlistedNodes(members Inventory) ([]topology.Node, error) {
	config := o.service.config
	return operation.Await(o.caller, func(done func([]topology.Node, error)) {
		config.FindUnlistedNodes(func(found []topology.Node) {
			nodes, isKnown := slices.Clone(found), make(map[topology.NodeID]bool)
			for _, node := range slices.Concat(found, config.Topology.Nodes()) {
				isKnown[node.ID] = true
			}
			for _, answer := range members.ReplicaInfos {
				for _, candidate := range answer.UnlistedNodes {
					if node := candidate.ToNode(); !isKnown[node.ID] {
						config.Network.AddNode(node)
						nodes, isKnown[node.ID] = append(nodes, node), true
					}
				}
			}
			done(nodes, nil)
		})
	})
}

// QueryNode sends query to node. The reply is never nil.
func (s *Service) QueryNode(node topology.NodeID, query *Query, done func(*ReplicaInfo, error)) {
	s.queries.Call(node, peer.ClassReplication, peer.Marshal(query), QueryTimeout, operation.DecodeReply(done))
}

// QueryNodes is Collect for nodes.
func (s *Service) QueryNodes(nodes []topology.Node, query *Query, done func(Inventory, error)) {
	s.queryNodesExcept(nodes, func(topology.NodeID) bool { return false }, query, done)
}

func (s *Service) queryNodesExcept(nodes []topology.Node, isSilent func(topology.NodeID) bool, query *Query, done func(Inventory, error)) {
	replicaInfos := make([]*ReplicaInfo, len(nodes))
	nextIndex, pendingCount := 0, 0
	var sendQueries func()
	sendQueries = func() {
		for ; nextIndex < len(nodes) && pendingCount < maxQueryCount; nextIndex++ {
			index := nextIndex
			if isSilent(nodes[index].ID) {
				continue
			}
			pendingCount++
			s.config.Notices.SendPosition(nodes[index].ID)
			s.QueryNode(nodes[index].ID, query, func(replicaInfo *ReplicaInfo, err error) {
				if pendingCount--; err == nil {
					replicaInfos[index] = replicaInfo
				}
				sendQueries()
			})
		}
		if pendingCount == 0 {
			done(buildInventory(nodes, replicaInfos), nil)
		}
	}
	sendQueries()
}

func buildInventory(nodes []topology.Node, replicaInfos []*ReplicaInfo) (result Inventory) {
	for index, node := range nodes {
		if replicaInfos[index] == nil {
			result.SilentNodes = append(result.SilentNodes, node)
		} else {
			result.ReplicaInfos = append(result.ReplicaInfos, Answer{ReplicaInfo: replicaInfos[index], Node: node})
		}
	}
	result.markQuarantined()
	return result
}

// findLocalShard returns the id of this node's replica of name, or else of its newest fenced replica or orphan, or else
// of its copy with the highest index, or else of an archive, or 0. A complete copy of a later incarnation precedes them
// all, because what has missed a replacement keeps the former name.
func (s *Service) findLocalShard(name string) shard.ID {
	id, hasReplica := s.config.Host.FindShard(name)
	replica, _ := s.config.Host.Inspect(id)
	incarnation := replica.Config.GetIncarnation()
	for _, config := range s.config.Host.ListNamedConfigs(name) {
		if !hasReplica && config.Incarnation >= incarnation {
			id, incarnation = config.ShardID(), config.Incarnation
		}
	}
	hasReplica = id != 0
	var baseIndex uint64
	for _, copied := range s.config.Staging.ListNamedCopies(name) {
		if copied.IsRecoverable && copied.Incarnation > incarnation {
			id, incarnation, baseIndex, hasReplica = copied.ID, copied.Incarnation, copied.BaseIndex, false
		} else if !hasReplica && copied.BaseIndex > baseIndex && (id == 0 || copied.Incarnation == incarnation) {
			id, baseIndex = copied.ID, copied.BaseIndex
		}
	}
	for _, archive := range s.config.Staging.ListArchives() {
		if id == 0 && string(archive.Name) == name {
			id = shard.ID(archive.ShardId)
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
	replicaInfo := &ReplicaInfo{
		ShardId: uint64(id), HasData: hasReplica || s.config.Host.HasCachedRecords(id) || s.config.Staging.HasRecords(id) || s.config.Notices.IsPurging(id),
		Config: replica.Config, HasLease: replica.HasLease && !replica.IsFenced, IsOrphan: replica.OrphanOf != 0, Archives: s.DescribeArchives(id),
		ReplicaId:   replica.Config.FindNode(cmp.Or(replica.OrphanOf, s.config.Topology.Self().ID)).GetReplicaId(),
		CommitIndex: max(replica.CommitIndex, replica.AppliedIndex), LoggedSettings: s.config.Host.ComputeLoggedSettings(id),
		IsDamaged: s.config.Staging.IsDamaged(id), IsUnverified: s.config.Staging.IsUnverified(id), CopyQuarantineVersion: s.config.Staging.FindCopyQuarantineVersion(id),
	}
	if replicaInfo.UnlistedNodes = s.config.Membership.ListUnlistedCandidates(); query.ListsNamedIds {
		replicaInfo.NamedIds = s.listNamedIDs(string(query.Name))
	}
	if copied, hasCopy := s.config.Staging.FindCopy(id); hasCopy && query.ShardId == 0 {
		replicaInfo.CopyIncarnation = copied.Incarnation
	}
	if query.ListsResponsivePeers {
		replicaInfo.ResponsivePeers = s.listResponsivePeers()
	}
	// The mark is visible on disk before it is durable, and before the replica is fenced.
	isStoring := s.config.Notices.IsStoring()
	var state *shard.State
	queue := eventloop.QueueRead
	if query.ReadsNotices {
		queue = eventloop.QueueScan
	}
	s.config.Loop.Submit(queue, func() (err error) {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		if replicaInfo.IsRetired, err = shard.IsRetired(snapshot, id); err == nil {
			state, err = staging.LoadExactState(snapshot, id)
		}
		if err == nil && query.ReadsNotices {
			err = s.describeNotices(snapshot, replicaInfo)
		}
		return err
	}, func() {
		replicaInfo.IsRetired = replicaInfo.IsRetired && !isStoring && !s.config.Notices.IsStoring()
		// A cache on a node that has not read the notice would go on answering under this node's grant.
		replicaInfo.IsRetired = replicaInfo.IsRetired && !s.config.Host.HasCacheGrants(id)
		replicaInfo.Index, replicaInfo.Term = state.GetIndex(), state.GetTerm()
		if replica.Config != nil && state.GetConfig().GetGeneration() == replica.Config.Generation && state.GetIndex() <= replica.CommitIndex {
			replicaInfo.ConfigTermEpoch = shard.ComputeTermEpoch(state.GetTerm())
		}
		replicaInfo.TimestampMs, replicaInfo.SizeBytes = state.GetTimestampMs(), state.GetUserBytes()
		if !hasReplica && replicaInfo.Term%(1<<shard.TermEpochShift) == 0 {
			replicaInfo.TimestampMs = 0 // A copy from before data format 4 has not stored the time of its last write.
		}
		if cmp.Or(replicaInfo.LoggedSettings, state.GetConfig().GetSettings()).GetPhase() != shard.Phase_PHASE_SERVING {
			replicaInfo.Index = 0
		} else if replica.Config != nil {
			replicaInfo.Index, replicaInfo.Term, replicaInfo.IsInstalling = max(replica.LastIndex, state.GetIndex()), replica.LastTerm, state == nil
		}
		reply(peer.Marshal(replicaInfo))
	})
}

func (o *Operator) Collect(query *Query) (Inventory, error) {
	return operation.Await(o.caller, func(done func(Inventory, error)) { o.service.Collect(query, done) })
}
