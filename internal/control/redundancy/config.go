// Package redundancy decides when this node may delete an orphaned replica or a retained copy, or give up its id:
// only after the shard's leader has confirmed that a quorum has the data.
package redundancy

import (
	"sunkv/internal/control/noticelog"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Host is what this package needs of multiraft.Host.
type Host interface {
	shard.Host
	Inspect(id shard.ID) (shard.Inspection, bool)
	ListHeldReplicas() []shard.ID
	ListOrphans() []shard.ID
	OrphanCount() int
	Purge(id shard.ID)
	PurgeOrphan(id shard.ID, termEpoch uint32)
	RetainOrphan(id shard.ID)
}

// Membership is what this package needs of membership.Service.
type Membership interface {
	SystemShards() []*shard.Config
}

// Detector is what this package needs of rollback.Detector.
type Detector interface {
	HasWaivers() bool
	RequestWaivers(node topology.NodeID)
	IsUnverifiable(isLost func(topology.NodeID) bool) bool
	IsUnconfirmedAndAwaitsLostNode(isLost func(topology.NodeID) bool) bool
	Abandon(cause error)
}

// Config holds a Checker's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Topology   topology.Topology
	Detector   Detector
	Host       Host
	Membership Membership
	Router     *router.Set
	Staging    *staging.Service
	Notices    *noticelog.Log
}
