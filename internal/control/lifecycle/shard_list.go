package lifecycle

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// serveShardList replies with the names of this node's replicas, orphans, copies and archives. 100,000 of them fit in one message.
func (s *Service) serveShardList(_ peer.Message, reply func([]byte)) {
	list := &ShardList{AwaitedNodeNames: s.listAwaitedNodeNames()}
	for _, id := range s.config.Host.ListShards() {
		status, _ := s.config.Host.Status(id)
		list.Names = append(list.Names, status.Config.Name)
		if status.IsLeader && status.HasLease && status.Config.Phase() == shard.Phase_PHASE_SERVING {
			list.LedNames = append(list.LedNames, status.Config.Name)
		}
	}
	for _, config := range s.config.Host.ListConfigs() {
		if replica, _ := s.config.Host.Inspect(config.ShardID()); replica.IsFenced && replica.OrphanOf == 0 {
			list.FencedNames = append(list.FencedNames, config.Name)
		}
	}
	for _, config := range s.listOrphanConfigs() {
		list.Names = append(list.Names, config.Name)
	}
	for _, copied := range s.config.Staging.ListCopies() {
		list.Names = append(list.Names, []byte(copied.Name))
	}
	for _, archive := range s.config.Staging.ListArchives() {
		list.Names = append(list.Names, archive.Name)
	}
	reply(peer.Marshal(list))
}

// isSilent is safe for concurrent use.
func (s *Service) isSilent(node topology.NodeID) bool {
	return s.config.Topology.Health(node).IsSilent()
}

// ListHeldNames returns the names of the shards of which some node that answers holds data. It needs no catalog.
func (o *Operator) ListHeldNames() (adminapi.HeldShards, error) {
	sources, err := o.collectSources(&Query{})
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
	for _, node := range sources.silentNodes {
		held.SilentNodes, silentRegions[node.Region] = append(held.SilentNodes, node.Name), true
	}
	// A node that is not a member knows too few regions to tell which nodes are silent.
	held.IsExhaustive = len(silentRegions) < shard.VoterCount && len(o.service.config.Topology.Regions()) >= shard.VoterCount
	return held, err
}

func (o *Operator) visitShardLists(visit func(*ShardList)) error {
	// A node that is not a member knows no other node's health, so a query finds the nodes that answer.
	sources, err := o.collectSources(&Query{})
	if err != nil {
		return err
	}
	return o.visitShardListsOf(&sources, visit)
}

// visitShardListsOf adds each node that has become silent since its answer to sources.silentNodes.
func (o *Operator) visitShardListsOf(sources *inventory, visit func(*ShardList)) error {
	s := o.service
	for _, answer := range sources.replicaInfos {
		node := answer.node
		list, err := await(o, func(done func(*ShardList, error)) {
			peer.RetryOnTimeout(s.config.Topology, node.ID, maxAttemptCount, func(done func([]byte, error)) {
				s.shardLists.Call(node.ID, peer.ClassBulk, nil, pullTimeout, done)
			}, decodeReply(done))
		})
		if err == nil {
			visit(list)
		} else if s.isSilent(node.ID) {
			sources.silentNodes = append(sources.silentNodes, node)
		} else {
			return fmt.Errorf("list the shards of node %s: %w", node.Name, err)
		}
	}
	return nil
}
