package multiraft

import (
	"fmt"
	"slices"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A leader that is elected after an accepted loss may lack entries that another replica has applied, which Raft would
// not notice. Such a leader has a higher term epoch. A replica whose last committed entry is of a lower one is suspect,
// whichever role its log gives it. It takes no read grants, and entries only from a leader that has matched that entry.

// raiseLoadedTermEpoch moves a loaded or recreated replica to the term epoch of the waivers for its members.
func (h *Host) raiseLoadedTermEpoch(g *group) {
	config := g.State().Config
	first, own := h.config.Detector.FindTermEpochs(append(g.ListVoterNodes(), config.ListLearnerNodes()...)...)
	if config.FindReplica(g.ID()).IsVoter() {
		first = own
	}
	g.RaiseTermEpoch(first)
}

// stepGroup hands message to its replica, unless that must be matched first.
func (h *Host) stepGroup(g *group, from topology.NodeID, message *replica.Message) {
	for _, node := range message.VoterNodes {
		first, _ := h.config.Detector.FindTermEpochs(topology.NodeID(node))
		g.RaiseTermEpoch(first)
	}
	switch {
	case !h.admitVoteRequest(g, from, message):
	case message.Kind == replica.Kind_KIND_SUSPECT:
		h.answerSuspect(g, from, message)
	case message.TermEpoch == 0 || !g.IsSuspect(message.TermEpoch):
		if g.Step(from, message); g.CanDelayProcess(message, g.wakeAt) {
			return
		}
	case message.Kind.IsFromLeader() && g.NeedsMatch(message.Term):
		g.unmatchedTerm = message.Term
		h.Links.SendReply(from, message, &replica.Message{Kind: replica.Kind_KIND_SUSPECT, Index: g.CommitIndex(), LogTerm: g.CommitTerm()})
	case message.Kind == replica.Kind_KIND_VERDICT && message.Reject:
		h.useDetector().Abandon(fmt.Errorf("the voter of shard %q has applied entries whose loss an operator has accepted", g.name))
	case message.Kind == replica.Kind_KIND_VERDICT && message.Index == g.CommitIndex():
		g.RecordMatch(message.Term)
	case message.Kind == replica.Kind_KIND_GRANT && message.IsReadGrant:
		message.Kind = replica.Kind_KIND_REVOKE
		fallthrough
	default:
		g.Step(from, message)
	}
	h.markDirty(g)
}

// answerSuspect answers KIND_SUSPECT, or removes its sender. If the leader is busy, its next message causes another.
func (h *Host) answerSuspect(g *group, from topology.NodeID, message *replica.Message) {
	status := g.Status()
	if !status.IsLeader && !g.IsSuspendedLeader() || status.Config.FindReplica(message.From).Node() != from {
		return
	}
	if isMatch := g.MatchSuspect(message); isMatch || slices.Contains(g.ListVoterNodes(), from) {
		h.Links.SendReply(from, message, &replica.Message{Kind: replica.Kind_KIND_VERDICT, Term: status.Term, TermEpoch: shard.ComputeTermEpoch(status.Term), Index: message.Index, Reject: !isMatch})
		return
	}
	settings := status.Config.Settings.CloneVT()
	if settings != nil {
		settings.ReaderNodes = slices.DeleteFunc(settings.ReaderNodes, func(node uint64) bool { return node == uint64(from) })
	}
	_ = h.Reconfigure(g.id, shard.Change{RemovedLearners: []topology.NodeID{from}, Settings: settings})
}
