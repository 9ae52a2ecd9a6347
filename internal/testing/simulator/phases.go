package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

const (
	// maxRecoveryTime is how long a shard with a working quorum may refuse requests.
	maxRecoveryTime = 5 * time.Second
	// convergenceTimeout bounds the steps for which the system promises no particular time.
	convergenceTimeout = 40 * time.Second
	// idleDuration is how long the replicas of an idle cluster must exchange no message.
	idleDuration = 2 * time.Second
)

func (s *simulation) formCluster() {
	s.createHosts()
	s.runFor(time.Second)
	settings := fmt.Sprintf(`{"link_mbit_s": %g, "repair_after_seconds": %d, "region_repair_after_seconds": %d, "max_concurrent_changes": %d, "retained_share": %g`,
		s.plan.LinkMbitS, s.plan.RepairAfterSeconds, 2*s.plan.RepairAfterSeconds, s.plan.MaxConcurrentChanges, s.plan.RetainedShare)
	settings += fmt.Sprintf(`, "bounded_clocks": %t`, s.plan.MaxClockError != 0)
	if s.plan.Policy != "" {
		origin := s.hosts[0].process.WallTime().UTC().Format(time.RFC3339)
		settings += fmt.Sprintf(`, "policy": %q, "scenario_clock": {"real_origin": %q, "scenario_origin": %[2]q, "day_seconds": 120}`, s.plan.Policy, origin)
	}
	pickRandom(s, s.hosts).process.services.Init([]byte(settings+"}"), s.require)
	s.waitUntil(convergenceTimeout, s.checkNodesVerified)
}

// checkNodesVerified returns nil if every node serves, and no replica waits for the verification of its disk.
func (s *simulation) checkNodesVerified() error {
	for _, h := range s.hosts {
		if node := h.process; !node.isServing() {
			return fmt.Errorf("node is not ready: %s: %s", h, node.services.UnreadyCause())
		} else if awaited := node.services.Detector.ListAwaitedNodes(); len(awaited) > 0 {
			return fmt.Errorf("node is not verified: %s waits for %s", h, s.formatNode(awaited[0]))
		}
	}
	return nil
}

// checkDisksConfirmed returns nil if every node could start a replica with any other as a voter.
func (s *simulation) checkDisksConfirmed() error {
	var nodes []topology.NodeID
	for _, h := range s.hosts {
		nodes = append(nodes, h.process.Self.ID)
	}
	for _, h := range s.hosts {
		if h.process.IsRunning() && !h.process.services.Detector.IsDiskVerified(nodes) {
			return fmt.Errorf("node is not verified: not every node has checked the disk of %s", h)
		}
	}
	return nil
}

// checkCatalogReconciled returns nil if no accepted loss remains to be checked, which needs every member.
func (s *simulation) checkCatalogReconciled() error {
	for _, h := range s.hosts {
		if h.process.IsRunning() && h.process.services.Lifecycle.Reconciliation.IsReconciling() {
			return fmt.Errorf("catalog is not reconciled at %s", h)
		}
	}
	return nil
}

func (s *simulation) injectFaults() {
	s.isActive, s.allowsRestarts = true, true
	s.repeat(s.plan.RequestInterval, s.issueRandomRequests)
	s.repeat(s.plan.TimeRequestInterval, s.issueTimeRequest)
	s.repeat(s.plan.TimeRequestInterval, s.issueHotKeyRequest)
	s.repeat(s.plan.ChangeInterval, s.requestRandomChange)
	s.repeat(50*time.Millisecond, func() { s.probeLocalReads(s.drawKey()) })
	s.repeat(time.Second, func() { s.verifyReplicas(pickRandom(s, s.hosts).process) })
	s.repeat(s.plan.FaultInterval, s.injectRandomFault)
	s.repeat(s.plan.InterceptionInterval, func() { s.injectFault(faultInterception, []*host{pickRandom(s, s.hosts)}) })
	s.startCacheOperations()
	s.acceptWipedVolumes()
	s.startUpgrade()
	s.startTimeSourceFaults()
	// Most runs create their busiest shards without faults.
	s.runFor(pickFrom(s.random, 0, 3*time.Second, 3*time.Second))
	s.injectsFaults = true
	s.runFor(s.plan.FaultPhase)
	s.finishUpgrade()
	s.allowsRestarts = false
	// These faults damage a volume when they end, which decides the remaining phases.
	for _, active := range slices.Clone(s.faults) {
		if active.kind.damagesVolumes {
			s.endFault(active)
		}
	}
}

// startPersistentFault fails one link or one region, often that of the busiest shard's leader. It returns
// the fault and the hosts that must still serve.
func (s *simulation) startPersistentFault() (persistent *fault, healthy []*host) {
	name, regionIndex := s.plan.PersistentFault, s.random.IntN(len(s.regions))
	for _, h := range s.hosts {
		if h.process.findStatus(formatShardName(0)).IsLeader && s.drawChance(0.6) {
			regionIndex = h.regionIndex
		}
	}
	if s.damage.count > 0 {
		// Its voters are gone, so a fault elsewhere could take a quorum.
		if regionIndex = s.damage.hosts[0].regionIndex; name == faultLinkCut {
			name = ""
		}
	}
	if name == "" {
		return nil, s.hosts
	}
	if s.checkCatalogReconciled() != nil {
		s.coverage["fault_during_reconciliation"]++
		s.uncheckedLearners = s.listLearnersOfHeldReplicas()
	}
	persistent = s.startFault(findFaultKind(name), s.listRegionHosts(regionIndex))
	if name == faultDelay {
		s.runFor(delayRiseDuration)
	}
	return persistent, slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return name != faultLinkCut && persistent.hasTarget(h) })
}

// checkRecovery ends all faults but the persistent one, and requires every shard to serve within maxRecoveryTime.
func (s *simulation) checkRecovery() {
	persistent, healthy := s.startPersistentFault()
	s.runFor(pickFrom(s.random, 0, s.world.RandomDuration(3*time.Second)))
	s.isActive, s.injectsFaults = false, false
	s.endFaults(persistent)
	if s.damage.count > 0 {
		healthy = slices.DeleteFunc(slices.Clone(healthy), func(h *host) bool { return h == s.damage.hosts[0] })
	}
	s.tracef("PHASE recovery")
	if s.awaitWrites(healthy) {
		s.waitUntil(convergenceTimeout, func() error { return s.checkNoJointLeader(healthy) })
	}
	s.endFaults(nil)
	s.isRecovering = false
	for _, h := range s.hosts {
		s.startIfAllowed(h)
	}
}

func (s *simulation) checkNoJointLeader(hosts []*host) error {
	for _, h := range hosts {
		for _, status := range h.process.listStatuses() {
			if !status.IsLeader || !status.Config.IsJoint() || s.needsOrphanedVoter(status.Config, hosts) {
				continue
			}
			if !s.allowsRollbackWaits || !s.waitsForRollbackCheck(string(status.Config.Name), h, hosts) {
				return fmt.Errorf("group stays joint: %s has %s", h, s.formatStatus(status))
			}
		}
	}
	return nil
}

func (p *process) listStatuses() (statuses []shard.Status) {
	for _, id := range p.services.Host.ListShards() {
		status, _ := p.services.Host.Status(id)
		statuses = append(statuses, status)
	}
	return statuses
}

// checkConvergence requires a cluster without faults to reach equal replicas and to stop sending shard messages.
func (s *simulation) checkConvergence() {
	s.tracef("PHASE convergence")
	if s.plan.Policy != "" {
		s.stopForecastMoves()
	}
	s.waitUntil(convergenceTimeout, func() error {
		if s.world.Now()-s.lastBatchTime < idleDuration {
			return fmt.Errorf("idle groups are not silent: %q", s.formatRecentBatches())
		}
		return errors.Join(s.checkNodesVerified(), s.checkReplicasAgree(), s.checkCatalogReconciled())
	})
	for _, h := range s.hosts {
		s.verifyReplicas(h.process)
	}
}

// stopForecastMoves selects the static policy, because the others keep moving shards for as long as they expect demand.
func (s *simulation) stopForecastMoves() {
	var lastAttempt time.Duration
	s.waitUntil(convergenceTimeout, func() error {
		node := pickRandom(s, s.hosts).process
		if node.services.Topology.Settings().Policy == "static" {
			return nil
		}
		if node.isServing() && s.world.Now()-lastAttempt > time.Second {
			lastAttempt = s.world.Now()
			node.services.UpdateSettings([]byte(`{"policy": "static"}`), func(topology.Settings, error) {})
		}
		return errors.New("the policy cannot be changed")
	})
}

// checkReplicasAgree returns nil if every shard has a leader with a lease, and every member has applied what it has.
func (s *simulation) checkReplicasAgree() error {
	leaders := make(map[shard.ID]shard.Status)
	for _, h := range s.hosts {
		for _, status := range h.process.listStatuses() {
			if status.IsLeader && status.HasLease && !status.IsChanging {
				leaders[status.Config.ShardID()] = status
			}
		}
	}
	for _, h := range s.hosts {
		if err := s.checkNodeAgrees(h.process, leaders); err != nil {
			return err
		}
	}
	return nil
}

func (s *simulation) checkNodeAgrees(node *process, leaders map[shard.ID]shard.Status) error {
	for _, status := range node.listStatuses() {
		leader, hasLeader := leaders[status.Config.ShardID()]
		switch {
		case !hasLeader:
			return fmt.Errorf("no stable leader: %s has %s", node, s.formatStatus(status))
		case leader.Config.FindNode(node.Self.ID) == nil:
			return fmt.Errorf("orphaned replica: %s has %s", node, s.formatStatus(status))
		case s.plan.Policy != "" && slices.ContainsFunc(leader.Config.Members, s.isLostMember):
			return fmt.Errorf("no repair: %s has %s", node, s.formatStatus(status))
		case status.AppliedIndex != leader.AppliedIndex:
			return fmt.Errorf("lagging replica: %s has %s, and the leader has applied %d", node, s.formatStatus(status), leader.AppliedIndex)
		case !status.HasLease && leader.Config.IsReader(node.Self.ID):
			return fmt.Errorf("reader without a lease: %s has %s", node, s.formatStatus(status))
		}
	}
	for id, leader := range leaders {
		if _, hasReplica := node.services.Host.Status(id); !hasReplica && leader.Config.FindNode(node.Self.ID) != nil {
			return fmt.Errorf("missing replica: %s is a member of %s", node, s.formatStatus(leader))
		}
	}
	return nil
}

func (s *simulation) isLostMember(member *shard.Member) bool {
	return s.hostsByNode[member.Node()].process.Self.ID != member.Node()
}

// verifyReplicas checks the stored records of a node's replicas against their digests and against other replicas.
func (s *simulation) verifyReplicas(node *process) {
	if node.IsStopped() {
		return
	}
	if stats := node.services.Checksum.Stats(); stats.DifferenceCount > 0 {
		s.failf("corrupt replica: %s reports different checksums: %+v", node, stats)
	}
	if mismatchCount := node.services.Staging.Stats().MismatchCount; mismatchCount > 0 {
		s.failf("corrupt replica: %s has rejected %d copies for their record sum", node, mismatchCount)
	}
	for _, id := range node.services.Host.ListShards() {
		state, err := shard.LoadState(node.host.engine, id)
		s.require(err)
		if state == nil || node.services.Staging.IsInstalling(id) {
			continue
		}
		checksum, err := storage.ComputeRecordSum(node.host.engine, uint64(id))
		s.require(errors.Join(err, s.oracle.observeChecksum(state, checksum)))
		if !hasOrdinals(state.Config) {
			continue
		}
		reader := storage.NewShardReader(node.host.engine, uint64(id))
		if err := errors.Join(verifyDigest(reader), reader.Err()); err != nil {
			s.failf("corrupt replica: shard %s on %s at index %d: %w", state.Config.Name, node, state.Index, err)
		}
		reader.Release()
	}
}

// checkHistory reads every key that was written, and checks all requests of the run.
func (s *simulation) checkHistory() {
	s.tracef("PHASE final reads")
	for _, key := range s.timeWorkload.keys {
		s.issueExpiringRead(pickRandom(s, s.hosts).process, key, true)
	}
	pendingCount := 0
	for _, key := range s.oracle.listWrittenKeys() {
		pendingCount++
		s.readUntilSuccess(key, func() { pendingCount-- })
	}
	s.waitUntil(maxRecoveryTime, func() error {
		if pendingCount > 0 || slices.ContainsFunc(s.hosts, func(h *host) bool { return len(h.process.calls) > 0 }) {
			return fmt.Errorf("requests do not finish: %d final reads are pending", pendingCount)
		}
		return nil
	})
	s.checkOperations(true)
}

func (s *simulation) checkOperations(hasFinalReads bool) {
	s.require(s.oracle.checkRefusals(&s.history))
	s.require(history.Check(history.Options{
		RequireFinalReads: hasFinalReads, FormatKey: func(key history.Key) string { return fmt.Sprintf("%s/%d", formatShardName(key.Shard), key.Index) },
	}, &s.history).Err())
	s.countCoverage()
}

func (s *simulation) readUntilSuccess(key history.Key, done func()) {
	s.issueRead(pickRandom(s, s.hosts).process, key, true, func(isSuccess bool) {
		if isSuccess {
			done()
		} else {
			s.world.After(100*time.Millisecond, func() { s.readUntilSuccess(key, done) })
		}
	})
}

func (s *simulation) countCoverage() {
	s.coverage["term"] = len(s.oracle.leaders)
	for _, config := range s.oracle.configs {
		if config.IsJoint() {
			s.coverage["voter_swap"]++
		}
	}
	for _, h := range s.hosts {
		stats := h.process.services.Router.Stats()
		s.coverage["compared_byte"] += int(h.process.services.Checksum.Stats().CheckedBytes)
		h.process.countCacheCoverage()
		s.coverage["retried_attempt"] += int(stats.RetryCount)
		s.coverage["relayed_attempt"] += int(stats.RelayCount)
		hotKeys := h.process.services.Host.HotKeyStats()
		s.coverage["conditional_commit"] += int(hotKeys.ConditionalCommitCount)
		s.coverage["timed_write"] += int(hotKeys.TimedWriteCount)
		s.coverage["fast_entry"] += int(h.process.services.Host.CountFastEntries())
		for _, region := range s.regions {
			_, receivedBytes := h.process.Traffic(region, peer.ClassBulk)
			s.coverage["bulk_byte"] += int(receivedBytes)
		}
	}
}
