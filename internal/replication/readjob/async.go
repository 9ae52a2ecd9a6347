package readjob

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

const (
	// minAsyncTimeLeft lets the event loop take over a read after replica.ReadTimeout, and still meet its deadline.
	minAsyncTimeLeft = replica.ReadTimeout + 100*time.Millisecond
	// Beyond maxAsyncBytes, reads take the event loop's path, whose limits refuse an overload shard by shard.
	maxAsyncBytes, asyncOverheadBytes = 16 << 20, 1 << 10
	// maxTimeoutCount bounds the reads that one callback of the event loop checks.
	maxTimeoutCount = 1024
)

// Verdict is the end of one attempt to read under a lease.
type Verdict uint8

const (
	// VerdictNoLease means that the holder has no valid lease.
	VerdictNoLease Verdict = iota
	// VerdictConflict means that the read must wait for an unapplied entry.
	VerdictConflict
	// VerdictFailed covers a cache's miss, a storage error, a refusal of the limiter, and a read that must block or write.
	VerdictFailed
	// VerdictDone has a result with kv.ReadDone.
	VerdictDone
	// VerdictEmpty has the result with kv.ReadEmpty of a read that does not block.
	VerdictEmpty
)

// HasResult reports whether the attempt answers its request.
func (v Verdict) HasResult() bool { return v >= VerdictDone }

// ClassifyRefusal returns the verdict of an attempt that was not admitted.
func ClassifyRefusal(admission replica.Admission) Verdict {
	if admission == replica.MustWait {
		return VerdictConflict
	}
	return VerdictNoLease
}

// ClassifyStatus returns the verdict of an attempt of request that has run.
func ClassifyStatus(status kv.ReadStatus, request *kv.Request) Verdict {
	switch {
	case status == kv.ReadDone:
		return VerdictDone
	case status == kv.ReadEmpty && request.BlockFor == 0:
		return VerdictEmpty
	case status == kv.ReadConflict:
		return VerdictConflict
	}
	return VerdictFailed
}

// timedRead is an unfinished asynchronous read.
type timedRead struct {
	replica.AsyncRead
	holder shard.Holder
	// request is a deep copy. A timeout can finish the read while a worker runs it, and the owner may then reuse the original.
	request   kv.Request
	byteCount int
	// checkAt and element belong to the mutex of timeouts.
	checkAt mono.Time
	element *list.Element
}

// timeouts holds the asynchronous reads of all shards, so that one timer serves them, and fires about twice a second.
type timeouts struct {
	timer eventloop.Timer

	mutex sync.Mutex
	// reads is ordered by checkAt.
	reads      list.List
	byteCount  int
	isTimerSet bool
}

// StartAsyncRead implements shard.Host.StartRead for source, which is a holder of that kind. It is safe for concurrent use.
func (r *Runner) StartAsyncRead(source Source, jobs *Queue, holder shard.Holder, request *kv.Request, done func(shard.ReadReport)) (isStarted bool) {
	// A barrier has no payload.
	if request.BlockFor != 0 || request.WaitID != 0 || len(request.Payload) == 0 {
		return false
	}
	read := &timedRead{holder: holder, byteCount: asyncOverheadBytes + len(request.Payload) + 8*len(request.Keys.Hashes)}
	_, now, _, admission := source.Admit(request.Keys, &read.Ticket)
	if admission == replica.NoLease || request.Deadline.Sub(now) < minAsyncTimeLeft {
		return false
	}
	read.request, read.Request = *request, &read.request
	read.request.Payload, read.request.Keys.Hashes = slices.Clone(request.Payload), slices.Clone(request.Keys.Hashes)
	read.checkAt = now.Add(replica.ReadTimeout)
	read.Finish = func(outcome shard.Outcome, result []byte) {
		if r.removeTimedRead(read) {
			done(shard.ReadReport{Outcome: outcome, Result: result, Holder: holder})
		}
	}
	if !r.addTimedRead(read) {
		return false
	}
	if admission == replica.Admitted || !addWaiter(source, &read.AsyncRead) {
		r.ResumeReads(source, jobs, []*replica.AsyncRead{&read.AsyncRead})
	}
	return true
}

func addWaiter(source Source, read *replica.AsyncRead) (isAdded bool) {
	isAdded, needsProcess := source.ReadState().AddWaiter(read)
	if needsProcess {
		source.RequestProcess()
	}
	return isAdded
}

// ResumeReads queues the next attempt of each of reads. It is safe for concurrent use.
func (r *Runner) ResumeReads(source Source, jobs *Queue, reads []*replica.AsyncRead) {
	jobs.mutex.Lock()
	defer jobs.mutex.Unlock()
	jobs.asyncReads = append(jobs.asyncReads, reads...)
	r.startJobs(source, jobs)
}

// runAsyncJob runs on a worker. It takes the reads that are queued by then.
func (r *Runner) runAsyncJob(source Source, jobs *Queue) {
	jobs.mutex.Lock()
	reads := jobs.asyncReads
	jobs.asyncReads, jobs.isAsyncJobQueued = nil, false
	jobs.mutex.Unlock()

	memory := &Memory{readMemory: r.memory}
	for endTime := r.loop.Now().Add(readJobSlice); len(reads) > 0; {
		runAsyncRead(source, reads[0], memory)
		if reads = reads[1:]; len(reads) > 0 && r.loop.Now() >= endTime {
			break
		}
	}

	jobs.mutex.Lock()
	defer jobs.mutex.Unlock()
	if jobs.runningCount--; len(reads) > 0 {
		jobs.asyncReads = slices.Concat(reads, jobs.asyncReads)
	}
	r.startJobs(source, jobs)
}

// runAsyncRead finishes read, or leaves it to its replica.
func runAsyncRead(source Source, read *replica.AsyncRead, memory *Memory) {
	defer memory.EndRead(nil) // The caller of StartRead has taken the result by then.
	for !read.IsFinished.Load() {
		switch result, verdict := source.TryRead(read.Request, memory, &read.Ticket, nil); verdict {
		case VerdictDone:
			read.Finish(shard.OutcomeDone, result)
		case VerdictEmpty:
			read.Finish(shard.OutcomeEmpty, result)
		case VerdictConflict:
			if addWaiter(source, read) {
				return
			}
		case VerdictNoLease, VerdictFailed:
			read.Finish(shard.OutcomeUnknown, nil)
		}
	}
}

func (r *Runner) addTimedRead(read *timedRead) (isAdded bool) {
	t := &r.timeouts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byteCount+read.byteCount > maxAsyncBytes {
		return false
	}
	t.byteCount += read.byteCount
	read.element = t.reads.PushBack(read)
	if !t.isTimerSet {
		t.isTimerSet = true
		r.loop.Post(r.checkTimeouts)
	}
	return true
}

func (r *Runner) removeTimedRead(read *timedRead) (isRemoved bool) {
	t := &r.timeouts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if read.IsFinished.Swap(true) {
		return false
	}
	t.byteCount -= read.byteCount
	t.reads.Remove(read.element)
	return true
}

// checkTimeouts ends the reads that have waited too long for an entry, and those that the workers may not finish by their deadline.
func (r *Runner) checkTimeouts() {
	now := r.loop.Now()
	for range maxTimeoutCount {
		read := r.takeDueRead(now)
		if read == nil {
			return
		}
		switch isWaiting := read.IsWaiting.Load(); {
		case isWaiting && read.holder != shard.HolderLeader:
			read.Finish(shard.OutcomeRedirect, nil)
		case isWaiting || read.request.Deadline.Sub(now) < minAsyncTimeLeft:
			read.Finish(shard.OutcomeUnknown, nil)
		}
	}
	r.timeouts.timer.Reset(0)
}

// takeDueRead returns the first read whose check is due, and schedules its next check. Without one, it sets the timer.
func (r *Runner) takeDueRead(now mono.Time) *timedRead {
	t := &r.timeouts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isTimerSet = t.reads.Len() > 0; !t.isTimerSet {
		return nil
	}
	read := t.reads.Front().Value.(*timedRead)
	if read.checkAt > now {
		t.timer.Reset(read.checkAt.Sub(now))
		return nil
	}
	read.checkAt = now.Add(replica.ReadTimeout)
	t.reads.MoveToBack(read.element)
	return read
}
