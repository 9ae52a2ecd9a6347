package simulator

import (
	"slices"

	"sunkv/internal/shard"
)

// mayLackQuorum reports whether several hosts are damaged, or an orphaned host has cost some shard its quorum.
func (s *simulation) mayLackQuorum() bool {
	return len(s.damage.hosts) > 1 || len(s.listConfigsWithoutQuorum(s.listUndamagedHosts())) > 0
}

// hasCatalogLostQuorum reports whether an orphaned host has cost a system shard its quorum, so that no new node id can join.
func (s *simulation) hasCatalogLostQuorum() bool {
	return slices.ContainsFunc(s.listConfigsWithoutQuorum(s.listUndamagedHosts()), isSystemShard)
}

func (s *simulation) listUndamagedHosts() []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return slices.Contains(s.damage.hosts, h) })
}

// waitsForQuorum reports whether needsOrphanedVoter holds for the shard name, or for the catalog before that shard's first leader.
func (s *simulation) waitsForQuorum(name string, healthy []*host) bool {
	hasStarted := func(h *host) bool { return h.process.findStatus(name).AppliedIndex > 1 }
	return slices.ContainsFunc(s.listConfigsWithoutQuorum(healthy), func(config *shard.Config) bool {
		return string(config.Name) == name || isSystemShard(config) && !slices.ContainsFunc(healthy, hasStarted)
	})
}

// findNewestConfigs returns the last configuration that any replica of each shard has applied.
func (s *simulation) findNewestConfigs() map[shard.ID]*shard.Config {
	newest := make(map[shard.ID]*shard.Config)
	for point, config := range s.oracle.configs {
		if config.Generation >= newest[point.id].GetGeneration() {
			newest[point.id] = config
		}
	}
	return newest
}

// listConfigsWithoutQuorum returns the newest configuration of each shard for which needsOrphanedVoter holds, in any order.
func (s *simulation) listConfigsWithoutQuorum(healthy []*host) (configs []*shard.Config) {
	if len(s.damage.orphanedHosts) == 0 {
		return nil
	}
	for _, config := range s.findNewestConfigs() {
		if s.needsOrphanedVoter(config, healthy) {
			configs = append(configs, config)
		}
	}
	return configs
}

// needsOrphanedVoter reports whether an orphaned host has abandoned a voter of config, and no voter on healthy reaches a quorum there.
func (s *simulation) needsOrphanedVoter(config *shard.Config, healthy []*host) bool {
	isOrphaned := func(member *shard.Member) bool {
		return member.IsVoter() && s.isLostMember(member) && slices.Contains(s.damage.orphanedHosts, s.hostsByNode[member.Node()])
	}
	isAvailable := func(member *shard.Member) bool {
		return member.IsVoter() && !s.isLostMember(member) && slices.Contains(healthy, s.hostsByNode[member.Node()])
	}
	return slices.ContainsFunc(config.Members, isOrphaned) && !slices.ContainsFunc(config.Members, func(leader *shard.Member) bool {
		return isAvailable(leader) && config.HasQuorum(func(member *shard.Member) bool {
			return isAvailable(member) && !s.isLinkBlocked(s.hostsByNode[leader.Node()], s.hostsByNode[member.Node()])
		})
	})
}

// isLinkBlocked reports whether a fault drops the messages between first and second in either direction.
func (s *simulation) isLinkBlocked(first, second *host) bool {
	return first != second && slices.ContainsFunc(s.faults, func(active *fault) bool {
		return active.isBlocked != nil && (active.isBlocked(first, second) || active.isBlocked(second, first))
	})
}
