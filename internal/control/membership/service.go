// Package membership maintains a node's view of the cluster: members, slot map, settings, health and round trips.
//
// Members and settings are one versioned record in the catalog. It changes by compare-and-set, mostly at the leader of
// the cluster shard, and neighbors gossip each new version. Every node stores a copy, so it can restart and serve while the catalog is unavailable.
package membership

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership/bootstrap"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/membership/gossip"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// exitDelay lets the neighbors of a removed node learn of the removal from that node.
	exitDelay = 2 * time.Second
	// initVersion is the version of the init record. The first leader of the cluster shard writes the next one.
	initVersion = 1
)

// stateKey is part of the stored format.
const stateKey = string(storage.PrefixNode) + "membership/state"

var (
	// ErrRemoved stops a node whose id was removed from the cluster, and which holds no data that a shard needs.
	ErrRemoved = errors.New("node is no longer a member of the cluster")

	errNotJoined = errors.New("this node has not joined an initialized cluster: run `sunkv init`, or check --join")
)

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Liveness *liveness.Monitor
	Store    *catalog.Store
	Self     topology.Node
	BootID   topology.BootID
	// JoinAddresses are peer addresses of other nodes. They may include this node's own.
	JoinAddresses []string
	// RecordShardCount is the number of record shards if this node initializes the cluster, or 0 for the default.
	RecordShardCount int
	// InitialVersion is the cluster version if this node initializes the cluster.
	InitialVersion version.Number
	// ResolveLeader finds the leader of the cluster shard, in a cache unless forceRefresh is set.
	ResolveLeader func(forceRefresh bool, done func(topology.NodeID, error))
	// Abandon gives up the node id. It is called if this disk belongs to a superseded one.
	Abandon func(cause error)
	// OrphanReplicas takes the replicas of a removed node out of service, and returns how many are not deleted yet.
	OrphanReplicas func() (orphanCount int)
	// ReleaseCopies deletes the redundant copies of a node that leaves, and returns how many copies and archives remain.
	ReleaseCopies func() (remainingCount int)
	// OnCatalogRecovery is called after SystemShards has changed.
	OnCatalogRecovery func()
	// OnJoin reports that another node id was added to the members.
	OnJoin func(topology.NodeID)
	Logger *slog.Logger
}

// Service implements topology.Topology, whose methods are safe for concurrent use. Unless their comments say otherwise,
// its other methods must be called on the event loop, and a done callback runs there, once and never within the call.
type Service struct {
	config Config
	host   Host
	layout *clusterstate.Layout
	// self is nil until this node id is a member.
	self      *clusterstate.Member
	tickTimer eventloop.Timer
	// userLifetime implements AreUsersOutdated.
	userLifetime userLifetime
	// remainingCopyCount is the last result of Config.ReleaseCopies since this node was removed.
	remainingCopyCount int
	// selfChanged is when self last changed or was loaded.
	selfChanged    mono.Time
	isStoring      bool
	storedVersion  uint64
	stateObservers []func()

	gossip      *gossip.Service
	bootstrap   *bootstrap.Service
	editMethod  *peer.Method
	updates     updates
	maintenance maintenance
}

// LoadState returns the cluster state in a node's store, which is empty before the node joins.
func LoadState(reader storage.Reader) (*clusterstate.State, error) {
	state := &clusterstate.State{}
	return state, storage.LoadMessage(reader, stateKey, state)
}

// New loads the stored state. The Service answers as a Topology at once, and begins to work with Start.
func New(config Config) (*Service, error) {
	if err := clusterstate.ValidateNode(config.Self); err != nil {
		return nil, err
	}
	s := &Service{config: config}
	state, err := LoadState(config.Engine)
	if err != nil {
		return nil, err
	}
	loaded, err := clusterstate.NewLayout(state)
	if err != nil {
		return nil, err
	}
	if stored := state.FindMember(config.Self.ID); stored != nil && stored.Region != config.Self.Region {
		return nil, fmt.Errorf("%w: the data directory belongs to region %q, not %q", clusterstate.ErrInvalid, stored.Region, config.Self.Region)
	}
	s.gossip = gossip.New(gossip.Config{
		Loop: config.Loop, Network: config.Network, Liveness: config.Liveness, Self: config.Self, BootID: config.BootID, AdoptState: s.mergeState,
	})
	s.bootstrap, err = bootstrap.New(bootstrap.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Gossip: s.gossip, Self: config.Self, BootID: config.BootID,
		JoinAddresses: config.JoinAddresses, RecordShardCount: config.RecordShardCount, InitialVersion: config.InitialVersion,
		AdoptState: s.mergeState, SubmitEdit: s.SubmitEdit, StoreMessage: s.storeMessage, Logger: config.Logger,
		CountOrphans: func() int { return s.host.OrphanCount() }, CountRemainingCopies: func() int { return s.remainingCopyCount },
	})
	if err != nil {
		return nil, err
	}
	s.editMethod = peer.NewMethod(config.Loop, peer.NewRelayNetwork(config.Network, s, kindRelayedEdit), kindEdit, s.serveEdit)
	s.tickTimer = config.Loop.NewTimer(s.tick)
	s.storedVersion = state.Version
	s.userLifetime.start(state)
	s.setLayout(loaded)
	return s, nil
}

// Host is what a Service needs of the node's replicas.
type Host interface {
	shard.Host
	OrphanCount() int
}

// Start begins to join, to gossip and to repair.
func (s *Service) Start(host Host) {
	s.host = host
	s.tickTimer.Reset(0)
	s.config.Loop.Defer(s.actOnOwnEntry)
	s.bootstrap.CheckForOriginal()
}

// Init is bootstrap.Service.Init.
func (s *Service) Init(settingsPatch []byte, done func(error)) { s.bootstrap.Init(settingsPatch, done) }

// CandidateCount is bootstrap.Service.CandidateCount.
func (s *Service) CandidateCount() int { return s.bootstrap.CandidateCount() }

// ListJoiningNodes is bootstrap.Service.ListJoiningNodes.
func (s *Service) ListJoiningNodes() []adminapi.JoiningNode { return s.bootstrap.ListJoiningNodes() }

// FindUnlistedNodes is bootstrap.Service.FindUnlistedNodes.
func (s *Service) FindUnlistedNodes(done func([]topology.Node)) { s.bootstrap.FindUnlistedNodes(done) }

// ListSilentNodes implements rollback.Cluster.
func (s *Service) ListSilentNodes() []topology.NodeID { return s.gossip.ListSilentNodes() }

// IsHeardByPeer implements rollback.Cluster.
func (s *Service) IsHeardByPeer(node topology.NodeID) bool { return s.gossip.IsHeardByPeer(node) }

// MeasureSilence implements rollback.Cluster.
func (s *Service) MeasureSilence(node topology.NodeID) time.Duration {
	return s.gossip.MeasureSilence(node)
}

// FindUnreadyCause returns what this node waits for before it can serve clients, or "" if it waits for nothing.
func (s *Service) FindUnreadyCause() string {
	switch {
	case s.self.IsRetired():
		return "this node was removed, and stops once a quorum of each of its shards has the data of its replicas and copies, and it has no archive"
	case (s.self == nil || s.self.IsUnlisted()) && s.bootstrap.Refusal() != "":
		return "the cluster refuses this node: " + s.bootstrap.Refusal()
	case s.self != nil && s.self.Name != s.config.Self.Name && s.bootstrap.Refusal() != "":
		return fmt.Sprintf("this process has the name %q, but runs on the data directory of node %q: %s", s.config.Self.Name, s.self.Name, s.bootstrap.Refusal())
	case (s.self == nil || s.self.IsUnlisted()) && s.bootstrap.IsUndialable():
		return fmt.Sprintf("no node replies to this one: check that the others can dial its peer address %s (firewall, --advertise-host)", s.config.Self.PeerAddress)
	case s.layout.State.Version == 0:
		return cmp.Or(s.bootstrap.CheckExistingCluster(), errNotJoined).Error()
	case s.self == nil || s.self.IsUnlisted():
		return "waiting for the cluster to admit this node"
	case !s.HasRoundTrips():
		return "measuring the round trips between regions"
	case s.layout.State.Version == initVersion:
		return "waiting for the catalog's first write"
	}
	return ""
}

// AdmittedBootID implements rollback.Cluster.
func (s *Service) AdmittedBootID() uint64 { return s.self.GetAdmittedBootId() }

// ListWitnesses implements rollback.Cluster.
func (s *Service) ListWitnesses() []topology.NodeID {
	if s.self == nil || s.self.IsUnlisted() {
		return nil
	}
	return s.layout.ListWitnesses(s.self)
}

func (s *Service) tick() {
	s.tickTimer.Reset(eventloop.AlignDelay(s.config.Loop, gossip.TickInterval))
	s.bootstrap.TryJoin()
	s.bootstrap.DialLostNodes()
	if s.layout.State.Version == initVersion {
		// After a restart, the Host creates no replica until the witnesses in the init record have verified the disk.
		s.actOnOwnEntry()
	}
	s.gossip.Tick()
	s.updateUserLifetime()
	s.maintainState()
	s.stopIfRemoved()
}

// mergeState takes a committed State, or a difference to one, if it is newer than this node's.
func (s *Service) mergeState(update *clusterstate.State) {
	merged := s.layout.State.Merge(update)
	if merged == nil {
		return
	}
	next, err := clusterstate.NewLayout(merged)
	if err != nil {
		s.config.Logger.Error("ignoring a cluster state", "error", err)
		return
	}
	previousSelf, isRecovery := s.self, merged.RecoveryVersion != s.layout.State.RecoveryVersion
	s.setLayout(next)
	s.storeState()
	s.gossip.ScheduleExchange()
	for _, observer := range s.stateObservers {
		observer()
	}
	if isRecovery {
		s.config.OnCatalogRecovery()
	}
	if isRecovery || s.self.GetVersion() != previousSelf.GetVersion() {
		s.actOnOwnEntry()
	}
}

func (s *Service) setLayout(next *clusterstate.Layout) {
	var previousVersion uint64
	if s.layout != nil {
		previousVersion = s.layout.State.Version
	}
	if previousVersion == 0 && next.State.Version > 0 {
		s.config.Network.SetClusterID(next.State.ClusterId)
	}
	for _, member := range next.State.Members {
		if max(member.Version, next.State.RecoveryVersion) > previousVersion && !member.IsRetired() && member.NodeID() != s.config.Self.ID {
			s.config.Network.AddNode(member.ToNode())
			if previousVersion > 0 && s.layout.State.FindMember(member.NodeID()) == nil {
				s.config.OnJoin(member.NodeID())
			}
		}
	}
	self := next.State.FindMember(s.config.Self.ID)
	if self.GetVersion() != s.self.GetVersion() {
		s.selfChanged = s.config.Loop.Now()
	}
	s.layout, s.self = next, self
	s.gossip.SetLayout(next)
}

// actOnOwnEntry starts this node's first replicas of the system shards, or gives up its replicas if its id is retired.
func (s *Service) actOnOwnEntry() {
	switch self := s.config.Self; s.self.GetStatus() {
	case clusterstate.Status_STATUS_SUPERSEDED:
		s.config.Abandon(fmt.Errorf("the data directory belongs to node id %x, which a later one has superseded", self.ID))
	case clusterstate.Status_STATUS_REMOVED:
		s.config.OrphanReplicas()
	default:
		for _, config := range s.layout.SystemShards {
			if config.FindNode(self.ID) != nil {
				s.host.CreateShard(config)
			}
		}
	}
}

func (s *Service) stopIfRemoved() {
	if s.self.GetStatus() == clusterstate.Status_STATUS_REMOVED && s.config.Loop.Now().Sub(s.selfChanged) >= exitDelay && s.config.OrphanReplicas() == 0 {
		if s.remainingCopyCount = s.config.ReleaseCopies(); s.remainingCopyCount > 0 {
			return
		}
		s.config.Loop.Fail(fmt.Errorf("%w: to add node %q again, empty its data directory", ErrRemoved, s.config.Self.Name))
	}
}

// storeState writes the latest State, with at most one write outstanding.
func (s *Service) storeState() {
	state := s.layout.State
	if s.isStoring || s.storedVersion == state.Version {
		return
	}
	s.isStoring = true
	s.storeMessage(stateKey, state, func() {
		s.isStoring, s.storedVersion = false, state.Version
		s.storeState()
	})
}

// storeMessage durably writes a message that nobody modifies afterwards.
func (s *Service) storeMessage(key string, message interface{ MarshalVT() ([]byte, error) }, done func()) {
	s.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := s.config.Engine.NewBatch()
		batch.Put([]byte(key), peer.Marshal(message))
		return batch.Commit(true)
	}, done)
}
