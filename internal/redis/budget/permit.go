package budget

// Semaphore has as many permits as its capacity.
type Semaphore chan struct{}

// Permit is one goroutine's share of a Semaphore. Its methods are idempotent.
type Permit struct {
	Semaphore Semaphore
	isHeld    bool
}

// IsHeld reports whether the permit is acquired.
func (p *Permit) IsHeld() bool { return p.isHeld }

// Acquire waits for the permit.
func (p *Permit) Acquire() {
	if !p.isHeld {
		p.Semaphore <- struct{}{}
		p.isHeld = true
	}
}

// TryAcquire acquires the permit if that needs no wait, and returns IsHeld.
func (p *Permit) TryAcquire() bool {
	if !p.isHeld {
		select {
		case p.Semaphore <- struct{}{}:
			p.isHeld = true
		default:
		}
	}
	return p.isHeld
}

// Release returns the permit.
func (p *Permit) Release() {
	if p.isHeld {
		<-p.Semaphore
		p.isHeld = false
	}
}
