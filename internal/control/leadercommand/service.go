// Package leadercommand looks up and creates shards, and runs idempotent commands at their leaders: a barrier, a change
// of the phase or of the allowed regions, or a load of records.
package leadercommand

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Topology topology.Topology
	Liveness *liveness.Monitor
	Catalog  *catalog.Catalog
	Host     shard.Host
	Router   *router.Set
	// ListPinnedRegions returns the regions that a shard's pin requires.
	ListPinnedRegions func(*shard.Config) []string
	// CopyTokens executes Command_ACTION_COPY_TOKENS, and returns shard.ErrBusy until that is complete.
	CopyTokens func(source *shard.Config, successorID uint64) error
	// HashTokens precedes a drop, and returns its shard.Settings.HashedTokenIndex. Until then it returns ErrHashingTokens or shard.ErrBusy.
	HashTokens func(*shard.Config) (hashedIndex uint64, err error)
}

// Service sends commands, and executes those for the shards that this node leads. Its methods must be called on the event loop.
type Service struct {
	config     Config
	commands   *peer.Method
	loadQueues map[shard.ID]*loadQueue
}

// New starts a Service.
func New(config Config) *Service {
	s := &Service{config: config, loadQueues: make(map[shard.ID]*loadQueue)}
	s.commands = peer.NewMethod(config.Loop, config.Network, operation.KindCommand, s.serveCommand)
	return s
}

// Operator runs commands for one operation. Its methods block, and must not be called on the event loop.
type Operator struct {
	service *Service
	caller  operation.Caller
}

// NewOperator is safe for concurrent use.
func (s *Service) NewOperator(caller operation.Caller) *Operator {
	return &Operator{service: s, caller: caller}
}
