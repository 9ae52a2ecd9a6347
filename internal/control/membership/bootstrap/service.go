// Package bootstrap forms a cluster, admits nodes to it, and finds the running nodes that are not admitted.
package bootstrap

import (
	"log/slog"
	"time"

	clusterstate "sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/membership/gossip"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	kindJoin = peer.KindBaseMembership + 1 + iota // Package gossip uses the first kind.
	kindInit
	kindMovedNodes
)

// acceptorKey is part of the stored format.
const acceptorKey = string(storage.PrefixNode) + "membership/acceptor"

// Config holds a Service's dependencies.
type Config struct {
	Loop    eventloop.Loop
	Network peer.Network
	Engine  storage.Engine
	Gossip  *gossip.Service
	Self    topology.Node
	BootID  topology.BootID
	// JoinAddresses, RecordShardCount and InitialVersion are those of membership.Config.
	JoinAddresses    []string
	RecordShardCount int
	InitialVersion   version.Number
	// AdoptState takes a committed State, or a difference to one. It ignores nil.
	AdoptState func(*clusterstate.State)
	// SubmitEdit commits an edit, and adopts the resulting State.
	SubmitEdit func(edit *clusterstate.Edit, done func(error))
	// StoreMessage durably writes a message that nobody modifies afterwards.
	StoreMessage func(key string, message interface{ MarshalVT() ([]byte, error) }, done func())
	// CountOrphans returns the number of orphaned replicas on this node.
	CountOrphans func() int
	// CountRemainingCopies returns the value of JoinRequest.RemainingCopyCount.
	CountRemainingCopies func() int
	Logger               *slog.Logger
}

// Service is a node's part in forming and joining a cluster. Its methods must be called on the event loop.
type Service struct {
	config      Config
	join        join
	initializer initializer
	discovery   discovery
	// dialedAddresses holds the addresses with an unfinished call of DialLostNodes or receiveMovedNodes.
	dialedAddresses map[string]bool
	// movedNodes holds the members that were recently found at another address than that of the State, oldest first.
	movedNodes []movedNode
}

// New loads the node's stored part in the agreement on the init record.
func New(config Config) (*Service, error) {
	s := &Service{config: config, dialedAddresses: make(map[string]bool)}
	s.join = join{
		method:         peer.NewMethod(config.Loop, config.Network, kindJoin, s.serveJoin),
		askedAddresses: make(map[string]bool),
		hasReplied:     make(map[string]bool),
		roundTrips:     make(map[string]time.Duration),
	}
	config.Network.Handle(kindMovedNodes, s.receiveMovedNodes)
	acceptor, err := LoadAcceptor(config.Engine)
	s.initializer = initializer{method: peer.NewMethod(config.Loop, config.Network, kindInit, s.serveInit), acceptor: acceptor}
	return s, err
}

// LoadAcceptor returns the stored Acceptor, which is empty if there is none.
func LoadAcceptor(reader storage.Reader) (*Acceptor, error) {
	acceptor := &Acceptor{}
	return acceptor, storage.LoadMessage(reader, acceptorKey, acceptor)
}

// Refusal returns why the cluster refused this node's last request to join, or "".
func (s *Service) Refusal() string { return s.join.refusal }

func (s *Service) layout() *clusterstate.Layout { return s.config.Gossip.View().Layout }

// findSelf returns nil until this node id is a member.
func (s *Service) findSelf() *clusterstate.Member {
	return s.layout().State.FindMember(s.config.Self.ID)
}
