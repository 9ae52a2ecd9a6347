package checksum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// confirmationDelay separates the background check that finds damage from the one that repairs it. A transient read
// error thus costs a brief quarantine, and neither a copy of the shard nor an archive.
const confirmationDelay = 10 * time.Second

// check coordinates the passes over one shard. Each rebuild is followed by another pass.
type check struct {
	service                *Service
	request                adminapi.CheckRequest
	bytesPerSecond, scanID uint64
	done                   func()
	report                 adminapi.CheckReport
	id                     shard.ID
	// comparison is that of the last pass, or nil until it has ended. Its digests are complete.
	comparison *Comparison
	// firstConfig is that of the first pass.
	firstConfig *shard.Config
	// retriedNodes names the nodes whose rebuild was requested a second time.
	retriedNodes []string
	// damagedNodes holds those whose replica has contradicted its own state in any pass.
	damagedNodes []topology.NodeID
	// isForPromotion is set if a verification has started the check.
	isForPromotion bool
}

func (s *Service) startCheck(request adminapi.CheckRequest, bytesPerSecond uint64, done func()) *check {
	c := &check{service: s, request: request, bytesPerSecond: bytesPerSecond, scanID: s.config.Loop.Rand().Uint64(), done: done}
	c.report = adminapi.CheckReport{Name: request.Name, Result: adminapi.CheckRunning, Replicas: []adminapi.CheckedReplica{}, RebuiltNodes: []string{}}
	c.startPass()
	return c
}

func (c *check) formatNode(digest *Digest) string {
	return c.service.findNodeName(c.comparison.Config.FindReplica(digest.ReplicaId).GetNodeId())
}

// findRequestedDigest returns that of the member on the node to keep, or nil.
func (c *check) findRequestedDigest() *Digest {
	for _, digest := range c.comparison.Digests {
		if c.formatNode(digest) == c.request.KeepNode {
			return digest
		}
	}
	return nil
}

func (c *check) describeReplicas() (replicas []adminapi.CheckedReplica) {
	for _, member := range c.comparison.Config.Members {
		replica := adminapi.CheckedReplica{Node: c.service.findNodeName(member.NodeId), IsVoter: member.IsVoter()}
		if digest := c.comparison.findDigest(member.ReplicaId); digest != nil {
			replica.Checksum, replica.SizeBytes, replica.IsDamaged = fmt.Sprintf("%016x", digest.ScannedSum), digest.ScannedBytes, c.comparison.isDamaged(digest)
		}
		replicas = append(replicas, replica)
	}
	return replicas
}

func (c *check) finishPass(comparison *Comparison) {
	if c.comparison = comparison; c.firstConfig == nil {
		c.firstConfig = comparison.Config
	}
	c.report.Index, c.report.Replicas = comparison.Index, c.describeReplicas()
	for _, digest := range comparison.listDigests(comparison.isDamaged) {
		c.damagedNodes = append(c.damagedNodes, comparison.Config.FindReplica(digest.ReplicaId).Node())
	}
	settings, hasRequested := comparison.Config.GetSettings(), c.findRequestedDigest() != nil
	switch {
	case len(comparison.Digests) == 0:
		c.finish(adminapi.CheckIncomplete, "no replica has finished its scan")
	case settings.GetConflictingArchive() != 0 && !hasRequested:
		c.service.recordDifference(c.request.Name)
		c.finish(adminapi.CheckDifferent, fmt.Sprintf("archive %016x of a replaced voter contradicts the voters, which may have copied damage. "+
			"sunkv backup --archive saves it, and only a current replica can be kept", settings.ConflictingArchive))
	case settings.GetKeptReplica() != 0 && len(comparison.listKeptDigests()) == 0 && !hasRequested:
		c.finish(adminapi.CheckIncomplete, "the replica that --keep has chosen is unreachable, lags or has moved: start its node, or choose another")
	case !areEqual(comparison.Digests) || comparison.isDamaged(comparison.Digests[0]):
		c.service.recordDifference(c.request.Name, "index", comparison.Index, "replicas", fmt.Sprintf("%+v", c.report.Replicas))
		c.quarantineAndRepair()
	default:
		c.finishEqualPass()
	}
}

// finishEqualPass establishes the record sum and ends the quarantine, as far as the members that answered allow that.
func (c *check) finishEqualPass() {
	s, comparison, kept := c.service, c.comparison, c.findRequestedDigest()
	update, result, reason := &SettingsUpdate{}, adminapi.CheckEqual, ""
	isConfirmed := c.addSumBase(update)
	missing := slices.DeleteFunc(comparison.listMissingMembers(), func(member *shard.Member) bool { return !member.IsVoter() && !s.divergent[c.request.Name] })
	if len(missing) == 0 {
		delete(s.divergent, c.request.Name)
		update.ReleasedReplicas, update.KeptReplica = listReplicaIDs(comparison.Digests), kept.GetReplicaId()
	} else if kept != nil && !comparison.isServing(kept) {
		c.followReference(update, kept)
	}
	// A silent quarantined learner delays no release of the others, but may still have its damage.
	missing = append(missing, slices.DeleteFunc(comparison.listMissingMembers(), func(member *shard.Member) bool { return !comparison.Config.IsQuarantined(member.ReplicaId) })...)
	switch {
	case len(missing) > 0:
		result, reason = adminapi.CheckIncomplete, fmt.Sprintf("the replica on %s is unreachable, lags or has moved", s.findNodeName(missing[0].NodeId))
	case len(c.report.RebuiltNodes) > 0:
		s.config.Logger.Warn("rebuilt replicas that differed", "shard", c.request.Name, "nodes", c.report.RebuiltNodes)
		result = adminapi.CheckRepaired
	case c.request.KeepNode != "" && kept == nil:
		result, reason = adminapi.CheckIncomplete, fmt.Sprintf("the replicas are equal, and the node to keep, %q, has none: see sunkv shard copies for its archives", c.request.KeepNode)
	case !isConfirmed:
		s.schedule.unverifiableShards[c.id] = true
		result, reason = adminapi.CheckUnverified, "the replicas agree, but may all be copies of one, because a silent voter was replaced without a comparison: --keep NODE confirms them"
	}
	c.updateSettings(comparison, update, func(bool) { c.finish(result, reason) })
}

func listReplicaIDs[T interface{ GetReplicaId() uint64 }](replicas []T) (ids []uint64) {
	for _, replica := range replicas {
		ids = append(ids, replica.GetReplicaId())
	}
	return ids
}

// followReference makes update let only the members with the records of reference serve.
func (c *check) followReference(update *SettingsUpdate, reference *Digest) {
	update.QuarantinedReplicas = listReplicaIDs(c.comparison.listDigests(reference.differsFrom))
	update.ReleasedReplicas = listReplicaIDs(c.comparison.listDigests(reference.equals))
	if reference == c.findRequestedDigest() {
		// A member that was not compared could later complete a majority against the kept one.
		update.QuarantinedReplicas, update.KeptReplica = listReplicaIDs(c.comparison.Config.Members), reference.ReplicaId
	}
}

// quarantineAndRepair follows a pass with a difference. A quarantine erases nothing, so a majority suffices for it.
func (c *check) quarantineAndRepair() {
	comparison, update := c.comparison, &SettingsUpdate{}
	reference, isProven, err := comparison.selectReference(c.formatNode)
	if kept := c.findRequestedDigest(); kept != nil {
		reference, err = kept, nil
	}
	switch {
	case errors.Is(err, errAllDamaged), errors.Is(err, errOnlyCopies):
		update.QuarantinedReplicas = listReplicaIDs(comparison.Digests)
	case err != nil:
		update.QuarantinedReplicas = listReplicaIDs(comparison.Config.Members)
	default:
		c.followReference(update, reference)
		if reference.HasDamagedRecord || reference.HasRecordSum && comparison.isDamaged(reference) {
			c.beginSumEpoch(comparison, update)
			return
		}
	}
	if c.request.KeepNode != "" && c.findRequestedDigest() == nil {
		err = fmt.Errorf("the node to keep, %q, has no replica that answered", c.request.KeepNode)
	}
	c.updateSettings(comparison, update, func(bool) {
		if err == nil {
			err = c.startRepair(reference, isProven)
		}
		if err != nil {
			c.finish(adminapi.CheckDifferent, err.Error())
		}
	})
}

// startRepair rebuilds one member that differs from reference, so that the others can commit. Only an operator's check
// rebuilds a voter that was merely outvoted. For a learner that suffices, because its promotion would otherwise wait.
func (c *check) startRepair(reference *Digest, isProven bool) error {
	comparison, isRequested := c.comparison, c.service.requested[c.request.Name] == c
	// A learner goes first, because a voter's rebuild may wait for its promotion.
	different := comparison.listDigests(reference.differsFrom)
	target := different[max(slices.IndexFunc(different, func(digest *Digest) bool { return !comparison.isVoter(digest) }), 0)]
	switch name := c.formatNode(target); {
	case !isRequested && !isProven && comparison.isVoter(target):
		return fmt.Errorf("%s differs from %s, and no record sum shows which is damaged: sunkv shard check rebuilds the former", name, c.formatNode(reference))
	case !isRequested && !c.firstConfig.IsQuarantined(target.ReplicaId):
		c.service.runAfter(confirmationDelay, func() { c.service.schedule.repairs.add(c.request.Name) })
		return fmt.Errorf("the replica on %s is quarantined, and is rebuilt if a second check confirms its damage", name)
	case !slices.Contains(c.report.RebuiltNodes, name):
		c.report.RebuiltNodes = append(c.report.RebuiltNodes, name)
	case isRequested && !slices.Contains(c.retriedNodes, name):
		// A leader change can cancel a rebuild, because the former leader grants no permit.
		c.retriedNodes = append(c.retriedNodes, name)
	default:
		return fmt.Errorf("the replica on %s still differs after an attempt to rebuild it, which needs %s", name, c.describeRebuildRequirement(target, isRequested))
	}
	request := &Rebuild{ShardId: uint64(c.id), ReplicaId: target.ReplicaId, IsRequested: isRequested}
	for _, source := range comparison.listDigests(reference.equals) {
		request.SourceNodes = append(request.SourceNodes, comparison.Config.FindReplica(source.ReplicaId).GetNodeId())
	}
	c.awaitRebuild(comparison.Config.FindReplica(target.ReplicaId).Node(), request)
	return nil
}

// describeRebuildRequirement returns what a failed rebuild of target may have lacked.
func (c *check) describeRebuildRequirement(target *Digest, isRequested bool) string {
	missing := c.comparison.listMissingMembers()
	if index := slices.IndexFunc(missing, (*shard.Member).IsVoter); index >= 0 && c.comparison.isVoter(target) {
		return fmt.Sprintf("both other voters: the one on %s is unreachable or lags", c.service.findNodeName(missing[index].NodeId))
	}
	if isRequested {
		return "free disk space of twice its size"
	}
	return "free disk space of twice its size, and sunkv shard check if that node already has an archive of the shard"
}

func (c *check) awaitRebuild(node topology.NodeID, request *Rebuild) {
	s := c.service
	s.rebuild.Call(node, peer.ClassReplication, peer.Marshal(request), callTimeout, func(reply []byte, _ error) {
		if request.IsPoll = true; decodeBool(reply) {
			s.runAfter(retryInterval, func() { c.awaitRebuild(node, request) })
		} else {
			s.runAfter(retryInterval, c.startPass)
		}
	})
}

func (c *check) finish(result adminapi.CheckResult, reason string) {
	if c.report.Result, c.report.Reason = result, reason; result == adminapi.CheckDifferent {
		c.service.config.Logger.Error("cannot repair replicas that differ", "shard", c.request.Name, "reason", reason)
	}
	c.done()
}
