package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/kv"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

const (
	// proposalTimeout is how long a proposal waits for its entry to be applied.
	proposalTimeout = 3 * time.Second
	// demandDuration is how long after a refused request a replica may campaign without a permit.
	demandDuration = time.Second

	maxShardRequestCount = 8192
	maxShardWriteBytes   = 16 << 20
	// A shard with at most this much pending is in the class flow.Quiet.
	reservedWriteBytes = 16 << 10
)

type proposal struct {
	write          *shard.Write
	done           func(shard.Outcome, []byte)
	deadline       mono.Time
	amplifiedBytes uint64
	mayRewrite     bool
	isMaintenance  bool
	isPop          bool
	// popWindowBytes, unless it is 0, replaces the work window for a pop. popResultBytes is that of requests when it was logged.
	popWindowBytes uint64
	popResultBytes uint64
	// proposer is set once the write is in the log.
	proposer *leadership
	// timerCount is the write's term of TakeTimerEstimate.
	timerCount int
	// minDuration is the part of the delay until the write's visibility time that no queue has caused, or 0.
	minDuration time.Duration
	// index is 0, and class unset, until the write is in the log.
	index uint64
	class flow.Class
}

// requests holds what clients wait for. It is nil at an idle replica.
type requests struct {
	*core
	// queued holds the writes that are not in the log yet, and proposed the others, in order.
	queued, proposed []proposal
	// latePops holds the pops that have timed out in proposed, in order. They count against no limit but that of unapplied entries.
	latePops []proposal
	// writeBytes covers both lists, and proposedBytes is what the second takes on a link.
	writeBytes, proposedBytes int
	// cacheRoundTrip is the result of findCacheRoundTrip when writes were last proposed.
	cacheRoundTrip time.Duration
	// hasHadLoad reports that a load was ever queued.
	hasHadLoad bool
	reads      []*Read
	// idle holds further blocked reads, or is nil. plainReadCount counts the reads without a BlockFor.
	idle           *idleReads
	plainReadCount int
	deferred       deferredReads
	// renewableReads holds the reads that await their renewal, by WaitID. It is nil if there is none.
	renewableReads map[uint64][]*Read
	// retainedBytes is the size of the results of the retained reads.
	retainedBytes int
	// paddingBytes sums the growth without a kv.Growth.ShardSizeFactor since no write was last pending.
	paddingBytes int
	// popResultBytes sums the results of the proposed pops.
	popResultBytes uint64
	// refusedAt is when a request last found no leader.
	refusedAt mono.Time
}

// hasRecentRefusal reports whether a request has recently found no leader. q may be nil.
func (q *requests) hasRecentRefusal() bool {
	return q != nil && q.refusedAt != 0 && q.env.Now.Sub(q.refusedAt) < demandDuration
}

func (q *requests) queueWrite(write *shard.Write, growth kv.Growth, done func(shard.Outcome, []byte)) {
	maxBytes := maxShardWriteBytes
	if write.IsLoad {
		maxBytes, q.hasHadLoad = shard.MaxLoadBytes, true
	}
	if q.writeBytes > maxBytes || len(q.queued)+len(q.unapplied) >= maxShardRequestCount {
		q.reply(done, shard.OutcomeOverloaded, nil)
		return
	}
	q.writeBytes += len(write.Payload)
	growth.AmplifiedBytes = q.boundAmplifiedBytes(growth)
	q.queued = append(q.queued, proposal{
		write: write, done: done, deadline: q.env.Now.Add(proposalTimeout), amplifiedBytes: uint64(growth.AmplifiedBytes), mayRewrite: growth.RewrittenBytes > 0,
		timerCount: max(len(write.KeyHashes)+1, growth.RecordCount/2), isPop: growth.IsPop,
	})
}

// proposeQueued hands the queued writes that fit the write window to Raft in one step, so that they share their
// messages.
func (q *requests) proposeQueued(l *leadership) (hasProposed bool) {
	defer q.refuseHeldWrites()
	count := q.reserveWriteWindow(l)
	if count == 0 {
		return false
	}
	timestampMs, err := l.prepareTimestamp()
	for position := range count {
		q.queued[position].index = q.lastIndex + 1 + uint64(position)
		// The entry counts against the window for a full timeout, however long it has waited.
		q.queued[position].deadline = q.env.Now.Add(proposalTimeout)
		l.addedTimerCount += q.queued[position].timerCount
		q.choosePopWindow(l, &q.queued[position])
	}
	if err != nil || q.stepProposals(l, q.queued[:count], timestampMs) != nil {
		q.finishProposals(&q.queued, len(q.queued), shard.OutcomeRedirect)
		return false
	}
	q.proposed = append(q.proposed, q.queued[:count]...)
	q.queued = dropProposals(q.queued, count)
	return true
}

// proposalBuffer is the memory of a MsgProp. Raft copies the entries that it appends.
type proposalBuffer struct {
	entries []*raftpb.Entry
	data    []byte
}

func (q *requests) stepProposals(l *leadership, proposals []proposal, timestampMs int64) error {
	buffer, command := &q.env.proposed, &Command{TimestampMs: timestampMs, ElapsedMs: l.takeElapsedMs(), Version: l.computeEntryVersion()}
	command.LatestTimestampMs = q.env.Liveness.LatestTimeMs(q.env.Now)
	l.planCommit(command, proposals)
	for position, p := range proposals {
		if position == len(buffer.entries) {
			buffer.entries = append(buffer.entries, &raftpb.Entry{})
		}
		start := len(buffer.data)
		command.Write, command.AmplifiedBytes, command.WorkLimit = p.write, p.amplifiedBytes, l.computeWorkLimit(&p)
		buffer.data = peer.AppendMarshal(buffer.data, command)
		buffer.entries[position].Data, command.ElapsedMs = buffer.data[start:], 0
	}
	q.env.stepped = raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &q.id, Entries: buffer.entries[:len(proposals)]}
	var err error
	if !l.driver.stepFastPath(&q.env.stepped) {
		err = q.syncRaft().Step(&q.env.stepped)
	}
	if buffer.data = buffer.data[:0]; cap(buffer.data) > maxMessageBytes {
		*buffer = proposalBuffer{}
	}
	return err
}

// dropProposals removes the first count proposals, and keeps the capacity if none remain.
func dropProposals(list []proposal, count int) []proposal {
	clear(list[:count])
	if count == len(list) {
		return list[:0]
	}
	return list[count:]
}

func (q *requests) finishProposal(p proposal, outcome shard.Outcome, result []byte) {
	q.writeBytes -= len(p.write.Payload)
	if p.index != 0 {
		q.releaseWriteWindow(&p)
		q.observePop(&p, outcome, result)
	}
	q.reply(p.done, outcome, result)
}

// finishProposals ends the first count proposals of list without a result.
func (q *requests) finishProposals(list *[]proposal, count int, outcome shard.Outcome) {
	for _, p := range (*list)[:count] {
		q.finishProposal(p, outcome, nil)
	}
	*list = dropProposals(*list, count)
}

// finishEntry reports that entry was applied. A proposal at its index is that entry, since abandon ends
// the proposals whose entries are replaced.
func (q *requests) finishEntry(entry *entry, result entryResult) {
	if len(q.proposed) > 0 && q.proposed[0].index == entry.index {
		q.finishProposal(q.proposed[0], result.outcome, result.result)
		q.proposed = dropProposals(q.proposed, 1)
	}
	q.finishLatePop(entry, result)
	q.resumeOverlappingReads(entry, result.hasProgramKeys)
	for _, hash := range result.programKeys {
		q.resumeMatchingReads(hash)
	}
	for _, read := range q.reads {
		isRepeated := read.isWatched && read.phase == blocked
		read.isStale = read.isStale || read.Request.BlockFor > 0 && !isRepeated && entry.mayWake(read.Request.Keys)
	}
}

// abandon reports that the log from firstIndex on was replaced. Another replica may still commit those
// entries, and reads choose their wait index again (rule 13).
func (q *requests) abandon(firstIndex uint64) {
	if position := slices.IndexFunc(q.proposed, func(p proposal) bool { return p.index >= firstIndex }); position >= 0 {
		abandoned := q.proposed[position:]
		q.finishProposals(&abandoned, len(abandoned), shard.OutcomeUnknown)
		q.proposed = q.proposed[:position]
	}
	q.abandonLatePops(firstIndex)
	q.resumeAllReads()
	for _, read := range q.reads {
		if read.isStale = true; read.phase == awaitingIndex {
			read.phase = awaitingLease
		}
	}
}

// expireProposals ends the proposals of list that have timed out, and returns the last index among them, or 0.
func (q *requests) expireProposals(list *[]proposal, outcome shard.Outcome) (lastIndex uint64) {
	for len(*list) > 0 && q.pollDeadline((*list)[0].deadline) {
		lastIndex = (*list)[0].index
		q.retainLatePop(&(*list)[0])
		q.finishProposals(list, 1, outcome)
	}
	return lastIndex
}
