// Package backup reads one state of a shard from a replica, a copy or an archive, and loads records into a new shard.
// Backups, restores and recoveries consist of these two transfers.
package backup

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Config holds a Service's dependencies.
type Config struct {
	Loop      eventloop.Loop
	Network   peer.Network
	Engine    storage.Engine
	Topology  topology.Topology
	Catalog   *catalog.Catalog
	Staging   *staging.Service
	Inventory *inventory.Service
	Commands  *leadercommand.Service
	Versions  *version.Gate
	// Machine is the state machine of clients' shards.
	Machine kv.StateMachine
	// FindHomeRegion returns "" for the configuration of a copy. It is safe for concurrent use.
	FindHomeRegion func(*shard.Config) string
}

// Service is a node's part in all transfers.
type Service struct {
	config         Config
	downloader     *recordstream.Downloader
	loadWindow     loadWindow
	budgets        map[string]*bandwidth.Queue
	permits        *peer.Method
	permitRequests map[permitQueueKey]*permitRequests
	summations     map[uint64]*summation
	comparer       *staging.Comparer
	sums           *peer.Method
}

// New starts a Service.
func New(config Config) *Service {
	s := &Service{config: config, budgets: make(map[string]*bandwidth.Queue), summations: make(map[uint64]*summation)}
	s.permitRequests = make(map[permitQueueKey]*permitRequests)
	channel := recordstream.Channel{Network: config.Network, PullKind: operation.KindPull, FragmentKind: operation.KindFragment}
	s.downloader = recordstream.NewDownloader(config.Loop, channel)
	config.Staging.Sender().Serve(recordstream.Endpoint{
		Channel: channel, OpenReader: s.openExportReader, IsReliable: true, IdleTimeout: exportTimeout, MaxStreamCount: maxExportCount,
	})
	s.permits = peer.NewMethod(config.Loop, config.Network, operation.KindPermit, s.servePermit)
	s.sums = peer.NewMethod(config.Loop, config.Network, operation.KindSum, s.serveSum)
	s.comparer = config.Staging.NewComparer(config.Network, operation.KindComparison)
	return s
}

// Operator runs backups and restores for one caller. Its methods block, and must not be called on the event loop.
type Operator struct {
	service   *Service
	caller    operation.Caller
	inventory *inventory.Operator
	commands  *leadercommand.Operator
}

// NewOperator is safe for concurrent use.
func (s *Service) NewOperator(caller operation.Caller) *Operator {
	return &Operator{
		service: s, caller: caller,
		inventory: s.config.Inventory.NewOperator(caller), commands: s.config.Commands.NewOperator(caller),
	}
}
