// Package lifecycle creates, restricts, backs up, restores, recovers and drops shards. A Service runs on each node's
// event loop, and an Operator drives one operation through the Services. docs/lifecycle.md describes the protocols.
package lifecycle

import (
	"errors"
	"fmt"
	"time"

	"sunkv/internal/catalog"
	"sunkv/internal/cluster"
	"sunkv/internal/diskguard"
	"sunkv/internal/eventloop"
	"sunkv/internal/kv"
	"sunkv/internal/liveness"
	"sunkv/internal/mono"
	"sunkv/internal/multiraft"
	"sunkv/internal/peer"
	"sunkv/internal/router"
	"sunkv/internal/schedule"
	"sunkv/internal/shard"
	"sunkv/internal/staging"
	"sunkv/internal/storage"
)

const (
	kindPosition = peer.KindBaseLifecycle + iota
	kindCommand
	kindQuery
	kindPull
	kindPermit
	kindInventory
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

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Topology cluster.Topology
	Liveness *liveness.Monitor
	Guard    *diskguard.Guard
	Store    *catalog.Store
	Catalog  *catalog.Catalog
	Host     *multiraft.Host
	Router   *router.Router
	Staging  *staging.Service
	// Machine is the state machine of clients' shards.
	Machine kv.StateMachine
	// ListPinnedRegions returns the regions that a shard's pin requires.
	ListPinnedRegions func(*shard.Config) []string
	// ForgetDemand deletes this node's forecast of a shard.
	ForgetDemand func(shardName string)
}

// Service is a node's part in all lifecycle operations. Its methods must be called on the event loop.
type Service struct {
	config Config

	notices noticeLog
	// deletions holds the notices for which this node may still have data to delete.
	deletions     map[shard.ID]*Notice
	deletionTimer eventloop.Timer
	// unfinished schedules the shards whose log holds a change that is not announced yet.
	unfinished  *schedule.Schedule[shard.ID]
	isFinishing map[shard.ID]bool
	exports     map[uint64]*export
	pacers      map[string]*pacer

	commands, queries, inventories, pulls, permits *peer.Method
}

// New loads the stored notices and starts the Service.
func New(config Config) (*Service, error) {
	s := &Service{
		config: config, deletions: make(map[shard.ID]*Notice), isFinishing: make(map[shard.ID]bool),
		exports: make(map[uint64]*export), pacers: make(map[string]*pacer),
	}
	loop, network := config.Loop, config.Network
	s.commands = peer.NewMethod(loop, network, kindCommand, s.serveCommand)
	s.queries = peer.NewMethod(loop, network, kindQuery, s.serveQuery)
	s.inventories = peer.NewMethod(loop, network, kindInventory, s.serveInventory)
	s.pulls = peer.NewMethod(loop, network, kindPull, s.servePull)
	s.permits = peer.NewMethod(loop, network, kindPermit, s.servePermit)
	s.unfinished = schedule.New(loop, s.finishChange)
	config.Host.Observe(s)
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
