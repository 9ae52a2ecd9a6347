package simulator

import (
	"slices"
	"time"

	"sunkv/internal/tools/history"
)

// replaceVolume restarts h on replacement, which loses whatever only its current volume holds.
func (s *simulation) replaceVolume(h *host, replacement *volume) {
	s.stopIfRunning(h)
	h.volume = replacement
	s.lowerDurableIndexes()
	s.startIfAllowed(h)
}

func (s *simulation) startEmptyDisk(f *fault) {
	if h := f.targets[0]; s.admitDamage(h, false) {
		s.replaceVolume(h, &volume{disk: s.createDisk()})
	}
}

// startUnmountedVolume restarts a node on an empty directory, and later on its intact one again.
func (s *simulation) startUnmountedVolume(f *fault) {
	h := f.targets[0]
	if h.unmounted != nil || s.damage.count+2 > s.plan.MaxDamageCount || !s.admitDamage(h, false) {
		return
	}
	h.unmounted = h.volume
	s.replaceVolume(h, &volume{disk: s.createDisk()})
	f.undo = func() {
		intact := h.unmounted
		if h.unmounted = nil; s.admitDamage(h, false) {
			s.coverage["returned_volume"]++
			s.replaceVolume(h, intact)
		}
		s.lowerDurableIndexes()
	}
}

func (s *simulation) startOldDisk(f *fault) {
	h := f.targets[0]
	snapshot := h.volume.takeSnapshot(s.random)
	f.undo = func() {
		if s.admitDamage(h, true) {
			s.coverage["rollback"]++
			s.replaceVolume(h, snapshot)
		}
	}
}

// startHiddenRollback rolls back one of two voters that may have committed a write alone, while the other one fails.
// Independent faults rarely coincide like that.
func (s *simulation) startHiddenRollback(f *fault) {
	pair := s.drawQuorum()
	if pair == nil {
		return
	}
	s.tracef("FAULT rolls back the first of %v", pair)
	f.targets = pair
	s.startOldDisk(f)
	if s.drawChance(0.8) {
		findFaultKind(pickFrom(s.random, faultIsolate, faultBlockOutbound)).start(s, f)
	}
	rollBack := f.undo
	f.undo = func() {
		s.injectFault(pickFrom(s.random, faultCrash, faultIsolate, faultPause, faultLongCrash, faultLongIsolation), pair[1:])
		rollBack()
	}
	if writer, endsAtOnce := pickRandom(s, pair).process, s.drawChance(0.7); writer.isServing() {
		s.issueWrite(writer, history.Key{}, func(bool) {
			if endsAtOnce {
				s.world.After(0, func() { s.endFault(f) })
			}
		})
	}
}

// drawQuorum returns the leader of the busiest shard and one of its other voters in random order, or nil.
func (s *simulation) drawQuorum() []*host {
	for _, h := range s.hosts {
		if status := h.process.findStatus(formatShardName(0)); status.IsLeader && h.process.IsRunning() {
			follower := s.hostsByNode[pickRandom(s, status.Config.ListVoterNodes(status.Leader))]
			return pickFrom(s.random, []*host{h, follower}, []*host{follower, h})
		}
	}
	return nil
}

// startSnapshotRestore suspends the clients, takes a snapshot of each disk in turn, and restarts all nodes on those.
func (s *simulation) startSnapshotRestore(*fault) {
	const drainTime = 4 * time.Second
	if s.isLoadSuspended || s.damage.count > 0 || s.plan.MaxDamageCount < 2 {
		return
	}
	if s.isLoadSuspended = true; s.plan.TimeRequestInterval == 0 && s.drawChance(0.7) {
		s.world.After(drainTime, s.startPartialRestore)
		return
	}
	hosts, spacing := slices.Clone(s.hosts), s.world.RandomDuration(time.Second)
	snapshots, applyCount := make([]*volume, len(hosts)), 0
	s.world.After(drainTime, func() { applyCount = s.applyCount })
	for turn, index := range s.random.Perm(len(hosts)) {
		s.world.After(drainTime+time.Duration(turn)*spacing, func() { snapshots[index] = hosts[index].volume.takeSnapshot(s.random) })
	}
	s.world.After(drainTime+time.Duration(len(hosts))*spacing, func() {
		// A write after the first snapshot could be lost from every disk.
		if s.isLoadSuspended = false; s.allowsRestarts && s.damage.count == 0 && s.applyCount == applyCount {
			s.restoreSnapshots(hosts, snapshots)
		}
	})
}

func (s *simulation) restoreSnapshots(hosts []*host, snapshots []*volume) {
	s.tracef("FAULT restores the snapshots of %v", hosts)
	s.coverage["snapshot_restore"]++
	rebootsAll := s.drawChance(0.5)
	for index, h := range hosts {
		s.stopIfRunning(h)
		if rebootsAll {
			s.cluster.CutPower(h.machine)
		}
		h.volume = snapshots[index]
	}
	s.damage = damage{hosts: hosts, count: s.plan.MaxDamageCount}
	s.oracle.forgetAllButWrites()
	for _, h := range hosts {
		s.startIfAllowed(h)
	}
}

// startRemoval asks the cluster to remove a node. If it does, the host joins again with an empty disk.
func (s *simulation) startRemoval(f *fault) {
	requester, h := pickRandom(s, s.hosts).process, f.targets[0]
	// A removal is an operator's statement that the node's data is not needed, which further damage could make false.
	if requester.isServing() && s.plan.Policy != "" && s.plan.MaxDamageCount == 1 && s.admitDamage(h, false) {
		requester.services.RemoveNode(h.name, func(err error) { s.tracef("%s requested the removal: %v", requester, err) })
	}
}
