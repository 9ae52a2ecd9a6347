// Package membership maintains a node's view of the cluster: members, slot map, settings, health and round trips.
//
// Members and settings are one versioned record in the catalog. A node changes it by compare-and-set, and neighbors
// gossip each new version. Every node stores a copy, so it can restart and serve while the catalog is unavailable.
package membership

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	tickInterval = 250 * time.Millisecond
	// exitDelay lets the neighbors of a removed node learn of the removal from that node.
	exitDelay = 2 * time.Second
	// initVersion is the version of the init record. The first leader of the cluster shard writes the next one.
	initVersion = 1
)

const (
	kindGossip = peer.KindBaseMembership + iota
	kindJoin
	kindInit
)

// These keys are part of the stored format.
const (
	stateKey    = string(storage.PrefixNode) + "membership/state"
	acceptorKey = string(storage.PrefixNode) + "membership/acceptor"
)

var (
	// ErrInvalid classifies a request that cannot succeed as it is. Every other error of an operation is retryable.
	ErrInvalid = errors.New("invalid request")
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
	// Abandon gives up the node id. It is called if this disk belongs to a superseded one.
	Abandon func(cause error)
	// OrphanReplicas takes the replicas of a removed node out of service, and returns how many are not deleted yet.
	OrphanReplicas func() (orphanCount int)
	// OnCatalogRecovery is called after SystemShards has changed.
	OnCatalogRecovery func()
	Logger            *slog.Logger
}

// Service implements cluster.Topology, whose methods are safe for concurrent use. Unless their comments say otherwise,
// its other methods must be called on the event loop, and a done callback runs there, once and never within the call.
type Service struct {
	config Config
	host   shard.Host
	view   atomic.Pointer[view]
	layout *layout
	// self is nil until this node id is a member.
	self      *Member
	tickTimer eventloop.Timer
	// selfChanged is when self last changed or was loaded.
	selfChanged   mono.Time
	isStoring     bool
	storedVersion uint64

	gossip      gossip
	health      health
	roundTrips  roundTrips
	updates     updates
	join        join
	discovery   discovery
	initializer initializer
	maintenance maintenance
}

// New loads the stored state. The Service answers as a Topology at once, and begins to work with Start.
func New(config Config) (*Service, error) {
	if err := validateNode(config.Self); err != nil {
		return nil, err
	}
	s := &Service{config: config}
	state := &State{}
	s.initializer.acceptor = &Acceptor{}
	if err := errors.Join(storage.LoadMessage(config.Engine, stateKey, state), storage.LoadMessage(config.Engine, acceptorKey, s.initializer.acceptor)); err != nil {
		return nil, err
	}
	loaded, err := newLayout(state, nil)
	if err != nil {
		return nil, err
	}
	if stored := state.findMember(config.Self.ID); stored != nil && stored.Region != config.Self.Region {
		return nil, fmt.Errorf("%w: the data directory belongs to region %q, not %q", ErrInvalid, stored.Region, config.Self.Region)
	}
	s.initializeGossip()
	s.initializeHealth()
	s.initializeJoin()
	s.initializer.method = peer.NewMethod(config.Loop, config.Network, kindInit, s.serveInit)
	s.tickTimer = config.Loop.NewTimer(s.tick)
	s.storedVersion = state.Version
	s.setLayout(loaded)
	return s, nil
}

// Start begins to join, to gossip and to repair.
func (s *Service) Start(host shard.Host) {
	s.host = host
	s.tickTimer.Reset(0)
	s.config.Loop.Defer(s.actOnOwnEntry)
	s.checkForOriginal()
}

// FindUnreadyCause returns what this node waits for before it can serve clients, or "" if it waits for nothing.
func (s *Service) FindUnreadyCause() string {
	switch {
	case s.self.isRetired():
		return "this node was removed, and stops once a quorum of each of its shards has the data of its replica"
	case (s.self == nil || s.self.isUnlisted()) && s.join.refusal != "":
		return "the cluster refuses this node: " + s.join.refusal
	case s.layout.state.Version == 0:
		return errNotJoined.Error()
	case s.self == nil || s.self.isUnlisted():
		return "waiting for the cluster to admit this node"
	case !s.HasRoundTrips():
		return "measuring the round trips between regions"
	case s.layout.state.Version == initVersion:
		return "waiting for the catalog's first write"
	}
	return ""
}

// ListWitnesses implements diskguard.Cluster.
func (s *Service) ListWitnesses() []topology.NodeID {
	if s.self == nil || s.self.isUnlisted() {
		return nil
	}
	return s.layout.listWitnesses(s.self)
}

func (s *Service) tick() {
	s.tickTimer.Reset(eventloop.AlignDelay(s.config.Loop, tickInterval))
	s.tryJoin()
	s.observeNeighbors()
	s.tickGossip()
	s.maintain()
	s.stopIfRemoved()
}

// adopt takes a committed State, or a difference to one, if it is newer than this node's.
func (s *Service) adopt(update *State) {
	merged := s.layout.state.merge(update)
	if merged == nil {
		return
	}
	next, err := newLayout(merged, s.layout)
	if err != nil {
		s.config.Logger.Error("ignoring a cluster state", "error", err)
		return
	}
	previousSelf, isRecovery := s.self, merged.RecoveryVersion != s.layout.state.RecoveryVersion
	s.setLayout(next)
	s.storeState()
	s.scheduleGossip()
	if isRecovery {
		s.config.OnCatalogRecovery()
	}
	if isRecovery || s.self.GetVersion() != previousSelf.GetVersion() {
		s.actOnOwnEntry()
	}
}

func (s *Service) setLayout(next *layout) {
	var previousVersion uint64
	if s.layout != nil {
		previousVersion = s.layout.state.Version
	}
	if previousVersion == 0 && next.state.Version > 0 {
		s.config.Network.SetClusterID(next.state.ClusterId)
	}
	for _, member := range next.state.Members {
		if member.Version > previousVersion && !member.isRetired() && member.nodeID() != s.config.Self.ID {
			s.config.Network.AddNode(member.toNode())
		}
	}
	self := next.state.findMember(s.config.Self.ID)
	if self.GetVersion() != s.self.GetVersion() {
		s.selfChanged = s.config.Loop.Now()
	}
	s.layout, s.self = next, self
	s.setNeighbors(next.listNeighbors(self))
	s.publishView()
}

// actOnOwnEntry starts this node's first replicas of the system shards, or gives up its replicas if its id is retired.
func (s *Service) actOnOwnEntry() {
	switch self := s.config.Self; s.self.GetStatus() {
	case Status_STATUS_SUPERSEDED:
		s.config.Abandon(fmt.Errorf("the data directory belongs to node id %x, which a later one has superseded", self.ID))
	case Status_STATUS_REMOVED:
		s.config.OrphanReplicas()
	default:
		for _, config := range s.layout.systemShards {
			if config.FindNode(self.ID) != nil {
				s.host.CreateShard(config)
			}
		}
	}
}

func (s *Service) stopIfRemoved() {
	if s.self.GetStatus() == Status_STATUS_REMOVED && s.config.Loop.Now().Sub(s.selfChanged) >= exitDelay && s.config.OrphanReplicas() == 0 {
		s.config.Loop.Fail(fmt.Errorf("%w: to add node %q again, empty its data directory", ErrRemoved, s.config.Self.Name))
	}
}

// storeState writes the latest State, with at most one write outstanding.
func (s *Service) storeState() {
	state := s.layout.state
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
