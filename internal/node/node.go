// Package node runs one real node: it connects package services to a disk, sockets and a clock.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupjob"
	"sunkv/internal/control/membership"
	"sunkv/internal/node/admin"
	"sunkv/internal/node/services"
	"sunkv/internal/node/status"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/certs"
	"sunkv/internal/platform/eventloop/systemloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/sharedmemory"
	"sunkv/internal/platform/transport"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/server"
	"sunkv/internal/router"
	"sunkv/internal/storage"
	"sunkv/internal/storage/pebblestore"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// workerStopTimeout bounds the wait for disk operations in progress, which a stalled disk never finishes.
	workerStopTimeout    = 4 * time.Second
	readinessLogInterval = time.Second
)

// errDiskStalled means that a worker still uses the store, which must therefore stay open.
var errDiskStalled = errors.New("a disk operation has not finished in time for the exit; check the disk")

// Run serves until ctx ends, then drains the node. It also returns nil when the node was removed from its cluster.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	var credentials *certs.Reloader
	if config.CertsDirectory != "" {
		if credentials, err = certs.NewReloader(config.CertsDirectory); err != nil {
			return fmt.Errorf("--certs-dir: %w", err)
		}
	}
	engine, err := openStore(&config, credentials)
	if err != nil {
		return err
	}
	for {
		err = (&boot{config: &config, credentials: credentials, engine: engine}).run(ctx)
		if errors.Is(err, errDiskStalled) || errors.Is(err, errLoopBlocked) {
			return err
		}
		if errors.Is(err, membership.ErrRemoved) {
			// The node has deleted all its replicas and copies, and learns of no later drop or restriction.
			if purgeErr := pebblestore.PurgeAllShards(ctx, engine); purgeErr != nil {
				return errors.Join(fmt.Errorf("the node was removed, but its files may still have data: delete %s: %w", config.DataDirectory, purgeErr), engine.Close())
			}
		}
		if !errors.Is(err, services.ErrRestart) {
			return errors.Join(explainExit(&config, err), engine.Close())
		}
		config.Logger.Warn("restarting under a new node id", "cause", err)
	}
}

func openStore(config *Config, credentials *certs.Reloader) (storage.Engine, error) {
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	engine, err := config.openStore(func(store storage.Reader) error { return checkOlderNodes(store, config.buildDialConfig(credentials)) })
	if _, isPathError := errors.AsType[*fs.PathError](err); errors.Is(err, syscall.EAGAIN) && !isPathError {
		return nil, fmt.Errorf("--data-dir %s is in use by another process", config.DataDirectory)
	}
	return engine, explainExit(config, err)
}

func explainExit(config *Config, err error) error {
	if errors.Is(err, storage.ErrCorruptStore) {
		return fmt.Errorf("%w; %s", err, storage.RebuildAdvice)
	}
	if _, isStorageError := errors.AsType[*systemloop.StorageError](err); isStorageError || errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w; check that %s is writable and has free space, or %s", err, config.DataDirectory, storage.RebuildAdvice)
	}
	if errors.Is(err, membership.ErrRemoved) {
		config.Logger.Info("node was removed from the cluster, and its data directory can be deleted", "data_directory", config.DataDirectory)
		return nil
	}
	return err
}

// boot is one run of a node's services, under one node id and boot id.
type boot struct {
	config      *Config
	credentials *certs.Reloader // nil without TLS
	engine      storage.Engine

	self        topology.Node
	bootID      topology.BootID
	loop        *systemloop.Loop
	transport   *transport.Transport
	services    *services.Services
	backupJobs  *backupjob.Service
	status      *status.Service
	redisServer *server.Server
	registry    *prometheus.Registry
	limits      connectionLimits
	// sequenceRecord is nil if shared memory is unavailable.
	sequenceRecord *sharedmemory.Record
	// rejoinTime is when peers can hand shards to this node again after a restart. It is 0 on a first boot.
	rejoinTime mono.Time
	isDraining atomic.Bool
	// drainStart is when the node received its signal, if isDraining is set.
	drainStart time.Time
}

// run returns nil after ctx ended, and otherwise the failure of the loop.
func (b *boot) run(ctx context.Context) (err error) {
	opened, self, err := b.config.openListeners()
	defer opened.close()
	if err != nil {
		return err
	}
	b.self, b.loop = self, systemloop.New(b.config.Clock)
	defer func() {
		if !errors.Is(err, errLoopBlocked) {
			err = errors.Join(err, b.stopServices())
		}
	}()
	if err := b.createServices(); err != nil {
		return err
	}

	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	var servers sync.WaitGroup
	b.transport.Listen(opened.peer)
	servers.Go(func() {
		b.newAdminServer().Serve(lifetime, netutil.LimitListener(opened.admin, b.limits.admin), b.credentials, b.config.AdminAddress, self.AdminAddress)
	})
	servers.Go(func() {
		if err := b.redisServer.Serve(opened.client); err != nil {
			b.loop.Fail(err)
		}
	})
	servers.Go(func() { b.drainOnSignal(ctx, lifetime) })
	b.config.Logger.Info("node started", "region", b.self.Region, "id", b.self.ID, "version", Version(), "tls", b.credentials != nil,
		"client_address", b.self.ClientAddress, "admin_address", b.self.AdminAddress, "peer_address", b.self.PeerAddress)
	servers.Go(func() { b.logReadiness(lifetime) })
	servers.Go(func() { b.backupJobs.Run(lifetime) })
	servers.Go(func() { b.maintainClientAccess(lifetime) })

	err = runWithWatchdog(lifetime, b.loop, router.ClientSet{Set: b.services.Router}.RefuseExpiredRequests)
	endLifetime()
	// lifetime has ended, so this closes the remaining connections at once. A process cannot exit while a thread waits for the disk.
	_ = b.redisServer.Shutdown(lifetime)
	if errors.Is(err, errLoopBlocked) {
		return err // Stopping another server or a service can wait for the loop.
	}
	servers.Wait()
	return err
}

func (b *boot) createServices() (err error) {
	config := b.config
	b.bootID = topology.BootID(max(1, b.loop.Rand().Uint64()))
	if b.self.ID, err = services.StartBoot(b.engine, b.bootID, b.loop.Rand()); err != nil {
		return &systemloop.StorageError{Err: err}
	}
	if b.limits, err = config.computeConnectionLimits(); err != nil {
		return err
	}
	b.registry = prometheus.NewRegistry()
	versions := version.NewGate(version.Supported)
	transportConfig := config.buildDialConfig(b.credentials)
	transportConfig.Versions, transportConfig.Loop, transportConfig.Self, transportConfig.BootID = versions, b.loop, b.self, b.bootID
	transportConfig.MaxInboundCount = b.limits.peer
	serverConfig := server.Config{
		Clock: config.Clock, Deadline: config.CommandDeadline, MaxConnections: b.limits.client,
		Version: Version(), Versions: versions, Logger: config.Logger, Registerer: b.registry,
		HasSummingClient: config.hasSummingClient(), StoreSummingClient: config.storeSummingClient,
	}
	if config.MachineGuard != nil {
		transportConfig.BeforeSend = config.MachineGuard.ExitIfDisrupted
	}
	if b.credentials != nil {
		transportConfig.ServerTLS = b.credentials.PeerServer
		serverConfig.TLS, serverConfig.CheckPassword = b.credentials.Server, b.credentials.AcceptsClientPassword
	}
	b.transport = transport.New(transportConfig)
	partitions, hasOneRouter := b.createPartitions()
	b.services, err = services.New(services.Config{
		Partitions: partitions, HasOneRouter: hasOneRouter,
		Loop: b.loop, Network: b.transport, Engine: b.engine, BootID: b.bootID, Self: b.self, Volatile: b.openVolatileStore(),
		Versions: versions, JoinAddresses: config.JoinAddresses, DisablePacing: config.DisablePacing, MeasureDisk: b.measureDisk, Logger: config.Logger,
		TimeSource: config.TimeSource,
	})
	if err != nil {
		return err
	}
	if b.sequenceRecord != nil {
		b.services.Liveness.UseTimeStore(b.sequenceRecord)
	}
	if b.services.Membership.ClusterID() != 0 {
		b.rejoinTime = b.loop.Now().Add(controller.RejoinDelay)
	}
	b.backupJobs = b.services.NewBackupJobs()
	b.status = status.New(status.Config{
		Loop: b.loop, Network: b.transport, Topology: b.services.Topology, ClusterTime: b.services.Liveness.ClusterTime, BuildReport: b.buildReport,
		BuildActivity: b.buildActivity, Host: b.services.Host, ReadRequestTotals: b.services.Demand.RequestTotals,
		FindCutRegions: b.services.Membership.FindCutRegions,
	})
	serverConfig.Executor, serverConfig.Topology, serverConfig.PubSub = router.ClientSet{Set: b.services.Router}, b.services.Topology, b.services.PubSub
	serverConfig.HasNoResponsivePeer = b.services.Membership.HasNoResponsivePeer
	serverConfig.IsReady = func() bool { return b.findUnreadyCause() == "" }
	loopServer := admin.NewServer(b.loop, config.Logger)
	serverConfig.Users = userStore{b.services.Membership, loopServer}
	serverConfig.IsIsolated = func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		cause, _ := admin.Call(ctx, loopServer, b.services.DescribeIsolation) // A blocked loop shows no isolation.
		return cause != ""
	}
	b.redisServer = server.NewServer(serverConfig)
	clientServer.Store(b.redisServer)
	return nil
}

func (b *boot) stopServices() error {
	if b.transport != nil {
		b.transport.Close()
	}
	if b.sequenceRecord != nil {
		_ = b.sequenceRecord.Close() // The value is already in shared memory.
	}
	stopped, timeout := make(chan struct{}), workerStopTimeout
	if b.isDraining.Load() {
		timeout = computeWorkerStopTimeout(time.Since(b.drainStart))
	}
	go func() {
		b.loop.Close()
		close(stopped)
	}()
	select {
	case <-stopped:
		if b.services != nil {
			b.services.Snapshots.CloseSnapshots()
			b.services.Host.CloseSnapshots()
		}
		return nil
	case <-time.After(timeout):
		return errDiskStalled
	}
}

// drainOnSignal waits for signal to end. It then hands off the leases while it still serves, answers the commands
// that it has received, and stops the loop.
func (b *boot) drainOnSignal(signal, lifetime context.Context) {
	select {
	case <-signal.Done():
	case <-lifetime.Done():
		return
	}
	defer b.loop.Fail(nil)
	defer b.closeContacts(lifetime)
	b.drainStart = time.Now()
	b.isDraining.Store(true)
	if b.services.IsReady() {
		b.config.Logger.Info("handing off leases")
		// The timeout matters only if the loop is blocked.
		handoffs, finishHandoffs := context.WithTimeout(lifetime, maxHandoffTime)
		defer finishHandoffs()
		b.loop.Post(func() {
			b.services.Drain(func() {
				b.config.Logger.Info("handoffs ended", "remaining_leader_count", b.services.Stats(false).LeaderCount)
				finishHandoffs()
			})
		})
		<-handoffs.Done()
		defer b.stopRelaying(lifetime)
	}
	b.config.Logger.Info("closing client connections", "connection_count", b.redisServer.ConnectionCount())
	ctx, cancel := context.WithTimeout(lifetime, computeConnectionDrainTimeout(time.Since(b.drainStart)))
	defer cancel()
	if err := b.redisServer.Shutdown(ctx); err != nil {
		b.config.Logger.Warn("some clients were disconnected before their replies", "error", err)
	}
}

// stopRelaying returns once other nodes no longer send published messages through this one, and have acknowledged those that it holds.
func (b *boot) stopRelaying(lifetime context.Context) {
	timeout := computeMessageDrainTimeout(time.Since(b.drainStart))
	ctx, finish := context.WithTimeout(lifetime, timeout)
	defer finish()
	b.services.PubSub.AnnounceStop(finish)
	handoffTimer := time.AfterFunc(timeout-pubsub.HandoffTime, b.services.PubSub.HandOffMessages)
	defer handoffTimer.Stop()
	<-ctx.Done()
}

// logReadiness logs what the node waits for, at each change, until it serves clients.
func (b *boot) logReadiness(ctx context.Context) {
	for loggedCause := ""; ; {
		select {
		case <-time.After(readinessLogInterval):
		case <-ctx.Done():
			return
		}
		cause := b.findUnreadyCause()
		if cause == "" {
			b.config.Logger.Info("node is ready")
			return
		}
		if cause != loggedCause {
			b.config.Logger.Info("node is not ready", "cause", cause)
		}
		loggedCause = cause
	}
}

// findUnreadyCause returns "" while clients should use this node. It is safe for concurrent use.
func (b *boot) findUnreadyCause() string {
	if b.isDraining.Load() {
		return "the node is shutting down"
	}
	cause := b.services.UnreadyCause()
	if cause == "" && b.loop.Now() < b.rejoinTime { // A rolling restart must not stop the next node yet.
		return "the node has just restarted, and cannot take over leases yet"
	}
	return cause
}

// findServingBlocker returns "" while a load balancer should use this node. It must be called on the event loop.
func (b *boot) findServingBlocker() string {
	return cmp.Or(b.findUnreadyCause(), b.services.DescribeIsolation())
}

// findRestartBlocker returns "" once this node serves, and another one may stop. It is safe for concurrent use.
func (b *boot) findRestartBlocker(ctx context.Context) string {
	if cause := b.findUnreadyCause(); cause != "" {
		return cause
	}
	if cause := b.services.RestartGate.WaitForCause(ctx); cause != "" {
		return "the node serves clients, but stopping another one is not safe yet: " + cause
	}
	return ""
}

func (b *boot) buildReport() adminapi.NodeReport {
	report := b.services.BuildReport()
	report.Version, report.NotReadyReason, report.Stats = Version(), b.findUnreadyCause(), b.addProcessResources(report.Stats)
	report.VMClockError = b.config.VMClockError
	return report
}

func (b *boot) buildActivity() adminapi.Activity {
	activity := b.services.BuildActivity()
	activity.Rankings = b.redisServer.RankShards()
	return activity
}
