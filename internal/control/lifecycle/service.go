// Package lifecycle creates, restricts and drops shards, and connects the other packages that implement operations on shards.
// A Service runs on each node's event loop, and an Operator drives one operation. docs/internals/lifecycle.md describes the protocols.
package lifecycle

import (
	"sunkv/internal/control/backup"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/control/recovery"
	"sunkv/internal/control/redundancy"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Host is what this package needs of multiraft.Host.
type Host interface {
	noticelog.Host
	inventory.Host
	reconciliation.Host
	redundancy.Host
	ListFencedIDs() []shard.ID
}

// Membership is what this package needs of membership.Service.
type Membership interface {
	DescribeWitnessWait() string
	noticelog.Membership
	inventory.Membership
	reconciliation.Membership
	redundancy.Membership
	recovery.Membership
}

// Config holds the dependencies of a Service and its subsystems, whose Config types describe the fields.
type Config struct {
	Loop              eventloop.Loop
	Network           peer.Network
	Engine            storage.Engine
	Topology          topology.Topology
	Liveness          *liveness.Monitor
	Detector          *rollback.Detector
	Gate              *shard.Gate
	Store             *catalog.Store
	Catalog           *catalog.Catalog
	Host              Host
	Membership        Membership
	Router            *router.Set
	Staging           *staging.Service
	Versions          *version.Gate
	Machine           kv.StateMachine
	FindHomeRegion    func(*shard.Config) string
	ListPinnedRegions func(*shard.Config) []string
	FindUnlistedNodes func(done func([]topology.Node))
	ForgetDemand      func(shardName string, dropTimestampMs int64)
}

// Service is a node's part in all lifecycle operations. Its methods must be called on the event loop.
type Service struct {
	Reconciliation *reconciliation.Service
	Redundancy     *redundancy.Checker

	config    Config
	notices   *noticelog.Log
	inventory *inventory.Service
	commands  *leadercommand.Service
	backup    *backup.Service
	recovery  *recovery.Service

	// erasures holds the forced drops whose record is being erased, as false, and those whose record is erased.
	erasures map[shard.ID]bool
	// announcedSwitches holds the archives with an unfinished switch whose notice this node has appended.
	announcedSwitches map[shard.ID]bool
	// unfinished schedules the shards whose log holds a change that is not announced yet.
	unfinished       *eventloop.KeyedTimer[shard.ID]
	isFinishing      map[shard.ID]bool
	archiveDeletions *peer.Method
	tokenCopies      map[tokenCopyKey]*tokenCopy
}

// New loads the stored notices and starts the Service.
func New(config Config) (*Service, error) {
	s := &Service{config: config, isFinishing: make(map[shard.ID]bool), erasures: make(map[shard.ID]bool), tokenCopies: make(map[tokenCopyKey]*tokenCopy)}
	s.announcedSwitches = make(map[shard.ID]bool)
	s.unfinished = eventloop.NewKeyedTimer(config.Loop, s.finishChange)
	config.Host.Observe(s)
	if err := s.createSubsystems(); err != nil {
		return nil, err
	}
	reconciliation.StartLeaderSearcher(s.Reconciliation)
	s.Reconciliation.FenceReplacedSystemShards()
	return s, s.notices.Start(s)
}

func (s *Service) createSubsystems() (err error) {
	c := s.config
	// A node that answers a query counts as reachable in a recovery, so queries are not relayed.
	relayNetwork := peer.NewRelayNetwork(c.Network, c.Topology, operation.KindRelay)
	s.notices = noticelog.New(noticelog.Config{
		Loop: c.Loop, Network: c.Network, Engine: c.Engine, Topology: c.Topology, Liveness: c.Liveness, Detector: c.Detector, Store: c.Store,
		Catalog: c.Catalog, Host: c.Host, Gate: c.Gate, Membership: c.Membership, Router: c.Router, Staging: c.Staging, ForgetDemand: c.ForgetDemand,
	})
	s.commands = leadercommand.New(leadercommand.Config{
		Loop: c.Loop, Network: relayNetwork, Topology: c.Topology, Liveness: c.Liveness, Catalog: c.Catalog, Host: c.Host, Router: c.Router,
		ListPinnedRegions: c.ListPinnedRegions, CopyTokens: s.copyTokensEarly, HashTokens: s.hashTokensEarly,
	})
	s.inventory = inventory.New(inventory.Config{
		Loop: c.Loop, Network: c.Network, Engine: c.Engine, Topology: c.Topology, Liveness: c.Liveness, Detector: c.Detector, Store: c.Store,
		Host: c.Host, Membership: c.Membership, Staging: c.Staging, Notices: s.notices, FindUnlistedNodes: c.FindUnlistedNodes,
		ListMissingShards: c.Catalog.ListMissingShards, PollPendingAudit: c.Catalog.PollPendingAudit,
	})
	s.backup = backup.New(backup.Config{
		Loop: c.Loop, Network: relayNetwork, Engine: c.Engine, Topology: c.Topology, Catalog: c.Catalog, Staging: c.Staging,
		Inventory: s.inventory, Commands: s.commands, Machine: c.Machine, Versions: c.Versions, FindHomeRegion: c.FindHomeRegion,
	})
	s.Reconciliation, err = reconciliation.New(reconciliation.Config{
		Loop: c.Loop, Network: c.Network, Engine: c.Engine, Topology: c.Topology, Liveness: c.Liveness, Detector: c.Detector, Store: c.Store, Catalog: c.Catalog,
		Host: c.Host, Gate: c.Gate, Membership: c.Membership, Router: c.Router, Staging: c.Staging, Notices: s.notices, Inventory: s.inventory,
	})
	s.recovery = recovery.New(recovery.Config{
		Network: c.Network, Loop: c.Loop, Topology: c.Topology, Liveness: c.Liveness, Detector: c.Detector, Catalog: c.Catalog, Membership: c.Membership,
		Notices: s.notices, Inventory: s.inventory, Commands: s.commands, Reconciliation: s.Reconciliation, Backup: s.backup,
	})
	s.archiveDeletions = peer.NewMethod(c.Loop, c.Network, operation.KindArchiveDeletion, s.serveArchiveDeletion)
	s.Redundancy = redundancy.StartChecker(redundancy.Config{
		Loop: c.Loop, Network: relayNetwork, Topology: c.Topology, Detector: c.Detector, Host: c.Host, Membership: c.Membership, Router: c.Router,
		Staging: c.Staging, Notices: s.notices,
	})
	return err
}

// OnGossipInterval implements noticelog.Listener.
func (s *Service) OnGossipInterval() {
	s.Reconciliation.ReconcileRecords()
	s.Redundancy.AbandonUnverifiableID()
	s.Reconciliation.EnforceLateFence()
	s.Reconciliation.ContinueForkScan()
}

// OnPositionStored implements noticelog.Listener.
func (s *Service) OnPositionStored() { s.Reconciliation.ReconcileRecords() }
