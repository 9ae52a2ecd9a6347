package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	queryTimeout = 2 * time.Second
	// maxQueryCount bounds the unanswered queries of one inventory.
	maxQueryCount = 256
)

// nodeReplicaInfo is one node's answer to a Query.
type nodeReplicaInfo struct {
	*ReplicaInfo
	node topology.Node
	// isUnlisted reports that node is not in Topology.Nodes.
	isUnlisted bool
	// isQuarantined reports a replica whose records may be wrong.
	isQuarantined bool
	// isSelected reports a replica that an operator has named by its id.
	isSelected bool
}

// inventory is what all nodes hold of a shard, in the order of Topology.Nodes.
type inventory struct {
	replicaInfos []nodeReplicaInfo
	silentNodes  []topology.Node
	// homeRegion, if set, is preferred among equally new sources.
	homeRegion string
}

func (v inventory) findReplicaInfo(node topology.NodeID) *ReplicaInfo {
	if index := slices.IndexFunc(v.replicaInfos, func(replicaInfo nodeReplicaInfo) bool { return replicaInfo.node.ID == node }); index >= 0 {
		return v.replicaInfos[index].ReplicaInfo
	}
	return nil
}

// collectInventory sends query to every member, and tells each of the notices that this node has stored.
func (s *Service) collectInventory(query *Query, done func(inventory, error)) {
	s.queryNodes(s.config.Topology.Nodes(), query, done)
}

// collectSources is collectInventory, and adds the answers of the nodes that are not members.
func (o *Operator) collectSources(query *Query) (inventory, error) {
	result, err := o.collectInventory(query)
	if err != nil {
		return result, err
	}
	nodes, err := o.findUnlistedNodes(result)
	if err != nil {
		return result, err
	}
	unlisted, err := await(o, func(done func(inventory, error)) { o.service.queryNodes(nodes, query, done) })
	for _, replicaInfo := range unlisted.replicaInfos {
		if result.findReplicaInfo(replicaInfo.node.ID) == nil {
			replicaInfo.isUnlisted = true
			result.replicaInfos = append(result.replicaInfos, replicaInfo)
		}
	}
	result.markQuarantined()
	result.homeRegion = o.service.config.Topology.Self().Region
	return result, err
}

// findUnlistedNodes returns the running nodes that are not listed members, and that this node or one in members knows of.
func (o *Operator) findUnlistedNodes(members inventory) ([]topology.Node, error) {
	config := o.service.config
	return await(o, func(done func([]topology.Node, error)) {
		config.FindUnlistedNodes(func(found []topology.Node) {
			nodes, isKnown := slices.Clone(found), make(map[topology.NodeID]bool)
			for _, node := range slices.Concat(found, config.Topology.Nodes()) {
				isKnown[node.ID] = true
			}
			for _, answer := range members.replicaInfos {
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

func (s *Service) queryNodes(nodes []topology.Node, query *Query, done func(inventory, error)) {
	payload := peer.Marshal(query)
	replicaInfos := make([]*ReplicaInfo, len(nodes))
	nextIndex, pendingCount := 0, 0
	var sendQueries func()
	sendQueries = func() {
		for ; nextIndex < len(nodes) && pendingCount < maxQueryCount; nextIndex++ {
			index := nextIndex
			pendingCount++
			s.sendPosition(nodes[index].ID)
			s.queries.Call(nodes[index].ID, peer.ClassReplication, payload, queryTimeout, decodeReply(func(replicaInfo *ReplicaInfo, err error) {
				if pendingCount--; err == nil {
					replicaInfos[index] = replicaInfo
				}
				sendQueries()
			}))
		}
		if pendingCount == 0 {
			done(buildInventory(nodes, replicaInfos), nil)
		}
	}
	sendQueries()
}

func buildInventory(nodes []topology.Node, replicaInfos []*ReplicaInfo) (result inventory) {
	for index, node := range nodes {
		if replicaInfos[index] == nil {
			result.silentNodes = append(result.silentNodes, node)
		} else {
			result.replicaInfos = append(result.replicaInfos, nodeReplicaInfo{ReplicaInfo: replicaInfos[index], node: node})
		}
	}
	result.markQuarantined()
	return result
}

// findLocalShard returns the id of this node's replica of name, or else of its newest fenced replica or orphan, or
// else of its copy with the highest index, or else of an archive, or 0.
func (s *Service) findLocalShard(name string) shard.ID {
	id, hasReplica := s.config.Host.FindShard(name)
	if hasReplica {
		return id
	}
	var newest *shard.Config
	for _, config := range slices.Concat(s.config.Host.ListConfigs(), s.listOrphanConfigs()) {
		if string(config.Name) == name && config.Incarnation >= newest.GetIncarnation() {
			newest = config
		}
	}
	if newest != nil {
		return newest.ShardID()
	}
	var baseIndex uint64
	for _, copied := range s.config.Staging.ListCopies() {
		if copied.Name == name && copied.BaseIndex > baseIndex {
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

func (s *Service) listOrphanConfigs() (configs []*shard.Config) {
	for _, id := range s.config.Host.ListOrphans() {
		orphan, _ := s.config.Host.Inspect(id)
		configs = append(configs, orphan.Config)
	}
	return configs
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
		ShardId: uint64(id), HasData: hasReplica || s.config.Staging.HasRecords(id) || s.deletions[id].GetPurges(),
		Config: replica.Config, HasLease: replica.HasLease && !replica.IsFenced, IsOrphan: replica.OrphanOf != 0, Archives: s.describeArchives(id),
		ReplicaId:   replica.Config.FindNode(cmp.Or(replica.OrphanOf, s.config.Topology.Self().ID)).GetReplicaId(),
		CommitIndex: max(replica.CommitIndex, replica.AppliedIndex), LoggedSettings: s.config.Host.ComputeLoggedSettings(id),
		IsUnverified: s.config.Staging.IsUnverified(id), CopyQuarantineVersion: s.config.Staging.FindCopyQuarantineVersion(id),
	}
	if replicaInfo.UnlistedNodes = s.config.Membership.ListUnlistedCandidates(); query.ListsNamedIds {
		replicaInfo.NamedIds = s.listNamedIDs(string(query.Name))
	}
	if query.ListsResponsivePeers {
		replicaInfo.ResponsivePeers = s.listResponsivePeers()
	}
	// The mark is visible on disk before it is durable, and before the replica is fenced.
	isStoring := s.notices.isStoring
	var state *shard.State
	s.config.Loop.Submit(eventloop.QueueRead, func() (err error) {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		if replicaInfo.IsRetired, err = shard.IsRetired(snapshot, id); err == nil {
			state, err = staging.LoadExactState(snapshot, id)
		}
		return err
	}, func() {
		replicaInfo.IsRetired = replicaInfo.IsRetired && !isStoring && !s.notices.isStoring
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
