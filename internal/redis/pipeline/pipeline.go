// Package pipeline orders the commands of one connection. It runs those of different shards independently, and writes their
// replies in the order of the commands.
package pipeline

import (
	"io"
	"runtime"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
)

// Environment is what a node's pipelines share.
type Environment struct {
	*backend.Backend
	// permits limits the connections that work through large input at once. Go schedules goroutines in turn, so thousands
	// of busy connections would otherwise delay heartbeats and log writes until leases expire.
	permits budget.Semaphore
	// readSeconds and writeSeconds leave out reads that bypass the pipeline, which take microseconds.
	readSeconds, writeSeconds prometheus.Observer
}

// NewEnvironment returns an Environment, and registers its metric.
func NewEnvironment(shared *backend.Backend) *Environment {
	seconds := promauto.With(shared.Registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "sunkv_client_request_seconds",
		Help:    "Time from receipt to result, of writes and of reads that could not be served at once.",
		Buckets: []float64{0.001, 0.005, 0.01, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2.5},
	}, []string{"kind"})
	return &Environment{
		Backend: shared, permits: make(budget.Semaphore, max(runtime.GOMAXPROCS(0)/4, 1)),
		readSeconds: seconds.WithLabelValues("read"), writeSeconds: seconds.WithLabelValues("write"),
	}
}

// Pipeline drives the sequencer of one connection. The connection's goroutine calls its methods, and a second one runs
// while there are completions to handle.
type Pipeline struct {
	// Permit is the connection's permit for large input. The pipeline releases it at each Flush and before it waits.
	Permit budget.Permit

	mutex    sync.Mutex
	progress sync.Cond
	state    sequencer

	// completionMutex is separate from mutex because the executor can complete a request within Submit.
	completionMutex sync.Mutex
	// spareCompletions is the buffer that replaces completions while they are handled.
	completions, spareCompletions []completion
	isHandlingCompletions         bool
	startHandler                  func()
}

// New returns a Pipeline that writes replies to output, which must never block. startTask must run its argument concurrently.
func New(environment *Environment, output io.Writer, startTask func(func())) *Pipeline {
	p := &Pipeline{Permit: budget.Permit{Semaphore: environment.permits}, state: sequencer{Environment: environment, output: output}}
	p.progress.L, p.state.post = &p.mutex, p.postCompletion
	handleCompletions := p.handleCompletions
	p.startHandler = func() { startTask(handleCompletions) }
	return p
}

// PendingCount returns the number of commands whose replies are unwritten.
func (p *Pipeline) PendingCount() int { return int(p.state.pendingCount.Load()) }

// IsIdle reports whether all replies are written.
func (p *Pipeline) IsIdle() bool { return p.PendingCount() == 0 }

// RecordInput ends Request.AllowsTryAgain for the pending requests, because further commands have arrived.
func (p *Pipeline) RecordInput() {
	if !p.IsIdle() {
		p.state.hasLaterInput.Store(true)
	}
}

// Enqueue adds copies of precedingReplies and of request, which the next Flush submits. On an error it adds neither.
func (p *Pipeline) Enqueue(precedingReplies []byte, request *Request) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitWhile(p.state.isFull)
	if !p.state.Memory.Admits(len(request.Payload)) {
		return budget.ErrNoMemory
	}
	p.state.addRequest(precedingReplies, request)
	return nil
}

// EnqueueTopicCommand adds a copy of precedingReplies and command, and starts that if it can.
func (p *Pipeline) EnqueueTopicCommand(precedingReplies []byte, command TopicCommand) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitWhile(p.state.isFull)
	p.state.addTopicCommand(precedingReplies, command)
}

// HasRequestFor reports whether an earlier request or subscription for shard has no result yet, or may still take effect.
func (p *Pipeline) HasRequestFor(shard string) bool {
	if p.IsIdle() && !p.state.hasUncertainShard.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state.queues[shard] != nil || p.state.isUncertain(shard)
}

// Flush submits queued requests, and sends replies after those of every request. It releases reservedBytes, and may
// keep replies if budget.RecycleBuffer does not.
func (p *Pipeline) Flush(replies []byte, reservedBytes int) (err error) {
	defer p.Permit.Release()
	if !p.IsIdle() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.advance()
		p.waitWhile(p.state.isFull)
		if len(p.state.pending) > 0 && len(replies) > 0 {
			p.state.addReplies(replies)
			replies = nil
		}
	}
	if len(replies) == 0 {
		p.state.Memory.Add(-reservedBytes)
		return nil
	}
	p.state.Memory.TransferReply(reservedBytes, func() { _, err = p.state.output.Write(replies) })
	return err
}

// WaitUntilIdle returns once every request is answered.
func (p *Pipeline) WaitUntilIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitWhile(func() bool { return true })
}

// waitWhile waits while condition holds and there are pending operations. The caller holds p.mutex.
func (p *Pipeline) waitWhile(condition func() bool) {
	if condition() {
		p.advance()
	}
	for len(p.state.pending) > 0 && condition() {
		p.Permit.Release()
		p.progress.Wait()
	}
}

// postCompletion queues completed for handleCompletions. It can run on the store's event loop.
func (p *Pipeline) postCompletion(completed completion) {
	p.completionMutex.Lock()
	defer p.completionMutex.Unlock()
	p.completions = append(p.completions, completed)
	if !p.isHandlingCompletions {
		p.isHandlingCompletions = true
		p.startHandler()
	}
}

// takeCompletions returns a batch that is valid until the next call. After an empty one, the caller must exit.
func (p *Pipeline) takeCompletions() []completion {
	p.completionMutex.Lock()
	defer p.completionMutex.Unlock()
	p.completions, p.spareCompletions = p.spareCompletions[:0], p.completions
	p.isHandlingCompletions = len(p.spareCompletions) > 0
	return p.spareCompletions
}

func (p *Pipeline) handleCompletions() {
	for batch := p.takeCompletions(); len(batch) > 0; batch = p.takeCompletions() {
		p.mutex.Lock()
		for index := range batch {
			p.state.applyCompletion(&batch[index])
		}
		p.advance()
		p.mutex.Unlock()
		clear(batch)
	}
}

func (p *Pipeline) advance() {
	previousCount := len(p.state.pending)
	p.state.advance()
	if len(p.state.pending) < previousCount {
		p.progress.Broadcast()
	}
}
