// Package lifecycle creates, restricts, backs up, restores, recovers and drops shards. A Service runs on each node's
// event loop, and an Operator drives one operation through the Services. docs/internals/lifecycle.md describes the protocols.
package lifecycle

import (
	"errors"
	"fmt"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	kindPosition = peer.KindBaseLifecycle + iota
	kindCommand
	kindQuery
	kindPull
	kindPermit
	kindShardList
	kindRedundancyCheck
	kindCatalogQuery
	kindArchiveDeletion
	kindRelay
)

const (
	catalogTimeout = 3 * time.Second
	retryDelay     = 100 * time.Millisecond
)

// An error of none of these classes is temporary.
var (
	// ErrInvalid classifies a request with a bad argument.
	ErrInvalid = errors.New("invalid request")
	// ErrNotFound classifies a request for a shard that does not exist.
	ErrNotFound = router.ErrShardNotFound
	// ErrConflict classifies a request that the shard's condition forbids.
	ErrConflict = errors.New("refused")
)

// Host adds the inspection and the removal of replicas to shard.Host.
type Host interface {
	shard.Host
	// Inspect is Status, but includes replicas that are uninitialized, dropped or fenced.
	Inspect(id shard.ID) (shard.Inspection, bool)
	// ListConfigs includes replicas that are dropped or fenced.
	ListConfigs() []*shard.Config
	// ListFencedConfigs returns those of the fenced replicas that are not orphans.
	ListFencedConfigs() []*shard.Config
	// ComputeLoggedSettings returns the settings after the replica's last log entry, or nil without a replica.
	ComputeLoggedSettings(id shard.ID) *shard.Settings
	// QueryMembership makes a replica ask the one with replicaID on node whether it is still a member.
	QueryMembership(id shard.ID, node topology.NodeID, replicaID uint64)
	// Fence takes a replica out of service and keeps its data.
	Fence(id shard.ID)
	// Purge fences a replica and deletes it.
	Purge(id shard.ID)
	// RetainOrphan deletes an orphan, and keeps its records as a retained copy.
	RetainOrphan(id shard.ID)
	// PurgeOrphan deletes an orphan or a replica of a lost history, and archives its records if they precede termEpoch.
	PurgeOrphan(id shard.ID, termEpoch uint32)
	// ListOrphans returns the replicas with an Inspection.OrphanOf, sorted.
	ListOrphans() []shard.ID
	OrphanCount() int
	// RecheckDiskVerification resumes the replicas whose disk has been verified since the last call.
	RecheckDiskVerification()
}

// Config holds a Service's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Engine     storage.Engine
	Topology   topology.Topology
	Liveness   *liveness.Monitor
	Detector   *rollback.Detector
	Store      *catalog.Store
	Catalog    *catalog.Catalog
	Host       Host
	Membership VersionedMembership
	Router     *router.Router
	Staging    *staging.Service
	// Machine is the state machine of clients' shards.
	Machine kv.StateMachine
	// FindHomeRegion returns "" for the configuration of a copy. It is safe for concurrent use.
	FindHomeRegion func(*shard.Config) string
	// ListPinnedRegions returns the regions that a shard's pin requires.
	ListPinnedRegions func(*shard.Config) []string
	// FindUnlistedNodes yields the running nodes that Topology.Nodes leaves out.
	FindUnlistedNodes func(done func([]topology.Node))
	// MayLackQuorum reports whether enough nodes have failed for some shard to be without a quorum.
	MayLackQuorum func() bool
	// ForgetDemand deletes this node's forecast of a shard, unless that is newer than the drop.
	ForgetDemand func(shardName string, dropTimestampMs int64)
}

// Service is a node's part in all lifecycle operations. Its methods must be called on the event loop.
type Service struct {
	config Config

	notices noticeLog
	// lostAtStart holds the nodes that the cluster state on this node's disk listed as lost when it started.
	lostAtStart []topology.Node
	// reconciliations holds those of the system shards that this node leads.
	reconciliations        map[shard.ID]*reconciliation
	dropChecks, forkChecks *replicaChecks
	forks                  *forkChecker
	// isCheckingAbandonment is set while abandonUnverifiableID waits for leaders.
	isCheckingAbandonment bool
	release               copyRelease
	redundancy            *redundancyChecker
	// deletions holds the notices for which this node may still have data to delete.
	deletions     map[shard.ID]*Notice
	deletionTimer eventloop.Timer
	// erasures holds the forced drops whose record is being erased, as false, and those whose record is erased.
	erasures map[shard.ID]bool
	// unfinished schedules the shards whose log holds a change that is not announced yet.
	unfinished  *eventloop.KeyedTimer[shard.ID]
	isFinishing map[shard.ID]bool
	exports     map[uint64]*export
	loadWindow  loadWindow
	recoveries  recoveryAdmission
	loadQueues  map[shard.ID]*loadQueue
	pacers      map[string]*pacer

	commands, queries, shardLists, pulls, permits, catalogQueries, archiveDeletions *peer.Method
}

// New loads the stored notices and starts the Service.
func New(config Config) (*Service, error) {
	s := &Service{
		config: config, deletions: make(map[shard.ID]*Notice), isFinishing: make(map[shard.ID]bool),
		exports: make(map[uint64]*export), pacers: make(map[string]*pacer), loadQueues: make(map[shard.ID]*loadQueue),
		reconciliations: make(map[shard.ID]*reconciliation), erasures: make(map[shard.ID]bool), lostAtStart: config.Membership.ListLostNodes(),
	}
	s.forks = &forkChecker{service: s, waits: make(map[shard.ID]forkWait), purgedIDs: make(map[shard.ID]bool)}
	if err := s.forks.loadCheckedWaiver(); err != nil {
		return nil, err
	}
	s.dropChecks, s.forkChecks = newReplicaChecks(s, s.checkForDrop), newReplicaChecks(s, s.forks.checkHeldReplica)
	loop, network := config.Loop, config.Network
	// A node that answers a query counts as reachable in a recovery, so queries are not relayed.
	relayNetwork := peer.NewRelayNetwork(network, config.Topology, kindRelay)
	s.commands = peer.NewMethod(loop, relayNetwork, kindCommand, s.serveCommand)
	s.queries = peer.NewMethod(loop, network, kindQuery, s.serveQuery)
	s.shardLists = peer.NewMethod(loop, network, kindShardList, s.serveShardList)
	s.pulls = peer.NewMethod(loop, relayNetwork, kindPull, s.servePull)
	s.permits = peer.NewMethod(loop, relayNetwork, kindPermit, s.servePermit)
	s.catalogQueries = peer.NewMethod(loop, network, kindCatalogQuery, s.serveCatalogQuery)
	s.archiveDeletions = peer.NewMethod(loop, network, kindArchiveDeletion, s.serveArchiveDeletion)
	s.unfinished = eventloop.NewKeyedTimer(loop, s.finishChange)
	config.Host.Observe(s)
	s.redundancy = startRedundancyChecker(config, relayNetwork)
	startLeaderSearcher(s)
	s.FenceReplacedSystemShards()
	if err := s.loadDeletions(); err != nil {
		return nil, err
	}
	return s, s.startNoticeLog()
}

func (s *Service) computeCatalogDeadline() mono.Time { return s.config.Loop.Now().Add(catalogTimeout) }

func (s *Service) runAfter(delay time.Duration, callback func()) {
	s.config.Loop.NewTimer(callback).Reset(delay)
}

// unmarshaler is a pointer to a generated protobuf message.
type unmarshaler[T any] interface {
	*T
	UnmarshalVT([]byte) error
}

// decodeReply adapts done to peer.Method.Call. The reply is never nil.
func decodeReply[T any, P unmarshaler[T]](done func(P, error)) func([]byte, error) {
	return func(payload []byte, err error) {
		reply := P(new(T))
		if err == nil {
			err = reply.UnmarshalVT(payload)
		}
		done(reply, err)
	}
}

func newError(class error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", class, fmt.Sprintf(format, arguments...))
}

func isPermanent(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict)
}
