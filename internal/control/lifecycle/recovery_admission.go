package lifecycle

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// loadSpaceFactor times its size is the disk space that a loading shard can take, in logs and uncompacted tables.
	loadSpaceFactor = 4
	// reclaimTimeout bounds the wait for the disk space of a finished recovery's predecessor.
	reclaimTimeout = time.Minute
)

// recoveryAdmission limits the concurrent recoveries of this node to the free disk space. A successor takes space beside
// its source until it is complete, so partial ones could otherwise take all of it.
type recoveryAdmission struct {
	running    []*recovery
	lastFinish mono.Time
}

// tryAdmitRecovery adds plan to the running recoveries if it fits on voters, or if no other one can free any space.
func (s *Service) tryAdmitRecovery(plan *recovery, voters []topology.Node) bool {
	a, sizeBytes := &s.recoveries, plan.source.SizeBytes
	for _, other := range a.running {
		sizeBytes += other.source.SizeBytes
	}
	mayGainSpace := len(a.running) > 0 || a.lastFinish != 0 && s.config.Loop.Now().Sub(a.lastFinish) < reclaimTimeout
	if mayGainSpace && slices.ContainsFunc(voters, func(voter topology.Node) bool {
		return s.config.Liveness.ComputeDiskHeadroom(voter.ID, 1) < loadSpaceFactor*int64(sizeBytes)
	}) {
		return false
	}
	a.running = append(a.running, plan)
	return true
}

// admitRecovery waits for tryAdmitRecovery. The caller must call releaseRecovery, also after an error.
func (o *Operator) admitRecovery(plan *recovery, voters []topology.Node) error {
	for {
		isAdmitted, err := await(o, func(done func(bool, error)) {
			if o.service.tryAdmitRecovery(plan, voters) {
				done(true, nil)
			} else {
				o.service.runAfter(retryDelay, func() { done(false, nil) })
			}
		})
		if isAdmitted || err != nil {
			return err
		}
	}
}

func (o *Operator) releaseRecovery(plan *recovery, isComplete bool) {
	o.runner.Post(func() {
		a := &o.service.recoveries
		if a.running = slices.DeleteFunc(a.running, func(other *recovery) bool { return other == plan }); isComplete {
			a.lastFinish = o.service.config.Loop.Now()
		}
	})
}
