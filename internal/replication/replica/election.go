package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// leaderlessTimeout is how long a replica keeps its grants without a leader (rule 20).
	leaderlessTimeout = 750 * time.Millisecond
	// A pre-vote is repeated after minCampaignInterval to maxCampaignInterval, and a real election after
	// minElectionTimeout to maxElectionTimeout (rule 21).
	minCampaignInterval = 100 * time.Millisecond
	maxCampaignInterval = 250 * time.Millisecond
	minElectionTimeout  = 750 * time.Millisecond
	maxElectionTimeout  = time.Second
	// The timeout grows by the time that a vote needs beyond usualVoteDuration, up to maxTimeoutExtension.
	usualVoteDuration   = 500 * time.Millisecond
	maxTimeoutExtension = 2 * time.Second
	// tieBreakDuration and campaignBackoff are the periods of rule 22.
	tieBreakDuration = 4 * time.Second
	campaignBackoff  = 500 * time.Millisecond
	// rankDelay lets the voter that would win a tie campaign alone first.
	rankDelay = 200 * time.Millisecond
	// Queued campaigns that requests have made urgent start together, at multiples of urgentBatchInterval.
	urgentBatchInterval = 25 * time.Millisecond
	// firstElectionDelay is how long the other voters of a new shard leave the election to its first one.
	firstElectionDelay = 1500 * time.Millisecond
	// reelectionDelay is how long the voters of a shard without a waiting request leave the election to its former leader.
	reelectionDelay = 1500 * time.Millisecond
)

// campaignPermit is the host's consent to the next campaign of a shard without a waiting request.
type campaignPermit uint8

const (
	permitNone campaignPermit = iota
	permitRequested
	permitGranted
	// permitReturned means that congestion kept the replica from using its permit. It asks again when that has ended.
	permitReturned
)

// election decides when a replica without a leader campaigns, and to which candidate it yields.
type election struct {
	*core
	// leaderlessSince is when the replica lost its leader, or 0 while it has one.
	leaderlessSince mono.Time
	// electableSince is the same, but counts only while a quorum is responsive.
	electableSince mono.Time
	termSince      mono.Time
	campaignAt     mono.Time
	// firstPermitAt is when the replica could first campaign. Permits are paced, so that can be long after leaderlessSince.
	firstPermitAt mono.Time
	lastCampaign  mono.Time
	lastInquiry   mono.Time
	deferUntil    mono.Time
	// successorUntil is how long the candidate of a handoff is reported as the leader.
	successorUntil mono.Time
	// localRequestAt is the time of the last RecordLocalRequest, or 0.
	localRequestAt mono.Time
	// transferRequest is set while a vote grant delays the answer to it.
	transferRequest *transferRequest
	permit          campaignPermit
	// isFirst marks the voter that starts a new shard's first election.
	isFirst bool
	// yieldsToFirst marks the other voters of a new shard, while they leave the election to that one.
	yieldsToFirst bool
	// hasLongerLog reports that a candidate has lacked entries of this replica, and wasRefused that a voter has refused its pre-vote.
	hasLongerLog, wasRefused bool
	// sentPreference is Message.Preference of the last campaign.
	sentPreference uint8
	// isFailover is shard.Status.IsFailover.
	isFailover bool
	// predecessor is the last leader that the replica lost, and handoffTerm the term that a handoff made it campaign in.
	predecessor, handoffTerm uint64
	// formerLeader is the leader of the current term if its node lease has ended, or 0. After a restart, it is the stored vote.
	formerLeader uint64
	// wonAfter is set while the replica leads: the time from electableSince to its victory.
	wonAfter time.Duration
}

// isInTieBreak reports whether rule 22 applies. The wait for the first permit does not count against its period.
func (e *election) isInTieBreak(now mono.Time) bool {
	return e.firstPermitAt == 0 && e.permit == permitRequested || now.Sub(max(e.leaderlessSince, e.termSince, e.firstPermitAt)) < tieBreakDuration
}

func (e *election) prepareFirst() {
	e.lastActive = e.env.Now
	e.isFirst = e.state.Config.Members[0].ReplicaId == e.id
	if !e.isFirst {
		e.campaignAt, e.yieldsToFirst = max(e.env.Now, e.env.VotingStart).Add(firstElectionDelay), true
	}
	for _, peer := range e.peers {
		e.send(peer.Peer, &Message{Kind: Kind_KIND_CREATE, Config: e.state.Config})
	}
}

// recordState resets the timeouts of the election for a new term, role or leader.
func (e *election) recordState(oldTerm, oldLeader uint64) {
	now := e.env.Now
	if e.leader != raft.None {
		// Only the winner can tell. Another voter may just have been unable to hear a working leader.
		if e.leader == e.id {
			e.recordElected()
		} else {
			*e = election{core: e.core}
		}
		return
	}
	if oldLeader != raft.None {
		e.leaderlessSince, e.predecessor = now, oldLeader
		// A leader whose node lease is in force has given up on purpose.
		if former := e.findPeer(oldLeader); former != nil && e.env.Liveness.FindIssuedNodeLease(former.Node) == nil {
			e.formerLeader = oldLeader
		}
		e.campaignAt = now.Add(e.computeRankDelay(oldLeader))
	}
	// Nobody campaigns in the first term of a term epoch, so it has no election to wait for.
	if e.term != oldTerm && e.term%(1<<shard.TermEpochShift) != 0 {
		e.termSince, e.campaignAt = now, now.Add(e.drawDuration(minElectionTimeout, maxElectionTimeout)+e.computeTimeoutExtension())
		e.isFirst, e.yieldsToFirst, e.successorUntil, e.formerLeader = false, false, 0, 0
	}
}

// computeTimeoutExtension allows for the vote of the fastest responsive voter. It needs a round trip and three syncs, each
// of which can wait for another.
func (e *election) computeTimeoutExtension() time.Duration {
	monitor := e.env.Liveness
	var shortest time.Duration
	for _, peer := range e.peers {
		if e.state.Config.FindReplica(peer.Replica).IsVoter() && monitor.IsResponsive(peer.Node) {
			duration := monitor.RoundTrip(peer.Node) + 6*max(monitor.FindSyncLatency(e.env.Node, e.env.Now), monitor.FindSyncLatency(peer.Node, e.env.Now))
			shortest = min(cmp.Or(shortest, duration), duration)
		}
	}
	return min(max(shortest-usualVoteDuration, 0), maxTimeoutExtension)
}

func (e *election) recordElected() {
	won := election{core: e.core, predecessor: e.predecessor, isFailover: e.term != e.handoffTerm && e.commit > initialIndex}
	if e.electableSince != 0 {
		won.wonAfter = e.env.Now.Sub(e.electableSince)
		e.env.MaxLeaderless = max(e.env.MaxLeaderless, won.wonAfter)
	}
	if *e = won; e.isFailover {
		e.env.FailoverCount++
		e.env.LastFailoverAt = e.env.Now
	}
}

func (e *election) findPredecessorNode() topology.NodeID {
	if peer := e.findPeer(e.predecessor); peer != nil {
		return peer.Node
	}
	if e.predecessor == e.id {
		return e.env.Node
	}
	return 0
}

func (e *election) computeRankDelay(oldLeader uint64) time.Duration {
	if e.findPreferredVoter(oldLeader) != nil && !e.hasLocalRequest() {
		return rankDelay
	}
	return 0
}

// cancelRankDelay lets the first campaign start now.
func (e *election) cancelRankDelay() {
	if e.lastCampaign == 0 && e.termSince == 0 {
		e.campaignAt = min(e.campaignAt, e.env.Now)
	}
}

// isLeaving reports whether the last logged configuration demotes replica. As the leader, it would cause a second election.
func (e *election) isLeaving(replica uint64) bool {
	config := e.state.Config
	for _, entry := range e.unapplied {
		config = cmp.Or(entry.members, config)
	}
	member := config.FindReplica(replica)
	return !member.IsVoter() || member.Role == shard.Role_ROLE_OUTGOING
}

// canCampaign reports whether node responds and syncs in time, rule 17 lets its vote requests pass, and its replica is not quarantined.
func (e *election) canCampaign(node topology.NodeID) bool {
	return e.env.Liveness.IsResponsive(node) && !e.env.Liveness.IsImpaired(node) && e.env.Liveness.FindIssuedNodeLease(node) != nil &&
		!e.state.Config.IsNodeQuarantined(node) && !e.env.Liveness.HasSlowerSyncs(node, e.env.Node, e.env.Now)
}

func (e *election) isCampaignDue(hasWaitingRequest bool) bool {
	if first := e.state.Config.Members[0]; e.yieldsToFirst && e.isUnableToLead(first.Node()) {
		e.campaignAt, e.yieldsToFirst = min(e.campaignAt, e.env.Now.Add(e.computeRankDelay(first.ReplicaId))), false
	}
	if e.yieldsToOtherVoters() || e.awaitsSharedWaiver() {
		e.permit = permitNone
		return false
	}
	if e.io.pendingWriteCount > 0 || !e.pollDeadline(max(e.campaignAt, e.deferUntil, e.env.VotingStart)) {
		return false
	}
	// One voter whose queues are clear is reason enough: the other may be unable to receive.
	switch {
	case e.yieldsToFormerLeader(hasWaitingRequest):
		e.permit = permitNone
		return false
	case hasWaitingRequest && e.permit == permitRequested:
		// Other shards are queued too. Alone, an election takes several times the bytes that it does in a batch.
		e.permit, e.campaignAt = permitGranted, e.env.Now.Add(urgentBatchInterval-time.Duration(e.env.Now)%urgentBatchInterval)
		return e.pollDeadline(e.campaignAt)
	case hasWaitingRequest:
	case e.hasLongerLog && e.findFirstChoice() != nil:
		// That voter has used a permit for this shard, and cannot win.
	case !e.hasResponsiveVoter(func(node topology.NodeID) bool { return !e.deferIfCongested(node) }):
		e.permit = permitReturned
		return false
	case e.permit != permitGranted:
		e.permit = permitRequested
		return false
	}
	return e.hasResponsiveVoter(func(node topology.NodeID) bool { return e.isRetryDue(node, e.lastCampaign, 0) })
}

// awaitsSharedWaiver reports whether the host would drop the requests of a new shard's first election, because no voter
// has stored an accepted loss yet. That election has no pre-vote, and so would be repeated only after its timeout.
func (e *election) awaitsSharedWaiver() bool {
	if !e.isFirst || shard.ComputeTermEpoch(e.term) == 0 || e.hasResponsiveVoter(e.env.Links.MaySend) {
		return false
	}
	e.scheduleWakeup(e.env.Now.Add(deliveryPollInterval))
	return true
}

// yieldsToOtherVoters reports whether this replica would be a poor leader, and another may still win.
func (e *election) yieldsToOtherVoters() bool {
	since := max(e.leaderlessSince, e.electableSince)
	if acceptAll := func(*peerState) bool { return true }; e.hasFasterQuorum(acceptAll) || e.hasQuorumWithFasterDisks(acceptAll) {
		return !e.pollDeadline(max(since, e.termSince).Add(tieBreakDuration))
	}
	return (!e.CanLead() || e.lacksPreciseTime() || e.hasWorkBacklog()) && !e.hasLongerLog && !e.pollDeadline(since.Add(interimCampaignDelay))
}

// yieldsToFormerLeader reports whether the former leader has returned, and may still lead or campaign. After an
// outage of all voters, that saves competing campaigns, and a handoff back to it in most shards.
func (e *election) yieldsToFormerLeader(hasWaitingRequest bool) bool {
	former := e.findPeer(e.formerLeader)
	if former == nil || !e.state.Config.FindReplica(former.Replica).IsVoter() {
		return false
	}
	if e.canCampaign(former.Node) && !hasWaitingRequest {
		return !e.pollDeadline(max(e.leaderlessSince, e.electableSince).Add(reelectionDelay))
	}
	// If the quorum has only just returned, the connection to the former leader may be the next.
	return e.electableSince > e.leaderlessSince && !e.pollDeadline(e.electableSince.Add(liveness.SilenceTimeout))
}

// isUnableToLead reports whether node is silent or impaired, has a slow disk, or has had time to renew its node lease and has not (rule 16).
func (e *election) isUnableToLead(node topology.NodeID) bool {
	monitor := e.env.Liveness
	issuedLease := monitor.FindIssuedNodeLease(node)
	isRenewed := issuedLease != nil && issuedLease.IsRenewed(e.env.Now)
	since := min(e.leaderlessSince, e.skipPause(monitor.ResponsiveSince(node, e.env.Now)))
	return monitor.SilentFor(node) > 0 || monitor.IsImpaired(node) || monitor.HasSlowerSyncs(node, e.env.Node, e.env.Now) ||
		!isRenewed && e.pollDeadline(since.Add(liveness.SilenceTimeout))
}

// grantPermit reports whether the replica still needs the permit that it has requested.
func (e *election) grantPermit() bool {
	e.firstPermitAt = cmp.Or(e.firstPermitAt, e.env.Now)
	if e.permit != permitRequested || e.env.Now < max(e.campaignAt, e.deferUntil) {
		e.permit = permitNone
		return false
	}
	e.permit = permitGranted
	return true
}

// recordCampaign uses up the permit, and sets the time of the next attempt (rule 21).
func (e *election) recordCampaign(hasWaitingRequest bool) {
	now := e.env.Now
	e.firstPermitAt, e.lastCampaign, e.permit = cmp.Or(e.firstPermitAt, now), now, permitNone
	e.sentPreference = e.computePreference()
	e.campaignAt = now.Add(e.drawDuration(minCampaignInterval, maxCampaignInterval))
	if !hasWaitingRequest {
		// After a long time without success, attempts slow down to about one a second.
		e.campaignAt = e.campaignAt.Add(min(max(now.Sub(max(e.electableSince, e.firstPermitAt))-tieBreakDuration, 0)/4, time.Second))
	}
}

// breakTie implements rule 22 for a vote request. It reports whether this replica wins, and so ignores the request.
func (e *election) breakTie(request *Message) (isWinner bool) {
	if e.leader != raft.None || !e.isInTieBreak(e.env.Now) || request.Term <= e.term {
		return false
	}
	isEqual := request.LogTerm == e.lastTerm && request.Index == e.lastIndex
	if isEqual && e.role == raft.StatePreCandidate && request.Kind == Kind_KIND_PRE_VOTE && e.outranks(request) {
		return true
	}
	if request.LogTerm > e.lastTerm || request.LogTerm == e.lastTerm && request.Index >= e.lastIndex {
		e.deferUntil = e.env.Now.Add(campaignBackoff)
	} else {
		// The voter for which this one may be waiting lacks entries.
		e.hasLongerLog = true
		e.cancelRankDelay()
	}
	return false
}
