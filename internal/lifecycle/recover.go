package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/admin/api"
	"sunkv/internal/catalog"
	"sunkv/internal/shard"
)

// hasQuorum reports whether the shard with this first configuration serves, or could elect a leader.
func (v survey) hasQuorum(first *shard.Config) bool {
	newest := first
	for _, holding := range v.holdings {
		if holding.IsRetired {
			return false
		}
		if holding.Config.GetGeneration() > newest.Generation {
			newest = holding.Config
		}
	}
	return slices.ContainsFunc(v.holdings, nodeHolding.GetHasLease) ||
		newest.HasQuorum(func(member *shard.Member) bool { return v.findHolding(member.Node()).GetConfig() != nil })
}

// findNewest returns the holding with the most history that can be exported.
func (v survey) findNewest(name string) (nodeHolding, error) {
	var replica, copied nodeHolding
	for _, holding := range v.holdings {
		switch {
		case holding.Config.Phase() == shard.Phase_PHASE_DROPPED:
			return nodeHolding{}, newError(ErrConflict, "shard %q is being dropped: finish with sunkv shard drop --force", name)
		case holding.Index == 0:
		case holding.Config == nil && holding.Index > copied.GetIndex():
			copied = holding
		case holding.Config != nil && cmp.Or(cmp.Compare(holding.Term, replica.GetTerm()), cmp.Compare(holding.Index, replica.GetIndex())) > 0:
			// As in an election, a log of a later term wins over a longer one.
			replica = holding
		}
	}
	if copied.GetIndex() > replica.GetIndex() {
		return copied, nil
	}
	if replica.Holding == nil {
		return replica, newError(ErrConflict, "no node that answers holds a complete copy of shard %q: drop it with --force, and restore a backup", name)
	}
	return replica, nil
}

// recovery is the plan of one recovery.
type recovery struct {
	// lostID is the shard without a quorum. first is its first configuration, or that of an unfinished successor.
	lostID shard.ID
	first  *shard.Config
	survey survey
	source nodeHolding
}

func (o *Operator) planRecovery(name string) (plan recovery, err error) {
	if plan.first, err = o.requireShard(name); err != nil {
		return plan, explainCatalogFailure(err)
	}
	plan.lostID = plan.first.ShardID()
	if plan.survey, err = o.collectSurvey(&Query{ShardId: plan.first.Id}); err != nil {
		return plan, err
	}
	if plan.survey.hasQuorum(plan.first) {
		if plan.lostID, err = o.findUnfinishedRecovery(plan.first); err != nil {
			return plan, err
		}
		if plan.survey, err = o.collectSurvey(&Query{ShardId: uint64(plan.lostID)}); err != nil {
			return plan, err
		}
	}
	plan.source, err = plan.survey.findNewest(name)
	return plan, cmp.Or(err, o.requireMajority(plan.survey))
}

// findUnfinishedRecovery returns the shard that the one of first, which has a quorum, is still loading from.
func (o *Operator) findUnfinishedRecovery(first *shard.Config) (shard.ID, error) {
	if predecessorID := first.GetSettings().GetPredecessorId(); predecessorID != 0 {
		leader, err := o.runCommand(string(first.Name), &Command{ShardId: first.Id, Action: Command_ACTION_BARRIER})
		if err != nil || leader.Config.Phase() == shard.Phase_PHASE_LOADING {
			return shard.ID(predecessorID), err
		}
	}
	return 0, newError(ErrConflict, "a quorum of shard %q answers, so it needs no recovery: repair rebuilds its other replica", first.Name)
}

func explainCatalogFailure(err error) error {
	if isPermanent(err) {
		return err
	}
	return fmt.Errorf("recovery needs the catalog. If the catalog has lost its quorum for good, save each shard with "+
		"sunkv backup --salvage, and restore into a new cluster: %w", err)
}

// PlanRecovery returns what Recover would start from. It changes nothing.
func (o *Operator) PlanRecovery(name string) (api.RecoveryPlan, error) {
	plan, err := o.planRecovery(name)
	if err != nil {
		return api.RecoveryPlan{}, err
	}
	copies := plan.survey.describe(plan.first)
	copies.ID = plan.lostID.FormatHex()
	return api.RecoveryPlan{Copies: copies, Source: plan.source.describe()}, nil
}

// Recover replaces a shard without a quorum by a new one with the records of its newest copy. request repeats the plan
// that the operator has confirmed. The old replicas are fenced first, and deleted only once the new shard serves.
func (o *Operator) Recover(request api.Recover) (api.Restored, error) {
	plan, err := o.planRecovery(request.Name)
	if err != nil {
		return api.Restored{}, err
	}
	if request.ID != plan.lostID.FormatHex() || request.SourceNode != plan.source.node.Name {
		return api.Restored{}, newError(ErrConflict, "the plan for shard %q is now id %s from node %s, and not id %.32q from node %.200q: confirm it again",
			request.Name, plan.lostID.FormatHex(), plan.source.node.Name, request.ID, request.SourceNode)
	}
	regions, err := o.chooseRecoveryRegions(plan, request.Regions)
	if err != nil {
		return api.Restored{}, err
	}
	if err := o.retireShard(&Notice{ShardId: uint64(plan.lostID), Retires: true, IsForced: true}); err != nil {
		return api.Restored{}, err
	}
	download, err := o.openSalvage(plan.source)
	if err != nil {
		return api.Restored{}, err
	}
	defer download.Close()
	return o.loadShard(download, &shard.Settings{AllowedRegions: regions, PredecessorId: uint64(plan.lostID)})
}

// chooseRecoveryRegions returns the allowed regions of the new shard, of which enough must answer for a quorum.
func (o *Operator) chooseRecoveryRegions(plan recovery, requested []string) (regions []string, err error) {
	if requested != nil {
		regions, err = o.normalizeRegions(requested)
	} else {
		regions, err = o.findAllowedRegions(plan.first, plan.source)
	}
	liveRegions := slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
		return !slices.ContainsFunc(plan.survey.holdings, func(holding nodeHolding) bool { return holding.node.Region == region })
	})
	if err == nil && len(regions) > 0 && 2*len(liveRegions) <= shard.VoterCount {
		err = newError(ErrConflict, "of the allowed regions %q of shard %q, only %q answer: choose others with --regions", regions, plan.first.Name, liveRegions)
	}
	return regions, err
}

// findAllowedRegions returns the newest allowed regions that the catalog or source knows.
func (o *Operator) findAllowedRegions(first *shard.Config, source nodeHolding) ([]string, error) {
	s := o.service
	record, err := await(o, func(done func(*catalog.Record, error)) {
		s.config.Store.Get(catalog.ClusterShardName, encodeRegionsKey(first.ShardID()), s.computeCatalogDeadline(), done)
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

func (o *Operator) openSalvage(source nodeHolding) (*Download, error) {
	return o.openDownload(source.node, &Pull{ShardId: source.ShardId, IsSalvage: true})
}

// Salvage is Backup from the newest copy that answers. It needs no quorum and no catalog, and may miss acknowledged
// writes.
func (o *Operator) Salvage(name string) (*Download, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	// Without the catalog, the id is 0 and the nodes find the shard by its name.
	first, catalogErr := o.lookUp(name)
	if catalogErr == nil && first == nil {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	source, err := o.findSalvageSource(name, first.GetId())
	if predecessorID := first.GetSettings().GetPredecessorId(); errors.Is(err, ErrConflict) && predecessorID != 0 {
		source, err = o.findSalvageSource(name, predecessorID)
	}
	if err != nil {
		return nil, err
	}
	download, err := o.openSalvage(source)
	if err == nil && source.Config == nil && first != nil {
		// A copy does not record its shard's settings.
		if download.header.AllowedRegions, err = o.findAllowedRegions(first, source); err != nil {
			download.Close()
		}
	}
	return download, err
}

// findSalvageSource ignores the shards of this name that a replica shows to be outdated.
func (o *Operator) findSalvageSource(name string, id uint64) (nodeHolding, error) {
	result, err := o.collectSurvey(&Query{ShardId: id, Name: []byte(name)})
	if err != nil {
		return nodeHolding{}, err
	}
	var newest *shard.Config
	for _, holding := range result.holdings {
		if holding.Config != nil && holding.Config.Incarnation >= newest.GetIncarnation() {
			newest = holding.Config
		}
	}
	result.holdings = slices.DeleteFunc(result.holdings, func(holding nodeHolding) bool { return newest != nil && holding.ShardId != newest.Id })
	return result.findNewest(name)
}
