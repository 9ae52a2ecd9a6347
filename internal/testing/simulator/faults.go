package simulator

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualtime"
)

const (
	faultCrash         = "crash"
	faultLongCrash     = "long_crash"
	faultLongIsolation = "long_isolation"
	faultClockStep     = "clock_step"
	faultLowDisk       = "low_disk"
	faultSplit         = "split"
	faultInterception  = "interception"
	faultRemoval       = "node_removal"
	faultPause         = "pause"
	faultIsolate       = "isolate"
	faultBlockInbound  = "block_inbound"
	faultBlockOutbound = "block_outbound"
	faultLinkCut       = "link_cut"
	faultLogStall      = "log_stall"
	faultApplyStall    = "apply_stall"
	faultDelay         = "delay"
	faultRepeatedPause = "repeated_pause"
)

// The lease protocol assumes clock rates within these bounds.
const minClockRate, maxClockRate = 0.95, 1.05

// fault is one injected fault.
type fault struct {
	kind *faultKind
	// targets is one host, one region or all hosts.
	targets []*host
	// isBlocked reports whether the fault drops the messages from one host to another. It can be nil.
	isBlocked func(from, to *host) bool
	// computeDelay returns the delay between the targets and the other hosts. It can be nil.
	computeDelay func() time.Duration
	// keepsStopped keeps the targets from starting.
	keepsStopped bool
	// interception is set for a fault of single messages.
	interception *interception
	// undo ends the fault. It can be nil.
	undo func()
}

type faultKind struct {
	name string
	// restartsNodes marks the faults after which a node needs its peers to verify its disk.
	restartsNodes  bool
	damagesVolumes bool
	// isLong marks the faults that outlast the quick repair time.
	isLong bool
	start  func(*simulation, *fault)
}

var faultKinds []*faultKind

func init() {
	faultKinds = []*faultKind{
		{name: faultCrash, restartsNodes: true, start: (*simulation).startCrash},
		{name: "quick_restart", restartsNodes: true, start: (*simulation).startQuickRestart},
		{name: "clean_stop", restartsNodes: true, start: (*simulation).startCleanStop},
		{name: faultLongCrash, restartsNodes: true, isLong: true, start: (*simulation).startCrash},
		{name: "empty_disk", restartsNodes: true, damagesVolumes: true, start: (*simulation).startEmptyDisk},
		{name: "unmounted_volume", restartsNodes: true, damagesVolumes: true, start: (*simulation).startUnmountedVolume},
		{name: "old_disk", restartsNodes: true, damagesVolumes: true, start: (*simulation).startOldDisk},
		{name: "hidden_rollback", restartsNodes: true, damagesVolumes: true, start: (*simulation).startHiddenRollback},
		{name: "snapshot_restore", restartsNodes: true, damagesVolumes: true, start: (*simulation).startSnapshotRestore},
		{name: "address_reuse", restartsNodes: true, start: (*simulation).startAddressReuse},
		{name: "drain", restartsNodes: true, start: (*simulation).startDrain},
		{name: faultRemoval, restartsNodes: true, damagesVolumes: true, start: (*simulation).startRemoval},
		{name: faultPause, start: (*simulation).startPause},
		{name: faultRepeatedPause, start: (*simulation).startRepeatedPause},
		{name: faultDelay, start: (*simulation).startDelay},
		{name: faultIsolate, start: (*simulation).startIsolation},
		{name: faultLongIsolation, isLong: true, start: (*simulation).startIsolation},
		{name: faultSplit, start: (*simulation).startSplit},
		{name: faultBlockInbound, start: func(_ *simulation, f *fault) {
			f.isBlocked = func(from, to *host) bool { return !f.hasTarget(from) && f.hasTarget(to) }
		}},
		{name: faultBlockOutbound, start: func(_ *simulation, f *fault) {
			f.isBlocked = func(from, to *host) bool { return f.hasTarget(from) && !f.hasTarget(to) }
		}},
		{name: faultLinkCut, start: (*simulation).startLinkCut},
		{name: "loss", start: startMessageFault(func(faults *virtualtime.MessageFaults) *float64 { return &faults.LossRate })},
		{name: "duplication", start: startMessageFault(func(faults *virtualtime.MessageFaults) *float64 { return &faults.DuplicateRate })},
		{name: "reordering", start: startMessageFault(func(faults *virtualtime.MessageFaults) *float64 { return &faults.ReorderRate })},
		{name: "shard_message_loss", start: (*simulation).startShardMessageLoss},
		{name: faultInterception, start: (*simulation).startInterception},
		{name: "slow_link", start: (*simulation).startSlowLink},
		{name: faultLogStall, start: startStall(eventloop.QueueLog)},
		{name: faultApplyStall, start: startStall(eventloop.QueueApply)},
		{name: "background_stall", start: startStall(eventloop.QueueBulk, eventloop.QueueRead, eventloop.QueueScan)},
		{name: faultLowDisk, start: func(*simulation, *fault) {}},
		{name: "clock_rate", start: (*simulation).startClockRate},
		{name: faultClockStep, start: (*simulation).startClockStep},
	}
}

func findFaultKind(name string) *faultKind {
	return faultKinds[slices.IndexFunc(faultKinds, func(kind *faultKind) bool { return kind.name == name })]
}

func (f *fault) hasTarget(h *host) bool { return slices.Contains(f.targets, h) }

func (s *simulation) listRegionHosts(regionIndex int) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.regionIndex != regionIndex })
}

// injectRandomFault starts one of the plan's faults on a random host, region or all hosts.
func (s *simulation) injectRandomFault() {
	targets := []*host{pickRandom(s, s.hosts)}
	if s.drawChance(0.3) {
		targets = s.listRegionHosts(targets[0].regionIndex)
	} else if s.drawChance(0.05) {
		targets = s.hosts
	}
	s.injectFault(pickRandom(s, s.plan.Faults), targets)
}

// injectFault starts a fault if the phase of the run allows it, and schedules its end.
func (s *simulation) injectFault(name string, targets []*host) {
	if kind := findFaultKind(name); s.injectsFaults && (s.allowsRestarts || !kind.restartsNodes) {
		started, duration := s.startFault(kind, targets), s.world.RandomDuration(s.plan.MaxFaultDuration)
		if kind.isLong {
			duration += quickRepairSeconds*time.Second + s.world.RandomDuration(2*quickRepairSeconds*time.Second)
		}
		s.world.After(duration, func() { s.endFault(started) })
	}
}

func (s *simulation) startFault(kind *faultKind, targets []*host) *fault {
	started := &fault{kind: kind, targets: targets}
	s.faults = append(s.faults, started)
	s.tracef("FAULT %s starts on %v", kind.name, targets)
	kind.start(s, started)
	s.applyPartitions()
	return started
}

func (s *simulation) endFault(ended *fault) {
	index := slices.Index(s.faults, ended)
	if index < 0 {
		return
	}
	s.faults = slices.Delete(s.faults, index, index+1)
	s.tracef("FAULT %s ends on %v", ended.kind.name, ended.targets)
	if ended.undo != nil {
		ended.undo()
	}
	s.applyPartitions()
}

// endFaults ends all faults but kept, which may be nil.
func (s *simulation) endFaults(kept *fault) {
	for _, active := range slices.Clone(s.faults) {
		if active != kept {
			s.endFault(active)
		}
	}
}

// hasFault reports whether a fault with this name is in force on h.
func (s *simulation) hasFault(name string, h *host) bool {
	return slices.ContainsFunc(s.faults, func(active *fault) bool { return active.kind.name == name && active.hasTarget(h) })
}

func (s *simulation) isKeptStopped(h *host) bool {
	return slices.ContainsFunc(s.faults, func(active *fault) bool { return active.keepsStopped && active.hasTarget(h) })
}

func (s *simulation) applyPartitions() {
	s.world.UnblockAll()
	for _, active := range s.faults {
		if active.isBlocked == nil {
			continue
		}
		for fromID, from := range s.hostsByNode {
			for toID, to := range s.hostsByNode {
				if from != to && active.isBlocked(from, to) {
					s.world.SetBlocked(fromID, toID, true)
				}
			}
		}
	}
}

func (s *simulation) stopIfRunning(h *host) {
	if !h.process.IsStopped() {
		s.stopProcess(h)
	}
}

func (s *simulation) startIfAllowed(h *host) {
	if h.process.IsStopped() && !s.isKeptStopped(h) {
		s.startProcess(h)
	}
}

func (s *simulation) startCrash(f *fault) {
	f.keepsStopped = true
	for _, h := range f.targets {
		s.stopIfRunning(h)
	}
	f.undo = func() {
		for _, h := range f.targets {
			s.startIfAllowed(h)
		}
	}
}

func (s *simulation) startQuickRestart(f *fault) {
	s.startCrash(f)
	f.keepsStopped = false
	f.undo()
	f.undo = nil
}

// startCleanStop stops nodes as SIGTERM does, without the drain.
func (s *simulation) startCleanStop(f *fault) {
	var nodes []*process
	stop := func(node *process) {
		if !node.IsStopped() {
			s.stopProcess(node.host)
		}
	}
	for _, h := range f.targets {
		if node := h.process; node.IsRunning() {
			nodes = append(nodes, node)
			node.services.Detector.CloseContacts(func() { s.world.After(0, func() { stop(node) }) })
		}
	}
	f.keepsStopped, f.undo = true, func() {
		for _, node := range nodes {
			stop(node)
		}
		for _, h := range f.targets {
			s.startIfAllowed(h)
		}
	}
}

// startDrain restarts a node as an operator does: once it has handed off its leases, or else when the fault ends.
func (s *simulation) startDrain(f *fault) {
	if node := f.targets[0].process; node.isServing() && node.services.Placement != nil {
		f.undo = func() {
			if node.host.process == node {
				s.stopIfRunning(node.host)
				s.startIfAllowed(node.host)
			}
		}
		node.services.Drain(func() { s.world.After(0, func() { s.endFault(f) }) })
	}
}

func (s *simulation) startIsolation(f *fault) {
	f.isBlocked = func(from, to *host) bool { return f.hasTarget(from) != f.hasTarget(to) }
}

// startSplit separates some regions from the others. In half of the cases those include the regions with wrong clocks.
func (s *simulation) startSplit(f *fault) {
	order := s.random.Perm(len(s.regions))
	if s.drawChance(0.5) {
		slices.SortStableFunc(order, func(a, b int) int { return min(a, s.plan.WrongClockRegionCount) - min(b, s.plan.WrongClockRegionCount) })
	}
	f.targets = nil
	for _, regionIndex := range order[:pickFrom(s.random, 2, (len(order)+1)/2)] {
		f.targets = append(f.targets, s.listRegionHosts(regionIndex)...)
	}
	s.tracef("FAULT separates %v", f.targets)
	s.startIsolation(f)
}

func (s *simulation) startPause(f *fault) {
	for _, h := range f.targets {
		h.process.Pause()
	}
	f.undo = func() {
		for _, h := range f.targets {
			if !s.hasFault(faultPause, h) {
				h.lastResume = s.world.Now()
				h.process.Resume()
			}
		}
	}
}

// drawOtherRegion returns the index of a region other than that of h.
func (s *simulation) drawOtherRegion(h *host) int {
	return (h.regionIndex + 1 + s.random.IntN(len(s.regions)-1)) % len(s.regions)
}

func (s *simulation) startLinkCut(f *fault) {
	first, second, isTwoWay := f.targets[0].regionIndex, s.drawOtherRegion(f.targets[0]), s.drawChance(0.5)
	s.tracef("FAULT blocks %s to %s, two-way %t", s.regions[first], s.regions[second], isTwoWay)
	f.isBlocked = func(from, to *host) bool {
		return from.regionIndex == first && to.regionIndex == second || isTwoWay && from.regionIndex == second && to.regionIndex == first
	}
}

func startMessageFault(selectRate func(*virtualtime.MessageFaults) *float64) func(*simulation, *fault) {
	return func(s *simulation, f *fault) {
		rate := selectRate(&s.messageFaults)
		*rate = pickFrom(s.random, 0.01, 0.1, 0.3)
		s.messageFaults.ReorderDelay = pickFrom(s.random, 30*time.Millisecond, 500*time.Millisecond, 5*time.Second)
		s.world.SetMessageFaults(s.messageFaults)
		f.undo = func() {
			*rate = 0
			s.world.SetMessageFaults(s.messageFaults)
		}
	}
}

func (s *simulation) startSlowLink(f *fault) {
	from, to := s.regions[f.targets[0].regionIndex], s.regions[s.drawOtherRegion(f.targets[0])]
	s.world.SetLinkRate(from, to, pickFrom(s.random, 0.5, 2))
	f.undo = func() { s.world.SetLinkRate(from, to, s.plan.LinkMbitS) }
}

func startStall(queues ...eventloop.Queue) func(*simulation, *fault) {
	return func(s *simulation, f *fault) {
		queue := pickRandom(s, queues)
		for _, h := range f.targets {
			h.process.StallQueue(queue, time.Hour)
		}
		f.undo = func() {
			for _, h := range f.targets {
				if len(queues) > 1 || !s.hasFault(f.kind.name, h) {
					h.process.StallQueue(queue, 0)
				}
			}
		}
	}
}

// startClockRate is never undone: every rate within the bounds of the lease protocol is normal operation.
func (s *simulation) startClockRate(f *fault) {
	for _, h := range f.targets {
		h.clockRate = pickFrom(s.random, minClockRate, maxClockRate, minClockRate+(maxClockRate-minClockRate)*s.random.Float64())
		h.process.SetClockRate(h.clockRate)
	}
}

// startClockStep steps the clocks of one node, one region or all regions, among those whose clocks may be wrong.
func (s *simulation) startClockStep(*fault) {
	limit := pickFrom(s.random, time.Second, 10*time.Hour, 10*time.Hour)
	step := s.world.RandomDuration(2*limit) - limit
	candidates := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.regionIndex >= s.plan.WrongClockRegionCount })
	if len(candidates) == 0 {
		return
	}
	chosen := pickRandom(s, candidates)
	for _, h := range pickFrom(s.random, []*host{chosen}, s.listRegionHosts(chosen.regionIndex), candidates) {
		s.tracef("FAULT steps the clock of %s by %v", h, step)
		h.wallStep += step
		h.process.StepWallClock(step)
	}
}
