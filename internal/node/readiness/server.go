package readiness

import (
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// maxPendingCount bounds Scan.PendingIds.
	maxPendingCount = 32
	// maxSurveyWaiterCount bounds the requests that wait for a survey. Each node sends at most two at a time.
	maxSurveyWaiterCount = 4096
)

func (g *Gate) serveScan(message peer.Message, reply func([]byte)) {
	scan := &Scan{}
	if scan.UnmarshalVT(message.Payload) != nil || len(scan.PendingIds) > maxPendingCount || len(g.surveyor.waiters) >= maxSurveyWaiterCount {
		return
	}
	sendReply := func(cause string) {
		scan.Cause = cause
		reply(peer.Marshal(scan))
	}
	switch self, orphanCount := g.config.Topology.Self(), g.config.Host.OrphanCount(); {
	case g.config.FindUnreadyCause() != "" || g.config.ReadVersion() < scan.Version:
		sendReply(fmt.Sprintf("node %s is starting, or lacks the latest list of members", self.Name))
	case orphanCount > 0 && (scan.StoppingNode == 0 || scan.StoppingNode == uint64(self.ID)):
		sendReply(fmt.Sprintf("node %s holds %d orphaned replicas, whose data no quorum is known to have", self.Name, orphanCount))
	case scan.Phase == Scan_PHASE_CREATIONS:
		sendReply(g.describePendingCreation(scan))
	case scan.Phase == Scan_PHASE_APPLY:
		g.surveyor.requestSurvey(func(result *survey) { sendReply(g.describeApplyBacklog(scan, result)) })
	default:
		g.serveReplicaScan(message.From, scan, sendReply)
	}
}

// serveReplicaScan checks each shard until it is replicated once. With many shards, some are always changing their leader.
func (g *Gate) serveReplicaScan(asker topology.NodeID, scan *Scan, sendReply func(cause string)) {
	if cause := g.recheckPendingShards(scan); cause != "" {
		g.addAuditedShards(scan)
		sendReply(cause)
		return
	}
	g.surveyor.requestSurvey(func(result *survey) {
		g.addAuditedShards(scan)
		if cause := g.advanceScan(scan, result); cause != "" || scan.StoppingNode != 0 {
			sendReply(cause)
		} else {
			g.checkRecoveries(asker, result, sendReply)
		}
	})
}

func (g *Gate) addAuditedShards(scan *Scan) {
	if scan.NeedsAudit {
		scan.AuditedShards = g.config.Catalog.ListAuditedShards(scan.SilentNodes)
	}
}

// recheckPendingShards deletes the replicated shards from scan.PendingIds, and returns "" if none is left.
func (g *Gate) recheckPendingShards(scan *Scan) (firstCause string) {
	scan.PendingIds = slices.DeleteFunc(scan.PendingIds, func(id uint64) bool {
		status, _ := g.config.Host.Status(shard.ID(id))
		state, isVoter := g.surveyor.readVoterState(status)
		if !isVoter {
			return true
		}
		cause := g.describeMissingVoter(scan, &state)
		firstCause = cmp.Or(firstCause, cause)
		return cause == ""
	})
	return firstCause
}

// advanceScan fills the empty scan.PendingIds from scan.NextId on, and returns "" if it stays empty.
func (g *Gate) advanceScan(scan *Scan, result *survey) (firstCause string) {
	if scan.HasVisitedAll {
		return ""
	}
	var ids []shard.ID
	for _, class := range result.classes {
		if cause := g.describeMissingVoter(scan, &class.sample); cause != "" {
			if ids = append(ids, class.listIDs(shard.ID(scan.NextId), maxPendingCount+1)...); len(ids) > 0 {
				firstCause = cmp.Or(firstCause, cause)
			}
		}
	}
	slices.Sort(ids)
	if scan.HasVisitedAll = len(ids) <= maxPendingCount; !scan.HasVisitedAll {
		scan.NextId, ids = uint64(ids[maxPendingCount]), ids[:maxPendingCount]
	}
	for _, id := range ids {
		scan.PendingIds = append(scan.PendingIds, uint64(id))
	}
	return firstCause
}

// describeMissingVoter returns "" unless state shows that its shard might not survive another failure.
func (g *Gate) describeMissingVoter(scan *Scan, state *voterState) string {
	if !scan.concernsShard(state.config) {
		return ""
	}
	if !state.hasLeader {
		return fmt.Sprintf("shard %q has no leader", state.config.Name)
	}
	for _, voter := range state.config.ListVoterNodes(topology.NodeID(scan.StoppingNode)) {
		node, _ := g.config.Topology.Node(voter)
		if g.isAbsent(scan, voter) || slices.Contains(state.laggingVoters, voter) {
			return fmt.Sprintf("shard %q has yet to rebuild or catch up its voter on node %s", state.config.Name, node.Name)
		}
		if slices.Contains(state.quarantinedVoters, voter) {
			return fmt.Sprintf("shard %q has a quarantined voter on node %s: run sunkv shard check", state.config.Name, node.Name)
		}
	}
	return ""
}

// describeApplyBacklog returns "" unless a voter of this node has acknowledged much more than it has applied.
func (g *Gate) describeApplyBacklog(scan *Scan, result *survey) string {
	self := g.config.Topology.Self()
	if scan.StoppingNode == uint64(self.ID) {
		return ""
	}
	for _, class := range result.classes {
		if class.backlogConfig != nil && scan.concernsShard(class.backlogConfig) {
			return fmt.Sprintf("shard %q has yet to apply the catch-up of its voter on node %s", class.backlogConfig.Name, self.Name)
		}
	}
	return ""
}

func (g *Gate) isAbsent(scan *Scan, voter topology.NodeID) bool {
	return g.isSilent(voter) || slices.Contains(scan.SilentNodes, uint64(voter)) || scan.StoppingNode != 0 && g.config.IsShuttingDown(voter)
}
