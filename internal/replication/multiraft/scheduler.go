package multiraft

import (
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// scheduler decides when groups are processed.
type scheduler struct {
	dirty      []*group
	changed    []*group
	background []*group
	timer      eventloop.Timer
	// spareDirty is an empty list for reuse.
	spareDirty []*group
	// callbacks run at the end of the flush.
	callbacks []replica.Callback
	// flush is Partition.flush, bound once.
	flush            func()
	isFlushScheduled bool
}

// markDirty processes g at the end of the current loop iteration.
func (p *Partition) markDirty(g *group) {
	if !g.isDirty && !g.IsHeld() {
		g.isDirty = true
		p.scheduler.dirty = append(p.scheduler.dirty, g)
		p.scheduleFlush()
	}
}

// markDirtyUnlessBusy is for an event that can reach all groups in one iteration of the loop.
func (p *Partition) markDirtyUnlessBusy(g *group) {
	if len(p.scheduler.dirty) < 8*batching.BackgroundCount {
		p.markDirty(g)
	} else {
		p.markBackground(g)
	}
}

// ScheduleProcess implements replica.Host.
func (p *Partition) ScheduleProcess(id shard.ID) { p.markDirty(p.groups[id]) }

// markBackground processes g soon.
func (p *Partition) markBackground(g *group) {
	s := &p.scheduler
	if g.isInBackground {
		return
	}
	if len(s.background) == 0 {
		s.timer.Reset(0)
	}
	g.isInBackground = true
	s.background = append(s.background, g)
}

func (p *Partition) markChanged(g *group) {
	if !g.isChanged {
		g.isChanged = true
		p.scheduler.changed = append(p.scheduler.changed, g)
	}
}

func (p *Partition) queueCallbacks(callbacks []replica.Callback) {
	p.scheduler.callbacks = append(p.scheduler.callbacks, callbacks...)
}

func (p *Partition) scheduleFlush() {
	if s := &p.scheduler; !s.isFlushScheduled {
		s.isFlushScheduled = true
		p.loop.Defer(s.flush)
	}
}

func (p *Partition) processBackground() {
	s := &p.scheduler
	count := min(len(s.background), batching.BackgroundCount)
	for _, g := range s.background[:count] {
		g.isInBackground = false
		p.markDirty(g)
	}
	if s.background = s.background[count:]; len(s.background) > 0 {
		s.timer.Reset(batching.BackgroundInterval)
	} else {
		s.background = nil
	}
}

// processDirty queues the work of the dirty groups for the flush, which markDirty has scheduled.
func (p *Partition) processDirty() {
	s := &p.scheduler
	dirty := s.dirty
	s.dirty = s.spareDirty
	// A lease check must use a time after the arrival of every read that it admits.
	p.readClock()
	for _, g := range dirty {
		p.countVisit(g)
		g.isDirty = false
		g.passBarrier()
		if output := g.Process(); output != nil {
			p.handler.perform(g, output)
			p.scheduleWakeUp(g, output.WakeAt)
			p.queueCallbacks(output.Callbacks)
			p.env.Recycle(output)
		}
		if g.wakeAt == 0 {
			g.timer = nil // An idle group keeps no timer.
		}
		p.handler.finishProcess(g)
	}
	p.handler.processDirtyCaches()
	s.spareDirty = batching.EmptyList(dirty)
}

// flush processes the dirty groups, and then starts their I/O and runs their callbacks.
func (p *Partition) flush() {
	s := &p.scheduler
	s.isFlushScheduled = false
	p.processDirty()
	p.handler.startIO()
	for _, callback := range s.callbacks {
		callback.Call()
	}
	s.callbacks = batching.EmptyList(s.callbacks)
	changed := s.changed
	if s.changed = nil; len(changed) > batching.MaxShardCount {
		changed, s.changed = changed[:batching.MaxShardCount], changed[batching.MaxShardCount:]
		p.loop.NewTimer(p.scheduleFlush).Reset(0)
	}
	for _, g := range changed {
		g.isChanged = false
		p.handler.reportChange(g)
	}
}

// scheduleWakeUp only ever moves the timer of g to an earlier time: a needless wake-up is cheaper than a heap operation per event.
func (p *Partition) scheduleWakeUp(g *group, wakeAt mono.Time) {
	if wakeAt != 0 && (g.wakeAt == 0 || wakeAt < g.wakeAt) {
		if g.timer == nil {
			g.timer = p.loop.NewTimer(func() {
				g.wakeAt = 0
				p.markDirtyUnlessBusy(g)
			})
		}
		g.wakeAt = wakeAt
		g.timer.Reset(wakeAt.Sub(p.env.Now))
	}
}
