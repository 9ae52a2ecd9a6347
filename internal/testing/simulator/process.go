package simulator

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/node/services"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

// host is a simulated machine. It outlives its processes and its disks.
type host struct {
	name        string
	regionIndex int
	disk        *memstore.Engine
	volatile    rollback.MemoryStore
	process     *process
	clockRate   float64
	wallStep    time.Duration
	// lastResume is when the last pause ended.
	lastResume time.Duration
}

func (h *host) String() string { return h.name }

// process is one boot of a host.
type process struct {
	*virtualtime.Node
	simulation *simulation
	host       *host
	core       *services.Services
	calls      []*clientCall
}

func (p *process) String() string { return p.host.name }

// isServing reports whether the process accepts clients.
func (p *process) isServing() bool { return p.IsRunning() && p.core.IsReady() }

// OnShardChange implements shard.Observer.
func (p *process) OnShardChange(id shard.ID) {
	s := p.simulation
	status, hasReplica := p.core.Host.Status(id)
	if !hasReplica {
		s.coverage["replica_removal"]++
		s.tracef("%s removed its replica of %x", p, id)
		return
	}
	if s.trace != nil {
		s.tracef("%s status %s", p, s.formatStatus(status))
	}
	if status.HasLease && !isSystemShard(status.Config) {
		for index := range uint32(keysPerShard) {
			s.probeLocalReads(history.Key{Shard: parseShardName(status.Config), Index: index})
		}
	}
	termCount := len(s.oracle.leaders)
	s.require(s.oracle.observeStatus(status))
	if isNewTerm := len(s.oracle.leaders) > termCount; isNewTerm && s.isActive && !isSystemShard(status.Config) && p.isServing() {
		// A lease that has wrongly survived an election shows only if the new leader commits a write before it expires.
		s.issueWrite(p, history.Key{Shard: parseShardName(status.Config), Index: s.drawKey().Index}, func(bool) {})
	}
}

func (s *simulation) createHosts() {
	for regionIndex, region := range s.regions {
		for number := range s.plan.NodesPerRegion {
			name := fmt.Sprintf("%s%d", region, number+1)
			h := &host{name: name, regionIndex: regionIndex, disk: memstore.New(), clockRate: 1}
			if s.plan.HasSkewedClocks {
				h.clockRate = pickFrom(s.random, minClockRate, maxClockRate)
			}
			s.hosts = append(s.hosts, h)
		}
	}
	for _, h := range s.hosts {
		s.startProcess(h)
	}
}

func (s *simulation) startProcess(h *host) {
	boot := topology.BootID(s.random.Uint64() | 1)
	id, err := services.StartBoot(h.disk, boot, s.random)
	s.require(err)
	node := s.world.StartNode(topology.Node{ID: id, Name: h.name, Region: s.regions[h.regionIndex], PeerAddress: h.name})
	node.Boot = boot
	node.SetClockRate(h.clockRate)
	node.StepWallClock(h.wallStep)
	s.hostsByNode[id] = h
	config := services.Config{
		Loop: node, Network: node, Engine: h.disk, Volatile: &h.volatile, BootID: boot, Self: node.Self, Machine: machine{onApply: s.observeApply},
		DisablePlanner: s.plan.Policy == "", CatalogShardCount: 1, MaxLogEntryCount: s.plan.MaxLogEntryCount, Logger: s.createLogger(h),
	}
	for _, other := range s.hosts {
		config.JoinAddresses = append(config.JoinAddresses, other.name)
	}
	h.process = &process{Node: node, simulation: s, host: h}
	if h.process.core, err = services.New(config); err != nil {
		node.Crash()
		s.failf("%s does not start: %v", h.name, err)
		return
	}
	h.process.core.Host.Observe(h.process)
	s.applyPartitions()
	s.tracef("%s started as node %x", h.name, id)
}

// stopProcess ends the process of h or cuts its power. The disk keeps a random part of the unsynced writes.
func (s *simulation) stopProcess(h *host) {
	h.process.Crash()
	h.disk = h.disk.CrashClone(pickFrom(s.random, 0, s.random.IntN(h.disk.UnsyncedBatchCount()+1)))
	if s.drawChance(0.5) {
		h.volatile = rollback.MemoryStore{}
	}
	s.abortCalls(h.process)
}

// handleNodeFailure restarts a node that has found its disk to be old, as the real node does, and
// replaces one that was removed.
func (s *simulation) handleNodeFailure(node *virtualtime.Node, err error) {
	h := s.hostsByNode[node.Self.ID]
	isRemoved := errors.Is(err, membership.ErrRemoved)
	if !isRemoved && !errors.Is(err, services.ErrRestart) || h != s.damagedHost {
		s.failf("%s failed: %v", h.name, err)
		return
	}
	s.stopProcess(h)
	if isRemoved {
		s.coverage["node_removal"]++
		h.disk = memstore.New()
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
