// Package server accepts clients' connections, keeps their sessions, and dispatches their commands.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sunkv/internal/kv"
	"sunkv/internal/platform/audit"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/socket"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/cluster"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/subscription"
	"sunkv/internal/redis/tail"
	"sunkv/internal/redis/waitqueue"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Defaults of Config.
const (
	// DefaultDeadline is below the 2 s after which JedisCluster resends a command, and the 3 s of go-redis.
	DefaultDeadline       = 1800 * time.Millisecond
	DefaultMaxConnections = 10_000
)

// acceptRetryDelay is the pause after a failed accept, for example when file descriptors run out.
const acceptRetryDelay = 50 * time.Millisecond

// Config configures a Server. Executor, PubSub, Topology and Clock are required.
type Config struct {
	Executor kv.Executor
	PubSub   *pubsub.Service
	Topology topology.Topology
	Clock    mono.Clock
	Timers   mono.Timers
	// Deadline limits a command's time from its receipt, except the wait of a blocking command.
	Deadline time.Duration
	// CheckPassword, unless it is nil, must accept a password from every connection. It is called concurrently.
	CheckPassword func(password []byte) bool
	// Users, unless it is nil, holds the users other than the default one.
	Users UserStore
	// TLS makes Serve run TLS over the connections of a plain listener, unless it is nil.
	TLS            *tls.Config
	MaxConnections int
	// MaxBufferBytes limits the large commands, pending requests and unsent replies of all connections together.
	MaxBufferBytes int64
	// HasNoResponsivePeer, unless it is nil, reports that this node is cut from all others. It is called concurrently.
	HasNoResponsivePeer func() bool
	// IsIsolated, unless it is nil, reports that this node has reached no other region for some time. It is called concurrently, and may block.
	IsIsolated func() bool
	// IsReady, unless it is nil, is false while clients should prefer other nodes. It is called concurrently, and must not block.
	IsReady func() bool
	// HasSummingClient reports that an earlier boot has called StoreSummingClient, which may be nil. The Server calls that once it refuses a plain DBSIZE.
	HasSummingClient   bool
	StoreSummingClient func() error
	// Versions decides which commands clients may send.
	Versions *version.Gate
	// Version is the product's version, reported by HELLO and INFO.
	Version    string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server serves the Redis protocol.
type Server struct {
	config        Config
	backend       *backend.Backend
	pipelines     *pipeline.Environment
	subscriptions *subscription.Hub
	waitQueues    *waitqueue.Set
	tails         *tail.Set
	cluster       *cluster.View
	scripts       *command.ScriptRegistry
	accounts      accountTable
	denials       denialLog
	audit         *audit.Log

	metrics      *metrics
	startTime    mono.Time
	startMonitor sync.Once
	pauses       *pauseDetector
	// failoverPauseEnd is the mono.Time at which the last pause of at least the command deadline was noticed.
	failoverPauseEnd atomic.Int64
	// hasSummingClient is set once a connection with sumsKeyCounts has fetched a slot map with several nodes.
	hasSummingClient atomic.Bool
	// pausedConnectionCount counts those that wait for their clients because memory was scarce. They resume only when their clients read.
	pausedConnectionCount atomic.Int64

	// drained is closed once Shutdown has ended all connections.
	drained chan struct{}
	active  sync.WaitGroup

	mutex            sync.Mutex
	listeners        []net.Listener
	connections      map[*connection]struct{}
	lastConnectionID int64
}

// NewServer returns a Server. Zero values of config take their defaults.
func NewServer(config Config) *Server {
	config.Deadline = cmp.Or(config.Deadline, DefaultDeadline)
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.MaxBufferBytes = cmp.Or(config.MaxBufferBytes, int64(memorybudget.ClientBuffers.Bytes()))
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Timers = cmp.Or[mono.Timers](config.Timers, mono.SystemTimers{})
	shared := backend.New(backend.Config{
		Executor: config.Executor, Clock: config.Clock, Timers: config.Timers, Deadline: config.Deadline,
		MaxBufferBytes: config.MaxBufferBytes, Registerer: config.Registerer, Versions: config.Versions,
	})
	s := &Server{
		config: config, backend: shared, pipelines: pipeline.NewEnvironment(shared), subscriptions: subscription.NewHub(shared, config.PubSub), tails: tail.NewSet(shared),
		cluster:    cluster.NewView(cluster.Config{Topology: config.Topology, HasNoResponsivePeer: config.HasNoResponsivePeer, Failures: shared.Failures, Logger: config.Logger}),
		waitQueues: waitqueue.NewSet(shared),
		scripts:    command.NewScriptRegistry(), audit: audit.NewLog(config.Logger),
		startTime: config.Clock.Now(), drained: make(chan struct{}), connections: make(map[*connection]struct{}),
	}
	s.hasSummingClient.Store(config.HasSummingClient)
	s.metrics, s.pauses = newMetrics(s), newPauseDetector(config.Clock, s.markPausedInput)
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	s.startMonitor.Do(func() { go s.runMonitor() })
	for !s.backend.IsDraining() {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(accepted)
		case s.backend.IsDraining():
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept clients on %s: %w", listener.Addr(), err)
		default:
			s.config.Logger.Warn("cannot accept a client connection", "error", err)
			<-s.config.Timers.After(acceptRetryDelay)
		}
	}
	return nil
}

// runMonitor observes the time, the slot map and the direct reads until all connections of a draining server have ended.
func (s *Server) runMonitor() {
	for {
		tick := s.config.Timers.After(monitorInterval)
		s.pauses.recordObservation()
		s.cluster.Refresh()
		s.closeRevokedConnections()
		if s.backend.HasDirectReads() {
			s.visitConnections((*connection).checkDirectRead)
		}
		select {
		case <-s.drained:
			return
		case <-tick:
		}
	}
}

func (s *Server) startConnection(accepted net.Conn) {
	recentPause := s.pauses.findRecentPause(resumedQueueWindow)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backend.IsDraining() || recentPause >= longPause {
		accepted.Close()
		return
	}
	if len(s.connections) >= s.config.MaxConnections {
		s.refuseConnection(accepted)
		return
	}
	s.lastConnectionID++
	c := newConnection(s, accepted, s.lastConnectionID)
	c.socket.recordPause(recentPause)
	s.connections[c] = struct{}{}
	s.active.Add(1)
	go c.run()
}

func (s *Server) removeConnection(c *connection) {
	defer s.active.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// refuseConnection closes a connection without blocking. It spends no TLS handshake on the explanation.
func (s *Server) refuseConnection(accepted net.Conn) {
	s.metrics.refusedConnections.Inc()
	if s.config.TLS == nil {
		socket.New(accepted, nil).WriteImmediately(resp.AppendError(nil, "ERR max number of clients reached"))
	}
	accepted.Close()
}

// Shutdown stops accepting connections, answers the commands that each connection has received and closes it. When ctx
// ends first, it closes the remaining connections and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	if s.backend.StartDraining() {
		go func() {
			s.active.Wait()
			close(s.drained)
		}()
	}
	for _, listener := range s.listeners {
		listener.Close()
	}
	s.mutex.Unlock()
	s.visitConnections(func(c *connection) { c.socket.limitReadTime(drainReadTimeout) })

	select {
	case <-s.drained:
		return nil
	case <-ctx.Done():
		s.visitConnections(func(c *connection) { c.socket.Close() })
		return fmt.Errorf("drain client connections: %w", ctx.Err())
	}
}

func (s *Server) visitConnections(visit func(*connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		visit(c)
	}
}

// ConnectionCount returns the number of open client connections.
func (s *Server) ConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// IsMemoryScarce reports whether connections with unread replies are paused.
func (s *Server) IsMemoryScarce() bool {
	return s.backend.Memory.IsScarce() || s.pausedConnectionCount.Load() > 0
}

// BufferedBytes returns the bytes that count against Config.MaxBufferBytes.
func (s *Server) BufferedBytes() int64 { return s.backend.Memory.UsedBytes() }
