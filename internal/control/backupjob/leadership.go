package backupjob

import (
	"context"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// ledgerInterval is how often a node checks whether it coordinates, and how often a coordinator stores its progress.
const ledgerInterval = time.Second

// leadership is the state of Run.
type leadership struct {
	*Service
	// appliedIndex is that of the cluster shard before the last read of the ledger.
	appliedIndex uint64
	// shardID and term are those of the cluster shard at the last update of the ledger.
	shardID shard.ID
	term    uint64
	// coordinations holds the context of each job that this node coordinates, by id.
	coordinations map[string]coordinationContext
}

type coordinationContext struct {
	context.Context
	cancel context.CancelFunc
}

// Run coordinates the jobs and the schedule whenever this node leads the cluster shard, until ctx ends. It then
// waits for no task or coordinator, which a directory that does not respond can block.
func (s *Service) Run(ctx context.Context) {
	defer s.endLifetime()
	defer repeatMemoryUpdate(ctx, s.updateScheduleMemories)()
	state := &leadership{Service: s, coordinations: map[string]coordinationContext{}}
	for ticks := time.Tick(ledgerInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if err := state.refreshLedger(ctx); err == nil {
				state.updateCoordinations(ctx)
			}
		}
	}
}

// readClusterShardStatus returns the zero Status if this node has no replica of the cluster shard.
func (s *Service) readClusterShardStatus(ctx context.Context) (shard.Status, error) {
	return operation.Await(s.newCaller(ctx), func(done func(shard.Status, error)) {
		id, _ := s.config.Host.FindShard(topology.ClusterShardName)
		status, _ := s.config.Host.Status(id)
		done(status, nil)
	})
}

// refreshLedger sets coordinatedLedger, and starts a scheduled backup. It sends no request while the cluster shard is idle.
func (l *leadership) refreshLedger(ctx context.Context) error {
	status, err := l.readClusterShardStatus(ctx)
	if err != nil || !status.IsLeader {
		l.coordinatedLedger.Store(nil)
		return err
	}
	ledger := l.coordinatedLedger.Load()
	if ledger == nil || status.Config.ShardID() != l.shardID || status.Term != l.term || ledger.isBackupDue(l.readTimeMs()) {
		if err := l.updateLedger(ctx, func(ledger *Ledger) error {
			if job := ledger.startScheduledBackup(l.readTimeMs()); job != nil && l.config.Versions.IsActive(7) {
				job.Summary.IsUnconfirmed = ledger.ScheduleWarning != ""
			}
			return nil
		}); err != nil {
			return err
		}
		l.shardID, l.term = status.Config.ShardID(), status.Term
	} else if status.AppliedIndex == l.appliedIndex {
		return nil
	}
	if ledger, _, err = l.readLedger(ctx); err == nil {
		l.appliedIndex = status.AppliedIndex
		l.coordinatedLedger.Store(ledger)
	}
	return err
}

func (l *leadership) updateCoordinations(ctx context.Context) {
	ledger := l.coordinatedLedger.Load()
	isRunning := map[string]bool{}
	for _, job := range ledger.GetJobs() {
		isRunning[job.Id] = job.isRunning()
	}
	for id, coordination := range l.coordinations {
		if !isRunning[id] || coordination.Err() != nil {
			coordination.cancel()
			delete(l.coordinations, id)
		}
	}
	for id := range isRunning {
		if _, exists := l.coordinations[id]; isRunning[id] && !exists {
			jobCtx, cancel := context.WithCancel(ctx)
			l.coordinations[id] = coordinationContext{Context: jobCtx, cancel: cancel}
			go func() {
				defer cancel()
				l.coordinate(jobCtx, id)
			}()
		}
	}
}
