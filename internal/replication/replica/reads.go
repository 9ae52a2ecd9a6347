package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// ReadTimeout is how long a follower's read waits for a write before it is forwarded (rule 24).
	ReadTimeout = 500 * time.Millisecond
	// leaderReadTimeout is how long a leader's read waits, since there is nowhere to forward it.
	leaderReadTimeout = 1500 * time.Millisecond
)

type readPhase uint8

const (
	awaitingLease readPhase = iota
	awaitingIndex
	running
	// blocked reads have an empty result, and wait for a write to their keys.
	blocked
	// retained reads have a result, and wait for their renewal.
	retained
	finished
)

// Read is a read that could not be served at once.
type Read struct {
	Request *kv.Request
	// View is the replica's view when the read was started.
	View View
	// Point, unless it is nil, has the records of a deferred read.
	Point *ReadPoint
	// Pending, if not empty, makes the host call kv.ConflictTester.ReadBefore.
	Pending []kv.PendingWrite
	// Result and Status are set by the host.
	Result []byte
	Status kv.ReadStatus
	// IsExpired is set by the host instead, if the deadline passed before a worker was free.
	IsExpired bool
	// IsMiss is set instead if a cache lacks a record.
	IsMiss bool
	// IsDamaged is set instead if a record does not match its hash.
	IsDamaged bool
	// PanicErr is set instead if the state machine has panicked.
	PanicErr error
	// AcceptedIndex is 0 in the first attempt, and that of the applied state after one with IsDamaged.
	AcceptedIndex uint64

	done func(shard.Outcome, []byte)
	// tester is nil once the read has had a conflict.
	tester kv.ConflictTester
	phase  readPhase
	indexWait
	since      mono.Time
	blockUntil mono.Time
	// isStale reports that the keys may have changed since the read was started.
	isStale bool
	// isWatched reports that the running ApplyTask repeats the read.
	isWatched bool
	// awaitsRenewal reports that done has been called.
	awaitsRenewal bool
	// isPlain reports that the request has no BlockFor.
	isPlain bool
	// hasWaited reports that the read was counted in readInput.blockedCount.
	hasWaited bool
	// idleSequence orders the items of idleReads.
	idleSequence uint64
}

func (c *core) endRead(read *Read, outcome shard.Outcome, result []byte) {
	read.phase = finished
	c.reply(read.done, outcome, result)
}

// readInput is what waiting reads depend on, besides the core.
type readInput struct {
	state    *ReadState
	view     View
	hasLease bool
	// canQueueWrites reports that the replica leads or is about to, so that there is nowhere to forward a read.
	canQueueWrites bool
	// queryID is shared by the reads that begin to wait in this pass.
	queryID uint64
	// blockedCount is the number of clients' reads that have found in this pass that they must wait for an entry.
	blockedCount int
}

func (q *requests) processReads(input *readInput) {
	if q.IsRemoved() || !input.hasLease {
		q.resumeAllReads()
	}
	q.resumeDueReads()
	q.processWaiters(input)
	for _, read := range q.reads {
		q.advanceRead(read, input)
	}
	maySuspend := input.hasLease && len(q.reads) >= minIndexedReadCount
	q.reads = slices.DeleteFunc(q.reads, func(read *Read) bool {
		if read.phase == finished && read.isPlain {
			q.plainReadCount--
		}
		return read.phase == finished || maySuspend && q.suspendRead(read)
	})
}

func (q *requests) advanceRead(read *Read, input *readInput) {
	if read.awaitsRenewal {
		q.pollRenewal(read)
	} else if read.phase == blocked {
		// Without a lease, entries can commit that never arrive here.
		if q.IsRemoved() || !input.hasLease || q.pollDeadline(read.blockUntil) {
			q.expireBlockedRead(read)
		} else if read.isStale {
			read.phase, read.since = awaitingLease, q.env.Now
		}
	}
	if outcome := q.checkRequest(false); outcome != shard.OutcomeDone && read.phase < running {
		q.endRead(read, outcome, nil)
	}
	isTestable := false
	if read.phase == awaitingLease {
		if input.hasLease {
			read.phase, read.waitIndex = awaitingIndex, input.state.findWaitIndex(&q.env.NodeView, &input.view, read.Request.Keys, q.env.Now)
			isBarrier := len(read.Request.Payload) == 0
			if isBarrier {
				// A barrier has no reply for a tester to compare. Its caller uses the applied index and the settings.
				read.waitIndex = input.view.findBarrierIndex()
			}
			read.queryID = q.queryCommitIndex(read.waitIndex, input)
			if read.waitIndex != 0 && !isBarrier {
				read.Pending, isTestable = input.view.listPendingWrites(read.Request.Keys, read.waitIndex, read.tester)
			}
		} else if !input.canQueueWrites || q.role == raft.StateLeader && !q.hasResponsiveQuorum() {
			q.endRead(read, shard.OutcomeRedirect, nil)
		}
	}
	if isTestable || read.phase == awaitingIndex && q.state.Index >= read.waitIndex {
		read.phase, read.View, read.isStale = running, input.view, false
		output := q.ensureOutput()
		output.Reads = append(output.Reads, read)
	}
	if read.phase == awaitingIndex && !read.hasWaited && read.isPlain && len(read.Request.Payload) > 0 {
		read.hasWaited = true
		input.blockedCount++
	}
	timeout := ReadTimeout
	if input.canQueueWrites {
		timeout = leaderReadTimeout
	}
	if read.phase < running && q.pollDeadline(read.since.Add(timeout)) {
		q.endRead(read, shard.OutcomeRedirect, nil)
	}
}
