package recovery

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// catalogInventory is what the responding nodes know of the catalog.
type catalogInventory struct {
	// nodes have answered, and replies holds the last answer of each. joining are those of them that are not members.
	nodes, joining, silent []topology.Node
	replies                []*reconciliation.CatalogReply
	lostShards             []lostSystemShard
	// leaderlessShards have a responding quorum, but no lease holder.
	leaderlessShards []leaderlessSystemShard
	reserver         nameReserver
}

type leaderlessSystemShard struct {
	first     *shard.Config
	inventory inventory.Inventory
}

// lostSystemShard has no quorum, or is still loading after an interrupted recovery.
type lostSystemShard struct {
	// index is that of first in Membership.SystemShards.
	index int
	first *shard.Config
	// source is the newest copy of first or of its predecessor. It has no ReplicaInfo if none is left.
	source inventory.Answer
	// ReplicaInfos holds the copies from which source was chosen.
	replicaInfos []inventory.Answer
}

func (v *catalogInventory) isResponding(id topology.NodeID) bool {
	return slices.ContainsFunc(v.nodes, func(node topology.Node) bool { return node.ID == id })
}

func (v *catalogInventory) describe() adminapi.CatalogPlan {
	plan := adminapi.CatalogPlan{Shards: []adminapi.LostCatalogShard{}, SilentNodes: inventory.ListNodeNames(v.silent), JoiningNodes: inventory.ListNodeNames(v.joining)}
	plan.ReservedNameCount, plan.BackupError = v.reserver.reservedCount, v.reserver.failure
	for _, lost := range v.lostShards {
		plan.Shards = append(plan.Shards, adminapi.LostCatalogShard{Name: string(lost.first.Name), ID: lost.first.ShardID().FormatHex(), SourceNode: lost.source.Node.Name})
	}
	return plan
}

// requireEvidence returns an error if the records to rebuild may lack a shard that is on a disk which the operator
// has not replaced. A creation and a write need only quorums, so one surviving voter or copy of a record shard can lack them.
func (v *catalogInventory) requireEvidence() error {
	const advice = "Such a shard would read as empty, and a write could take its name: start silent nodes on their data directories, or pass --force"
	silentRegions := map[string]bool{}
	for _, node := range v.silent {
		if !v.hasSuccessorWithOrphans(node) {
			silentRegions[node.Region] = true
		}
	}
	awaitedNames := slices.DeleteFunc(inventory.ListNodeNames(v.silent), func(name string) bool { return slices.Contains(inventory.ListNodeNames(v.joining), name) })
	for _, lost := range v.lostShards {
		switch {
		case lost.index == 0:
		case len(silentRegions) >= shard.VoterCount:
			return operation.NewError(operation.ErrConflict, "nodes of %d regions do not answer, and may hold all replicas of a shard. %s", len(silentRegions), advice)
		case lost.source.ReplicaInfo == nil:
			return operation.NewError(operation.ErrConflict, "no copy of the catalog shard %q is left, so absent disks may hold all replicas of a shard. %s", lost.first.Name, advice)
		case lost.source.MayBeDamaged():
			return operation.NewError(operation.ErrConflict, "the last copy of the catalog shard %q may be damaged, so absent disks may hold all replicas of a shard. %s", lost.first.Name, advice)
		case len(awaitedNames) > 0:
			return operation.NewError(operation.ErrConflict, "the nodes that do not answer (%s) may hold all replicas of a shard that was created shortly before they failed. %s",
				strings.Join(awaitedNames, ", "), advice)
		}
	}
	return nil
}

// hasSuccessorWithOrphans reports whether a joining node runs on a disk of silent, and so knows of its shards.
func (v *catalogInventory) hasSuccessorWithOrphans(silent topology.Node) bool {
	return slices.ContainsFunc(v.joining, func(node topology.Node) bool {
		return node.Name == silent.Name && v.replies[slices.Index(v.nodes, node)].HasOrphans
	})
}

// queryCatalog sends query to nodes, and exchanges cluster states with them. previous holds their last replies, if any.
// A node that does not answer has a nil reply, and causes an error.
func (o *Operator) queryCatalog(nodes []topology.Node, previous []*reconciliation.CatalogReply, query *reconciliation.CatalogQuery) ([]*reconciliation.CatalogReply, error) {
	s, membership := o.service, o.service.config.Membership
	return operation.Await(o.caller, func(done func([]*reconciliation.CatalogReply, error)) {
		replies := make([]*reconciliation.CatalogReply, len(nodes))
		operation.RunConcurrently(len(nodes), func(index int, done func(error)) {
			sent := query.CloneVT()
			if sent.StateVersion = membership.Version(); previous != nil {
				sent.State = membership.EncodeState(previous[index].StoredVersion)
			}
			s.config.Notices.SendPosition(nodes[index].ID)
			s.config.Reconciliation.QueryCatalog(nodes[index].ID, sent, operation.LargeReplyTimeout, func(reply *reconciliation.CatalogReply, err error) {
				if err != nil {
					done(fmt.Errorf("node %s: %w", nodes[index].Name, err))
					return
				}
				replies[index] = reply
				membership.AdoptState(reply.State)
				done(nil)
			})
		}, func(err error) { done(replies, err) })
	})
}

// findRespondingNodes finds the responding nodes, and adopts the newest cluster state that any of them has.
func (o *Operator) findRespondingNodes() (*catalogInventory, error) {
	if err := o.requireCompatibleMembers(); err != nil {
		return nil, err
	}
	config := o.service.config
	version, members := config.Membership.Version(), config.Topology.Nodes()
	answers, err := o.inventory.Collect(&inventory.Query{})
	if err != nil {
		return nil, err
	}
	unlisted, err := o.inventory.FindUnlistedNodes(answers)
	if err != nil {
		return nil, err
	}
	unlisted = slices.DeleteFunc(unlisted, func(node topology.Node) bool { return slices.Contains(members, node) })
	// A member that has missed that query, and that no peer hears, is not awaited a second time.
	unheard, err := operation.Await(o.caller, func(done func([]topology.Node, error)) {
		done(slices.DeleteFunc(answers.SilentNodes, func(node topology.Node) bool { return !config.Inventory.IsUnheard(node.ID) }), nil)
	})
	if err != nil {
		return nil, err
	}
	members = slices.DeleteFunc(slices.Clone(members), func(node topology.Node) bool { return slices.Contains(unheard, node) })
	nodes := slices.Concat(members, unlisted)
	replies, err := o.queryCatalog(nodes, nil, &reconciliation.CatalogQuery{})
	if replies == nil {
		return nil, err
	}
	if config.Membership.Version() != version {
		return o.findRespondingNodes()
	}
	collected := &catalogInventory{silent: unheard}
	for index, node := range nodes {
		isMember := index < len(members)
		if replies[index] == nil && isMember {
			collected.silent = append(collected.silent, node)
		} else if replies[index] != nil {
			isNameTaken := slices.Contains(inventory.ListNodeNames(collected.nodes), node.Name)
			if !isMember && !isNameTaken && !config.Membership.IsRetired(node.ID) && config.Membership.AcceptsRegion(node.Region) {
				collected.joining = append(collected.joining, node)
			}
			collected.nodes, collected.replies = append(collected.nodes, node), append(collected.replies, replies[index])
		}
	}
	return collected, nil
}

func (o *Operator) collectCatalogInventory() (*catalogInventory, error) {
	if o.service.config.Membership.Version() == 0 {
		return nil, operation.NewError(operation.ErrConflict, "this node has not joined the cluster: pass --admin of one that has")
	}
	collected, err := o.findRespondingNodes()
	if err != nil {
		return nil, err
	}
	s, systemShards := o.service, o.service.config.Membership.SystemShards()
	for start := 0; start < len(systemShards) && err == nil; start += inventory.MaxQueriedShardCount {
		err = o.caller.RunStep(func(done func(error)) {
			operation.RunConcurrently(min(inventory.MaxQueriedShardCount, len(systemShards)-start), func(offset int, done func(error)) {
				candidate := lostSystemShard{index: start + offset, first: systemShards[start+offset]}
				s.findLeaseAtSlotHolders(collected, candidate.first, func(isServing bool) {
					if isServing {
						done(nil)
					} else {
						s.inspectSystemShard(collected, candidate, done)
					}
				})
			}, done)
		})
	}
	if err != nil || len(collected.lostShards) == 0 {
		return collected, err
	}
	slices.SortFunc(collected.lostShards, func(a, b lostSystemShard) int { return a.index - b.index })
	return collected, o.requireRespondingMajority(collected)
}

// findLeaseAtSlotHolders spares the other nodes a query about a system shard that serves.
func (s *Service) findLeaseAtSlotHolders(collected *catalogInventory, first *shard.Config, done func(isServing bool)) {
	slot := topology.ComputeSlot(string(first.Name))
	// This node may know of a fence that the holders have missed.
	ids := append(s.config.Membership.ListSlotHolders(slot, slot), s.config.Topology.Self().ID)
	nodes := slices.DeleteFunc(slices.Clone(collected.nodes), func(node topology.Node) bool { return !slices.Contains(ids, node.ID) })
	s.config.Inventory.QueryNodes(nodes, &inventory.Query{ShardId: first.Id}, func(result inventory.Inventory, _ error) {
		done(first.Phase() == shard.Phase_PHASE_SERVING && result.HasQuorum(first) && slices.ContainsFunc(result.ReplicaInfos, inventory.Answer.GetHasLease))
	})
}

// inspectSystemShard adds candidate to the lost shards of collected, unless it can serve.
func (s *Service) inspectSystemShard(collected *catalogInventory, candidate lostSystemShard, done func(error)) {
	first := candidate.first
	addCandidate := func(result inventory.Inventory, err error) {
		candidate.source, _ = result.FindNewest(string(first.Name)) // A rebuild needs no copy.
		candidate.replicaInfos = result.ReplicaInfos
		collected.lostShards = append(collected.lostShards, candidate)
		done(err)
	}
	s.config.Inventory.QueryNodes(collected.nodes, &inventory.Query{ShardId: first.Id}, func(result inventory.Inventory, err error) {
		hasServed := first.Phase() == shard.Phase_PHASE_SERVING ||
			slices.ContainsFunc(result.ReplicaInfos, func(replicaInfo inventory.Answer) bool { return replicaInfo.Index > 0 })
		switch {
		case !hasServed:
			s.config.Inventory.QueryNodes(collected.nodes, &inventory.Query{ShardId: first.Settings.PredecessorId}, addCandidate)
		case result.HasQuorum(first):
			if !slices.ContainsFunc(result.ReplicaInfos, inventory.Answer.GetHasLease) {
				collected.leaderlessShards = append(collected.leaderlessShards, leaderlessSystemShard{first: first, inventory: result})
			}
			done(err)
		default:
			addCandidate(result, err)
		}
	})
}

// listVoterCandidates returns the responding nodes that are members, or can become one.
func (o *Operator) listVoterCandidates(collected *catalogInventory) []topology.Node {
	members := o.service.config.Topology.Nodes()
	return slices.DeleteFunc(slices.Clone(collected.nodes), func(node topology.Node) bool {
		return !slices.Contains(members, node) && !slices.Contains(collected.joining, node)
	})
}

// preferWitnessed leaves out the candidates that can open no new contact, if the others suffice for all voters.
func (v *catalogInventory) preferWitnessed(candidates []topology.Node) []topology.Node {
	witnessed := slices.DeleteFunc(slices.Clone(candidates), func(node topology.Node) bool { return v.replies[slices.Index(v.nodes, node)].LacksWitnesses })
	if inventory.CountRegions(witnessed) < shard.VoterCount {
		return candidates
	}
	return witnessed
}

// requireRespondingMajority keeps both sides of a partition from recovering, and lets a restarted node learn of the
// recovery from its witnesses.
func (o *Operator) requireRespondingMajority(collected *catalogInventory) error {
	regions, candidates := o.service.config.Topology.Regions(), o.listVoterCandidates(collected)
	silentRegions := slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
		return slices.ContainsFunc(candidates, func(node topology.Node) bool { return node.Region == region })
	})
	if 2*len(silentRegions) >= len(regions) {
		return operation.NewError(operation.ErrConflict, "a recovery needs a majority of the %d regions, and no node answers in %s: start empty ones there, with --join of node %s",
			len(regions), strings.Join(silentRegions, ", "), o.service.config.Topology.Self().Name)
	}
	return nil
}

// waitForCatalogUpdates returns once all responding nodes have stored the cluster state and the notices that this one knows of.
func (o *Operator) waitForCatalogUpdates(collected *catalogInventory, includesNotices bool) error {
	version := o.service.config.Membership.Version()
	sequence, err := operation.Await(o.caller, func(done func(uint64, error)) { done(o.service.config.Notices.KnownSequence(), nil) })
	if err != nil {
		return err
	}
	return o.caller.Poll(leadercommand.CommandTimeout, func() (reason string, err error) {
		replies, err := o.queryCatalog(collected.nodes, collected.replies, &reconciliation.CatalogQuery{})
		if err != nil {
			return "", err
		}
		collected.replies = replies
		candidates := o.listVoterCandidates(collected)
		for index, reply := range replies {
			if isBehind := reply.StoredVersion < version || includesNotices && reply.StoredSequence < sequence; isBehind && slices.Contains(candidates, collected.nodes[index]) {
				reason = fmt.Sprintf("node %s has not stored the change of the catalog", collected.nodes[index].Name)
			}
		}
		return reason, nil
	})
}
