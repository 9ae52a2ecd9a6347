package virtualtime

import (
	"time"

	"sunkv/internal/platform/eventloop"
)

// job is one call of Submit. Its work and its done callback run at two random instants.
type job struct {
	node       *Node
	queue      eventloop.Queue
	work       func() error
	done       func()
	onEvent    func()
	isExecuted bool
}

type worker struct {
	// jobs holds the unfinished jobs of an ordered queue. Only the first is scheduled.
	jobs         []*job
	stalledUntil time.Duration
	extraLatency time.Duration
}

func isOrdered(queue eventloop.Queue) bool { return queue <= eventloop.QueueBulk }

// Submit implements eventloop.Loop.
func (n *Node) Submit(queue eventloop.Queue, work func() error, done func()) {
	added := &job{node: n, queue: queue, work: work, done: done}
	added.onEvent = added.advance
	if worker := &n.workers[queue]; isOrdered(queue) {
		if worker.jobs = append(worker.jobs, added); len(worker.jobs) > 1 {
			return
		}
	}
	added.scheduleStep()
}

// StallQueue keeps the jobs of queue from starting and from finishing for duration. A duration of 0 ends a stall.
// A stall of QueueApply includes QueueLongApply and QueueReadAhead, which use the same records.
func (n *Node) StallQueue(queue eventloop.Queue, duration time.Duration) {
	n.workers[queue].stalledUntil = n.world.now + duration
	if queue == eventloop.QueueApply {
		n.StallQueue(eventloop.QueueLongApply, duration)
		n.StallQueue(eventloop.QueueReadAhead, duration)
	}
}

// SetQueueLatency makes each later job of queue take latency longer, unless its work is nil.
func (n *Node) SetQueueLatency(queue eventloop.Queue, latency time.Duration) {
	n.workers[queue].extraLatency = latency
}

func (j *job) scheduleStep() {
	world, extraLatency := j.node.world, j.node.workers[j.queue].extraLatency
	if j.work == nil {
		extraLatency = 0
	}
	world.schedule(world.now+1+extraLatency/2+world.RandomDuration(world.config.MaxWorkLatency[j.queue]/2), j.node, j.onEvent)
}

func (j *job) advance() {
	const stallPollInterval = 50 * time.Millisecond
	world, worker := j.node.world, &j.node.workers[j.queue]
	switch {
	case world.now < worker.stalledUntil:
		world.schedule(min(worker.stalledUntil, world.now+stallPollInterval), j.node, j.onEvent)
	case !j.isExecuted:
		j.isExecuted = true
		if j.work != nil {
			if err := j.work(); err != nil {
				j.node.Fail(err)
				return
			}
		}
		j.scheduleStep()
	default:
		if isOrdered(j.queue) {
			worker.jobs[0] = nil
			if worker.jobs = worker.jobs[1:]; len(worker.jobs) > 0 {
				worker.jobs[0].scheduleStep()
			}
		}
		if j.done != nil {
			j.done()
		}
	}
}
