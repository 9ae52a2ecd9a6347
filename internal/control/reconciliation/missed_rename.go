package reconciliation

import (
	"errors"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var errRenameUnconfirmed = errors.New("only a silent voter may have the rename of the shard")

// retireUnlessRenameSurvives is retireSuperseded for a replica with config whose name has another shard after an accepted
// loss. That loss may include the rename of a replacement. If another replica still has it, this one may instead
// start, and votes only for a log that has it too.
func (s *Service) retireUnlessRenameSurvives(config *shard.Config, done func(error)) {
	s.config.Catalog.FindOtherName(string(config.Name), config.Id, operation.ComputeCatalogDeadline(s.config.Loop), func(newName string, err error) {
		switch {
		case err != nil:
			done(err)
		case newName == "":
			s.retireSuperseded(config.ShardID(), done)
		default:
			s.requireRenamedLog(config, newName, done)
		}
	})
}

// queryLikelyHolders asks the responsive members of config, and the owners of its slot, for their data of that shard.
func (s *Service) queryLikelyHolders(config *shard.Config, done func(inventory.Inventory, error)) {
	owners := s.listResponsiveOwners(string(config.Name))
	nodes := slices.DeleteFunc(slices.Clone(s.config.Topology.Nodes()), func(node topology.Node) bool {
		return config.FindNode(node.ID) == nil && !slices.Contains(owners, node) || s.config.Topology.Health(node.ID).IsSilent()
	})
	s.config.Inventory.QueryNodes(nodes, &inventory.Query{ShardId: config.Id}, done)
}

// retireRecordedShard is retireUnlessRenamed for the shard of record, which evidence supersedes. A copy from before
// version 6 does not name the shard that it has replaced, so the voters of that shard show whether it is an archive.
func (s *Service) retireRecordedShard(record *catalog.Record, evidence *shard.Config, done func(error)) {
	recorded, name := &shard.Config{}, string(evidence.Name)
	if err := recorded.UnmarshalVT(record.Value); err != nil {
		done(err)
		return
	}
	if isCopy := len(evidence.Members) == 0 && evidence.Phase() != shard.Phase_PHASE_DROPPED; !isCopy {
		s.retireUnlessRenamed(name, recorded.ShardID(), done)
		return
	}
	s.queryLikelyHolders(recorded, func(result inventory.Inventory, _ error) {
		if slices.ContainsFunc(result.ReplicaInfos, func(other inventory.Answer) bool {
			return string(other.Config.GetName()) == topology.FormatArchiveName(name, recorded.Id) && other.Config.FindNode(other.Node.ID).IsVoter() && !other.IsOrphan
		}) {
			done(nil)
		} else {
			s.retireUnlessRenamed(name, recorded.ShardID(), done)
		}
	})
}

// requireRenamedLog looks for a log that gives the shard of config newName.
func (s *Service) requireRenamedLog(config *shard.Config, newName string, done func(error)) {
	s.queryLikelyHolders(config, func(result inventory.Inventory, _ error) {
		index := slices.IndexFunc(result.ReplicaInfos, func(other inventory.Answer) bool {
			hasRename := string(other.Config.GetName()) == newName || string(other.LoggedSettings.GetName()) == newName
			return hasRename && other.Config.FindNode(other.Node.ID).IsVoter() && !other.IsOrphan && other.Index != 0
		})
		isAwaited := func(voter topology.NodeID) bool {
			return result.FindReplicaInfo(voter) == nil && !s.config.Membership.IsRetired(voter) && !slices.Contains(s.config.Detector.ListWaivedNodes(), uint64(voter))
		}
		switch {
		case index >= 0 && s.config.Host.RequireLogForElection(config.ShardID(), result.ReplicaInfos[index].Term, result.ReplicaInfos[index].Index):
			done(nil)
		case index < 0 && slices.ContainsFunc(config.ListVoterNodes(0), isAwaited):
			done(errRenameUnconfirmed)
		default:
			s.retireSuperseded(config.ShardID(), done)
		}
	})
}
