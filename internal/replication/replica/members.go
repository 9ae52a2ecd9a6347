package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const maxMemberCount = shard.MaxMemberCount

// validateMembers checks that next may follow current. The leader calls it before it proposes, and every replica
// before it applies.
func validateMembers(current, next *shard.Config) error {
	if next.Generation != current.Generation+1 {
		return fmt.Errorf("members of generation %d cannot follow generation %d", next.Generation, current.Generation)
	}
	if len(next.Members) > maxMemberCount {
		return fmt.Errorf("a shard has at most %d members, not %d", maxMemberCount, len(next.Members))
	}
	for _, member := range next.Members {
		if next.FindNode(member.Node()) != member {
			return fmt.Errorf("node %x cannot hold two replicas of one shard", member.NodeId)
		}
		isEntering := current.FindReplica(member.ReplicaId) == nil || member.Role == shard.Role_ROLE_INCOMING
		if isEntering && !current.AllowsRegion(member.Region) {
			return fmt.Errorf("region %q is not among the shard's allowed regions", member.Region)
		}
	}
	for _, otherHalf := range []shard.Role{shard.Role_ROLE_INCOMING, shard.Role_ROLE_OUTGOING} {
		var regions []string
		for _, member := range next.Members {
			if !member.IsVoter() || member.Role == otherHalf {
				continue
			}
			if slices.Contains(regions, member.Region) {
				return fmt.Errorf("region %q cannot have two voters", member.Region)
			}
			regions = append(regions, member.Region)
		}
		if !current.AllowsVoterCount(len(regions)) {
			return fmt.Errorf("a configuration needs %d voters, not %d", shard.VoterCount, len(regions))
		}
	}
	return nil
}

func buildConfState(config *shard.Config) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	isJoint := config.IsJoint()
	for _, member := range config.GetMembers() {
		id := member.ReplicaId
		switch member.Role {
		case shard.Role_ROLE_LEARNER:
			state.Learners = append(state.Learners, id)
		case shard.Role_ROLE_INCOMING:
			state.Voters = append(state.Voters, id)
		case shard.Role_ROLE_OUTGOING:
			state.VotersOutgoing, state.LearnersNext = append(state.VotersOutgoing, id), append(state.LearnersNext, id)
		default:
			state.Voters = append(state.Voters, id)
			if isJoint {
				state.VotersOutgoing = append(state.VotersOutgoing, id)
			}
		}
	}
	return state
}

// Reconfigure implements shard.Host.Reconfigure.
func (r *Replica) Reconfigure(change shard.Change) error {
	if r.isQuarantined() && len(change.AddedLearners) > 0 {
		// No member may be a source for them.
		return shard.ErrBusy
	}
	if !r.canChange() || change.Settings != nil && change.Settings.Version != r.state.Config.Settings.GetVersion() {
		return shard.ErrBusy
	}
	next := r.copyMembers()
	if next.Settings = change.Settings.CloneVT(); next.Settings != nil {
		next.Settings.Version++
	}
	changes, err := changeLearners(next, change)
	switch {
	case err != nil:
	case len(changes) > 0:
		err = r.leadership.proposeMembers(next, changes...)
	default:
		err = r.leadership.recordChange(r.syncRaft().Propose(peer.Marshal(&Command{Settings: next.Settings, Version: r.computeEntryVersion()})))
	}
	if err == nil {
		r.leadership.proposedSettings, r.leadership.removedNodes = next.Settings, change.RemovedLearners
		r.leadership.requestPrefetches(next)
	}
	return err
}

// changeLearners removes and adds the learners of change in next, and returns the same for Raft.
func changeLearners(next *shard.Config, change shard.Change) (changes []*raftpb.ConfChangeSingle, err error) {
	for _, node := range change.RemovedLearners {
		learner := next.FindNode(node)
		if learner == nil || learner.IsVoter() {
			return nil, fmt.Errorf("node %x holds no learner of the shard", node)
		}
		next.Members = slices.DeleteFunc(next.Members, func(member *shard.Member) bool { return member == learner })
		changes = append(changes, newChange(raftpb.ConfChangeRemoveNode, learner.ReplicaId))
	}
	for _, node := range change.AddedLearners {
		next.Members = append(next.Members, &shard.Member{ReplicaId: next.NextReplicaId, NodeId: uint64(node.ID), Region: node.Region, Role: shard.Role_ROLE_LEARNER})
		changes = append(changes, newChange(raftpb.ConfChangeAddLearnerNode, next.NextReplicaId))
		next.NextReplicaId++
	}
	return changes, nil
}

// applyConfChange passes changes of learners to Raft one by one. They affect no quorum, and so need no joint configuration.
func (c *core) applyConfChange(change *raftpb.ConfChangeV2) {
	if len(change.Changes) == 0 || change.GetTransition() != raftpb.ConfChangeTransitionAuto {
		c.syncRaft().ApplyConfChange(change)
		return
	}
	for single := range slices.Chunk(change.Changes, 1) {
		c.syncRaft().ApplyConfChange(&raftpb.ConfChangeV2{Changes: single})
	}
}

// SwapVoter implements shard.Host.SwapVoter.
func (r *Replica) SwapVoter(incomingNode, outgoingNode topology.NodeID) error {
	if !r.canChange() {
		return shard.ErrBusy
	}
	next := r.copyMembers()
	incoming, outgoing := next.FindNode(incomingNode), next.FindNode(outgoingNode)
	isReady := func(member *shard.Member) bool {
		return member.ReplicaId == r.id || r.Progress(member.Node()).IsCaughtUp
	}
	var changes []*raftpb.ConfChangeSingle
	if incomingNode != 0 || outgoingNode == 0 {
		if incoming == nil || incoming.IsVoter() {
			return fmt.Errorf("node %x holds no learner of the shard", incomingNode)
		}
		incoming.Role, changes = shard.Role_ROLE_INCOMING, append(changes, newChange(raftpb.ConfChangeAddNode, incoming.ReplicaId))
	}
	if outgoingNode != 0 {
		if !outgoing.IsVoter() || outgoing.ReplicaId == r.id {
			return fmt.Errorf("node %x holds no voter of the shard, or its leader", outgoingNode)
		}
		outgoing.Role, changes = shard.Role_ROLE_OUTGOING, append(changes, newChange(raftpb.ConfChangeAddLearnerNode, outgoing.ReplicaId))
	}
	if incoming != nil && !isReady(incoming) || !next.HasQuorum(isReady) {
		return shard.ErrBusy
	}
	return r.leadership.proposeMembers(next, changes...)
}

// leaveJoint proposes the second half of a voter swap.
func (l *leadership) leaveJoint() {
	next := l.copyMembers()
	for _, member := range next.Members {
		switch member.Role {
		case shard.Role_ROLE_INCOMING:
			member.Role, l.newVoter = shard.Role_ROLE_VOTER, l.findPeer(member.ReplicaId)
		case shard.Role_ROLE_OUTGOING:
			member.Role = shard.Role_ROLE_LEARNER
		}
	}
	if err := l.proposeMembers(next); err != nil {
		panic(fmt.Sprintf("shard %x cannot leave its joint configuration: %v", l.shardID, err))
	}
}

// copyMembers returns the members of the applied configuration, for the next generation.
func (c *core) copyMembers() *shard.Config {
	config := c.state.Config
	return (&shard.Config{Generation: config.Generation + 1, NextReplicaId: config.NextReplicaId, Members: config.Members}).CloneVT()
}

func newChange(changeType raftpb.ConfChangeType, replicaID uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: &replicaID}
}

func (l *leadership) proposeMembers(next *shard.Config, changes ...*raftpb.ConfChangeSingle) error {
	if err := validateMembers(l.state.Config, next); err != nil {
		return err
	}
	change := &raftpb.ConfChangeV2{Changes: changes, Context: peer.AppendMarshal(peer.Marshal(next), &shard.Config{EntryVersion: l.computeEntryVersion()})}
	if next.IsJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return l.recordChange(l.syncRaft().ProposeConfChange(change))
}

// recordChange sets changeIndex to the proposed members or settings, unless their proposal failed with err. It returns err.
func (l *leadership) recordChange(err error) error {
	if err == nil {
		l.driver.drainReady()
		l.changeIndex = l.lastIndex
	}
	return err
}

// finishChange clears the state of the applied change at changeIndex, and leaves a joint configuration.
func (l *leadership) finishChange() {
	l.proposedSettings, l.removedNodes, l.prefetchIndex = nil, nil, 0
	if voter := l.newVoter; l.summary.isJoint {
		l.leaveJoint()
	} else if voter != nil && (len(l.leases.list.replicas) == 0 || voter.follower.ack.Index >= l.changeIndex || l.pollAckDeadline(voter)) {
		// In the next swap, readers need the grant of this voter.
		l.newVoter = nil
	}
}

// adoptMembers updates the peers for the members that were added or removed since old, which may include this replica.
func (r *Replica) adoptMembers(old *shard.Config) {
	config := r.state.Config
	if r.leadership != nil {
		for _, member := range old.Members {
			if config.HasRemoved(member.ReplicaId) {
				r.sendMembers(lease.Peer{Replica: member.ReplicaId, Node: member.Node()})
			}
		}
	}
	r.updatePeers()
	r.leases.releaseRemovedGrantors()
	for _, member := range config.Members {
		if r.leadership != nil && old.FindReplica(member.ReplicaId) == nil {
			r.leadership.startLearner(r.findPeer(member.ReplicaId))
		}
	}
	if !r.isBeyondApplied(r.newestConfig) {
		r.newestConfig = nil
	}
	if config.HasRemoved(r.id) {
		r.Remove()
	}
}

func (r *Replica) isChanging() bool {
	l := r.leadership
	return l != nil && (l.handoff != nil || l.changeIndex > r.state.Index || r.summary.isJoint || l.newVoter != nil)
}

func (r *Replica) canChange() bool { return r.leadership != nil && !r.IsRemoved() && !r.isChanging() }

// Progress implements shard.Host.Progress.
func (r *Replica) Progress(node topology.NodeID) shard.Progress {
	peer := r.findPeer(r.state.Config.FindNode(node).GetReplicaId())
	if r.leadership == nil || peer == nil {
		return shard.Progress{}
	}
	_, hasGrant := r.leases.grantor.FindAcknowledged(peer.Replica)
	isCaughtUp := r.leadership.isCaughtUp(peer)
	monitor := r.env.Liveness
	hasSlowLink := monitor.IsSlow(node) && !monitor.IsImpaired(node) &&
		r.hasResponsiveVoter(func(other topology.NodeID) bool {
			return !monitor.IsSlow(other) && !monitor.IsUnhealthyFor(node, other)
		})
	return shard.Progress{
		IsCaughtUp: isCaughtUp, CanLead: isCaughtUp && r.isViableSuccessor(node), IsFlapping: monitor.IsFlapping(node, r.env.Now),
		HasSlowLink: hasSlowLink, HasGrant: hasGrant, MatchIndex: peer.follower.ack.Index,
	}
}
