package recovery

import (
	"slices"
	"time"

	"sunkv/internal/control/operation"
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
	running []admittedRecovery
	// finished holds the successful recoveries of the last reclaimTimeout, oldest first.
	finished []admittedRecovery
}

type admittedRecovery struct {
	plan   *shardPlan
	voters []topology.Node
}

// estimateLoadBytes returns the disk space that the successor can take on node.
func (r admittedRecovery) estimateLoadBytes(node topology.NodeID) int64 {
	if !slices.ContainsFunc(r.voters, func(voter topology.Node) bool { return voter.ID == node }) {
		return 0
	}
	return loadSpaceFactor * r.findSizeBytes()
}

func (r admittedRecovery) findSizeBytes() int64 {
	if r.plan.laterState != nil {
		return int64(r.plan.laterState.SizeBytes)
	}
	return int64(r.plan.source.SizeBytes)
}

// shouldWaitForSpace reports whether candidate may not fit in the headroomBytes of node now, but can once the other
// recoveries have freed their space there.
func (a *recoveryAdmission) shouldWaitForSpace(candidate admittedRecovery, node topology.NodeID, headroomBytes int64) bool {
	requiredBytes := candidate.estimateLoadBytes(node)
	for _, other := range a.running {
		requiredBytes += other.estimateLoadBytes(node)
	}
	if headroomBytes >= requiredBytes {
		return false
	}
	var reclaimableBytes int64
	for _, other := range slices.Concat(a.running, a.finished) {
		reclaimableBytes += max(other.estimateLoadBytes(node), int64(other.plan.inventory.FindReplicaInfo(node).GetSizeBytes()))
	}
	return reclaimableBytes > 0 && headroomBytes+reclaimableBytes >= candidate.findSizeBytes()
}

// tryAdmitRecovery adds plan to the running recoveries, unless it should wait for disk space on one of voters.
func (s *Service) tryAdmitRecovery(plan *shardPlan, voters []topology.Node) bool {
	a, candidate := &s.recoveries, admittedRecovery{plan: plan, voters: voters}
	if slices.ContainsFunc(voters, func(voter topology.Node) bool {
		return a.shouldWaitForSpace(candidate, voter.ID, s.config.Liveness.ComputeDiskHeadroom(voter.ID, 1))
	}) {
		return false
	}
	a.running = append(a.running, candidate)
	return true
}

// admitRecovery waits for tryAdmitRecovery. The caller must call releaseRecovery, also after an error.
func (o *Operator) admitRecovery(plan *shardPlan, voters []topology.Node) error {
	for {
		isAdmitted, err := operation.Await(o.caller, func(done func(bool, error)) {
			if o.service.tryAdmitRecovery(plan, voters) {
				done(true, nil)
			} else {
				operation.RunAfter(o.service.config.Loop, operation.RetryDelay, func() { done(false, nil) })
			}
		})
		if isAdmitted || err != nil {
			return err
		}
	}
}

func (o *Operator) releaseRecovery(plan *shardPlan, isComplete bool) {
	o.caller.Post(func() {
		a := &o.service.recoveries
		index := slices.IndexFunc(a.running, func(other admittedRecovery) bool { return other.plan == plan })
		if index < 0 {
			return
		}
		if isComplete {
			a.finished = append(a.finished, a.running[index])
			operation.RunAfter(o.service.config.Loop, reclaimTimeout, func() { a.finished = slices.Delete(a.finished, 0, 1) })
		}
		a.running = slices.Delete(a.running, index, index+1)
	})
}
