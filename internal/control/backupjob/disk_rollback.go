package backupjob

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/topology"
)

// A rollback of all disks can bring back a job that has been finished or canceled, and looks like a reboot of all machines.
// It can also bring back an earlier schedule. A job therefore changes shards or deletes backups only while a voter of the
// cluster shard has had no cold boot. A clone of all disks looks the same, so the backups after such a boot are unconfirmed.

const (
	memoryQueryTimeout = 2 * time.Second
	// memoryUpdateInterval is below the time in which a rolling reboot passes all voters.
	memoryUpdateInterval = time.Second

	possibleRollbackCause = "all voters of the catalog have rebooted, and their disks may have been rolled back to before a later command"
)

var errPossibleRollback = errors.New("a reboot of all voters of the catalog has ended it, " +
	"because their disks may have been rolled back to before its end or its cancellation: run it again if you still need it")

var errNoVoterResponds = errors.New("no voter of the catalog responds")

// needsMemories reports whether the job of request has Job.Memories.
func (s *Service) needsMemories(request *adminapi.BackupRequest) bool {
	if request.Kind == adminapi.BackupJobBackup {
		return request.KeepCount > 0 || s.config.Versions.IsActive(7)
	}
	return request.Kind != adminapi.BackupJobCheck
}

func (e *execution) answerMemoryQuery(ctx context.Context) error {
	memoryID, err := operation.Await(e.newCaller(ctx), func(done func(uint64, error)) { done(e.config.ReadMemoryID(), nil) })
	e.updateResult(func(result *TaskResult) { result.MemoryId = memoryID })
	return err
}

// queryMemories returns the answers of those of nodeIDs that respond.
func (s *Service) queryMemories(ctx context.Context, nodeIDs []topology.NodeID) []*NodeMemory {
	ctx, cancel := context.WithTimeout(ctx, memoryQueryTimeout)
	defer cancel()
	memories := make([]*NodeMemory, len(nodeIDs))
	var group sync.WaitGroup
	for index, nodeID := range nodeIDs {
		if s.config.Topology.Health(nodeID).IsSilent() {
			continue
		}
		group.Go(func() {
			if result, err := s.runTask(ctx, nodeID, &Task{IsMemoryQuery: true}, nil); err == nil {
				memories[index] = &NodeMemory{NodeId: uint64(nodeID), MemoryId: result.MemoryId}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(memories, func(memory *NodeMemory) bool { return memory == nil })
}

// queryVoterMemories fails unless a voter of the cluster shard responds.
func (s *Service) queryVoterMemories(ctx context.Context) ([]*NodeMemory, error) {
	leader, err := s.newOperator(ctx).RunBarrier(topology.ClusterShardName)
	if err != nil {
		return nil, err
	}
	if memories := s.queryMemories(ctx, listSourceNodes(leader)); len(memories) > 0 {
		return memories, nil
	}
	return nil, errNoVoterResponds
}

// checkContinuity fails unless stored is empty, or one of its nodes answers with the same id. The error is permanent if all answer.
func (s *Service) checkContinuity(ctx context.Context, stored []*NodeMemory) error {
	var nodeIDs []topology.NodeID
	for _, memory := range stored {
		nodeIDs = append(nodeIDs, topology.NodeID(memory.NodeId))
	}
	memories := s.queryMemories(ctx, nodeIDs)
	switch {
	case len(stored) == 0 || hasCommonMemory(stored, memories):
		return nil
	case len(memories) == len(stored):
		return permanentError{errPossibleRollback}
	}
	return errPossibleRollback
}

func (m *NodeMemory) isEqual(other *NodeMemory) bool {
	return m.NodeId == other.NodeId && m.MemoryId == other.MemoryId
}

func hasCommonMemory(first, second []*NodeMemory) bool {
	return slices.ContainsFunc(first, func(memory *NodeMemory) bool { return slices.ContainsFunc(second, memory.isEqual) })
}

// requireContinuousMemory repeats checkContinuity for the job's Memories until the retry timeout.
func (c *coordinator) requireContinuousMemory(ctx context.Context) error {
	if !c.needsMemories(c.request) {
		return nil
	}
	return newBackoff(c.request).retry(ctx, func() error { return c.checkContinuity(ctx, c.readMemories()) })
}

// markIfUnconfirmed sets Summary.IsUnconfirmed unless a voter has had no cold boot since the operator's command. A clone can
// resume a backup, and can start one before its schedule has a warning.
func (c *coordinator) markIfUnconfirmed(ctx context.Context) {
	if c.config.Versions.IsActive(7) && (&backoff{}).retry(ctx, func() error { return c.checkContinuity(ctx, c.readMemories()) }) != nil {
		c.job.Summary.IsUnconfirmed = true
	}
}

func (c *coordinator) readMemories() []*NodeMemory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.job.Memories
}

// advanceMemories returns the present ids of the voters, unless checkContinuity fails for stored. It reads the voters from
// this node's replica, so the cluster shard stays idle.
func (s *Service) advanceMemories(ctx context.Context, stored []*NodeMemory) ([]*NodeMemory, error) {
	status, err := s.readClusterShardStatus(ctx)
	if err != nil || !status.IsLeader {
		return nil, cmp.Or(err, errors.New("the node does not lead the cluster shard"))
	}
	var nodeIDs []topology.NodeID
	for _, member := range status.Config.Members {
		if member.IsVoter() {
			nodeIDs = append(nodeIDs, member.Node())
		}
	}
	memories := s.queryMemories(ctx, nodeIDs)
	if len(memories) == 0 {
		return nil, errNoVoterResponds
	}
	if !hasCommonMemory(stored, memories) {
		err = s.checkContinuity(ctx, stored)
	}
	return memories, err
}

// repeatMemoryUpdate calls update at once, and then every memoryUpdateInterval until stop is called.
func repeatMemoryUpdate(ctx context.Context, update func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(memoryUpdateInterval); ctx.Err() == nil; {
			update(ctx)
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	})
	return func() { cancel(); group.Wait() }
}

// updateJobMemories keeps the job's Memories current, so that it survives the reboot of one voter after another.
func (c *coordinator) updateJobMemories(ctx context.Context) {
	if !c.needsMemories(c.request) {
		return
	}
	if memories, err := c.advanceMemories(ctx, c.readMemories()); err == nil && ctx.Err() == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.job.Memories = memories
	}
}

// updateScheduleMemories is updateJobMemories for the schedule, which it gives a warning and no retention once all its nodes have rebooted.
func (s *Service) updateScheduleMemories(ctx context.Context) {
	schedule := s.coordinatedLedger.Load().GetSchedule()
	if schedule == nil {
		return
	}
	var memories []*NodeMemory
	var err error
	if s.needsMemories(schedule.decodeRequest()) {
		memories, err = s.advanceMemories(ctx, schedule.Memories)
	}
	isDiscontinuous := errors.Is(err, errPossibleRollback) && isPermanent(err)
	if !isDiscontinuous && (err != nil || slices.EqualFunc(memories, schedule.Memories, (*NodeMemory).isEqual)) {
		return
	}
	// The next call repeats a failed update.
	_ = s.updateLedger(ctx, func(ledger *Ledger) error {
		switch stored := ledger.Schedule; {
		case stored.GetToken() != schedule.Token || !slices.EqualFunc(stored.Memories, schedule.Memories, (*NodeMemory).isEqual):
		case isDiscontinuous:
			ledger.ScheduleWarning, stored.Memories = cmp.Or(ledger.ScheduleWarning, "the schedule is unconfirmed, because "+possibleRollbackCause), nil
			ledger.suspendRetention(possibleRollbackCause)
		default:
			stored.Memories = memories
		}
		return nil
	})
}
