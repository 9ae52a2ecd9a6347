package replica

import (
	"time"

	"sunkv/internal/shard"
)

const (
	// maxMaintenanceWait bounds a wait for a timestamp, because cluster time can step.
	maxMaintenanceWait = time.Minute
	// maintenanceInterval separates the maintenance entries of one shard.
	maintenanceInterval = 20 * time.Millisecond
)

func (r *Replica) scheduleMaintenance() {
	l, due := r.leadership, r.state.MaintenanceDue
	if due == 0 || l.isMaintaining || l.handoff != nil || r.state.Index < l.firstIndex {
		return
	}
	waitMs := min(due-max(r.env.Liveness.ClusterTime().UnixMilli(), r.state.TimestampMs), maxMaintenanceWait.Milliseconds())
	if r.hasReached(max(r.env.Now.Add(time.Duration(max(waitMs, 0))*time.Millisecond), l.lastMaintenance.Add(maintenanceInterval))) {
		l.isMaintaining = true
		r.ensureOutput().PlanMaintenance = true
	}
}

// ProposeMaintenance answers Output.PlanMaintenance. After done, Process must run again.
func (r *Replica) ProposeMaintenance(write *shard.Write, done func(result []byte)) {
	l := r.leadership
	if l == nil {
		return
	}
	r.Propose(write, func(outcome shard.Outcome, result []byte) {
		l.isMaintaining, l.lastMaintenance = false, r.env.Now
		if outcome != shard.OutcomeDone {
			l.lastMaintenance = r.env.Now.Add(time.Second)
		}
		done(result)
	})
}
