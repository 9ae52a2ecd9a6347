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

// workQueue is a first-in, first-out queue. Its submitters bound its length.
type workQueue struct {
	mutex      sync.Mutex
	isNotEmpty sync.Cond
	jobs       []job
	isClosed   bool
	// post passes the done callback of a job to the loop.
	post func(done func())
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
	default:
		return 1
	}
}

func (l *Loop) startWorkers() {
	for index := range eventloop.QueueCount {
		queue := &workQueue{post: l.Post}
		if index == eventloop.QueueLog || index == eventloop.QueueApply { // A completion that waits for the loop would count as a stall.
			queue.post = l.postPriority
		}
		queue.isNotEmpty.L = &queue.mutex
		l.queues[index] = queue
		for range countWorkers(index) {
			l.workers.Go(func() { l.runWorker(queue, index == eventloop.QueueBulk || index == eventloop.QueueScan) })
		}
	}
}

func (l *Loop) runWorker(queue *workQueue, isBackground bool) {
	pacer := yield.Pacer{MinShare: bulkShare}
	for {
		next, isOpen := queue.take()
		if !isOpen || l.isStopped.Load() {
			return
		}
		pacer.StartSlice()
		if err := next.work(); err != nil {
			l.Fail(&StorageError{Err: err})
		} else if next.done != nil {
			queue.post(next.done)
		}
		if isBackground {
			pacer.Yield()
		}
	}
}

// Submit implements eventloop.Loop.
func (l *Loop) Submit(queue eventloop.Queue, work func() error, done func()) {
	target := l.queues[queue]
	target.mutex.Lock()
	target.jobs = append(target.jobs, job{work, done})
	target.mutex.Unlock()
	target.isNotEmpty.Signal()
}

func (q *workQueue) take() (next job, isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.jobs) == 0 && !q.isClosed {
		q.isNotEmpty.Wait()
	}
	if q.isClosed {
		return job{}, false
	}
	next, q.jobs[0] = q.jobs[0], job{}
	if len(q.jobs) == 1 {
		q.jobs = q.jobs[:0] // The next job reuses this slot.
	} else {
		q.jobs = q.jobs[1:]
	}
	return next, true
}

func (q *workQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.isNotEmpty.Broadcast()
}
