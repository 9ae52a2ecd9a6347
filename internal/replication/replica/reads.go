package replica

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// readTimeout is how long a follower's read waits for a write before it is forwarded (rule 24).
	readTimeout = 500 * time.Millisecond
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
	finished
)

// Read is a read that could not be served at once.
type Read struct {
	Request *kv.Request
	// View is the replica's view when the read was started.
	View View
	// Result and Status are set by the host.
	Result []byte
	Status kv.ReadStatus

	done       func(shard.Outcome, []byte)
	phase      readPhase
	waitIndex  uint64
	since      mono.Time
	blockUntil mono.Time
	// isStale reports that the keys may have changed since the read was started.
	isStale bool
}

// Read implements shard.Host.Read.
func (r *Replica) Read(request *kv.Request, done func(shard.Outcome, []byte)) {
	q := r.ensureRequests()
	if len(q.reads) >= maxShardRequestCount {
		r.reply(done, shard.OutcomeOverloaded, nil)
		return
	}
	r.RecordDemand()
	q.reads = append(q.reads, &Read{Request: request, done: done, since: r.env.Now, blockUntil: r.env.Now.Add(request.BlockFor)})
}

// FinishRead reports that the host has run read on a consistent snapshot.
func (r *Replica) FinishRead(read *Read) {
	switch {
	case read.View.installCount != r.io.installCount:
		read.phase = awaitingLease
	case read.Status == kv.ReadEmpty:
		read.phase = blocked
	case read.Status == kv.ReadNeedsWrite:
		r.endRead(read, shard.OutcomeNeedsWrite, nil)
	default:
		r.endRead(read, shard.OutcomeDone, read.Result)
	}
}

func (r *Replica) endRead(read *Read, outcome shard.Outcome, result []byte) {
	read.phase = finished
	r.reply(read.done, outcome, result)
}

func (r *Replica) processReads() {
	q := r.requests
	if len(q.reads) == 0 {
		return
	}
	view, hasLease := r.buildView(), r.hasLease()
	for _, read := range q.reads {
		r.advanceRead(read, &view, hasLease)
	}
	q.reads = slices.DeleteFunc(q.reads, func(read *Read) bool { return read.phase == finished })
}

func (r *Replica) advanceRead(read *Read, view *View, hasLease bool) {
	if read.phase == blocked {
		if r.isRemoved || r.hasReached(read.blockUntil) {
			r.endRead(read, shard.OutcomeEmpty, read.Result)
		} else if read.isStale {
			read.phase, read.since = awaitingLease, r.env.Now
		}
	}
	if outcome := checkPhase(r.state.Config, false); outcome != shard.OutcomeDone && read.phase < running {
		r.endRead(read, outcome, nil)
	}
	if read.phase == awaitingLease {
		if hasLease {
			read.phase, read.waitIndex = awaitingIndex, view.findWaitIndex(read.Request.Keys)
		} else if !r.canQueueWrites() || r.leadership != nil && !r.hasResponsiveQuorum() {
			r.endRead(read, shard.OutcomeRedirect, nil)
		}
	}
	if read.phase == awaitingIndex && r.state.Index >= read.waitIndex {
		read.phase, read.View, read.isStale = running, *view, false
		output := r.ensureOutput()
		output.Reads = append(output.Reads, read)
	}
	timeout := readTimeout
	if r.canQueueWrites() {
		timeout = leaderReadTimeout
	}
	if read.phase < running && r.hasReached(read.since.Add(timeout)) {
		r.endRead(read, shard.OutcomeRedirect, nil)
	}
}
