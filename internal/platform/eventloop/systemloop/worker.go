package systemloop

import (
	"runtime"
	"sync"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/yield"
)

const (
	// minReadWorkerCount keeps several disk reads in flight on a small machine.
	minReadWorkerCount = 8
	// Each running dry run can hold the largest reply.
	dryRunWorkerCount, costlyDryRunWorkerCount = 6, 2
	// bulkShare is the share of all processors that a worker of QueueBulk or QueueScan keeps while it yields to connections.
	bulkShare = 0.03
)

// StorageError is the failure of a submitted job.
type StorageError struct{ Err error }

func (e *StorageError) Error() string { return "storage failure: " + e.Err.Error() }
func (e *StorageError) Unwrap() error { return e.Err }

type job struct {
	work func() error
	done func()
}

// workQueue is a first-in, first-out queue. Its submitters bound its length. The mutex of pool guards it.
type workQueue struct {
	pool *workerPool
	jobs []job
	// freeCount is the number of further jobs that may run at once.
	freeCount int
}

// workerPool has as many goroutines as its queues may run jobs at once.
type workerPool struct {
	mutex    sync.Mutex
	hasWork  sync.Cond
	queues   []*workQueue
	isClosed bool
}

func countWorkers(queue eventloop.Queue) int {
	switch queue {
	case eventloop.QueueRead:
		return max(minReadWorkerCount, runtime.GOMAXPROCS(0))
	case eventloop.QueueScan: // Half of the cores stay free for requests.
		return max(2, runtime.GOMAXPROCS(0)/2)
	case eventloop.QueueLongApply:
		return eventloop.LongApplyWorkerCount
	case eventloop.QueueReadAhead:
		return eventloop.ReadAheadWorkerCount
	case eventloop.QueueDryRun:
		return dryRunWorkerCount
	case eventloop.QueueCostlyDryRun:
		return costlyDryRunWorkerCount
	default:
		return 1
	}
}

func (l *Loop) startWorkers() {
	for index := range eventloop.QueueCount {
		pool := new(workerPool)
		if index == eventloop.QueueLog || index == eventloop.QueueApply {
			pool = &l.writePool
		}
		pool.hasWork.L = &pool.mutex
		l.queues[index] = &workQueue{pool: pool, freeCount: countWorkers(index)}
		pool.queues = append(pool.queues, l.queues[index])
	}
	for index := range eventloop.QueueCount {
		for range countWorkers(index) {
			l.workers.Go(func() {
				l.runWorker(l.queues[index].pool, index == eventloop.QueueBulk || index == eventloop.QueueScan)
			})
		}
	}
}

func (l *Loop) runWorker(pool *workerPool, isBackground bool) {
	pacer := yield.Pacer{MinShare: bulkShare}
	for {
		next, queue := pool.takeJob()
		if queue == nil || l.isStopped.Load() {
			return
		}
		pacer.StartSlice()
		switch err := next.work(); {
		case err != nil:
			l.Fail(&StorageError{Err: err})
		case next.done == nil:
		case pool != &l.writePool:
			l.Post(next.done)
		case l.tryFinishWrite(queue, next.done):
			continue
		default:
			l.postPriority(next.done) // A completion that waits for the loop would count as a stall.
		}
		queue.finishJob()
		if isBackground {
			pacer.Yield()
		}
	}
}

// tryFinishWrite runs done on the worker if the loop is waiting. That worker then also takes the job that done causes, so
// a write passes from its sync to its result without waking another thread.
func (l *Loop) tryFinishWrite(queue *workQueue, done func()) bool {
	return l.TryRun(func() {
		l.isOnWriteWorker = !l.isForked()
		queue.finishJob()
		done()
	})
}

// Submit implements eventloop.Loop.
func (l *Loop) Submit(queue eventloop.Queue, work func() error, done func()) {
	if work == nil {
		work = func() error { return nil }
	}
	target := l.queues[queue]
	target.pool.mutex.Lock()
	target.jobs = append(target.jobs, job{work, done})
	target.pool.mutex.Unlock()
	if target.pool != &l.writePool || !l.isOnWriteWorker {
		target.pool.hasWork.Signal()
	}
}

func (p *workerPool) findReadyQueue() *workQueue {
	for _, queue := range p.queues {
		if len(queue.jobs) > 0 && queue.freeCount > 0 {
			return queue
		}
	}
	return nil
}

// takeJob returns a nil queue once the pool is closed. Otherwise the caller must call finishJob on it.
func (p *workerPool) takeJob() (next job, queue *workQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for queue = p.findReadyQueue(); queue == nil && !p.isClosed; queue = p.findReadyQueue() {
		p.hasWork.Wait()
	}
	if p.isClosed {
		return job{}, nil
	}
	next, queue.jobs[0] = queue.jobs[0], job{}
	if len(queue.jobs) == 1 {
		queue.jobs = queue.jobs[:0] // The next job reuses this slot.
	} else {
		queue.jobs = queue.jobs[1:]
	}
	if queue.freeCount--; p.findReadyQueue() != nil {
		p.hasWork.Signal()
	}
	return next, queue
}

func (q *workQueue) finishJob() {
	q.pool.mutex.Lock()
	defer q.pool.mutex.Unlock()
	q.freeCount++
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.hasWork.Broadcast()
}
