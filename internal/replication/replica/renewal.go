package replica

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// A blocked read with a kv.Request.WaitID stays watched after its empty reply, until the next request continues it.
// Otherwise it would miss an entry that is added and deleted between the two.
const (
	renewalTimeout = 2 * time.Second
	// minRenewedBlock excludes short waits, which are frequent and never renewed.
	minRenewedBlock = time.Second
	// maxRetainedBytes limits a replica's results that wait for a renewal.
	maxRetainedBytes = 2 << 20
)

// expireBlockedRead replies with the empty result.
func (q *requests) expireBlockedRead(read *Read) {
	q.endRead(read, shard.OutcomeEmpty, read.Result)
	if read.Request.WaitID != 0 && read.Request.BlockFor >= minRenewedBlock {
		read.phase, read.awaitsRenewal, read.blockUntil = blocked, true, q.env.Now.Add(renewalTimeout)
		if q.renewableReads == nil {
			q.renewableReads = make(map[uint64][]*Read)
		}
		q.renewableReads[read.Request.WaitID] = append(q.renewableReads[read.Request.WaitID], read)
		q.pollRenewal(read)
	}
}

func (q *requests) pollRenewal(read *Read) {
	if q.IsRemoved() || q.pollDeadline(read.blockUntil) || read.phase == blocked && read.isStale {
		q.discardUnrenewed(read)
	}
}

func (q *requests) discardUnrenewed(read *Read) {
	if read.phase == retained {
		q.retainedBytes -= len(read.Result)
	}
	read.phase = finished
	q.endRenewalWait(read)
}

func (q *requests) endRenewalWait(read *Read) {
	waitID := read.Request.WaitID
	read.awaitsRenewal = false
	if others := slices.DeleteFunc(q.renewableReads[waitID], func(other *Read) bool { return other == read }); len(others) > 0 {
		q.renewableReads[waitID] = others
		return
	}
	delete(q.renewableReads, waitID)
	if len(q.renewableReads) == 0 {
		q.renewableReads = nil
	}
}

// completeBlockedRead replies with result, or keeps it for the renewal.
func (q *requests) completeBlockedRead(read *Read, result []byte) {
	switch {
	case !read.awaitsRenewal:
		q.endRead(read, shard.OutcomeDone, result)
	case q.retainedBytes+len(result) > maxRetainedBytes:
		q.discardUnrenewed(read)
	default:
		read.phase, read.Result = retained, result
		q.retainedBytes += len(result)
	}
}

// renewRead reports whether request has continued an earlier read.
func (r *Replica) renewRead(request *kv.Request, done func(shard.Outcome, []byte)) bool {
	q := r.requests
	if len(q.renewableReads[request.WaitID]) == 0 {
		return false
	}
	read := q.renewableReads[request.WaitID][0]
	if q.isSuspendedRead(read) {
		q.resumeRead(read)
	}
	switch {
	case r.checkRequest(false) != shard.OutcomeDone:
	case read.phase == retained:
		r.reply(done, shard.OutcomeDone, read.Result)
		q.discardUnrenewed(read)
		return true
	case r.leases.hasLease() && r.state.Index >= read.waitIndex:
		// If the pending writes are not applied by the next renewal, that starts anew and can be redirected.
		view := r.buildView()
		read.Request, read.done, read.waitIndex = request, done, view.findWaitIndex(request.Keys)
		read.blockUntil = r.env.Now.Add(request.BlockFor)
		q.endRenewalWait(read)
		return true
	}
	q.discardUnrenewed(read)
	return false
}
