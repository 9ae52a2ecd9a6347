package replica

import (
	"go.etcd.io/raft/v3"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

func (r *Replica) ensureRequests() *requests {
	if r.requests == nil {
		r.requests = r.env.spareRequests.take()
		r.requests.core = &r.core
	}
	r.lastActive = r.env.Now
	return r.requests
}

// RecordDemand tells a replica without a leader that a request waits for one.
func (r *Replica) RecordDemand() {
	if r.leader == raft.None {
		r.ensureRequests().refusedAt = r.env.Now
	}
}

// canQueueWrites reports whether the replica leads, or is about to.
func (r *Replica) canQueueWrites() bool {
	return !r.IsRemoved() && (r.leadership != nil || r.role == raft.StateCandidate || r.election.isFirst)
}

// AcceptsProposals reports whether Propose can queue a write. A candidate proposes it once it leads, without further admission.
func (r *Replica) AcceptsProposals() bool { return r.canQueueWrites() }

// hasQueuedWrites reports whether a proposed write is not in the log yet.
func (r *Replica) hasQueuedWrites() bool { return r.requests != nil && len(r.requests.queued) > 0 }

// checkWrite returns OutcomeDone if the replica may queue a write.
func (r *Replica) checkWrite(isLoad, mayImportTokens bool) shard.Outcome {
	// A leader that is cut off refuses, because the outcome of an entry in its log would be unknown.
	if !r.canQueueWrites() || r.leadership != nil && !r.leases.hasLease() && !r.hasResponsiveQuorum() {
		r.RecordDemand()
		return shard.OutcomeRedirect
	}
	if mayImportTokens && admitsTokens(r.state.Config) && !r.isQuarantined() && !r.IsStopped() {
		return shard.OutcomeDone
	}
	return r.checkRequest(isLoad)
}

// Propose implements shard.Host.Propose.
func (r *Replica) Propose(write *shard.Write, growth kv.Growth, done func(shard.Outcome, []byte)) {
	if outcome := r.checkWrite(write.IsLoad, write.Session == 0 && !write.IsLoad); outcome != shard.OutcomeDone {
		r.reply(done, outcome, nil)
		return
	}
	r.ensureRequests().queueWrite(write, growth, done)
}

// Read implements shard.Host.Read. tester may be nil.
func (r *Replica) Read(request *kv.Request, tester kv.ConflictTester, done func(shard.Outcome, []byte)) {
	q := r.ensureRequests()
	if request.WaitID != 0 && r.renewRead(request, done) {
		return
	}
	if !q.admitRead(request) {
		r.reply(done, shard.OutcomeOverloaded, nil)
		return
	}
	r.RecordDemand()
	q.reads = append(q.reads, &Read{
		Request: request, tester: tester, done: done, since: r.env.Now, blockUntil: r.env.Now.Add(request.BlockFor), isPlain: request.BlockFor <= 0,
	})
}

// FinishRead reports that the host has run read on a consistent snapshot.
func (r *Replica) FinishRead(read *Read) {
	read.Pending = nil
	if read.Point != nil && r.continueDeferredRead(read) {
		return
	}
	switch {
	case read.IsExpired:
		r.endRead(read, shard.OutcomeOverloaded, nil)
	case read.View.generation != r.computeGeneration(), read.View.TermEpoch != uint16(r.lastTermEpoch()):
		read.phase = awaitingLease
	case read.IsDamaged && read.AcceptedIndex != r.state.AcceptedIndex:
		read.phase, read.AcceptedIndex = awaitingLease, r.state.AcceptedIndex
	case read.IsDamaged || read.PanicErr != nil:
		r.endRead(read, shard.OutcomeRedirect, nil)
	case read.Status == kv.ReadConflict && read.isStale:
		read.phase, read.tester = awaitingLease, nil
	case read.Status == kv.ReadConflict:
		read.phase, read.tester = awaitingIndex, nil
	case read.Status == kv.ReadEmpty:
		read.phase = blocked
	case read.Status == kv.ReadNeedsWrite:
		r.endRead(read, shard.OutcomeNeedsWrite, nil)
	default:
		r.endRead(read, shard.OutcomeDone, read.Result)
	}
}

// proposeQueued appends the queued writes to the leader's log, unless a handoff holds them back.
func (r *Replica) proposeQueued() {
	if r.readState.takeConflict() {
		r.leadership.recordReadConflict()
	}
	if l := r.leadership; r.hasQueuedWrites() && !l.isTransferring() && !r.isUnableToServe() && r.requests.proposeQueued(l) {
		r.drainReady()
		l.extendFirstAppend()
	}
}

func (r *Replica) hasWaitingReads() bool {
	return r.requests != nil && len(r.requests.reads)+r.requests.countIdleReads() > 0
}

func (r *Replica) abandonRequests(firstIndex uint64) {
	if r.requests != nil {
		r.requests.abandon(firstIndex)
	}
}

func (r *Replica) processRequests() {
	if r.releaseGrantedBytes() > 0 {
		r.env.WriteWindow.GrantWaiters()
	}
	q := r.requests
	if q == nil {
		return
	}
	if !r.canQueueWrites() {
		q.finishProposals(&q.queued, len(q.queued), shard.OutcomeRedirect)
	}
	q.expireProposals(&q.queued, shard.OutcomeRedirect)
	if expiredIndex, l := q.expireProposals(&q.proposed, shard.OutcomeUnknown), r.leadership; l != nil {
		l.abandonedIndex = max(l.abandonedIndex, expiredIndex)
	}
	q.expireLatePops()
	if r.hasWaitingReads() {
		input := readInput{state: &r.readState, view: r.buildView(), hasLease: r.leases.hasLease(), canQueueWrites: r.canQueueWrites()}
		q.processReads(&input)
		if r.env.HotKeys.BlockedReadCount += uint64(input.blockedCount); input.blockedCount > 0 && r.leadership != nil {
			r.leadership.recordBlockedReads(r.id, input.blockedCount)
		}
	}
	if len(q.queued)+len(q.proposed)+len(q.latePops) == 0 && !r.hasWaitingReads() && (r.leader != raft.None || !q.hasRecentRefusal()) {
		*q = requests{queued: recycleList(q.queued), proposed: recycleList(q.proposed)}
		r.env.spareRequests.put(q)
		r.requests = nil
	}
}
