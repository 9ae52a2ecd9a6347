package redisimport

import (
	"fmt"
	"sync/atomic"
	"time"
)

// Progress describes the current phase of Run. It is safe for concurrent use.
type Progress struct {
	// phase is nil while the keys are listed.
	phase               atomic.Pointer[phase]
	keyCount, byteCount atomic.Int64
}

type phase struct {
	verb          string
	totalKeyCount int
	startTime     time.Time
}

func (p *Progress) startPhase(verb string, totalKeyCount int) {
	p.keyCount.Store(0)
	p.byteCount.Store(0)
	p.phase.Store(&phase{verb, totalKeyCount, time.Now()})
}

func (p *Progress) String() string {
	current, doneMiB := p.phase.Load(), float64(p.byteCount.Load())/(1<<20)
	if current == nil {
		return fmt.Sprintf("listed %d keys", p.keyCount.Load())
	}
	return fmt.Sprintf("%s %d of %d keys, %.1f MiB at %.1f MiB/s",
		current.verb, p.keyCount.Load(), current.totalKeyCount, doneMiB, doneMiB/time.Since(current.startTime).Seconds())
}
