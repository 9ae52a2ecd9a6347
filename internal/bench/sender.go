package bench

import (
	"sync"
	"sync/atomic"
)

// maxIdleSenderCount keeps the stacks that steady load uses within the processor's cache.
const maxIdleSenderCount = 16

// senderPool gives each request in flight a goroutine of its own. It reuses them, because a new one must grow its stack.
type senderPool struct {
	send    func(*request)
	running *sync.WaitGroup
	// requests is unbuffered, so no request waits in it. Closing it ends the idle goroutines.
	requests  chan *request
	idleCount atomic.Int32
}

func (p *senderPool) startRequest(scheduled *request) {
	select {
	case p.requests <- scheduled:
	default:
		p.running.Go(func() { p.runSender(scheduled) })
	}
}

func (p *senderPool) runSender(scheduled *request) {
	for scheduled != nil {
		p.send(scheduled)
		if scheduled = nil; p.idleCount.Add(1) <= maxIdleSenderCount {
			scheduled = <-p.requests
		}
		p.idleCount.Add(-1)
	}
}
