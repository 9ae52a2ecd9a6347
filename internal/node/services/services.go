// Package services wires the event loop services of one node. The real node and the simulator both run it.
package services

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/balancing"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/membership"
	"sunkv/internal/control/stopreservation"
	"sunkv/internal/control/upgrade"
	"sunkv/internal/kv"
	"sunkv/internal/node/readiness"
	"sunkv/internal/placement/controller"
	"sunkv/internal/placement/demand"
	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/glob"
	"sunkv/internal/replication/checksum"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/multiraft"
	"sunkv/internal/replication/replica"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const readinessInterval = 50 * time.Millisecond

// ErrRestart is the class of a Loop.Fail after which the caller starts the node again on the same engine, with a new
// boot id. StartBoot then returns a new node id.
var ErrRestart = rollback.ErrAbandoned

// StartBoot durably records a boot and returns the node's id. Call it before creating the network and before New.
func StartBoot(engine storage.Engine, boot topology.BootID, random *rand.Rand) (topology.NodeID, error) {
	return rollback.StartBoot(rollback.EngineStore{Engine: engine}, boot, random)
}

// Config holds a Services's environment and options.
type Config struct {
	Loop    eventloop.Loop
	Network peer.Network
	// Partitions is empty if all replicas run on Loop. With HasOneRouter, the router stays there.
	Partitions   []eventloop.Partition
	HasOneRouter bool
	Engine       storage.Engine
	// Volatile is rollback.Config.Volatile.
	Volatile rollback.VolatileStore
	// BootID was passed to StartBoot, which returned Self.ID.
	BootID topology.BootID
	Self   topology.Node
	// JoinAddresses are peer addresses of other nodes. They may include this node's own.
	JoinAddresses []string
	// Versions is also that of Network, and belongs to one boot. The default supports version.Supported.
	Versions *version.Gate
	// Machine is the state machine of clients' shards. The default is command.Machine.
	Machine kv.StateMachine
	// DisablePlanner leaves out demand and placement, for a simulator that requests the moves itself.
	DisablePlanner bool
	// DisablePacing is staging.Config.DisablePacing.
	DisablePacing bool
	// CatalogShardCount is membership.Config.RecordShardCount.
	CatalogShardCount int
	// These four limits are those of multiraft.Config.
	MaxLogEntryCount                 uint64
	ScanBatchCount                   int
	MaxLogBytes, MaxWriteWindowBytes int
	MaxWorkWindowBytes               uint64
	// MinCompressedCount is that of multiraft.Config.
	MinCompressedCount int
	// TombstoneLifetime is staging.Config.TombstoneLifetime.
	TombstoneLifetime time.Duration
	// MinBulkBytes is that of staging.Config and of multiraft.Config.
	MinBulkBytes int
	// MeasureDisk is diskspace.Config.Measure.
	MeasureDisk func() (diskspace.Usage, error)
	// TimeSource bounds the error of the wall clock, if the settings ask for that. It may be nil.
	TimeSource boundedclock.Source
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Services is the services of one node. Its methods must be called on the event loop unless their comments say otherwise,
// and a done callback runs there.
type Services struct {
	// Snapshots must be closed once the loop has stopped, or the engine never purges deleted data again.
	Snapshots *storage.SnapshotTracker

	Executor   kv.Executor
	Topology   topology.Topology
	Liveness   *liveness.Monitor
	Membership *membership.Service
	Upgrade    *upgrade.Service
	Detector   *rollback.Detector
	Gate       shard.Gate
	Catalog    *catalog.Catalog
	Host       *multiraft.Set
	Router     *router.Set
	Staging    *staging.Service
	Lifecycle  *lifecycle.Service
	Checksum   *checksum.Service
	PubSub     *pubsub.Service
	Balancing  *balancing.Service
	// RestartGate reports when the next node of a rolling restart may stop.
	RestartGate      *readiness.Gate
	StopReservations *stopreservation.Service
	DiskSpace        diskspace.Ledger
	// CatalogMachine is the state machine of this node's replicas of system shards.
	CatalogMachine catalog.Machine
	// Demand and Placement are nil if Config.DisablePlanner is set.
	Demand    *demand.Service
	Placement *controller.Service

	config         Config
	store          *catalog.Store
	backlog        *flow.BacklogMeter
	ports          []*flow.BacklogMeter
	unreadyCause   atomic.Pointer[string]
	readinessTimer eventloop.Timer
	hasStarted     bool
}

// New loads and starts every service. Call it before the loop runs.
func New(config Config) (*Services, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Versions = cmp.Or(config.Versions, version.NewGate(version.Supported))
	if config.Machine == nil {
		config.Machine = command.Machine{}
	}
	s := &Services{Snapshots: &storage.SnapshotTracker{Engine: config.Engine}, config: config, store: &catalog.Store{Loop: config.Loop}}
	s.backlog = flow.NewBacklogMeter(config.Network, config.Loop)
	for _, partition := range config.Partitions {
		s.ports = append(s.ports, s.backlog.Share(config.Network.(peer.PartitionedNetwork).NewPort(partition)))
	}
	for _, create := range []func() error{s.createMembership, s.createUpgrade, s.createHost, s.createDemand} {
		if err := create(); err != nil {
			return nil, err
		}
	}
	s.createRouter()
	s.createPlacement()
	s.createBalancing()
	if err := s.createLifecycle(); err != nil {
		return nil, err
	}
	s.createChecksum()
	isUninitialized := s.Membership.Version() == 0
	s.PubSub = pubsub.New(pubsub.Config{
		Loop: config.Loop, Network: config.Network, Topology: s.Topology, BootID: config.BootID,
		ReadViewSequence: s.Membership.ViewSequence, FindCutRegions: s.Membership.FindCutRegions, MatchPattern: glob.Match,
		FindSuspectTime: s.Membership.FindSuspectTime, FindIsolationEnd: s.Liveness.FindIsolationEnd,
		IsInitialBoot: func() bool { return isUninitialized && s.Membership.IsInitialMember() },
	})
	s.Staging.Start(s.Host)
	if workingSet, hasWorkingSet := config.Machine.(kv.WorkingSet); hasWorkingSet {
		s.Host.StartPrefill(workingSet, s.Staging.Link)
	}
	s.Membership.Start(s.Host)
	s.Catalog.FinishCreations(config.Network, s.Host)
	s.Catalog.AnnounceStart(config.Network, s.Detector.HasStarted)
	s.Catalog.StartAudits(config.Network, s.Host)
	watchQueue(config.Loop, eventloop.QueueLog)
	watchQueue(config.Loop, eventloop.QueueApply)
	if engine, hasDisk := config.Engine.(storage.ReadProgressReporter); hasDisk {
		watchDiskReads(config.Loop, engine, s.Liveness.SetReadStalled)
	}
	s.watchDiskSpace()
	s.watchTimeSource()
	s.readinessTimer = config.Loop.NewTimer(s.updateReadiness)
	s.updateReadiness()
	s.RestartGate = readiness.NewGate(readiness.Config{
		Loop: config.Loop, Network: config.Network, Topology: s.Topology, Host: s.Host, ReadVersion: s.Membership.Version, FindUnreadyCause: s.UnreadyCause,
		Cluster: s.Membership, Catalog: s.Catalog, IsInstalling: s.Staging.IsInstalling,
		ListWitnesses: s.Membership.ListWitnesses, LacksWitnesses: s.Detector.LacksWitnesses,
		IsShuttingDown: func(node topology.NodeID) bool { return s.Placement != nil && s.Placement.IsShuttingDown(node) },
	})
	s.StopReservations = stopreservation.New(stopreservation.Config{
		Loop: config.Loop, Network: config.Network, Topology: s.Topology, Store: s.store, ReadClusterTime: s.Liveness.ClusterTime,
		CheckStop: s.RestartGate.CheckStop, CheckSilentStop: s.RestartGate.CheckSilentStop,
	})
	return s, nil
}

func (s *Services) createMembership() (err error) {
	config := s.config
	s.Liveness = liveness.NewMonitor(liveness.Config{
		HasPartitions: len(config.Partitions) > 0,
		Loop:          config.Loop, Network: config.Network, Self: config.Self, BootID: config.BootID, Logger: config.Logger, DiskSpace: &s.DiskSpace,
		FindRegion: func(id topology.NodeID) string {
			node, _ := s.Topology.Node(id)
			return node.Region
		},
		CountRegions: func() int { return len(s.Topology.Regions()) },
		ReadLocations: func() topology.Locations {
			confirmed, _ := s.Topology.Locations()
			return confirmed
		},
		CountRegionNodes: func() int { return s.Membership.CountWorkingNodes(config.Self.Region) },
	})
	s.Membership, err = membership.New(membership.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Liveness: s.Liveness, Store: s.store,
		Self: config.Self, BootID: config.BootID, JoinAddresses: config.JoinAddresses, RecordShardCount: config.CatalogShardCount,
		InitialVersion: config.Versions.Info().Supported.Max,
		ResolveLeader: func(forceRefresh bool, done func(topology.NodeID, error)) {
			s.Router.Resolve(topology.ClusterShardName, forceRefresh, func(location router.Location, err error) { done(location.Leader, err) })
		},
		OnJoin:            func(node topology.NodeID) { s.Catalog.MarkStarting(node) },
		OnCatalogRecovery: func() { s.Lifecycle.Reconciliation.FenceReplacedSystemShards() },
		Abandon:           func(cause error) { s.Detector.Abandon(cause) }, Logger: config.Logger,
		ReleaseCopies: func() int { return s.Lifecycle.Redundancy.ReleaseCopies() },
		OrphanReplicas: func() int {
			return s.Host.OrphanReplicas() + s.Host.OrphanCount()
		},
	})
	if err != nil {
		return err
	}
	s.Topology, s.Catalog = s.Membership, catalog.New(s.store, s.Membership)
	s.Detector, err = rollback.New(rollback.Config{
		HasPartitions: len(config.Partitions) > 0,
		Loop:          config.Loop, Network: config.Network, Store: rollback.EngineStore{Engine: config.Engine}, Liveness: s.Liveness, Cluster: s.Membership, Logger: config.Logger,
		Volatile: config.Volatile, Gate: &s.Gate,
	})
	return err
}

func (s *Services) createHost() (err error) {
	config := s.config
	s.Staging, err = staging.New(staging.Config{
		Loop: config.Loop, Network: config.Network, Engine: s.Snapshots, Topology: s.Topology, Liveness: s.Liveness,
		Logger: config.Logger, DisablePacing: config.DisablePacing, TombstoneLifetime: config.TombstoneLifetime, MinBulkBytes: config.MinBulkBytes,
		DiskSpace: &s.DiskSpace,
	})
	if err == nil {
		s.Host, err = multiraft.NewSet(multiraft.Config{
			Versions: config.Versions,
			Loop:     config.Loop, Network: s.backlog, Engine: config.Engine, Liveness: s.Liveness, Topology: s.Topology, DiskSpace: &s.DiskSpace, Self: config.Self,
			Copier: s.Staging, Detector: s.Detector, Gate: &s.Gate, IsFirstBoot: s.Detector.IsFirstBoot(), SelectMachine: s.selectMachine, Logger: config.Logger,
			ScanBatchCount: config.ScanBatchCount, MinCompressedCount: config.MinCompressedCount, LoadTombstoneHorizon: staging.LoadTombstoneHorizon,
			MaxLogEntryCount: config.MaxLogEntryCount, MaxLogBytes: config.MaxLogBytes, MaxWriteWindowBytes: config.MaxWriteWindowBytes,
			MaxWorkWindowBytes: config.MaxWorkWindowBytes,
			MinBulkBytes:       cmp.Or(config.MinBulkBytes, staging.DefaultMinBulkBytes),
			IsLeaving: func() bool {
				return s.Placement != nil && s.Placement.IsShuttingDown(config.Self.ID) || s.Topology.Health(config.Self.ID) == topology.Draining
			},
		}, config.Partitions, s.ports)
	}
	return err
}

func (s *Services) createDemand() (err error) {
	if config := s.config; !config.DisablePlanner {
		s.Demand, err = demand.New(demand.Config{
			Loop: config.Loop, Network: config.Network, Engine: config.Engine, Topology: s.Topology, Clock: s.ScenarioClock(),
			ResolveLeader: s.resolveLeader, MeasureLoad: s.Staging.MeasureLoad,
		})
	}
	return err
}

func (s *Services) createRouter() {
	config := router.Config{
		Versions: s.config.Versions,
		Loop:     s.config.Loop, Network: s.backlog, Host: catalog.TermEpochHost{Host: s.Host}, Topology: s.Topology, Liveness: s.Liveness,
		BootID: s.config.BootID, SelectMachine: s.selectMachine, DescribeWait: s.describeWait,
		RecordLocalRequest: s.Host.RecordLocalRequest,
		AddForwardedBytes:  s.Host.AddForwardedBytes, FindQueueLimit: s.Host.FindQueueLimit, MeasureQueueDelay: s.Host.MeasureQueueDelay, Caches: s.Host,
	}
	if s.Demand != nil {
		config.Demand = s.Demand
	}
	s.Router = &router.Set{}
	if len(s.config.Partitions) == 0 || s.config.HasOneRouter {
		r := router.New(config)
		r.SetCatalog(s.Catalog)
		observer := replica.SessionObserver{Session: uint64(config.BootID), OnApply: r.FinishAppliedWrite}
		if s.Router.Routers = append(s.Router.Routers, r); s.config.HasOneRouter {
			s.Host.ObserveSession(observer)
		} else {
			s.Host.Hosts[0].ObserveSession(observer)
		}
	} else {
		for index, partition := range s.config.Partitions {
			host := s.Host.Hosts[index]
			config.PartitionIndex, config.Loop, config.Network, config.Host, config.Caches = index, partition, s.ports[index], catalog.TermEpochHost{Host: host}, host.Caches
			config.RecordLocalRequest = host.RecordLocalRequest
			config.AddForwardedBytes, config.FindQueueLimit, config.MeasureQueueDelay = host.AddForwardedBytes, host.Links.FindQueueLimit, host.Links.MeasureQueueDelay
			config.DescribeWait = func(config *shard.Config) string { partition.EnterNode(); return s.describeWait(config) }
			r := router.New(config)
			r.SetCatalog(router.PartitionCatalog{Catalog: s.Catalog, Partition: partition})
			host.ObserveSession(replica.SessionObserver{Session: uint64(config.BootID), OnApply: r.FinishAppliedWrite})
			s.Router.Routers = append(s.Router.Routers, r)
		}
		s.Router.NodeLoop = s.config.Loop
		s.Router.SplitMessages(s.config.Network.(peer.PartitionedNetwork))
	}
	s.Executor, s.store.Executor = s.Router, s.Router
}

func (s *Services) describeWait(config *shard.Config) string {
	members := slices.Concat(config.ListVoterNodes(0), config.ListLearnerNodes(), s.Host.ListVoterNodes(config.ShardID()), s.Host.ListLearnerNodes(config.ShardID()))
	if wait := s.Detector.DescribeWaitToClient(members); wait != "" {
		return "node " + s.config.Self.Name + " " + wait
	}
	return ""
}

func (s *Services) createPlacement() {
	if config := s.config; !config.DisablePlanner {
		s.Placement = controller.New(controller.Config{
			Loop: config.Loop, Network: config.Network, Topology: s.Topology, Clock: s.ScenarioClock(), Host: s.Host, Caches: s.Host, Links: s.Host, Stager: s.Staging,
			Demand: s.Demand, ListPeers: s.Liveness.Peers, ReadTopologyVersion: s.Membership.Version,
			ResolveLeader: s.resolveLeader, ComputeDiskHeadroom: s.Liveness.ComputeDiskHeadroom, HasUnstablePeers: s.Liveness.HasUnstablePeers, Logger: config.Logger,
		})
		s.Catalog.IsShuttingDown = s.Placement.IsShuttingDown
	}
}

func (s *Services) createLifecycle() (err error) {
	config := s.config
	forgetDemand := func(string, int64) {}
	if s.Demand != nil {
		forgetDemand = s.Demand.Forget
	}
	s.Lifecycle, err = lifecycle.New(lifecycle.Config{
		Loop: config.Loop, Network: config.Network, Engine: s.Snapshots, Topology: s.Topology, Liveness: s.Liveness, Detector: s.Detector,
		Store: s.store, Catalog: s.Catalog, Host: s.Host, Gate: &s.Gate, Router: s.Router, Staging: s.Staging, Machine: config.Machine, Versions: config.Versions, Membership: s.Membership,
		FindHomeRegion:    func(config *shard.Config) string { return controller.DecodeState(config).HomeRegion },
		ListPinnedRegions: controller.ListPinnedRegions, ForgetDemand: forgetDemand, FindUnlistedNodes: s.Membership.FindUnlistedNodes,
	})
	return err
}

// ScenarioClock returns the clock of forecast and placement. It is safe for concurrent use.
func (s *Services) ScenarioClock() topology.Clock {
	return topology.Clock{Topology: s.Topology, ClusterTime: s.Liveness.ClusterTime}
}

func (s *Services) resolveLeader(shardName string, done func(topology.NodeID, error)) {
	s.Router.Resolve(shardName, true, func(location router.Location, err error) {
		if errors.Is(err, router.ErrShardNotFound) {
			err = demand.ErrNoShard
		}
		done(location.Leader, err)
	})
}

func (s *Services) selectMachine(shardName string) kv.StateMachine {
	if topology.IsSystemShard(shardName) {
		return &s.CatalogMachine
	}
	return s.config.Machine
}

// Init is membership.Service.Init.
func (s *Services) Init(settingsPatch []byte, done func(error)) {
	s.Membership.Init(settingsPatch, done)
}

// UpdateSettings is membership.Service.UpdateSettings.
func (s *Services) UpdateSettings(patch []byte, done func(topology.Settings, error)) {
	s.Membership.UpdateSettings(patch, done)
}

// IsReady reports whether the node has finished starting and can serve clients. It is safe for concurrent use.
func (s *Services) IsReady() bool { return s.UnreadyCause() == "" }

// UnreadyCause returns what the node waits for, or "" once it is ready. It is safe for concurrent use.
func (s *Services) UnreadyCause() string { return *s.unreadyCause.Load() }

func (s *Services) updateReadiness() {
	cause := s.Membership.FindUnreadyCause()
	if cause == "" && !s.hasStarted && !s.Detector.HasStarted() {
		cause = fmt.Sprintf("waiting for other regions to confirm that the data directory of node %q is current", s.config.Self.Name)
	}
	if incompatibility := s.describeIncompatibility(); cause != "" && incompatibility != "" {
		cause = "this node " + incompatibility
	}
	s.unreadyCause.Store(&cause)
	if cause != "" {
		s.readinessTimer.Reset(readinessInterval)
	} else {
		// A node that serves can still be replaced or removed.
		s.hasStarted = true
		s.readinessTimer.Reset(eventloop.AlignDelay(s.config.Loop, time.Second))
	}
}

func (s *Services) isLost(node topology.NodeID) bool { return s.Topology.Health(node) == topology.Lost }

// Stats returns the node's counters, with Moves only if includeMoves is set.
func (s *Services) Stats(includeMoves bool) adminapi.Stats {
	replicas, copies := s.Host.Stats(), s.Staging.Stats()
	stats := adminapi.Stats{
		Node: s.config.Self.Name, BootID: uint64(s.config.BootID),
		StagedBytes: copies.StagedBytes, RetainedBytes: copies.RetainedBytes,
		ReplicaBytes: replicas.ReplicaBytes, LeaderBytes: replicas.LeaderBytes,
		ReplicaCount: replicas.ReplicaCount, LeaderCount: replicas.LeaderCount, ReadLeaseCount: replicas.ReadLeaseCount, JointCount: replicas.JointCount,
		StoppedReplicaCount: replicas.StoppedCount,
		LeaderlessCount:     replicas.LeaderlessCount, OverdueLeaderCount: replicas.OverdueLeaderCount, MaxLeaderlessMs: replicas.MaxLeaderless.Milliseconds(),
		DegradedCount: s.Host.CountLedVoters(s.isLost), OrphanCount: s.Host.OrphanCount(), HandoffCount: replicas.HandoffCount,
		ExpiredNodeLeaseCount: s.Liveness.ExpiredNodeLeaseCount(), ElectionCounts: s.Host.CountElections(),
	}
	failoverCount, lastFailoverAge := s.Host.CountFailovers()
	stats.FailoverCount, stats.LastFailoverAgeMs = failoverCount, lastFailoverAge.Milliseconds()
	stats.DiskCheckWait = s.Detector.DescribeWait(nil)
	if wait := s.Detector.FindWait(nil); !wait.HoldsOnlyLearners && slices.ContainsFunc(wait.SilentNodes, s.Membership.IsReplaced) {
		stats.DiskCheckWait += "; `sunkv recover` gives up former data directories, and also recovers their shards"
	}
	stats.Catalog = s.Catalog.DescribeVoters(s.Host)
	stats.MissingShardCount, stats.MissingShardName = s.Catalog.CountMissingShards()
	stats.Checksums, stats.Archives = s.Checksum.Stats(), s.describeArchives()
	stats.Resources = s.describeResources()
	if includeMoves && s.Placement != nil {
		stats.Moves = s.Placement.ListMoves()
	}
	return stats
}
