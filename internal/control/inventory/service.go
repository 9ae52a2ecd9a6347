// Package inventory asks all nodes what they hold of a shard. From the answers it decides whether the shard has a
// quorum, which copy is the newest, and whether a fence is complete.
package inventory

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// Host is what this package needs of multiraft.Host.
type Host interface {
	shard.Host
	Inspect(id shard.ID) (shard.Inspection, bool)
	ListNamedConfigs(name string) []*shard.Config
	ComputeLoggedSettings(id shard.ID) *shard.Settings
	HasCacheGrants(id shard.ID) bool
	HasCachedRecords(id shard.ID) bool
}

// Membership is what this package needs of membership.Service.
type Membership interface {
	IsReplaced(topology.NodeID) bool
	IsHeardByPeer(topology.NodeID) bool
	ListUnlistedCandidates() []*clusterstate.Member
}

// Detector is what this package needs of rollback.Detector.
type Detector interface {
	FindWait(members []topology.NodeID) rollback.Wait
	HasSuccessor(node topology.NodeID) bool
}

// Config holds a Service's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Engine     storage.Engine
	Topology   topology.Topology
	Liveness   *liveness.Monitor
	Detector   Detector
	Store      *catalog.Store
	Host       Host
	Membership Membership
	Staging    *staging.Service
	Notices    *noticelog.Log
	// ListMissingShards returns the shards without a voter among the catalog records that this node leads.
	ListMissingShards func() [][]byte
	// PollPendingAudit reports whether that list may still grow.
	PollPendingAudit func() bool
	// FindUnlistedNodes yields the running nodes that Topology.Nodes leaves out.
	FindUnlistedNodes func(done func([]topology.Node))
}

// Service sends and answers queries. Its methods must be called on the event loop.
type Service struct {
	config              Config
	queries, shardLists *peer.Method
	noticeIndex         noticelog.NoticeIndex
}

// New starts a Service.
func New(config Config) *Service {
	s := &Service{config: config}
	s.queries = peer.NewMethod(config.Loop, config.Network, operation.KindQuery, s.serveQuery)
	s.shardLists = peer.NewMethod(config.Loop, config.Network, operation.KindShardList, s.serveShardList)
	return s
}

// Operator collects inventories for one operation. Its methods block, and must not be called on the event loop.
type Operator struct {
	service *Service
	caller  operation.Caller
}

// NewOperator is safe for concurrent use.
func (s *Service) NewOperator(caller operation.Caller) *Operator {
	return &Operator{service: s, caller: caller}
}
