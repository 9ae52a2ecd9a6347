package server

import "runtime"

// newPermits returns the semaphore of connections that may work through large input at once. Go schedules goroutines
// in turn, so thousands of busy connections would otherwise delay heartbeats and log writes until leases expire.
func newPermits() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1)) }

// permit is one connection's hold on a semaphore. The connection releases it before it waits for anything.
type permit struct {
	permits chan struct{}
	isHeld  bool
}

func (p *permit) acquire() {
	if !p.isHeld {
		p.permits <- struct{}{}
		p.isHeld = true
	}
}

func (p *permit) tryAcquire() bool {
	if !p.isHeld {
		select {
		case p.permits <- struct{}{}:
			p.isHeld = true
		default:
		}
	}
	return p.isHeld
}

func (p *permit) release() {
	if p.isHeld {
		<-p.permits
		p.isHeld = false
	}
}
