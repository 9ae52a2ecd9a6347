package heaplimit

import (
	"sync/atomic"
	"time"
)

// permitTimeout bounds the delay that holders with a stalled disk or a long script add to the writes of other shards.
const permitTimeout = time.Second

var usedPermits atomic.Pointer[chan struct{}]

// SetPermitCount sets the number of Permits that may be held at once. 0, the initial value, is no limit.
func SetPermitCount(permitCount int) {
	if permitCount == 0 {
		usedPermits.Store(nil)
	} else {
		usedPermits.Store(new(make(chan struct{}, permitCount)))
	}
}

// Permit allows its holder to keep buffers of megabytes. No collection frees those, so only the number of holders bounds them.
// The zero value is not held.
type Permit struct {
	isRequested bool
	used        chan struct{}
}

// Acquire waits for up to permitTimeout, after which the caller continues without a permit. Further calls have no effect.
func (p *Permit) Acquire() {
	used := usedPermits.Load()
	if p.isRequested || used == nil {
		return
	}
	p.isRequested = true
	select {
	case *used <- struct{}{}:
		p.used = *used
	case <-time.After(permitTimeout):
	}
}

// Release resets p to the zero value.
func (p *Permit) Release() {
	if p.used != nil {
		<-p.used
	}
	*p = Permit{}
}
