// Package backupjob runs backups to an object store, and restores from it, as jobs of the cluster. The leader of the cluster
// shard coordinates a job, and gives each partition to a node. That node gives each shard to a node that holds it, or will.
// docs/internals/backup-jobs.md describes the protocol.
package backupjob

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/membership"
	"sunkv/internal/control/operation"
	"sunkv/internal/placement/controller"
	"sunkv/internal/placement/demand"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, 5 * time.Second
	// minAttemptCount keeps one slow attempt from using up the retry timeout.
	minAttemptCount = 3
)

// Config holds a Service's dependencies.
type Config struct {
	Loop            eventloop.Loop
	Network         peer.Network
	Topology        topology.Topology
	Membership      *membership.Service
	Store           *catalog.Store
	Catalog         *catalog.Catalog
	Host            shard.Host
	Lifecycle       *lifecycle.Service
	Demand          *demand.Service
	Placement       *controller.Service
	Versions        *version.Gate
	ReadClusterTime func() time.Time
	// ReadMemoryID is rollback.Detector.MemoryID.
	ReadMemoryID func() uint64
	Logger       *slog.Logger
}

// Service is a node's part in all jobs. Its exported methods block, and must not be called on the event loop.
type Service struct {
	config     Config
	taskMethod *peer.Method
	// tasks belongs to the event loop.
	tasks map[uint64]*runningTask
	// lifetime is the parent of the tasks' contexts, and ends with Run.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// The shard tasks of each kind share one throttle. Jobs that can run together share none: checks is that of a check,
	// retentionChecks and relocations those of a backup's last phase, and verifications that of a restore.
	uploads, checks, retentionChecks, relocations, verifications, loads *throttle
	// recoveries is that of the shards that a recovery loads from a backup.
	recoveries *throttle
	// coordinatedLedger is nil unless this node coordinates.
	coordinatedLedger atomic.Pointer[Ledger]
	// savedReads holds the results of shareRead, by savedReadKey.
	savedReads sync.Map
}

// New must be called before the loop runs.
func New(config Config) *Service {
	s := &Service{
		config: config, tasks: map[uint64]*runningTask{},
		uploads: newThrottle(maxUploadCount), verifications: newThrottle(maxVerificationCount), loads: newThrottle(maxLoadCount),
		checks: newThrottle(maxVerificationCount), retentionChecks: newThrottle(maxVerificationCount), relocations: newThrottle(maxRelocationCount),
		recoveries: newThrottle(maxLoadCount),
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.taskMethod = peer.NewMethod(config.Loop, config.Network, operation.KindBackupTask, s.serveTask)
	return s
}

func (s *Service) newCaller(ctx context.Context) operation.Caller {
	return operation.Caller{Runner: operation.NewContextRunner(ctx, s.config.Loop), Loop: s.config.Loop}
}

func (s *Service) newOperator(ctx context.Context) *lifecycle.Operator {
	return s.config.Lifecycle.NewOperator(s.newCaller(ctx).Runner)
}

func (s *Service) readTimeMs() int64 { return s.config.ReadClusterTime().UnixMilli() }

// permanentError is the error of a task that another attempt would have too.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func isPermanent(err error) bool {
	_, isMarked := errors.AsType[permanentError](err)
	return isMarked || operation.IsPermanent(err) || backuprepository.IsUnrecoverable(err)
}

// backoff spaces the attempts of one step, and ends them.
type backoff struct {
	timeout time.Duration
	// failureCount counts the failures since firstFailureTime.
	failureCount     int
	firstFailureTime time.Time
}

func newBackoff(request *adminapi.BackupRequest) *backoff {
	return &backoff{timeout: time.Duration(request.RetrySeconds * float64(time.Second))}
}

// reset starts the timeout again, after progress.
func (b *backoff) reset() { b.failureCount = 0 }

// waitAfterFailure returns false if there is to be no further attempt.
func (b *backoff) waitAfterFailure(ctx context.Context) bool {
	if b.failureCount++; b.failureCount == 1 {
		b.firstFailureTime = time.Now()
	}
	if b.failureCount >= minAttemptCount && time.Since(b.firstFailureTime) >= b.timeout {
		return false
	}
	select {
	case <-time.After(min(minRetryDelay*time.Duration(b.failureCount), maxRetryDelay)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// retry repeats attempt until it succeeds, fails permanently, or has failed for the timeout.
func (b *backoff) retry(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || isPermanent(err) || !b.waitAfterFailure(ctx) {
			return err
		}
	}
}
