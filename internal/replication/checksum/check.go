package checksum

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A check reads at most this much per second from each member. A range counts as at least minRangeCostBytes.
	backgroundBytesPerSecond = 8 << 20
	requestedBytesPerSecond  = 128 << 20
	minRangeCostBytes        = 1 << 20
	// A range is tried maxAttemptCount times, retryInterval apart.
	maxAttemptCount = 4
	retryInterval   = time.Second
	callTimeout     = digestTimeout + 2*time.Second
)

// check coordinates the passes over one shard. Each rebuild is followed by another pass.
type check struct {
	service        *Service
	request        adminapi.CheckRequest
	bytesPerSecond uint64
	done           func()
	report         adminapi.CheckReport
	id             shard.ID
	// tally is nil until the first range of the pass has arrived.
	tally *tally
	// retriedNodes names the nodes whose rebuild was requested a second time.
	retriedNodes []string
}

func (s *Service) startCheck(request adminapi.CheckRequest, bytesPerSecond uint64, done func()) *check {
	c := &check{service: s, request: request, bytesPerSecond: bytesPerSecond, done: done}
	c.report = adminapi.CheckReport{Name: request.Name, Result: adminapi.CheckRunning, Replicas: []adminapi.CheckedReplica{}, RebuiltNodes: []string{}}
	c.startPass()
	return c
}

func (s *Service) runAfter(delay time.Duration, callback func()) {
	s.config.Loop.NewTimer(callback).Reset(delay)
}

func (c *check) startPass() {
	c.tally, c.report.CheckedBytes = nil, 0
	c.compareRange(&Range{}, 1)
}

func (c *check) compareRange(request *Range, attempt int) {
	s := c.service
	s.config.Resolve(c.request.Name, attempt > 1, func(id shard.ID, leader topology.NodeID, err error) {
		if errors.Is(err, ErrNoShard) || err == nil && c.id != 0 && id != c.id {
			delete(s.divergent, c.request.Name)
			c.finish(adminapi.CheckIncomplete, "the shard was dropped")
			return
		}
		if err != nil {
			c.receiveRange(request, attempt, &Comparison{})
			return
		}
		request.ShardId = uint64(id)
		s.compare.Call(leader, peer.ClassReplication, peer.Marshal(request), callTimeout, func(reply []byte, _ error) {
			comparison := &Comparison{}
			if comparison.UnmarshalVT(reply) != nil {
				comparison.Digests = nil
			}
			c.receiveRange(request, attempt, comparison)
		})
	})
}

func (c *check) receiveRange(request *Range, attempt int, comparison *Comparison) {
	s := c.service
	valid := slices.DeleteFunc(slices.Clone(comparison.Digests), func(digest *Digest) bool { return !digest.IsValid })
	if c.tally == nil && len(valid) > 0 {
		c.id, c.tally = shard.ID(request.ShardId), newTally(comparison, s.findNodeName)
	}
	if len(valid) > 0 && comparison.QuarantineVersion != c.tally.quarantineVersion {
		// Another check may have rebuilt members since the earlier ranges.
		c.startPass()
		return
	}
	if attempt < maxAttemptCount && (len(valid) == 0 || c.tally.lacksDigest(comparison)) {
		s.runAfter(retryInterval, func() { c.compareRange(request, attempt+1) })
		return
	}
	if len(valid) == 0 {
		c.finish(adminapi.CheckIncomplete, "no leader of the shard answers")
		return
	}
	shortest := slices.MinFunc(valid, compareEnds)
	delay := time.Duration(max(shortest.SizeBytes, minRangeCostBytes) * uint64(time.Second) / c.bytesPerSecond)
	if slices.ContainsFunc(valid, func(digest *Digest) bool { return compareEnds(digest, shortest) != 0 }) {
		// Members with different records reach maxRangeBytes at different keys.
		s.runAfter(delay, func() { c.compareRange(&Range{StartKey: request.StartKey, EndKey: shortest.NextKey}, 1) })
		return
	}
	c.tally.addRange(comparison)
	c.report.CheckedBytes, c.report.SizeBytes = c.report.CheckedBytes+shortest.SizeBytes, shortest.UserBytes
	s.stats.CheckedBytes += shortest.SizeBytes
	if len(shortest.NextKey) == 0 {
		s.runAfter(delay, c.finishPass)
	} else {
		s.runAfter(delay, func() { c.compareRange(&Range{StartKey: shortest.NextKey}, 1) })
	}
}

// compareEnds orders digests by the end of their range. An empty NextKey is the highest.
func compareEnds(a, b *Digest) int {
	if len(a.NextKey) == 0 || len(b.NextKey) == 0 {
		return len(b.NextKey) - len(a.NextKey)
	}
	return bytes.Compare(a.NextKey, b.NextKey)
}

func (c *check) finishPass() {
	s, t := c.service, c.tally
	c.report.Index, c.report.Replicas = t.lastIndex, nil
	for _, member := range t.members {
		replica := adminapi.CheckedReplica{Node: member.name, IsVoter: member.isVoter}
		if member.isComplete {
			replica.Checksum, replica.SizeBytes = fmt.Sprintf("%016x", member.checksum), member.sizeBytes
		}
		c.report.Replicas = append(c.report.Replicas, replica)
	}
	missing := t.listMembers(func(member *memberSum) bool {
		return !member.isComplete && (member.isVoter || s.divergent[c.request.Name])
	})
	complete := t.listMembers(func(member *memberSum) bool { return member.isComplete })
	if !t.hasDifference() {
		c.verifyEqualMembers()
	}
	switch {
	case t.conflictingArchiveID != 0 && c.findRequestedMember() == nil:
		c.recordDifference()
		c.finish(adminapi.CheckDifferent, fmt.Sprintf("archive %016x of a replaced voter contradicts the voters, which may have copied damage. "+
			"sunkv backup --archive saves it, and only a current replica can be kept", t.conflictingArchiveID))
	case t.keptReplicaID != 0 && len(t.listKeptMembers()) == 0 && c.findRequestedMember() == nil:
		c.finish(adminapi.CheckIncomplete, "the replica that --keep has chosen is unreachable, lags or has moved: start its node, or choose another")
	case t.hasDifference():
		c.recordDifference()
		c.quarantineAndRepair()
	case len(missing) > 0:
		reportMissing := func() {
			c.finish(adminapi.CheckIncomplete, fmt.Sprintf("the replica on %s is unreachable, lags or has moved", missing[0].name))
		}
		if kept := c.findRequestedMember(); kept != nil && kept.isQuarantined {
			c.updateQuarantine(t.members, complete, reportMissing)
		} else {
			reportMissing()
		}
	case len(c.report.RebuiltNodes) > 0:
		s.config.Logger.Warn("rebuilt replicas that differed", "shard", c.request.Name, "nodes", c.report.RebuiltNodes)
		delete(s.divergent, c.request.Name)
		c.updateQuarantine(nil, complete, func() { c.finish(adminapi.CheckRepaired, "") })
	default:
		delete(s.divergent, c.request.Name)
		result, reason := adminapi.CheckEqual, ""
		if c.request.KeepNode != "" && c.findRequestedMember() == nil {
			result, reason = adminapi.CheckIncomplete, fmt.Sprintf("the replicas are equal, and the node to keep, %q, has none: see sunkv shard copies for its archives", c.request.KeepNode)
		} else if c.lacksIndependentVoters() {
			s.unverifiableShards[c.id] = true
			result, reason = adminapi.CheckUnverified, "the replicas agree, but may all be copies of one, because a silent voter was replaced without a comparison: --keep NODE confirms them"
		}
		c.updateQuarantine(nil, complete, func() { c.finish(result, reason) })
	}
}

func (c *check) recordDifference() {
	if s := c.service; !s.divergent[c.request.Name] {
		s.divergent[c.request.Name] = true
		s.stats.DifferenceCount++
		s.config.Logger.Error("replicas of a shard differ", "shard", c.request.Name, "index", c.tally.lastIndex, "replicas", fmt.Sprintf("%+v", c.report.Replicas))
	}
}

// findRequestedMember returns the complete member on the node to keep, or nil.
func (c *check) findRequestedMember() *memberSum {
	for _, member := range c.tally.members {
		if member.isComplete && member.name == c.request.KeepNode {
			return member
		}
	}
	return nil
}

func (c *check) selectReference(followsMajority bool) (*memberSum, error) {
	if c.request.KeepNode == "" {
		return c.tally.selectReference(followsMajority)
	}
	if kept := c.findRequestedMember(); kept != nil {
		return kept, nil
	}
	return nil, fmt.Errorf("the node to keep, %q, has no replica that answered", c.request.KeepNode)
}

// quarantineAndRepair lets only the members with the reference's records serve. That erases nothing, so a majority
// without contrary evidence suffices. Without a reference, no member serves.
func (c *check) quarantineAndRepair() {
	reference, err := c.selectReference(true)
	if err != nil {
		// An invalid KeepNode must not stop a shard whose majority can serve.
		reference, err = c.tally.selectReference(true)
	}
	if err != nil {
		c.updateQuarantine(c.tally.members, nil, c.startRepair)
		return
	}
	quarantined := c.tally.listDifferent(reference)
	if reference.name == c.request.KeepNode {
		// A member that was not compared could later complete a majority against the kept one.
		quarantined = append(quarantined, c.tally.listMembers(func(member *memberSum) bool { return !member.isComplete })...)
	}
	c.updateQuarantine(quarantined, c.tally.listEqual(reference), c.startRepair)
}

// selectRepair returns the next member to rebuild, and one with the records that it gets. For a learner, a majority
// without contrary evidence suffices, because its promotion would otherwise wait for an operator.
func (c *check) selectRepair(isRequested bool) (target, reference *memberSum, err error) {
	if reference, err = c.selectReference(isRequested); err == nil {
		// A learner goes first, because a voter's rebuild may wait for its promotion.
		different := c.tally.listDifferent(reference)
		return different[max(slices.IndexFunc(different, func(member *memberSum) bool { return !member.isVoter }), 0)], reference, nil
	}
	if majority, majorityErr := c.selectReference(true); majorityErr == nil {
		for _, member := range c.tally.listDifferent(majority) {
			if !member.isVoter {
				return member, majority, nil
			}
		}
	}
	return nil, nil, err
}

// startRepair rebuilds one member at a time, so that the others can commit.
func (c *check) startRepair() {
	isRequested := c.service.requested[c.request.Name] == c
	target, reference, err := c.selectRepair(isRequested)
	if err != nil {
		c.finish(adminapi.CheckDifferent, err.Error())
		return
	}
	switch {
	case !slices.Contains(c.report.RebuiltNodes, target.name):
		c.report.RebuiltNodes = append(c.report.RebuiltNodes, target.name)
	case isRequested && !slices.Contains(c.retriedNodes, target.name):
		// A leader change can cancel a rebuild, because the former leader grants no permit.
		c.retriedNodes = append(c.retriedNodes, target.name)
	default:
		c.finish(adminapi.CheckDifferent, fmt.Sprintf("the replica on %s still differs after an attempt to rebuild it, which needs %s", target.name, c.describeRebuildRequirement(target, isRequested)))
		return
	}
	request := &Rebuild{ShardId: uint64(c.id), ReplicaId: target.replicaID, IsRequested: isRequested}
	for _, source := range c.tally.listEqual(reference) {
		request.SourceNodes = append(request.SourceNodes, source.node)
	}
	c.awaitRebuild(topology.NodeID(target.node), request)
}

// describeRebuildRequirement returns what a failed rebuild of target may have lacked.
func (c *check) describeRebuildRequirement(target *memberSum, isRequested bool) string {
	if absent := c.tally.listMembers(func(member *memberSum) bool { return member.isVoter && !member.isComplete }); target.isVoter && len(absent) > 0 {
		return fmt.Sprintf("both other voters: the one on %s is unreachable or lags", absent[0].name)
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
