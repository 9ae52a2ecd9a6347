// Package core wires the event loop services of one node. The real node and the simulator both run it.
package core

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"sunkv/internal/admin/api"
	"sunkv/internal/catalog"
	"sunkv/internal/cluster"
	"sunkv/internal/command"
	"sunkv/internal/demand"
	"sunkv/internal/diskguard"
	"sunkv/internal/eventloop"
	"sunkv/internal/kv"
	"sunkv/internal/lifecycle"
	"sunkv/internal/liveness"
	"sunkv/internal/membership"
	"sunkv/internal/multiraft"
	"sunkv/internal/peer"
	"sunkv/internal/placement"
	"sunkv/internal/router"
	"sunkv/internal/schedule"
	"sunkv/internal/shard"
	"sunkv/internal/staging"
	"sunkv/internal/storage"
)

const readinessInterval = 50 * time.Millisecond

// ErrRestart is the class of a Loop.Fail after which the caller starts the node again on the same engine, with a new
// boot id. StartBoot then returns a new node id.
var ErrRestart = diskguard.ErrAbandoned

// StartBoot durably records a boot and returns the node's id. Call it before creating the network and before New.
func StartBoot(engine storage.Engine, boot cluster.BootID, random *rand.Rand) (cluster.NodeID, error) {
	return diskguard.StartBoot(engine, boot, random)
}

// Config holds a Core's environment and options.
type Config struct {
	Loop    eventloop.Loop
	Network peer.Network
	Engine  storage.Engine
	// BootID was passed to StartBoot, which returned Self.ID.
	BootID cluster.BootID
	Self   cluster.Node
	// JoinAddresses are peer addresses of other nodes. They may include this node's own.
	JoinAddresses []string
	// Machine is the state machine of clients' shards. The default is command.Machine.
	Machine kv.StateMachine
	// DisablePlanner leaves out demand and placement, for a simulator that requests the moves itself.
	DisablePlanner bool
	// DisablePacing is staging.Config.DisablePacing.
	DisablePacing bool
	// CatalogShardCount is membership.Config.RecordShardCount.
	CatalogShardCount int
	// MaxLogEntryCount and MaxLogBytes are those of multiraft.Config.
	MaxLogEntryCount uint64
	MaxLogBytes      int
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Core is the services of one node. Its methods must be called on the event loop unless their comments say otherwise,
// and a done callback runs there.
type Core struct {
	Executor   kv.Executor
	Topology   cluster.Topology
	Liveness   *liveness.Monitor
	Membership *membership.Service
	Guard      *diskguard.Guard
	Catalog    *catalog.Catalog
	Host       *multiraft.Host
	Router     *router.Router
	Staging    *staging.Service
	Lifecycle  *lifecycle.Service
	// CatalogMachine is the state machine of this node's replicas of system shards.
	CatalogMachine catalog.Machine
	// Demand and Placement are nil if Config.DisablePlanner is set.
	Demand    *demand.Service
	Placement *placement.Service

	config         Config
	store          *catalog.Store
	unreadyCause   atomic.Pointer[string]
	readinessTimer eventloop.Timer
}

// New loads and starts every service. Call it before the loop runs.
func New(config Config) (*Core, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Machine == nil {
		config.Machine = command.Machine{}
	}
	c := &Core{config: config, store: &catalog.Store{Loop: config.Loop}}
	for _, create := range []func() error{c.createMembership, c.createHost, c.createDemand} {
		if err := create(); err != nil {
			return nil, err
		}
	}
	c.createRouter()
	c.createPlacement()
	if err := c.createLifecycle(); err != nil {
		return nil, err
	}
	c.Staging.Start(c.Host)
	c.Membership.Start(c.Host)
	c.Catalog.FinishCreations(config.Network, c.Host)
	c.Catalog.StartAudits(config.Network, c.Host)
	watchQueue(config.Loop, eventloop.QueueLog)
	watchQueue(config.Loop, eventloop.QueueApply)
	c.readinessTimer = config.Loop.NewTimer(c.updateReadiness)
	c.updateReadiness()
	return c, nil
}

func (c *Core) createMembership() (err error) {
	config := c.config
	c.Liveness = liveness.NewMonitor(liveness.Config{
		Loop: config.Loop, Network: config.Network, Self: config.Self, BootID: config.BootID, Logger: config.Logger,
		FindRegion: func(id cluster.NodeID) string {
			node, _ := c.Topology.Node(id)
			return node.Region
		},
	})
	c.Membership, err = membership.New(membership.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Liveness: c.Liveness, Store: c.store,
		Self: config.Self, BootID: config.BootID, JoinAddresses: config.JoinAddresses, RecordShardCount: config.CatalogShardCount,
		Abandon: func(cause error) { c.Guard.Abandon(cause) }, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	c.Topology, c.Catalog = c.Membership, catalog.New(c.store, c.Membership)
	c.Guard, err = diskguard.New(diskguard.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Liveness: c.Liveness, Cluster: c.Membership, Logger: config.Logger,
	})
	return err
}

func (c *Core) createHost() (err error) {
	config := c.config
	c.Staging, err = staging.New(staging.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Topology: c.Topology, Liveness: c.Liveness,
		Logger: config.Logger, DisablePacing: config.DisablePacing,
	})
	if err == nil {
		c.Host, err = multiraft.New(multiraft.Config{
			ReadLinkMbitS: func() float64 { return c.Topology.Settings().LinkMbitS },
			Loop:          config.Loop, Network: config.Network, Engine: config.Engine, Liveness: c.Liveness, Self: config.Self,
			Copier: c.Staging, Guard: c.Guard, SelectMachine: c.selectMachine, Logger: config.Logger,
			MaxLogEntryCount: config.MaxLogEntryCount, MaxLogBytes: config.MaxLogBytes,
			CountRegionNodes: func() int { return len(cluster.ListRegionNodes(c.Topology, config.Self.Region)) },
			HasMissedFence:   func() bool { return c.Lifecycle.HasMissedFence() },
		})
	}
	return err
}

func (c *Core) createDemand() (err error) {
	if config := c.config; !config.DisablePlanner {
		c.Demand, err = demand.New(demand.Config{
			Loop: config.Loop, Network: config.Network, Engine: config.Engine, Topology: c.Topology, Clock: c.ScenarioClock(),
			ResolveLeader: c.resolveLeader,
		})
	}
	return err
}

func (c *Core) createRouter() {
	config := router.Config{
		Loop: c.config.Loop, Network: c.config.Network, Host: c.Host, Topology: c.Topology, Liveness: c.Liveness,
		BootID: c.config.BootID, SelectMachine: c.selectMachine, DescribeWait: c.describeWait,
	}
	if c.Demand != nil {
		config.Demand = c.Demand
	}
	c.Router = router.New(config)
	c.Router.SetCatalog(c.Catalog)
	c.Executor, c.store.Executor = c.Router, c.Router
}

func (c *Core) describeWait(config *shard.Config) string {
	voters := append(config.ListVoterNodes(0), c.Host.ListVoterNodes(config.ShardID())...)
	if wait := c.Guard.DescribeWait(voters); wait != "" {
		return "node " + c.config.Self.Name + " " + wait
	}
	return ""
}

func (c *Core) createPlacement() {
	if config := c.config; !config.DisablePlanner {
		c.Placement = placement.New(placement.Config{
			Loop: config.Loop, Network: config.Network, Topology: c.Topology, Clock: c.ScenarioClock(), Host: c.Host, Stager: c.Staging,
			Demand: c.Demand, ListPeers: c.Liveness.Peers, ReadTopologyVersion: c.Membership.Version,
			ResolveLeader: c.resolveLeader, Logger: config.Logger,
		})
	}
}

func (c *Core) createLifecycle() (err error) {
	config := c.config
	forgetDemand := func(string) {}
	if c.Demand != nil {
		forgetDemand = c.Demand.Forget
	}
	c.Lifecycle, err = lifecycle.New(lifecycle.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Topology: c.Topology, Liveness: c.Liveness, Guard: c.Guard,
		Store: c.store, Catalog: c.Catalog, Host: c.Host, Router: c.Router, Staging: c.Staging, Machine: config.Machine,
		ListPinnedRegions: placement.ListPinnedRegions, ForgetDemand: forgetDemand,
	})
	return err
}

// ScenarioClock returns the clock of forecast and placement. It is safe for concurrent use.
func (c *Core) ScenarioClock() schedule.Clock {
	return schedule.Clock{Topology: c.Topology, ClusterTime: c.Liveness.ClusterTime}
}

func (c *Core) resolveLeader(shardName string, done func(cluster.NodeID, error)) {
	c.Router.Resolve(shardName, true, func(location router.Location, err error) {
		if errors.Is(err, router.ErrShardNotFound) {
			err = demand.ErrNoShard
		}
		done(location.Leader, err)
	})
}

func (c *Core) selectMachine(shardName string) kv.StateMachine {
	if cluster.IsSystemShard(shardName) {
		return &c.CatalogMachine
	}
	return c.config.Machine
}

// Init is membership.Service.Init.
func (c *Core) Init(settingsPatch []byte, done func(error)) { c.Membership.Init(settingsPatch, done) }

// UpdateSettings is membership.Service.UpdateSettings.
func (c *Core) UpdateSettings(patch []byte, done func(cluster.Settings, error)) {
	c.Membership.UpdateSettings(patch, done)
}

// RemoveNode is membership.Service.RemoveNode.
func (c *Core) RemoveNode(name string, done func(error)) { c.Membership.RemoveNode(name, done) }

// IsReady reports whether the node has finished starting and can serve clients. It is safe for concurrent use.
func (c *Core) IsReady() bool { return c.UnreadyCause() == "" }

// UnreadyCause returns what the node waits for, or "" once it is ready. It is safe for concurrent use.
func (c *Core) UnreadyCause() string { return *c.unreadyCause.Load() }

func (c *Core) updateReadiness() {
	cause := c.Membership.FindUnreadyCause()
	if cause == "" && !c.Guard.HasStarted() {
		cause = fmt.Sprintf("waiting for other regions to confirm that the data directory of node %q is current", c.config.Self.Name)
	}
	c.unreadyCause.Store(&cause)
	if cause != "" {
		c.readinessTimer.Reset(readinessInterval)
	}
}

func (c *Core) isLost(node cluster.NodeID) bool { return c.Topology.Health(node) == cluster.Lost }

// Stats returns the node's counters, with Moves only if includeMoves is set.
func (c *Core) Stats(includeMoves bool) api.Stats {
	replicas, copies := c.Host.Stats(), c.Staging.Stats()
	stats := api.Stats{
		Node: c.config.Self.Name, BootID: uint64(c.config.BootID),
		StagedBytes: copies.StagedBytes, RetainedBytes: copies.RetainedBytes,
		ReplicaBytes: replicas.ReplicaBytes, LeaderBytes: replicas.LeaderBytes,
		ReplicaCount: replicas.ReplicaCount, LeaderCount: replicas.LeaderCount, ReadLeaseCount: replicas.ReadLeaseCount, JointCount: replicas.JointCount,
		LeaderlessCount: replicas.LeaderlessCount, OverdueLeaderCount: replicas.OverdueLeaderCount, MaxLeaderlessMs: replicas.MaxLeaderless.Milliseconds(),
		DegradedCount: c.Host.CountLedVoters(c.isLost), HandoffCount: replicas.HandoffCount,
		ExpiredPromiseCount: c.Liveness.ExpiredPromiseCount(), ElectionCounts: c.Host.CountElections(),
	}
	stats.DiskCheckWait = c.Guard.DescribeWait(nil)
	stats.MissingShardCount, stats.MissingShardName = c.Catalog.CountMissingShards()
	if includeMoves && c.Placement != nil {
		stats.Moves = c.Placement.ListMoves()
	}
	return stats
}
