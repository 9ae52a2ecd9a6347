package simulator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

const (
	// attestationDelay is how long a node is down before its peers' attestations about it have been stored.
	attestationDelay = 2500 * time.Millisecond
	// maxRollbackWait is how long a run follows a shard that waits for the rollback detector. It exceeds the quick repair time.
	maxRollbackWait = 12 * time.Second
	// maxMeasuredRecoveryTime is how long a run follows a shard that has missed maxRecoveryTime, to report by how much.
	maxMeasuredRecoveryTime = 20 * time.Second
)

// chooseOverlap decides what the persistent fault may coincide with. The rollback detector must wait for a silent node after some
// coincidences (docs/internals/membership.md). Half of the runs that could have one keep it, and then allow for the waits that
// the detector reports. In the others no wait counts, also if a node has been down since well before the persistent fault.
func (s *simulation) chooseOverlap() {
	// Four regions become three when one is declared lost.
	hasThreeRegions := s.plan.RegionCount == 3 || s.plan.RegionCount == 4 && s.plan.RepairAfterSeconds == quickRepairSeconds
	if s.damage.count == 0 {
		if s.plan.PersistentFault == "" || !hasThreeRegions && !s.plan.hasRestarts() {
			return
		}
		if s.allowsRollbackWaits = s.drawChance(0.5); s.allowsRollbackWaits {
			s.isRecovering = true
			return
		}
	}
	s.injectsFaults = false
	s.endFaults(nil)
	s.runFor(3 * time.Second)
	if len(s.damage.hosts) > 1 || s.hasCatalogLostQuorum() {
		return
	}
	s.waitUntil(convergenceTimeout, func() error {
		if s.mayLackQuorum() {
			return s.checkDisksConfirmed() // The voters of a shard without a quorum keep waiting for the abandoned node id.
		}
		return errors.Join(s.checkNodesVerified(), s.checkDisksConfirmed())
	})
	s.isRecovering = true
	if !hasThreeRegions && s.damage.count == 0 && s.drawChance(0.5) {
		s.coverage["restart_during_persistent_fault"]++
		s.startFault(findFaultKind(faultCrash), []*host{pickRandom(s, s.hosts)})
		s.runFor(attestationDelay)
		return
	}
	s.injectsFaults = !hasThreeRegions
	s.runFor(s.world.RandomDuration(3 * time.Second))
}

// recovery follows the first write to one shard.
type recovery struct {
	shardIndex   uint32
	writer       *host
	hasSucceeded bool
	// isAbandoned is set when awaitWrites has given up, so that a later success is not timed.
	isAbandoned bool
	// startedAt is when the faults ended, or when the shard last waited for the rollback detector, a reconciliation or a quorum.
	startedAt time.Duration
	// longestWait is the longest time that has passed since any value of startedAt without a successful write.
	longestWait time.Duration
}

// awaitWrites requires each shard to accept a write from one of healthy within maxRecoveryTime. It returns false if it
// gave up on a shard that waits for the rollback detector, a reconciliation or a quorum.
func (s *simulation) awaitWrites(healthy []*host) bool {
	const pollInterval = 20 * time.Millisecond
	// A delayed heartbeat renews a node lease, so the fault that delayed it lasts until it has arrived.
	faultsEndedAt := max(s.world.Now(), s.world.LastDelayedArrival())
	// No bound applies to the time that a new node takes to join.
	writers := slices.DeleteFunc(slices.Clone(healthy), func(h *host) bool { return !h.process.isMember() })
	recoveries := make([]recovery, s.plan.ShardCount)
	for index := range recoveries {
		recoveries[index] = recovery{shardIndex: uint32(index), writer: pickRandom(s, writers), startedAt: faultsEndedAt}
		s.writeUntilSuccess(&recoveries[index])
	}
	defer s.checkRecoveryTimes(recoveries)
	for ; s.err == nil && s.recoveryTime <= maxMeasuredRecoveryTime; s.runFor(pollInterval) {
		pendingCount, waitingCount, now := 0, 0, s.world.Now()
		for index := range recoveries {
			r, name := &recoveries[index], formatShardName(uint32(index))
			if r.hasSucceeded {
				continue
			}
			if pendingCount++; s.waitsForRollbackCheck(name, r.writer, healthy) || s.waitsForReconciliation(name, healthy) || s.waitsForQuorum(name, healthy) {
				r.startedAt = max(r.startedAt, now)
				waitingCount++
			}
			s.recordWait(r)
		}
		if pendingCount == 0 {
			return true
		}
		if pendingCount == waitingCount && now-faultsEndedAt > maxRollbackWait {
			s.coverage["persistent_rollback_wait"]++
			break
		}
	}
	for index := range recoveries {
		recoveries[index].isAbandoned = true
	}
	return false
}

// writeUntilSuccess sends a write at short intervals, without waiting for the earlier ones.
func (s *simulation) writeUntilSuccess(r *recovery) {
	const interval = 500 * time.Millisecond
	if r.hasSucceeded {
		return
	}
	if r.writer.process.isServing() {
		s.issueWrite(r.writer.process, history.Key{Shard: r.shardIndex}, func(isSuccess bool) {
			if isSuccess && !r.hasSucceeded && !r.isAbandoned {
				s.recordWait(r)
			}
			r.hasSucceeded = r.hasSucceeded || isSuccess
		})
	}
	s.world.After(interval, func() { s.writeUntilSuccess(r) })
}

func (s *simulation) recordWait(r *recovery) {
	r.longestWait = max(r.longestWait, s.world.Now()-r.startedAt)
	s.recoveryTime = max(s.recoveryTime, r.longestWait)
}

func (s *simulation) checkRecoveryTimes(recoveries []recovery) {
	slowest := slices.MaxFunc(recoveries, func(a, b recovery) int { return cmp.Compare(a.longestWait, b.longestWait) })
	if slowest.longestWait > maxRecoveryTime {
		s.failf("slow recovery: shard %s accepted no write from %s for %v, expected at most %v (later success: %t)",
			formatShardName(slowest.shardIndex), slowest.writer, slowest.longestWait.Round(time.Millisecond), maxRecoveryTime, slowest.hasSucceeded)
	}
}

// waitsForRollbackCheck reports whether a write to the shard depends on a rollback detector that waits for a node with the persistent fault.
func (s *simulation) waitsForRollbackCheck(name string, writer *host, healthy []*host) bool {
	if !s.allowsRollbackWaits && len(s.uncheckedNodes) == 0 && len(s.uncheckedLearners) == 0 {
		return false
	}
	if !writer.process.isServing() {
		return s.hasRollbackWait(writer, 0, nil, healthy)
	}
	var needsCatalog, waitsForCatalog, hasReplica, waitsForCreation = true, false, false, false
	for _, h := range healthy {
		for _, status := range h.process.listStatuses() {
			// The detector also waits for the incoming voter or learner of a change that is logged and not yet applied.
			voters := append(status.Config.ListVoterNodes(0), h.process.services.Host.ListVoterNodes(status.Config.ShardID())...)
			learners := h.process.services.Host.ListLearnerNodes(status.Config.ShardID())
			if string(status.Config.Name) == name {
				if s.hasWaitingVoter(status.Config.ShardID(), voters, learners, healthy) {
					return true
				}
				// Only a shard that has had a leader is certain to be found without the catalog.
				needsCatalog, hasReplica = needsCatalog && status.AppliedIndex <= 1, true
			} else if isSystemShard(status.Config) {
				waitsForCatalog = waitsForCatalog || s.hasWaitingVoter(status.Config.ShardID(), voters, learners, healthy)
				first := s.readFirstConfig(h, status.Config.ShardID(), name)
				waitsForCreation = waitsForCreation || s.hasWaitingVoter(first.ShardID(), first.ListVoterNodes(0), nil, healthy)
			}
		}
	}
	// A first voter starts its replica only once its disk is verified, so until then only the catalog names the voters.
	return needsCatalog && waitsForCatalog || !hasReplica && waitsForCreation
}

// waitsForReconciliation reports whether name is unknown to the catalog, whose reconciliation needs the nodes with the persistent fault.
// Delayed nodes still answer, so they exempt no shard.
func (s *simulation) waitsForReconciliation(name string, healthy []*host) bool {
	return len(s.faults) > 0 && s.plan.PersistentFault != faultDelay && slices.ContainsFunc(healthy, func(h *host) bool {
		return slices.ContainsFunc(h.process.services.Lifecycle.Reconciliation.ListUnreconciledShards(), func(first *shard.Config) bool {
			return string(first.Name) != topology.ClusterShardName && len(s.readFirstConfig(h, first.ShardID(), name).Members) == 0
		})
	})
}

// listLearnersOfHeldReplicas returns the learners of the leaderless replicas on nodes that are checking an accepted loss.
func (s *simulation) listLearnersOfHeldReplicas() map[shard.ID][]topology.NodeID {
	learners := make(map[shard.ID][]topology.NodeID)
	for _, h := range s.hosts {
		for _, status := range h.process.listStatuses() {
			if node := h.process.services; status.Leader == 0 && node.Lifecycle.Reconciliation.IsReconciling() {
				id := status.Config.ShardID()
				learners[id] = append(learners[id], node.Host.ListLearnerNodes(id)...)
			}
		}
	}
	return learners
}

func (p *process) isMember() bool {
	_, isListed := p.services.Topology.Node(p.Self.ID)
	return isListed
}

// readFirstConfig returns the record of name in h's replica of a system shard. It has no members if there is none.
func (s *simulation) readFirstConfig(h *host, systemShard shard.ID, name string) *shard.Config {
	reader := storage.NewShardReader(h.engine, uint64(systemShard))
	defer reader.Release()
	encoded, _ := reader.Get([]byte(name))
	record, config := &catalog.Record{}, &shard.Config{}
	s.require(errors.Join(reader.Err(), record.UnmarshalVT(encoded)))
	s.require(config.UnmarshalVT(record.Value))
	return config
}

func (s *simulation) hasWaitingVoter(id shard.ID, voters, learners []topology.NodeID, healthy []*host) bool {
	members := slices.Concat(voters, learners)
	return slices.ContainsFunc(voters, func(voter topology.NodeID) bool { return s.hasRollbackWait(s.hostsByNode[voter], id, members, healthy) })
}

func (s *simulation) hasRollbackWait(h *host, id shard.ID, members []topology.NodeID, healthy []*host) bool {
	return slices.Contains(healthy, h) && slices.ContainsFunc(h.process.services.Detector.FindWait(members).SilentNodes, func(node topology.NodeID) bool {
		hasFault := !slices.Contains(healthy, s.hostsByNode[node]) || s.isLinkBlocked(h, s.hostsByNode[node])
		isUnchecked := slices.Contains(s.uncheckedNodes, node) || slices.Contains(s.uncheckedLearners[id], node)
		return hasFault && (s.allowsRollbackWaits || isUnchecked && slices.Contains(members, node))
	})
}
