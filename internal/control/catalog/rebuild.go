package catalog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A recovery replaces a system shard by one with a new id and a higher incarnation. These steps keep incarnations above
// all that the lost replicas may have issued. A user shard's is that of its record shard plus the record's version.
const (
	// epochStep is added by a recovery of the cluster shard. Its incarnation is also the next version of the cluster
	// state and the next sequence of a notice.
	epochStep = 1 << 48
	// tieBreakerStep is the unit of the random part of an epoch, which orders concurrent recoveries.
	tieBreakerStep = 1 << 32
	// recordShardStep is added by a recovery of a record shard.
	recordShardStep = 1 << 24
)

// ComputeNextEpoch returns an incarnation for the cluster shard, given the highest known version of the cluster state.
func ComputeNextEpoch(stateVersion uint64, random *rand.Rand) uint64 {
	return (stateVersion/epochStep+1)*epochStep + random.Uint64N(epochStep/tieBreakerStep)*tieBreakerStep
}

// IsFromLaterEpoch reports whether a successor of clusterShard issued the notice with this sequence.
func IsFromLaterEpoch(sequence uint64, clusterShard *shard.Config) bool {
	return sequence/tieBreakerStep > clusterShard.Incarnation/tieBreakerStep
}

// ComputeNextIncarnation returns the incarnation of the successor of a record shard.
func ComputeNextIncarnation(recordShard, clusterShard *shard.Config) uint64 {
	return max(recordShard.Incarnation, clusterShard.Incarnation) + recordShardStep
}

// ChooseRecoveryVoters returns voters for the system shard with this name, in the regions nearest to this node. It
// prefers responding nodes, which need not be members yet, because health is unreliable without the catalog.
func ChooseRecoveryVoters(clusterView topology.Topology, name string, responding []topology.Node) ([]topology.Node, error) {
	computeCost := func(node topology.Node) time.Duration {
		cost := clusterView.RoundTrip(clusterView.Self().Region, node.Region)
		if node.ID != clusterView.SlotOwner(node.Region, topology.ComputeSlot(name)) {
			cost++
		}
		return cost
	}
	nodes := slices.SortedStableFunc(slices.Values(responding), func(a, b topology.Node) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	voters := selectSeparatedVoters(clusterView, nodes, clusterView.Nodes())
	for _, node := range append(nodes, clusterView.Nodes()...) {
		if len(voters) < shard.VoterCount && !slices.ContainsFunc(voters, func(voter topology.Node) bool { return voter.Region == node.Region }) {
			voters = append(voters, node)
		}
	}
	if len(voters) < shard.VoterCount {
		return nil, fmt.Errorf("a shard needs nodes in %d regions, but only %d have any", shard.VoterCount, len(voters))
	}
	return voters, nil
}

// decodeRecordedShard returns the shard in record, which may have been dropped.
func decodeRecordedShard(record *Record) (*shard.Config, error) {
	recorded, err := unmarshalConfig(slices.Concat(record.GetValue(), record.GetPlaceholder()))
	// A drop in stored format 2 left only the version, one above the incarnation.
	return cmp.Or(recorded, &shard.Config{Incarnation: max(record.GetVersion(), 1) - 1}), err
}

// InferCopyIncarnation returns an incarnation for a copy from before data format 4 whose shard no notice has dropped, or 0.
// That shard follows a dropped one in record, unless the latter followed a recovery of the catalog, which can omit a shard.
func InferCopyIncarnation(record *Record) uint64 {
	if recorded, err := decodeRecordedShard(record); err == nil && len(record.GetValue()) == 0 && recorded.Incarnation < recordShardStep {
		return recorded.Incarnation + 1
	}
	return 0
}

// MergeEvidence returns the next version of record if evidence shows it to be outdated, or else nil. evidence is the
// configuration of a replica, the name, id and incarnation of a retained copy, or in PHASE_DROPPED that of a dropped shard.
// It also returns the id of the shard in record, which may have been dropped.
func MergeEvidence(record *Record, evidence *shard.Config) (next *Record, recordedID shard.ID, err error) {
	exists, isDropped := len(record.GetValue()) > 0, evidence.Phase() == shard.Phase_PHASE_DROPPED
	recorded, err := decodeRecordedShard(record)
	if err != nil {
		return nil, 0, err
	}
	merged := evidence.CloneVT()
	switch isCopy := !isDropped && len(evidence.Members) == 0; {
	case evidence.Id == recorded.Id && exists && isDropped:
		merged.Incarnation = max(merged.Incarnation, recorded.Incarnation)
	case isDropped && exists && evidence.Settings.DropTimestampMs == 0:
		// Before data format 4, a shard that followed an accepted loss could get a lower incarnation than a dropped one.
		return nil, recorded.ShardID(), nil
	case isCopy && evidence.Incarnation == 0 && recorded.Incarnation == 0 && !exists:
		// A copy from before data format 4 has no incarnation, so it counts only for a name that never had a shard.
		merged.Incarnation = 1
	case evidence.Id == recorded.Id || evidence.Incarnation <= recorded.Incarnation:
		return nil, recorded.ShardID(), nil
	}
	if merged.Generation == 1 && merged.Settings.GetVersion() > 0 {
		// Only the exact first configuration may start a replica.
		merged.Generation = 0
	}
	if next = (&Record{Version: record.GetVersion() + 1}); isDropped {
		next.Placeholder = encodePlaceholder(merged)
	} else {
		next.Value = peer.Marshal(merged)
	}
	return next, recorded.ShardID(), nil
}

// BuildSavedReservation returns the next version of record, which reserves its name for the shard saved of a backup. It
// returns nil if record is reserved, has a shard, or shows that saved was dropped.
// If saved has a Settings.DropTimestampMs, it was restored at that time, and the caller has ruled out a later drop.
// If it has a Settings.Version, its allowed regions are the latest of its name.
// isDropLater reports that the last drop of the name has followed the state of saved.
func BuildSavedReservation(record *Record, saved *shard.Config, isDropLater bool) (*Record, error) {
	dropped, err := decodeRecordedShard(record)
	isOwnDrop := dropped.Id != 0 && dropped.Id == saved.Id
	if err != nil || record.GetIsReserved() || len(record.GetValue()) > 0 || isOwnDrop && saved.Settings.GetDropTimestampMs() == 0 {
		return nil, err
	}
	savedRegions, droppedRegions := saved.Settings.GetAllowedRegions(), dropped.Settings.GetAllowedRegions()
	commonRegions := slices.DeleteFunc(slices.Clone(savedRegions), func(region string) bool { return !slices.Contains(droppedRegions, region) })
	switch dropped.Name = saved.Name; {
	case saved.Settings.GetVersion() != 0:
		dropped.Settings = saved.Settings.CloneVT()
		dropped.Settings.Version = 0
	case (isDropLater || saved.Settings.GetDropTimestampMs() != 0) && len(commonRegions) >= shard.VoterCount:
		// A restore may have inherited the dropped shard's restriction.
		dropped.Settings = saved.Settings.CloneVT()
		dropped.Settings.AllowedRegions = commonRegions
	case len(savedRegions) > 0 && (!isOwnDrop && !isDropLater || len(droppedRegions) == 0):
		dropped.Settings = saved.Settings
	}
	return &Record{Version: record.GetVersion() + 1, IsReserved: true, Placeholder: encodePlaceholder(dropped)}, nil
}

// DescribeVoters reports of which system shards host has a voter.
func (c *Catalog) DescribeVoters(host shard.Host) adminapi.CatalogVoters {
	voters := adminapi.CatalogVoters{ShardCount: len(c.cluster.SystemShards())}
	for index, first := range c.cluster.SystemShards() {
		status, _ := host.Status(first.ShardID())
		if status.Config.FindNode(c.cluster.Self().ID).IsVoter() && status.Config.Phase() == shard.Phase_PHASE_SERVING {
			voters.Indexes = append(voters.Indexes, index)
			remaining := slices.DeleteFunc(slices.Clone(status.Config.Members), func(member *shard.Member) bool {
				return !member.IsVoter() || member.Role == shard.Role_ROLE_OUTGOING
			})
			voters.QuorumSizes = append(voters.QuorumSizes, len(remaining)/2+1)
			if status.IsLeader && status.HasLease {
				voters.LeaderCount++
			}
		}
	}
	return voters
}
