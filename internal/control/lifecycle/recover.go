package lifecycle

import (
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var errHasQuorum = fmt.Errorf("%w: a quorum", ErrConflict)

// hasQuorum reports whether the shard with this first configuration serves, or could elect a leader.
func (v inventory) hasQuorum(first *shard.Config) bool {
	newest := first
	for _, replicaInfo := range v.replicaInfos {
		if replicaInfo.IsRetired {
			return false
		}
		if replicaInfo.Config.GetGeneration() > newest.Generation {
			newest = replicaInfo.Config
		}
	}
	return slices.ContainsFunc(v.replicaInfos, nodeReplicaInfo.GetHasLease) ||
		newest.HasQuorum(func(member *shard.Member) bool {
			replicaInfo := v.findReplicaInfo(member.Node())
			return replicaInfo.GetConfig() != nil && !replicaInfo.IsOrphan
		})
}

// findNewest returns the replicaInfo with the most history that can be exported. An archive may be damaged, so it comes last.
func (v inventory) findNewest(name string) (nodeReplicaInfo, error) {
	var replica, copied nodeReplicaInfo
	for _, replicaInfo := range v.replicaInfos {
		switch {
		case replicaInfo.Config.Phase() == shard.Phase_PHASE_DROPPED:
			return nodeReplicaInfo{}, newError(ErrConflict, "shard %q is being dropped: finish with sunkv shard drop --force", name)
		case replicaInfo.Index == 0:
		case replicaInfo.Config == nil && replicaInfo.Index > copied.GetIndex():
			copied = replicaInfo
		case replicaInfo.Config != nil && cmp.Or(cmp.Compare(replicaInfo.Term, replica.GetTerm()), cmp.Compare(replicaInfo.Index, replica.GetIndex())) > 0,
			replicaInfo.Config != nil && replicaInfo.Term == replica.GetTerm() && replicaInfo.Index == replica.GetIndex() && replicaInfo.node.Region == v.homeRegion:
			// As in an election, a log of a later term wins over a longer one.
			replica = replicaInfo
		}
	}
	if copied.GetIndex() > replica.GetIndex() {
		return copied, nil
	}
	if replica.ReplicaInfo != nil {
		return replica, nil
	}
	for _, archive := range v.listArchives() {
		if archive.Index > replica.GetIndex() {
			replica = archive
		}
	}
	if replica.ReplicaInfo == nil {
		return replica, newError(ErrConflict, "no node that answers holds a complete copy of shard %q: drop it with --force, and restore a backup", name)
	}
	return replica, nil
}

// recovery is the plan of one recovery.
type recovery struct {
	// lostID is the shard without a quorum. first is its first configuration, or that of an unfinished successor.
	lostID    shard.ID
	first     *shard.Config
	inventory inventory
	source    nodeReplicaInfo
}

func (o *Operator) planRecovery(name, archiveID string) (plan recovery, err error) {
	if plan.first, err = o.requireShard(name); err != nil {
		return plan, explainCatalogFailure(err)
	}
	plan.lostID = plan.first.ShardID()
	if plan.inventory, err = o.collectSources(&Query{ShardId: plan.first.Id}); err != nil {
		return plan, err
	}
	if plan.inventory.hasQuorum(plan.first) {
		if plan.lostID, err = o.findUnfinishedRecovery(plan.first); err != nil {
			return plan, err
		}
		if plan.inventory, err = o.collectSources(&Query{ShardId: uint64(plan.lostID)}); err != nil {
			return plan, err
		}
	}
	plan.source, err = plan.inventory.findSource(name, archiveID)
	return plan, cmp.Or(err, o.requireMajority(plan.inventory))
}

// findUnfinishedRecovery returns the shard that the one of first, which has a quorum, is still loading from.
func (o *Operator) findUnfinishedRecovery(first *shard.Config) (shard.ID, error) {
	if predecessorID := first.GetSettings().GetPredecessorId(); predecessorID != 0 {
		leader, err := o.runCommand(string(first.Name), &Command{ShardId: first.Id, Action: Command_ACTION_BARRIER})
		if err != nil || leader.Config.Phase() == shard.Phase_PHASE_LOADING {
			return shard.ID(predecessorID), err
		}
	}
	return 0, fmt.Errorf("%w of shard %q answers, so it needs no recovery: repair rebuilds its other replica", errHasQuorum, first.Name)
}

func explainCatalogFailure(err error) error {
	if isPermanent(err) {
		return err
	}
	return fmt.Errorf("recovery needs the catalog. If that has permanently lost its quorum, run sunkv catalog recover first, "+
		"or save the shards with sunkv backup --salvage: %w", err)
}

// PlanRecovery returns what Recover would start from: the archive with archiveID, unless that is empty. It changes nothing.
func (o *Operator) PlanRecovery(name, archiveID string) (adminapi.RecoveryPlan, error) {
	plan, err := o.planRecovery(name, archiveID)
	if err != nil {
		return adminapi.RecoveryPlan{}, err
	}
	copies := plan.inventory.describe(plan.first)
	copies.ID = plan.lostID.FormatHex()
	return adminapi.RecoveryPlan{Copies: copies, Source: plan.source.describe()}, nil
}

// Recover replaces a shard without a quorum by a new one with the records of its newest copy. request repeats the plan
// that the operator has confirmed. The old replicas are fenced first, and deleted only once the new shard serves.
func (o *Operator) Recover(request adminapi.Recover) (adminapi.Restored, error) {
	plan, err := o.planRecovery(request.Name, request.ArchiveID)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if request.ID != plan.lostID.FormatHex() || request.SourceNode != plan.source.node.Name {
		return adminapi.Restored{}, newError(ErrConflict, "the plan for shard %q is now id %s from node %s, and not id %.32q from node %.200q: confirm it again",
			request.Name, plan.lostID.FormatHex(), plan.source.node.Name, request.ID, request.SourceNode)
	}
	return o.runRecovery(plan, request.Regions)
}

func (o *Operator) runRecovery(plan recovery, requestedRegions []string) (adminapi.Restored, error) {
	regions, err := o.chooseRecoveryRegions(plan, requestedRegions)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if err := o.retireShard(&Notice{ShardId: uint64(plan.lostID), Retires: true, IsForced: true}); err != nil {
		return adminapi.Restored{}, err
	}
	download, err := o.openSalvage(plan.source)
	if err != nil {
		return adminapi.Restored{}, err
	}
	defer download.Close()
	return o.loadShard(download, catalog.Creation{Name: string(plan.first.Name), Settings: &shard.Settings{AllowedRegions: regions, PredecessorId: uint64(plan.lostID)}})
}

// chooseRecoveryRegions returns the allowed regions of the new shard, of which enough must answer for a quorum.
func (o *Operator) chooseRecoveryRegions(plan recovery, requested []string) (regions []string, err error) {
	if requested != nil {
		regions, err = o.normalizeRegions(requested)
	} else {
		regions, err = o.findAllowedRegions(plan.first, plan.source)
	}
	liveRegions := slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
		return !slices.ContainsFunc(plan.inventory.replicaInfos, func(replicaInfo nodeReplicaInfo) bool { return replicaInfo.node.Region == region })
	})
	if err == nil && len(regions) > 0 && 2*len(liveRegions) <= shard.VoterCount {
		err = newError(ErrConflict, "of the allowed regions %q of shard %q, only %q answer: choose others with --regions", regions, plan.first.Name, liveRegions)
	}
	return regions, err
}

// findAllowedRegions returns the newest allowed regions that the catalog or source knows.
func (o *Operator) findAllowedRegions(first *shard.Config, source nodeReplicaInfo) ([]string, error) {
	s := o.service
	record, err := await(o, func(done func(*catalog.Record, error)) {
		s.config.Store.Get(topology.ClusterShardName, encodeRegionsKey(first.ShardID()), s.computeCatalogDeadline(), done)
	})
	switch {
	case err != nil:
		return nil, err
	case source.Config.GetId() == first.Id && source.Config.Settings.GetVersion() >= record.Version:
		return source.Config.Settings.GetAllowedRegions(), nil
	case record.Version == 0:
		return first.Settings.GetAllowedRegions(), nil
	}
	notice := &Notice{}
	err = notice.UnmarshalVT(record.Value)
	return notice.AllowedRegions, err
}

func (o *Operator) openSalvage(source nodeReplicaInfo) (*Download, error) {
	return o.openDownload(source.node, &Pull{ShardId: source.ShardId, IsSalvage: true, ArchiveId: source.ArchiveId})
}
