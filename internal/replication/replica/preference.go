package replica

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file decides which voter should succeed a failed leader (rule 22). The clients of a failed region go to the nearest
// one, unless a request shows otherwise. See journal/failover-destination.md.

// The bits of Message.Preference.
const (
	preferenceNearest uint8 = 1 << iota
	preferenceLocalRequest
)

// minDistanceMargin exceeds the noise by which two nodes' views of a round trip differ.
const minDistanceMargin = 5 * time.Millisecond

// CampaignRequest describes a replica that waits for PermitCampaign.
type CampaignRequest struct {
	// Voter is the node of a responsive voter. With IsSecondChoice, that one should lead instead of this replica.
	Voter          topology.NodeID
	IsSecondChoice bool
	LastActive     mono.Time
	LastIndex      uint64
}

// BuildCampaignRequest may be called while NeedsCampaignPermit is true.
func (r *Replica) BuildCampaignRequest() CampaignRequest {
	request := CampaignRequest{LastActive: r.lastActive, LastIndex: r.lastIndex}
	if preferred := r.election.findFirstChoice(); preferred != nil {
		request.Voter, request.IsSecondChoice = preferred.Node(), true
		return request
	}
	r.hasResponsiveVoter(func(node topology.NodeID) bool {
		request.Voter = node
		return true
	})
	return request
}

// IsUnchallenged reports that no viable candidate has asked for this replica's vote since it lost its leader.
func (r *Replica) IsUnchallenged() bool {
	return r.election.deferUntil == 0 && !r.election.hasLongerLog
}

// RecordLocalRequest tells the replica that its own node searches for the leader. That begins before a failed leader's node lease ends.
func (r *Replica) RecordLocalRequest() {
	e := &r.election
	if e.localRequestAt = r.env.Now; e.hasLocalRequest() {
		e.cancelRankDelay()
	}
}

// hasLocalRequest reports that the leader has failed, and that a client of this node needs this replica to succeed it. A
// reader serves its clients without leading.
func (e *election) hasLocalRequest() bool {
	return e.localRequestAt != 0 && e.env.Now.Sub(e.localRequestAt) < demandDuration && e.findFailedLeader() != nil &&
		!e.state.Config.IsReader(e.env.Node) && !e.isLeaving(e.id)
}

// hasWaitingRequest reports whether the shard may campaign without a permit.
func (r *Replica) hasWaitingRequest() bool {
	return r.requests.hasRecentRefusal() || r.election.hasLocalRequest()
}

// findFailedLeader returns the leader that this replica has lost by the end of its node lease, unless that has returned.
func (e *election) findFailedLeader() *shard.Member {
	if e.formerLeader != e.predecessor || !e.env.Versions.IsActive(7) {
		return nil
	}
	if failed := e.state.Config.FindReplica(e.formerLeader); failed != nil && !e.canCampaign(failed.Node()) {
		return failed
	}
	return nil
}

// findPreferredVoter returns a voter other than oldLeader that can campaign, and should do so before this one, or nil.
func (e *election) findPreferredVoter(oldLeader uint64) *shard.Member {
	failed := e.findFailedLeader()
	for _, member := range e.state.Config.GetMembers() {
		id := member.ReplicaId
		if id != e.id && id != oldLeader && member.IsVoter() && (e.isLeaving(e.id) || e.isPreferred(member, failed)) && !e.isLeaving(id) && e.canCampaign(member.Node()) {
			return member
		}
	}
	return nil
}

// isPreferred reports whether other is nearer than this replica to failed, which may be nil. At equal distances, the lower id is.
func (e *election) isPreferred(other, failed *shard.Member) bool {
	if self := e.state.Config.FindReplica(e.id); failed != nil && self != nil {
		own, others := e.env.FindRoundTrip(failed.Region, self.Region), e.env.FindRoundTrip(failed.Region, other.Region)
		if min(own, others) > 0 && (own-others).Abs() >= minDistanceMargin {
			return others < own
		}
	}
	return other.ReplicaId < e.id
}

// findFirstChoice returns the voter to which this replica leaves the first campaign after its leader's failure, or nil.
func (e *election) findFirstChoice() *shard.Member {
	if e.lastCampaign != 0 || e.findFailedLeader() == nil {
		return nil
	}
	return e.findPreferredVoter(e.formerLeader)
}

// computePreference returns Message.Preference for a campaign that starts now.
func (e *election) computePreference() (preference uint8) {
	if e.findFailedLeader() == nil {
		return 0
	}
	if e.findPreferredVoter(e.formerLeader) == nil {
		preference |= preferenceNearest
	}
	if e.hasLocalRequest() {
		preference |= preferenceLocalRequest
	}
	return preference
}

// outranks reports whether this replica's pre-vote wins against one with an equal log. Both compare the values that were sent.
func (e *election) outranks(preVote *Message) bool {
	own := uint32(e.sentPreference)
	return own > preVote.Preference || own == preVote.Preference && e.id < preVote.From
}
