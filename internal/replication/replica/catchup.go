package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/version"
)

// catchUp is the copying of a state that the leader's log no longer reaches.
type catchUp struct {
	// term is the term of the leader that asked for it last.
	term     uint64
	minIndex uint64
	// request is the message that began it, if that carried entries.
	request       *Message
	bufferedBytes int
	// offer is the state that the Copier holds ready, or nil.
	offer *shard.State
	// isRebuild reports that StartRebuild began it.
	isRebuild bool
}

func (r *Replica) stepSnapshotRequest(from lease.Peer, message *Message) {
	if message.Config.ShardID() != r.shardID || message.Config.FindReplica(r.id) == nil {
		return
	}
	if r.needsState() && len(message.Entries) == 0 {
		message.Index = max(message.Index, r.io.refusedEntry.Index)
	}
	substitute := &Message{Kind: Kind_KIND_APPEND, From: message.From, To: r.id, Term: message.Term}
	if r.commit >= message.Index && r.IsInitialized() {
		// An append at index 0 makes Raft acknowledge its commit index.
		r.stepRaft(decodeMessage(substitute))
		return
	}
	if message.Term >= r.term && !r.isInstalling() && !r.IsRebuilding() && (r.catchUp == nil || r.catchUp.term < message.Term) {
		r.catchUp = &catchUp{term: message.Term, minIndex: message.Index}
		if len(message.Entries) > 0 && !r.IsInitialized() {
			r.catchUp.request = message.CloneVT()
		}
		r.ensureOutput().CatchUp = &shard.CatchUpRequest{
			Config: message.Config, Leader: from.Node, MinIndex: message.Index,
			IsInitialized: r.IsInitialized(), BaseIndex: r.state.Index,
		}
		r.excludeLostEntries(r.output.CatchUp, message)
	}
	substitute.Kind = Kind_KIND_HEARTBEAT
	r.stepRaft(decodeMessage(substitute))
}

// OfferState reports that the Copier holds the records of state ready.
func (r *Replica) OfferState(state *shard.State) {
	// A request that has not reached the Copier yet supersedes the one that this answers.
	if r.catchUp != nil && (r.output == nil || r.output.CatchUp == nil) {
		r.catchUp.offer = state
	}
}

func (r *Replica) cancelCatchUp() {
	if r.catchUp != nil {
		r.catchUp = nil
		output := r.ensureOutput()
		output.CatchUp, output.CancelCatchUp = nil, true
	}
}

// processCatchUp hands an offered state to Raft as a snapshot from the leader, once no other write is outstanding.
func (r *Replica) processCatchUp() {
	if r.catchUp == nil {
		return
	}
	offer, request := r.catchUp.offer, r.catchUp.request
	if r.leadership != nil || r.IsInitialized() && r.commit >= r.catchUp.minIndex {
		r.cancelCatchUp()
		return
	}
	if offer == nil || version.Number(offer.Version) > r.findMaxVersion() {
		return
	}
	if r.catchUp.term < r.term && shard.ComputeTermEpoch(offer.Term) < shard.ComputeTermEpoch(r.term) {
		// The present leader may lack entries of the state that an earlier one asked for.
		r.cancelCatchUp()
		return
	}
	r.learnConfig(offer.Config.WithTermEpoch(shard.ComputeTermEpoch(offer.Term)))
	if r.IsRemoved() {
		return
	}
	isBusy := r.io.pendingWriteCount > 0 || r.io.isApplying || r.countApplicable() > 0
	if isBusy || r.role != raft.StateFollower || r.leader == raft.None || offer.Term > r.term {
		return
	}
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(r.leader), To: new(r.id), Term: new(r.term), Snapshot: r.buildOwnSnapshot(offer),
	})
	// If Raft took the snapshot, beginInstall has ended the catch-up. Otherwise the log holds that entry already.
	r.cancelCatchUp()
	if request != nil && r.isInstalling() {
		r.stepLogTail(request)
	}
}

// beginInstall adopts the offered state, which Raft has accepted, and adds it to write.
func (r *Replica) beginInstall(write *LogWrite) {
	state := r.catchUp.offer
	if r.IsInitialized() && (r.catchUp.isRebuild || r.isQuarantined() || state.Config.IsQuarantined(r.id)) {
		write.ArchivedState = r.state
	}
	write.DeleteFrom, write.DeleteTo = r.log.StartIndex()+1, r.lastIndex+1
	write.Start, write.State, write.IsInstall = &raftlog.Position{Index: state.Index, Term: state.Term}, state, true
	r.catchUp, r.newestConfig, r.state, r.unapplied = nil, nil, state, nil
	r.lastIndex, r.lastTerm = state.Index, state.Term
	r.applyEvent(eventBeginInstall)
	r.io.installCount++
	r.abandonRequests(0)
	r.summarizeConfig()
	r.updatePeers()
	r.leases.releaseRemovedGrantors()
	r.leases.needsEvaluation = true
}

// FinishInstall reports that the records of the installed state are in place.
func (r *Replica) FinishInstall() {
	r.applyEvent(eventFinishInstall)
	r.leases.needsEvaluation = true
}

// findReadableIndex returns the index whose records are in place.
func (c *core) findReadableIndex() uint64 {
	if c.isInstalling() {
		return 0
	}
	return c.state.Index
}
