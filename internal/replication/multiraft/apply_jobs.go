package multiraft

import (
	"time"

	"sunkv/internal/replication/apply"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// This file connects the replicas to apply.Scheduler.

type applyJob = apply.Job[*group]

func (h *Host) startApplier() {
	h.applier = apply.NewScheduler(apply.Config[*group]{
		Loop: h.config.Loop, Engine: h.config.Engine, Liveness: h.config.Liveness, Limits: h.env.NodeLimits, ScheduleFlush: h.scheduleFlush,
		FinishJobs: h.finishApplyJobs,
	}, &h.env.EventClock)
}

func (h *Host) queueApply(g *group, task *replica.ApplyTask) {
	h.applier.QueueJob(applyJob{Owner: g, ShardID: g.id, Machine: g.machine, State: &g.applyState, Task: task})
}

func (h *Host) finishApplyJobs(jobs []applyJob) {
	h.readClock()
	h.scheduleFlush()
	handleInChunks(h.Partition, jobs, func(job applyJob) {
		g := job.Owner
		h.reportMachinePanic(g, job.Task.PanicErr())
		g.FinishApply(job.Task)
		h.reportDamagedState(g)
		h.markDirty(g)
	})
}

// MeasureApplyStall implements replica.Host. A long task without progress concerns only its own shard, because the
// cause can be that shard's tombstones.
func (h *Host) MeasureApplyStall(id shard.ID) time.Duration {
	stall := h.config.Liveness.MeasureApplyStall(h.env.Now)
	if g := h.groups[id]; g != nil {
		stall = max(stall, g.applyState.MeasureTaskStall(h.env.Now))
	}
	return stall
}

// MeasureLongestApply is apply.Scheduler.MeasureLongestApply.
func (h *Host) MeasureLongestApply() time.Duration { return h.applier.MeasureLongestApply() }
