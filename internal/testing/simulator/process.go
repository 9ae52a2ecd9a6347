package simulator

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/control/upgrade"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

// host is a simulated machine. It outlives its processes and its disks.
type host struct {
	name        string
	regionIndex int
	machine     *virtualcluster.Node
	// unmounted is an intact volume that will return, or nil.
	volume, unmounted *volume
	// engine is nil while no process runs.
	engine    storage.Engine
	process   *process
	clockRate float64
	wallStep  time.Duration
	// timeSource belongs to the current process, or is nil.
	timeSource *virtualtime.TimeSource
	// lastResume is when the last pause ended.
	lastResume time.Duration
	// unwitnessedID is the last node id that restarted before it had stored any witnesses, or 0.
	unwitnessedID topology.NodeID
}

func (h *host) String() string { return h.name }

// process is one boot of a host.
type process struct {
	*virtualtime.Node
	simulation *simulation
	host       *host
	services   *services.Services
	calls      []*clientCall
}

func (p *process) String() string { return p.host.name }

// isServing reports whether the process accepts clients.
func (p *process) isServing() bool { return p.IsRunning() && p.services.IsReady() }

// OnShardChange implements shard.Observer.
func (p *process) OnShardChange(id shard.ID) {
	s := p.simulation
	status, hasReplica := p.services.Host.Status(id)
	if !hasReplica {
		s.coverage["replica_removal"]++
		s.tracef("%s removed its replica of %x", p, id)
		return
	}
	if s.trace != nil {
		s.tracef("%s status %s", p, s.formatStatus(status))
	}
	if status.HasLease && hasOrdinals(status.Config) {
		for index := range uint32(keysPerShard) {
			s.probeLocalReads(history.Key{Shard: parseShardName(status.Config), Index: index})
		}
	}
	termCount := len(s.oracle.leaders)
	s.require(s.oracle.observeStatus(status))
	if isNewTerm := len(s.oracle.leaders) > termCount; isNewTerm && s.isActive && !s.isLoadSuspended && hasOrdinals(status.Config) && p.isServing() {
		// A lease that has wrongly survived an election shows only if the new leader commits a write before it expires.
		s.issueWrite(p, history.Key{Shard: parseShardName(status.Config), Index: s.drawKey().Index}, func(bool) {})
	}
}

func (p *process) findStatus(shardName string) shard.Status {
	id, _ := p.services.Host.FindShard(shardName)
	status, _ := p.services.Host.Status(id)
	return status
}

func (s *simulation) addHost(regionIndex int) *host {
	name := fmt.Sprint(s.regions[regionIndex], len(s.listRegionHosts(regionIndex))+1)
	h := &host{
		name: name, regionIndex: regionIndex, machine: s.cluster.AddNode(name, s.regions[regionIndex]),
		volume: &volume{disk: s.createDisk()}, clockRate: 1,
	}
	if s.plan.HasSkewedClocks {
		h.clockRate = pickFrom(s.random, minClockRate, maxClockRate)
	}
	s.hosts = append(s.hosts, h)
	return h
}

func (s *simulation) createHosts() {
	for index := range s.plan.RegionCount * s.plan.NodesPerRegion {
		s.joinAddresses = append(s.joinAddresses, s.addHost(index/s.plan.NodesPerRegion).machine.Description.PeerAddress)
	}
	for _, h := range s.hosts {
		s.startProcess(h)
	}
}

func (s *simulation) startProcess(h *host) {
	var err error
	if h.engine, err = h.volume.open(); err != nil {
		s.Fatalf("the store of %s does not open: %v", h, err)
	}
	h.machine.JoinAddresses, h.machine.SupportedVersions = s.joinAddresses, s.chooseBinary()
	s.cluster.BootOn(h.machine, h.engine)
	h.process = &process{Node: h.machine.Node, simulation: s, host: h, services: h.machine.Services}
	h.process.services.Host.Observe(h.process)
	h.process.configureCaches()
	s.applyPartitions()
	s.tracef("%s started as node %x at %s", h.name, h.process.Self.ID, h.process.Self.PeerAddress)
}

// configureBoot runs before the services of a boot start.
func (s *simulation) configureBoot(config *services.Config) {
	h := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.name == config.Self.Name })]
	if isNewID := s.hostsByNode[config.Self.ID] == nil; isNewID && s.isRecovering {
		s.uncheckedNodes = append(s.uncheckedNodes, config.Self.ID)
	} else if !isNewID && len(s.loadWitnessSets(h)) == 0 {
		h.unwitnessedID = config.Self.ID
	}
	s.hostsByNode[config.Self.ID], h.volume.nodeIDs = h, append(h.volume.nodeIDs, config.Self.ID)
	h.machine.SetClockRate(h.clockRate)
	h.machine.StepWallClock(h.wallStep)
	config.Loop, config.TimeSource = replayHidingLoop{Loop: config.Loop, simulation: s}, s.createTimeSource(h)
	config.Machine, config.Logger = machine{simulation: s, isOldBinary: h.runsOldBinary()}, s.createLogger(h)
	config.CatalogShardCount, config.MaxLogEntryCount, config.MaxLogBytes = 1, s.plan.MaxLogEntryCount, s.plan.MaxLogBytes
	config.MaxWriteWindowBytes, config.TombstoneLifetime = s.plan.MaxWriteWindowBytes, s.plan.TombstoneLifetime
	// The default of MinCompressedCount needs more shards than a run has.
	config.MinCompressedCount = int(s.options.Seed / 3 % 3)
	config.ScanBatchCount = int(s.options.Seed % 3) // Even a few replicas then take several batches.
	config.MinBulkBytes = 128                       // Even these small shards are then copied both ways.
	if !slices.Contains(s.plan.Faults, faultLowDisk) {
		return
	}
	config.MeasureDisk = func() (diskspace.Usage, error) {
		usage := diskspace.Usage{SizeBytes: 1 << 20, AvailableBytes: 1 << 20}
		if s.hasFault(faultLowDisk, h) {
			usage.AvailableBytes /= 4
		}
		return usage, nil
	}
}

// stopProcess kills the process of h, which keeps a random part of the unsynced writes. It usually cuts the power too.
func (s *simulation) stopProcess(h *host) {
	s.recordAppliedIndexes()
	h.process.Crash()
	if s.drawChance(0.7) {
		s.cluster.CutPower(h.machine)
	}
	h.volume.disk = h.volume.crashClone(s.random)
	s.closeEngine(h)
	s.abortCalls(h.process)
}

func (s *simulation) closeEngine(h *host) {
	if h.engine != nil {
		s.require(h.engine.Close())
		h.engine = nil
	}
}

// handleNodeFailure restarts a node that has found its disk to be old, as the real node does, and
// replaces one that was removed.
func (s *simulation) handleNodeFailure(node *virtualtime.Node, err error) {
	h := s.hostsByNode[node.Self.ID]
	if errors.Is(err, upgrade.ErrUnsupported) && s.hasTriedToFinalize && h.runsOldBinary() {
		s.coverage["unsupported_binary"]++
		s.stopProcess(h)
		s.world.After(0, func() { s.startIfAllowed(h) })
		return
	}
	isRemoved := errors.Is(err, membership.ErrRemoved)
	if !slices.Contains(s.damage.hosts, h) && s.mayAbandonIntactVolume(h, err) {
		s.coverage["abandoned_intact_disk"]++
		s.damage.orphanedHosts = append(s.damage.orphanedHosts, h)
	} else if !isRemoved && !errors.Is(err, services.ErrRestart) || !slices.Contains(s.damage.hosts, h) {
		s.failf("%s failed: %v", h.name, err)
		return
	}
	s.stopProcess(h)
	if isRemoved {
		s.coverage["node_removal"]++
		h.volume = &volume{disk: s.createDisk()}
	} else {
		s.coverage["old_disk_detection"]++
	}
	s.world.After(s.world.RandomDuration(100*time.Millisecond), func() {
		if !isRemoved || !s.isRecovering {
			s.startIfAllowed(h)
		}
	})
}

func (s *simulation) createLogger(h *host) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.trace, &slog.HandlerOptions{
		Level: slog.LevelInfo,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(s.formatTime(), h.name)
			}
			return attribute
		},
	}))
}
