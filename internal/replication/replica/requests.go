package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

const (
	// proposalTimeout is how long a proposal waits for its entry to be applied.
	proposalTimeout = 3 * time.Second
	// demandDuration is how long after a refused request a replica may campaign without waiting for its turn.
	demandDuration = time.Second

	maxShardRequestCount = 8192
	maxShardWriteBytes   = 16 << 20
	maxNodeWriteBytes    = 256 << 20
	// A shard may queue this much whatever the node has queued, so that busy shards do not starve quiet ones.
	reservedWriteBytes = 16 << 10
)

type proposal struct {
	write    *shard.Write
	done     func(shard.Outcome, []byte)
	deadline mono.Time
	// index is 0 until the write is in the log.
	index uint64
}

// requests holds what clients wait for. It is nil at an idle replica.
type requests struct {
	// queued holds the writes that are not in the log yet, and proposed the others, in order.
	queued, proposed []proposal
	// writeBytes covers both lists, and proposedBytes is what the second takes on a link.
	writeBytes, proposedBytes int
	reads                     []*Read
	// refusedAt is when a request last found no leader.
	refusedAt mono.Time
}

func (r *Replica) ensureRequests() *requests {
	if r.requests == nil {
		r.requests = r.env.spareRequests.take()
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

func (r *Replica) hasWaitingRequest() bool {
	return r.requests != nil && r.requests.refusedAt != 0 && r.env.Now.Sub(r.requests.refusedAt) < demandDuration
}

func (r *Replica) reply(done func(shard.Outcome, []byte), outcome shard.Outcome, result []byte) {
	output := r.ensureOutput()
	output.Callbacks = append(output.Callbacks, Callback{done, outcome, result})
}

// canQueueWrites reports whether the replica leads, or is about to.
func (r *Replica) canQueueWrites() bool {
	return !r.isRemoved && (r.leadership != nil || r.role == raft.StateCandidate || r.election.isFirst)
}

// HasQueuedWrites reports whether a proposed write is not in the log yet.
func (r *Replica) HasQueuedWrites() bool { return r.requests != nil && len(r.requests.queued) > 0 }

// Propose implements shard.Host.Propose.
func (r *Replica) Propose(write *shard.Write, done func(shard.Outcome, []byte)) {
	// A leader that is cut off refuses, because the outcome of an entry in its log would be unknown.
	if !r.canQueueWrites() || r.leadership != nil && !r.hasLease() && !r.hasResponsiveQuorum() {
		r.RecordDemand()
		r.reply(done, shard.OutcomeRedirect, nil)
		return
	}
	if outcome := checkPhase(r.state.Config, write.IsLoad); outcome != shard.OutcomeDone {
		r.reply(done, outcome, nil)
		return
	}
	q := r.ensureRequests()
	isNodeFull := r.env.QueuedWriteBytes > maxNodeWriteBytes && q.writeBytes+len(write.Payload) > reservedWriteBytes
	if isNodeFull || r.isWriteQueueFull() || len(q.queued)+len(r.unapplied) >= maxShardRequestCount {
		r.reply(done, shard.OutcomeOverloaded, nil)
		return
	}
	q.writeBytes += len(write.Payload)
	r.env.QueuedWriteBytes += len(write.Payload)
	q.queued = append(q.queued, proposal{write: write, done: done, deadline: r.env.Now.Add(proposalTimeout)})
}

// proposeQueued appends the queued writes that fit the write window to the leader's log in one step, so that they share their messages.
func (r *Replica) proposeQueued() {
	q := r.requests
	if q == nil || len(q.queued) == 0 || r.isTransferring() {
		return
	}
	defer r.refuseHeldWrites()
	count := r.reserveWriteWindow()
	if count == 0 {
		return
	}
	for position := range count {
		q.queued[position].index = r.lastIndex + 1 + uint64(position)
		// The entry counts against the window for a full timeout, however long it has waited.
		q.queued[position].deadline = r.env.Now.Add(proposalTimeout)
	}
	if r.stepProposals(q.queued[:count]) != nil {
		r.finishProposals(&q.queued, len(q.queued), shard.OutcomeRedirect)
		return
	}
	q.proposed = append(q.proposed, q.queued[:count]...)
	q.queued = dropProposals(q.queued, count)
	r.drainReady()
	r.extendFirstAppend()
}

// proposalBuffer is the memory of a MsgProp. Raft copies the entries that it appends.
type proposalBuffer struct {
	entries []*raftpb.Entry
	data    []byte
}

func (r *Replica) stepProposals(proposals []proposal) error {
	buffer, command := &r.env.proposed, &Command{TimestampMs: r.env.Liveness.ClusterTimeAt(r.env.Now).UnixMilli()}
	for position, p := range proposals {
		if position == len(buffer.entries) {
			buffer.entries = append(buffer.entries, &raftpb.Entry{})
		}
		start := len(buffer.data)
		command.Write = p.write
		buffer.data = peer.AppendMarshal(buffer.data, command)
		buffer.entries[position].Data = buffer.data[start:]
	}
	r.env.stepped = raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: buffer.entries[:len(proposals)]}
	err := r.accessRaft().Step(&r.env.stepped)
	if buffer.data = buffer.data[:0]; cap(buffer.data) > maxMessageBytes {
		*buffer = proposalBuffer{}
	}
	return err
}

// dropProposals removes the first count proposals, and keeps the capacity if none remain.
func dropProposals(list []proposal, count int) []proposal {
	if clear(list[:count]); count == len(list) {
		return list[:0]
	}
	return list[count:]
}

func (r *Replica) finishProposal(p proposal, outcome shard.Outcome, result []byte) {
	r.requests.writeBytes -= len(p.write.Payload)
	if p.index != 0 {
		r.releaseWriteWindow(&p)
	}
	r.env.QueuedWriteBytes -= len(p.write.Payload)
	r.reply(p.done, outcome, result)
}

// finishProposals ends the first count proposals of list without a result.
func (r *Replica) finishProposals(list *[]proposal, count int, outcome shard.Outcome) {
	for _, p := range (*list)[:count] {
		r.finishProposal(p, outcome, nil)
	}
	*list = dropProposals(*list, count)
}

// finishRequests reports that entry was applied. A proposal at its index is that entry, since abandonRequests ends
// the proposals whose entries are replaced.
func (r *Replica) finishRequests(entry *entry, result entryResult) {
	q := r.requests
	if q == nil {
		return
	}
	if len(q.proposed) > 0 && q.proposed[0].index == entry.index {
		r.finishProposal(q.proposed[0], result.outcome, result.result)
		q.proposed = dropProposals(q.proposed, 1)
	}
	for _, read := range q.reads {
		read.isStale = read.isStale || read.Request.BlockFor > 0 && entry.overlaps(read.Request.Keys)
	}
}

// abandonRequests reports that the log from firstIndex on was replaced. Another replica may still commit those
// entries, and reads choose their wait index again (rule 13).
func (r *Replica) abandonRequests(firstIndex uint64) {
	q := r.requests
	if q == nil {
		return
	}
	if position := slices.IndexFunc(q.proposed, func(p proposal) bool { return p.index >= firstIndex }); position >= 0 {
		abandoned := q.proposed[position:]
		r.finishProposals(&abandoned, len(abandoned), shard.OutcomeUnknown)
		q.proposed = q.proposed[:position]
	}
	for _, read := range q.reads {
		if read.isStale = true; read.phase == awaitingIndex {
			read.phase = awaitingLease
		}
	}
}

func (r *Replica) processRequests() {
	q := r.requests
	if q == nil {
		return
	}
	if !r.canQueueWrites() {
		r.finishProposals(&q.queued, len(q.queued), shard.OutcomeRedirect)
	}
	r.expireProposals(&q.queued, shard.OutcomeRedirect)
	r.expireProposals(&q.proposed, shard.OutcomeUnknown)
	r.processReads()
	if len(q.queued)+len(q.proposed)+len(q.reads) == 0 && !r.hasWaitingRequest() {
		*q = requests{queued: recycleList(q.queued), proposed: recycleList(q.proposed)}
		r.env.spareRequests.put(q)
		r.requests = nil
	}
}

func (r *Replica) expireProposals(list *[]proposal, outcome shard.Outcome) {
	for len(*list) > 0 && r.hasReached((*list)[0].deadline) {
		if l := r.leadership; l != nil {
			l.abandonedIndex = max(l.abandonedIndex, (*list)[0].index)
		}
		r.finishProposals(list, 1, outcome)
	}
}
