// Package workerpool runs short tasks on a few reused goroutines, whose stacks stay in the processor's cache.
package workerpool

import (
	"runtime"
	"sync"
)

const (
	// maxIdleCount covers the tasks that wait for the disk at once.
	maxIdleCount = 128
	// tasksPerSlice is the number of tasks after which a worker lets other goroutines have its processor.
	tasksPerSlice = 32
)

// Pool starts tasks in the order of their submission. A task may block or end its goroutine: while tasks are queued, one
// further worker is always runnable, and takes the next free processor. The zero value is ready for use.
type Pool struct {
	mutex sync.Mutex
	// The queue is front[frontIndex:], and then back. Its submitters bound its length.
	front, back []func()
	frontIndex  int
	// idleWorkers is a stack of the channels on which they wait.
	idleWorkers []chan bool
	// hasStandby is set while a worker has been woken, and has not looked for a task yet.
	hasStandby bool
}

// Submit queues tasks. It never blocks.
func (p *Pool) Submit(tasks ...func()) {
	p.mutex.Lock()
	p.back = append(p.back, tasks...)
	p.unlockAndWake(false)
}

// Enqueue is Submit without waking a worker. The caller must call RunSlice before it blocks.
func (p *Pool) Enqueue(tasks ...func()) {
	p.mutex.Lock()
	p.back = append(p.back, tasks...)
	p.mutex.Unlock()
}

// RunSlice runs up to tasksPerSlice queued tasks on the calling goroutine.
func (p *Pool) RunSlice() {
	p.mutex.Lock()
	p.runSliceLocked()
	p.mutex.Unlock()
}

func (p *Pool) runSliceLocked() {
	for taskCount := 0; taskCount < tasksPerSlice && !p.isEmpty(); taskCount++ {
		task := p.takeTask()
		p.unlockAndWake(true)
		task()
		p.mutex.Lock()
	}
}

func (p *Pool) isEmpty() bool { return p.frontIndex == len(p.front) && len(p.back) == 0 }

// unlockAndWake provides the standby worker of a queue with tasks. isSuccessor reports that a worker is the caller.
func (p *Pool) unlockAndWake(isSuccessor bool) {
	if p.hasStandby || p.isEmpty() {
		p.mutex.Unlock()
		return
	}
	p.hasStandby = true
	last := len(p.idleWorkers) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(isSuccessor)
		return
	}
	wake := p.idleWorkers[last]
	p.idleWorkers = p.idleWorkers[:last]
	p.mutex.Unlock()
	wake <- isSuccessor
}

func (p *Pool) takeTask() (task func()) {
	if p.frontIndex == len(p.front) {
		p.front, p.back, p.frontIndex = p.back, p.front[:0], 0
	}
	task, p.front[p.frontIndex] = p.front[p.frontIndex], nil
	p.frontIndex++
	return task
}

func (p *Pool) runWorker(isSuccessor bool) {
	for wake := make(chan bool, 1); ; isSuccessor = <-wake {
		if p.mutex.Lock(); isSuccessor && !p.isEmpty() {
			// The scheduler runs a woken goroutine first, so workers could pass a processor among themselves for 10 ms.
			p.mutex.Unlock()
			runtime.Gosched()
			p.mutex.Lock()
		}
		p.hasStandby = false
		p.runSliceLocked()
		if len(p.idleWorkers) == maxIdleCount {
			p.mutex.Unlock()
			return
		}
		p.idleWorkers = append(p.idleWorkers, wake)
		p.mutex.Unlock()
	}
}
