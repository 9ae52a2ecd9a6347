package backupjob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// A rollback of all disks can bring back a job that has been finished or canceled, and looks like a reboot of all machines.
// A job that changes shards therefore continues only while a voter of the cluster shard has had no cold boot.

const (
	memoryQueryTimeout = 2 * time.Second
	// memoryUpdateInterval is below the time in which a rolling reboot passes all voters.
	memoryUpdateInterval = time.Second
)

var errPossibleRollback = errors.New("a reboot of all voters of the catalog has ended it, " +
	"because their disks may have been rolled back to before its end or its cancellation: run it again if you still need it")

// needsMemories reports whether the job of request has Job.Memories.
func (s *Service) needsMemories(request *adminapi.BackupRequest) bool {
	return (request.Kind == adminapi.BackupJobRestore || request.Kind == adminapi.BackupJobCancelRestore) && s.config.Versions.IsActive(version.Initial+1)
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
	return nil, errors.New("no voter of the catalog responds")
}

// requireContinuousMemory fails unless a node of the job's Memories answers with the same id within the retry timeout.
func (c *coordinator) requireContinuousMemory(ctx context.Context) error {
	if len(c.job.Memories) == 0 {
		return nil
	}
	var nodeIDs []topology.NodeID
	for _, memory := range c.job.Memories {
		nodeIDs = append(nodeIDs, topology.NodeID(memory.NodeId))
	}
	return newBackoff(c.request).retry(ctx, func() error {
		memories := c.queryMemories(ctx, nodeIDs)
		for _, memory := range memories {
			if slices.ContainsFunc(c.job.Memories, func(stored *NodeMemory) bool { return stored.MemoryId == memory.MemoryId }) {
				return nil
			}
		}
		if len(memories) == len(nodeIDs) {
			return permanentError{errPossibleRollback}
		}
		return errPossibleRollback
	})
}

// startMemoryUpdates keeps the job's Memories current, so that it survives the reboot of one voter after another.
func (c *coordinator) startMemoryUpdates(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if c.needsMemories(c.request) {
		group.Go(func() {
			for ticks := time.Tick(memoryUpdateInterval); ctx.Err() == nil; {
				if memories, err := c.queryVoterMemories(ctx); err == nil && ctx.Err() == nil {
					c.mutex.Lock()
					c.job.Memories = memories
					c.mutex.Unlock()
				}
				select {
				case <-ctx.Done():
				case <-ticks:
				}
			}
		})
	}
	return func() { cancel(); group.Wait() }
}
