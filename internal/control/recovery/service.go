// Package recovery replaces a shard or a part of the catalog that has permanently lost its quorum by a new one, which
// it loads from the newest copy.
package recovery

import (
	"sunkv/internal/control/backup"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Membership is what this package needs of membership.Service.
type Membership interface {
	SystemShards() []*shard.Config
	Version() uint64
	EncodeState(baseVersion uint64) []byte
	AdoptState(encoded []byte)
	IsRetired(topology.NodeID) bool
	IsReplaced(topology.NodeID) bool
	ListLostNodes() []topology.Node
	ListSlotHolders(first, last uint16) []topology.NodeID
	AcceptsRegion(region string) bool
	ReplaceClusterShard(successor *shard.Config, joining []topology.Node, isAlive func(topology.NodeID) bool) error
	ReplaceRecordShards(successors []*shard.Config, done func(error))
}

// Detector is what this package needs of rollback.Detector.
type Detector interface {
	AcceptLoss(names []string, members []topology.Node, done func(rollback.Acceptance, error))
}

// Config holds a Service's dependencies.
type Config struct {
	// Network is the direct one, which knows the incompatible nodes.
	Network        peer.Network
	Loop           eventloop.Loop
	Topology       topology.Topology
	Liveness       *liveness.Monitor
	Detector       Detector
	Catalog        *catalog.Catalog
	Membership     Membership
	Notices        *noticelog.Log
	Inventory      *inventory.Service
	Commands       *leadercommand.Service
	Reconciliation *reconciliation.Service
	Backup         *backup.Service
}

// Service holds what the concurrent recoveries of one node share.
type Service struct {
	config     Config
	recoveries recoveryAdmission
}

// New returns a Service.
func New(config Config) *Service { return &Service{config: config} }

// Operator runs recoveries for one caller. Its methods block, and must not be called on the event loop.
type Operator struct {
	service   *Service
	caller    operation.Caller
	inventory *inventory.Operator
	commands  *leadercommand.Operator
	backup    *backup.Operator
	// findSavedStates is nil until SetSavedStateFinder.
	findSavedStates SavedStateFinder
}

// NewOperator is safe for concurrent use.
func (s *Service) NewOperator(caller operation.Caller) *Operator {
	return &Operator{
		service: s, caller: caller,
		inventory: s.config.Inventory.NewOperator(caller), commands: s.config.Commands.NewOperator(caller), backup: s.config.Backup.NewOperator(caller),
	}
}
