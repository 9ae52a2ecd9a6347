package replica

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// maxMaintenanceWait bounds a wait for a timestamp, because cluster time can step.
	maxMaintenanceWait = time.Minute
	// maintenanceInterval separates the maintenance entries of one shard.
	maintenanceInterval = 20 * time.Millisecond
)

func (l *leadership) scheduleMaintenance() {
	due := l.state.MaintenanceDue
	if due == 0 || l.isMaintaining || l.handoff != nil || l.state.Index < l.firstIndex || l.isUnableToServe() || l.IsDetached() {
		return
	}
	waitMs := min(due-max(l.env.Liveness.ClusterTimeMs(l.env.Now), l.state.TimestampMs), maxMaintenanceWait.Milliseconds())
	if l.pollDeadline(max(l.env.Now.Add(time.Duration(max(waitMs, 0))*time.Millisecond), l.lastMaintenance.Add(maintenanceInterval))) {
		l.isMaintaining = true
		l.ensureOutput().PlanMaintenance = true
	}
}

// TakeTimerEstimate estimates the timers that proposed writes have added since its last call: one per key, and one per token.
// A write with many records counts one timer per two of them, which cost a maintenance entry as much.
func (r *Replica) TakeTimerEstimate() (timerCount int) {
	if l := r.leadership; l != nil {
		timerCount, l.addedTimerCount = l.addedTimerCount, 0
	}
	return timerCount
}

// ProposeMaintenance answers Output.PlanMaintenance. done follows the last of writes, and Process must then run again.
// hasBacklog reports that one of them reached its bound.
func (r *Replica) ProposeMaintenance(writes []kv.MaintenanceWrite, done func(hasBacklog bool)) {
	l := r.leadership
	if l == nil {
		done(false)
		return
	}
	pendingCount, hasBacklog, delay := len(writes), false, time.Second
	finishWrite := func(outcome shard.Outcome, result []byte) {
		if outcome == shard.OutcomeDone {
			hasBacklog, delay = hasBacklog || len(result) > 0, 0
		}
		if pendingCount--; pendingCount == 0 {
			l.isMaintaining, l.lastMaintenance = false, r.env.Now.Add(delay)
			done(hasBacklog)
		}
	}
	if len(writes) == 0 {
		pendingCount = 1
		r.reply(finishWrite, shard.OutcomeRedirect, nil)
	}
	for _, write := range writes {
		if outcome := r.checkWrite(false, false); outcome != shard.OutcomeDone {
			r.reply(finishWrite, outcome, nil)
		} else {
			r.ensureRequests().queueMaintenance(&shard.Write{Payload: write.Payload, KeyHashes: write.Keys.Hashes, AllKeys: write.Keys.All}, finishWrite)
		}
	}
}

// queueMaintenance queues write ahead of clients' writes and beyond their limits, so that an overload cannot starve it.
func (q *requests) queueMaintenance(write *shard.Write, done func(shard.Outcome, []byte)) {
	position, deadline := q.countQueuedMaintenance(), q.env.Now.Add(proposalTimeout)
	if position < len(q.queued) {
		deadline = q.queued[position].deadline // expireProposals needs ascending deadlines.
	}
	q.writeBytes += len(write.Payload)
	q.queued = slices.Insert(q.queued, position, proposal{write: write, done: done, deadline: deadline, isMaintenance: true})
}

func (q *requests) countQueuedMaintenance() (count int) {
	for count < len(q.queued) && q.queued[count].isMaintenance {
		count++
	}
	return count
}

// DelayMaintenance keeps a leader from planning maintenance before resumeTime.
func (r *Replica) DelayMaintenance(resumeTime mono.Time) {
	if l := r.leadership; l != nil {
		l.lastMaintenance = max(l.lastMaintenance, resumeTime)
	}
}

// takeElapsedMs returns the time of this term that no entry has counted yet. Every entry of an earlier term was proposed
// before this term began, so the sum over a range of the log never exceeds the time between its proposals.
func (l *leadership) takeElapsedMs() int64 {
	elapsed := l.env.Now.Sub(l.countedUntil).Truncate(time.Millisecond)
	l.countedUntil = l.countedUntil.Add(elapsed)
	return elapsed.Milliseconds()
}
