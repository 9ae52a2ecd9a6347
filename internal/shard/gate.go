package shard

import "sunkv/internal/topology"

// GateAction is a step of a Host that a hold can block.
type GateAction uint8

const (
	// ActionStart puts a held replica into service. Every replica that was loaded from disk is held.
	ActionStart GateAction = 1 << iota
	// ActionCreate creates a replica.
	ActionCreate
	// ActionVote handles a vote request, or lets a replica that was just created campaign.
	ActionVote
	// ActionReceive handles a message that names voters, which the local replica may not know.
	ActionReceive
)

// HoldReason is why a node may have missed something that its replicas depend on.
type HoldReason uint8

// A Gate tests the holds in this order, and stops at the first that applies.
const (
	// HoldForkCheck applies to a moved replica after a missed waiver, until a second group of its shard is excluded.
	HoldForkCheck HoldReason = iota
	// HoldMissedFence applies if the shard may have been recovered or dropped without this node.
	HoldMissedFence
	// HoldDropCheck applies if an accepted loss may include the shard's drop, until the catalog was asked.
	HoldDropCheck
	// HoldUnreconciledRecord applies after a recovery of the catalog, until this node has compared its replicas with their records.
	HoldUnreconciledRecord
	// HoldUnverifiedDisk applies until the witnesses and the shard's other members have excluded a rollback of this node's disk.
	HoldUnverifiedDisk
	// HoldLearnerLogs applies after a reboot together with another voter, until the learners have reported their last entries.
	HoldLearnerLogs
	// HoldUnreadNotices applies after an accepted loss, while an unread notice may retire the shard.
	HoldUnreadNotices
	holdReasonCount
)

var blockedActions = [holdReasonCount]GateAction{
	HoldForkCheck:          ActionStart,
	HoldMissedFence:        ActionStart,
	HoldDropCheck:          ActionStart | ActionVote,
	HoldUnreconciledRecord: ActionStart,
	HoldUnverifiedDisk:     ActionStart | ActionCreate | ActionReceive,
	HoldLearnerLogs:        ActionStart,
	HoldUnreadNotices:      ActionCreate,
}

// GateRequest describes an action, and what the Host knows of its shard.
type GateRequest struct {
	Action GateAction
	ID     ID
	// Config is the applied configuration of the local replica, or else one that a message carries. It may be nil.
	Config *Config
	// Voters are the other nodes that the replica would take for voters. Learners is set only for ActionStart.
	Voters, Learners []topology.NodeID
	// NamedVoters are the further voters that a message names.
	NamedVoters []topology.NodeID
	// Candidate is set for ActionVote.
	Candidate topology.NodeID
	// IsLearner reports that the local replica is known only as a learner. It is set only for ActionStart and ActionReceive.
	IsLearner bool
}

// Gate is the only way in which other services keep a node's replicas out of their shards for a time. Each HoldReason has one
// owner. Until that has called Hold, the hold applies to every request. Its methods must be called on the event loop.
type Gate struct {
	scopes                 [holdReasonCount]func(GateRequest) bool
	onRelease, onRechecked func()
	isRechecking           bool
}

// Hold blocks the actions of reason in the requests for which appliesTo is true. appliesTo may start the check that ends the hold.
func (g *Gate) Hold(reason HoldReason, appliesTo func(GateRequest) bool) {
	g.scopes[reason] = appliesTo
}

// Release reports that a hold may apply to fewer requests than before. The Host starts the replicas that are no longer held.
func (g *Gate) Release() {
	if g.onRelease != nil {
		g.onRelease()
	}
}

// OnRelease sets the Host's callback for Release.
func (g *Gate) OnRelease(callback func()) { g.onRelease = callback }

// IsRechecking reports that the Host is between two batches of its held replicas, so that the owner of a hold may not have
// seen the requests of all of them.
func (g *Gate) IsRechecking() bool { return g.isRechecking }

// SetRechecking is called by the Host.
func (g *Gate) SetRechecking(isRechecking bool) {
	hasEnded := g.isRechecking && !isRechecking
	if g.isRechecking = isRechecking; hasEnded && g.onRechecked != nil {
		g.onRechecked()
	}
}

// OnRechecked sets the callback that runs when IsRechecking has become false.
func (g *Gate) OnRechecked(callback func()) { g.onRechecked = callback }

// IsHeld reports whether a hold blocks request.
func (g *Gate) IsHeld(request GateRequest) bool {
	for reason, appliesTo := range g.scopes {
		if blockedActions[reason]&request.Action != 0 && (appliesTo == nil || appliesTo(request)) {
			return true
		}
	}
	return false
}
