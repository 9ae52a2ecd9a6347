package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

const (
	// An event that concerns many idle replicas reaches backgroundBatchCount of them per backgroundInterval, so that
	// heartbeats and requests get through meanwhile.
	backgroundBatchCount = 256
	backgroundInterval   = 4 * time.Millisecond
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
	// flush is Host.flush, bound once.
	flush            func()
	isFlushScheduled bool
}

// markDirty processes g at the end of the current loop iteration.
func (h *Host) markDirty(g *group) {
	if !g.isDirty && !g.IsHeld() {
		g.isDirty = true
		h.scheduler.dirty = append(h.scheduler.dirty, g)
		h.scheduleFlush()
	}
}

// markDirtyUnlessBusy is for an event that can reach all groups in one iteration of the loop.
func (h *Host) markDirtyUnlessBusy(g *group) {
	if len(h.scheduler.dirty) < 8*backgroundBatchCount {
		h.markDirty(g)
	} else {
		h.markBackground(g)
	}
}

// ScheduleProcess implements replica.Host.
func (h *Host) ScheduleProcess(id shard.ID) { h.markDirty(h.groups[id]) }

// markBackground processes g soon.
func (h *Host) markBackground(g *group) {
	s := &h.scheduler
	if g.isInBackground {
		return
	}
	if len(s.background) == 0 {
		s.timer.Reset(0)
	}
	g.isInBackground = true
	s.background = append(s.background, g)
}

func (h *Host) markChanged(g *group) {
	if !g.isChanged {
		g.isChanged = true
		h.scheduler.changed = append(h.scheduler.changed, g)
	}
}

func (h *Host) scheduleFlush() {
	if s := &h.scheduler; !s.isFlushScheduled {
		s.isFlushScheduled = true
		h.config.Loop.Defer(s.flush)
	}
}

func (h *Host) processBackground() {
	s := &h.scheduler
	count := min(len(s.background), backgroundBatchCount)
	for _, g := range s.background[:count] {
		g.isInBackground = false
		h.markDirty(g)
	}
	if s.background = s.background[count:]; len(s.background) > 0 {
		s.timer.Reset(backgroundInterval)
	} else {
		s.background = nil
	}
}

// processDirty queues the work of the dirty groups for the flush, which markDirty has scheduled.
func (h *Host) processDirty() {
	s := &h.scheduler
	dirty := s.dirty
	s.dirty = s.spareDirty
	// A lease check must use a time after the arrival of every read that it admits.
	h.readClock()
	for _, g := range dirty {
		h.countVisit(g)
		g.isDirty = false
		g.passBarrier()
		if output := g.Process(); output != nil {
			h.perform(g, output)
			s.callbacks = append(s.callbacks, output.Callbacks...)
			h.env.Recycle(output)
		}
		if h.orphanPass.hasStarted {
			h.markOrphan(g)
		}
		if g.wakeAt == 0 {
			g.timer = nil // An idle group keeps no timer.
		}
		if g.CanDestroy() {
			h.destroyGroup(g)
		}
		if g.NeedsCampaignPermit() {
			h.queueCampaign(g)
		}
		if g.IsFenced() {
			h.updateFencedIDs(g)
		}
		h.totals.update(g)
		if g.counted.hasLease && len(h.caches.order) > 0 && g.CanRead() {
			h.EraseCache(g.id)
		}
	}
	h.processDirtyCaches()
	s.spareDirty = emptyList(dirty)
}

// flush processes the dirty groups, and then starts their I/O and runs their callbacks.
func (h *Host) flush() {
	s := &h.scheduler
	s.isFlushScheduled = false
	h.processDirty()
	h.startLogWrite()
	h.startApply()
	h.sendBatches()
	for _, callback := range s.callbacks {
		callback.Call()
	}
	s.callbacks = emptyList(s.callbacks)
	changed := s.changed
	if s.changed = nil; len(changed) > maxBatchShardCount {
		changed, s.changed = changed[:maxBatchShardCount], changed[maxBatchShardCount:]
		h.config.Loop.NewTimer(h.scheduleFlush).Reset(0)
	}
	for _, g := range changed {
		g.isChanged = false
		for _, observer := range h.observers {
			observer.OnShardChange(g.id)
		}
	}
	if len(changed) > 0 && len(h.nodeObservers) > 0 {
		h.config.NodeLoop.Post(func() {
			for _, g := range changed {
				for _, observer := range h.nodeObservers {
					observer.OnShardChange(g.id)
				}
			}
		})
	}
}

// emptyList returns the memory of list for reuse, unless a burst has made it large.
func emptyList[T any](list []T) []T {
	const maxReusedLength = 4096
	if cap(list) > maxReusedLength {
		return nil
	}
	clear(list)
	return list[:0]
}

func (h *Host) perform(g *group, output *replica.Output) {
	h.registerName(g)
	if g.IsFenced() {
		output.Messages = slices.DeleteFunc(output.Messages, func(envelope replica.Envelope) bool { return !replica.IsCacheID(envelope.Message.To) })
	}
	for _, envelope := range output.Messages {
		if h.admitVoteRequest(g, h.config.Self.ID, envelope.Message) {
			h.queueMessage(envelope.To, envelope.Message)
		}
	}
	if output.CancelCatchUp {
		h.useCopier().CancelCatchUp(g.id)
	}
	for _, write := range output.LogWrites {
		h.queueLogWrite(g, write)
	}
	if output.CatchUp != nil {
		h.useCopier().CatchUp(*output.CatchUp, func(state *shard.State) {
			g.OfferState(state)
			h.markDirty(g)
		})
	}
	for _, point := range output.ReadPoints {
		point.Open(&h.readSnapshots)
	}
	if output.Apply != nil {
		h.queueApply(g, output.Apply)
	}
	if len(output.Reads) > 0 {
		h.startReads(g, &g.readJobs, output.Reads)
	}
	for _, scan := range output.ChangeScans {
		h.startChangeScan(g, scan)
	}
	if output.PlanMaintenance {
		h.queueMaintenance(g)
	}
	if output.IsChanged && g.IsInitialized() {
		h.markChanged(g)
	}
	// A timer is only ever moved to an earlier time: a needless wake-up is cheaper than a heap operation per event.
	if output.WakeAt != 0 && (g.wakeAt == 0 || output.WakeAt < g.wakeAt) {
		if g.timer == nil {
			g.timer = h.config.Loop.NewTimer(func() {
				g.wakeAt = 0
				h.markDirtyUnlessBusy(g)
			})
		}
		g.wakeAt = output.WakeAt
		g.timer.Reset(output.WakeAt.Sub(h.env.Now))
	}
}
