package inventory

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxShardListCount bounds the lists that one operation requests at a time.
const maxShardListCount = 64

// serveShardList replies with the names of this node's replicas, orphans, copies and archives. 100,000 of them fit in one message.
func (s *Service) serveShardList(_ peer.Message, reply func([]byte)) {
	list := &ShardList{AwaitedNodeNames: s.listAwaitedNodeNames(), MissingNames: s.config.ListMissingShards(), IsAuditPending: s.config.PollPendingAudit()}
	s.config.Host.ScanReplicas(func(config *shard.Config) bool {
		s.addReplicaName(list, config)
		return true
	}, func() {
		eventloop.VisitInBatches(s.config.Loop, s.config.Staging.ListCopyIDs(), func(id shard.ID) { s.addCopyName(list, id) }, func() {
			for _, archive := range s.config.Staging.ListArchives() {
				list.Names = append(list.Names, archive.Name)
			}
			reply(peer.Marshal(list))
		})
	})
}

func (s *Service) addReplicaName(list *ShardList, config *shard.Config) {
	replica, _ := s.config.Host.Inspect(config.ShardID())
	status, isInService := s.config.Host.Status(config.ShardID())
	if isInService || replica.OrphanOf != 0 {
		list.Names = append(list.Names, config.Name)
	} else if replica.IsFenced {
		list.FencedNames = append(list.FencedNames, config.Name)
	}
	if isInService && status.Leader == 0 || replica.OrphanOf != 0 {
		list.LeaderlessShards = append(list.LeaderlessShards, &shard.Config{Id: config.Id, Name: config.Name})
	}
	if status.IsLeader && status.HasLease && config.Phase() == shard.Phase_PHASE_SERVING {
		list.LedNames, list.LedIds = append(list.LedNames, config.Name), append(list.LedIds, config.Id)
	}
}

// addCopyName also covers a copy that has become a replica since the scan of the replicas.
func (s *Service) addCopyName(list *ShardList, id shard.ID) {
	if copied, exists := s.config.Staging.FindCopy(id); exists {
		list.CopyIds, list.CopyNameIndexes = append(list.CopyIds, uint64(id)), append(list.CopyNameIndexes, uint32(len(list.Names)))
		list.Names = append(list.Names, []byte(copied.Name))
	} else if replica, _ := s.config.Host.Inspect(id); replica.Config != nil {
		s.addReplicaName(list, replica.Config)
	}
}

// ListHeldNames returns the names of the shards of which some node that answers holds data. It needs no catalog.
func (o *Operator) ListHeldNames() (adminapi.HeldShards, error) {
	sources, err := o.CollectSources(&Query{})
	if err != nil {
		return adminapi.HeldShards{}, err
	}
	names, silentRegions := make(map[string]bool), make(map[string]bool)
	err = o.visitShardListsOf(&sources, func(list *ShardList) {
		for _, name := range slices.Concat(list.Names, list.FencedNames) {
			names[string(name)] = true
		}
	})
	held := adminapi.HeldShards{Names: slices.DeleteFunc(slices.Sorted(maps.Keys(names)), topology.IsSystemShard)}
	for _, node := range sources.SilentNodes {
		held.SilentNodes, silentRegions[node.Region] = append(held.SilentNodes, node.Name), true
	}
	// A node that is not a member knows too few regions to tell which nodes are silent.
	held.IsExhaustive = len(silentRegions) < shard.VoterCount && len(o.service.config.Topology.Regions()) >= shard.VoterCount
	return held, err
}

// VisitShardLists visits the list of each of nodes that has not become silent.
func (o *Operator) VisitShardLists(nodes []topology.Node, visit func(*ShardList)) error {
	var sources Inventory
	for _, node := range nodes {
		sources.ReplicaInfos = append(sources.ReplicaInfos, Answer{Node: node})
	}
	return o.visitShardListsOf(&sources, visit)
}

// visitShardListsOf adds each node that has become silent since its answer to sources.SilentNodes.
func (o *Operator) visitShardListsOf(sources *Inventory, visit func(*ShardList)) error {
	for page := range slices.Chunk(sources.ReplicaInfos, maxShardListCount) {
		lists, listErrors := make([]*ShardList, len(page)), make([]error, len(page))
		err := o.caller.RunStep(func(done func(error)) {
			operation.RunConcurrently(len(page), func(index int, done func(error)) {
				o.service.requestShardList(page[index].Node.ID, func(list *ShardList, err error) {
					lists[index], listErrors[index] = list, err
					done(nil)
				})
			}, done)
		})
		if err != nil {
			return err
		}
		for index, answer := range page {
			switch {
			case listErrors[index] == nil:
				visit(lists[index])
			case o.service.config.Topology.Health(answer.Node.ID).IsSilent():
				sources.SilentNodes = append(sources.SilentNodes, answer.Node)
			default:
				return fmt.Errorf("list the shards of node %s: %w", answer.Node.Name, listErrors[index])
			}
		}
	}
	return nil
}

func (s *Service) requestShardList(node topology.NodeID, done func(*ShardList, error)) {
	peer.RetryOnTimeout(s.config.Topology, node, operation.MaxAttemptCount, func(done func([]byte, error)) {
		s.shardLists.Call(node, peer.ClassBulk, nil, operation.LargeReplyTimeout, done)
	}, operation.DecodeReply(done))
}

// listAwaitedNodeNames returns the nodes for whose former data directory this one waits. It omits a directory that
// runs under a new id, because its orphans may be the newest sources.
func (s *Service) listAwaitedNodeNames() (names []string) {
	for _, id := range s.config.Detector.FindWait(nil).SilentNodes {
		if s.config.Detector.HasSuccessor(id) {
			continue
		}
		if node, _ := s.config.Topology.Node(id); s.config.Membership.IsReplaced(id) && slices.ContainsFunc(s.config.Topology.Nodes(), func(successor topology.Node) bool {
			return successor.Name == node.Name && !s.config.Topology.Health(successor.ID).IsSilent()
		}) {
			names = append(names, node.Name)
		}
	}
	return names
}
