// Package reconciliation makes the catalog and the replicas agree again after an accepted loss or a recovery of the
// catalog. It holds back each replica that may have missed a fence or a drop, or may belong to a second group of its shard.
package reconciliation

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// Host is what this package needs of multiraft.Host.
type Host interface {
	shard.Host
	Inspect(id shard.ID) (shard.Inspection, bool)
	ListNamedConfigs(name string) []*shard.Config
	OrphanCount() int
	HasRecentQueue(node topology.NodeID) bool
	ComputeLoggedSettings(id shard.ID) *shard.Settings
	QueryMembership(id shard.ID, node topology.NodeID, replicaID uint64)
	RequireLogForElection(id shard.ID, term, index uint64) bool
	Fence(id shard.ID)
	Purge(id shard.ID)
	PurgeOrphan(id shard.ID, termEpoch uint32)
}

// Membership is what this package needs of membership.Service.
type Membership interface {
	SystemShards() []*shard.Config
	Version() uint64
	StoredVersion() uint64
	FindMemberVersion(topology.NodeID) uint64
	SkipVersions(done func(error))
	EncodeState(baseVersion uint64) []byte
	AdoptState(encoded []byte)
	IsRetired(topology.NodeID) bool
	IsReplaced(topology.NodeID) bool
	ListLostNodes() []topology.Node
	ListSilentNodes() []topology.NodeID
}

// Detector is what this package needs of rollback.Detector.
type Detector interface {
	PeerFenceSequence() uint64
	NoticeSequence() uint64
	HasLateFence() bool
	HasWaivers() bool
	HasMissedWaivers() bool
	LastWaiverID() uint64
	ListWaivedNodes() []uint64
	ListWaiverIssuers(termEpoch uint32) []topology.NodeID
	RequestWaivers(node topology.NodeID)
	FindTermEpochs(nodes ...topology.NodeID) (first, own uint32)
	FindIntactStateVersion(members []topology.NodeID, termEpoch uint32) uint64
	FindWait(members []topology.NodeID) rollback.Wait
	PredictWait(voters []topology.NodeID) rollback.Wait
	FormatWait(wait rollback.Wait) string
	LacksWitnesses() bool
	IsSilenceEstablished(node topology.NodeID) bool
}

// Config holds a Service's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Engine     storage.Engine
	Topology   topology.Topology
	Liveness   *liveness.Monitor
	Detector   Detector
	Gate       *shard.Gate
	Store      *catalog.Store
	Catalog    *catalog.Catalog
	Host       Host
	Membership Membership
	Router     *router.Set
	Staging    *staging.Service
	Notices    *noticelog.Log
	Inventory  *inventory.Service
}

// Service is a node's part in reconciliations. Its methods must be called on the event loop.
type Service struct {
	config         Config
	catalogQueries *peer.Method

	// lostAtStart holds the nodes that the cluster state on this node's disk listed as lost when it started.
	lostAtStart []topology.Node
	// reconciliations holds those of the system shards that this node leads.
	reconciliations        map[shard.ID]*reconciliation
	dropChecks, forkChecks *replicaChecks
	forks                  *forkChecker
	// isCheckingRecords is set during a run of ReconcileRecords, and recordCheckCount counts those runs.
	isCheckingRecords bool
	recordCheckCount  int
	// lateFenceCount counts the consecutive calls of EnforceLateFence that found such a fence.
	lateFenceCount int
}

// New loads the progress of the fork checks, and starts a Service.
func New(config Config) (*Service, error) {
	s := &Service{config: config, reconciliations: make(map[shard.ID]*reconciliation), lostAtStart: config.Membership.ListLostNodes()}
	s.forks = &forkChecker{service: s, waits: make(map[shard.ID]forkWait), purgedIDs: make(map[shard.ID]bool)}
	s.dropChecks, s.forkChecks = newReplicaChecks(s, s.checkForDrop), newReplicaChecks(s, s.forks.checkHeldReplica)
	s.catalogQueries = peer.NewMethod(config.Loop, config.Network, operation.KindCatalogQuery, s.serveCatalogQuery)
	s.placeHolds()
	return s, s.forks.loadCheckedWaiver()
}

// ContinueForkScan checks the moved replicas that have not been checked since the last accepted loss. Call it periodically.
func (s *Service) ContinueForkScan() { s.forks.continueScan() }

// ListForkCheckNodes returns the value of adminapi.LifecycleReport.ForkCheckNodes.
func (s *Service) ListForkCheckNodes() []string { return s.forks.listAwaitedNames() }
