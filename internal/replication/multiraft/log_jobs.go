package multiraft

import (
	"sunkv/internal/replication/logwriter"
	"sunkv/internal/replication/replica"
)

// This file connects the replicas to logwriter.Writer.

type logJob = logwriter.Job[*group]

func (h *Host) startLogWriter() {
	h.logWriter = logwriter.New(logwriter.Config[*group]{
		Loop: h.config.Loop, Engine: h.config.Engine, Liveness: h.config.Liveness, Self: h.config.Self.ID, Limits: h.env.NodeLimits,
		PrepareSync: h.config.Detector.PrepareSync, ScheduleFlush: h.scheduleFlush, FinishJobs: h.finishLogJobs, DispatchAcks: h.dispatchAcks,
		Shared: h.config.log, Partition: h.config.Partition, PartitionIndex: h.config.index, NodeLoop: h.config.NodeLoop,
		MayCompleteQuorum: h.mayCompleteQuorum,
	}, &h.env.EventClock)
}

func (h *Host) queueLogWrite(g *group, write *replica.LogWrite) {
	job := logJob{Owner: g, ShardID: g.id, Write: write}
	if write.ArchivedState != nil {
		job.ExtraWrites = append(job.ExtraWrites, h.useCopier().PrepareArchive(write.ArchivedState, false))
	}
	if write.IsInstall {
		job.ExtraWrites = append(job.ExtraWrites, h.useCopier().PrepareInstall(g.id))
	}
	h.logWriter.QueueJob(job)
}

func (h *Host) finishLogJobs(jobs []logJob) {
	h.readClock()
	h.scheduleFlush()
	handleInChunks(h.Partition, jobs, h.finishLogJob)
}

func (h *Host) finishLogJob(job logJob) {
	if job.Write == nil {
		h.finishDestroy(job.Owner)
		return
	}
	isInstall := job.Write.IsInstall
	job.Owner.FinishLogWrite(job.Write)
	h.markDirty(job.Owner)
	if isInstall {
		h.finishInstall(job.Owner)
	}
}
