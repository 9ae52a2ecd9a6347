package backupjob

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// A poll is answered at the task's end, or after pollInterval.
	pollInterval     = time.Second
	pollTimeout      = 4 * time.Second
	pollAttemptCount = 4
	// taskTimeout ends a task that is no longer polled.
	taskTimeout  = 20 * time.Second
	maxTaskCount = 1 << 14
	// maxMessageCount limits a list of failures or warnings, and maxMessageRunes each element.
	maxMessageCount, maxMessageRunes = 100, 700
)

// runningTask belongs to the event loop.
type runningTask struct {
	execution *execution
	cancel    context.CancelFunc
	// reply answers the waiting poll, if there is one.
	reply                   func([]byte)
	pollTimer, timeoutTimer eventloop.Timer
	finalResult             *TaskResult
}

// execution is the state of a Task on the node that runs it.
type execution struct {
	*Service
	task    *Task
	request *adminapi.BackupRequest

	mutex  sync.Mutex
	result *TaskResult
}

func (e *execution) updateResult(update func(*TaskResult)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	update(e.result)
}

// appendMessages keeps the list within maxMessageCount.
func appendMessages(list []string, messages ...string) []string {
	for _, message := range messages[:min(len(messages), maxMessageCount-len(list))] {
		list = append(list, formatMessage(message))
	}
	return list
}

// formatMessage returns valid UTF-8 of a bounded length.
func formatMessage(message string) string {
	runes := []rune(message)
	return string(runes[:min(len(runes), maxMessageRunes)])
}

func (s *Service) serveTask(message peer.Message, reply func([]byte)) {
	task := &Task{}
	if task.UnmarshalVT(message.Payload) != nil {
		return
	}
	running := s.tasks[task.Id]
	switch {
	case task.IsCancellation:
		s.deleteTask(task.Id)
		reply(nil)
		return
	case running == nil && len(s.tasks) >= maxTaskCount:
		reply(peer.Marshal(&TaskResult{IsFinal: true, Error: fmt.Sprintf("it runs its limit of %d tasks", maxTaskCount)}))
		return
	case running == nil:
		running = s.startTask(task)
	}
	running.reply = reply
	running.timeoutTimer.Reset(taskTimeout)
	running.pollTimer.Reset(pollInterval)
	if running.finalResult != nil {
		s.answerPoll(running)
	}
}

func (s *Service) startTask(task *Task) *runningTask {
	ctx, cancel := context.WithCancel(s.lifetime)
	e := &execution{Service: s, task: task, result: &TaskResult{Totals: &backuprepository.Totals{}}}
	running := &runningTask{execution: e, cancel: cancel}
	running.pollTimer = s.config.Loop.NewTimer(func() { s.answerPoll(running) })
	running.timeoutTimer = s.config.Loop.NewTimer(func() { s.deleteTask(task.Id) })
	s.tasks[task.Id] = running
	go func() {
		err := e.run(ctx)
		if ctx.Err() != nil {
			return
		}
		s.config.Loop.Post(func() {
			if running.finalResult, e.result.IsFinal = e.result, true; err != nil {
				e.result.Error, e.result.IsPermanent = formatMessage(err.Error()), isPermanent(err)
				e.result.IsDamaged = errors.Is(err, backupfile.ErrDamaged)
				e.result.IsMisconfigured = errors.Is(err, objectstore.ErrConfiguration)
			}
			s.answerPoll(running)
		})
	}()
	return running
}

func (e *execution) run(ctx context.Context) (err error) {
	if e.task.IsKeyQuery {
		return e.answerKeyQuery()
	}
	if e.task.IsMemoryQuery {
		return e.answerMemoryQuery(ctx)
	}
	if e.request, err = decodeRequest(e.task.Request); err != nil {
		return err
	}
	switch isBackup := e.request.Kind == adminapi.BackupJobBackup; {
	case e.task.ClusterDataKey != "":
		return e.runClusterDataTask(ctx)
	case e.task.IsRegionQuery:
		return e.answerRegionQuery(ctx)
	case e.task.IsRelocation && e.task.Shard != nil:
		return e.copyLayers(ctx)
	case e.task.IsRelocation:
		return e.relocatePartition(ctx)
	case e.task.Phase == Job_PHASE_CLEAN:
		return e.cleanPartition(ctx)
	case isBackup && e.task.Shard != nil:
		return e.uploadShard(ctx)
	case isBackup:
		return e.backUpPartition(ctx)
	case e.task.Shard != nil:
		return e.restoreShard(ctx)
	}
	return e.restorePartition(ctx)
}

func (s *Service) answerPoll(running *runningTask) {
	reply := running.reply
	if running.reply = nil; reply == nil {
		return
	}
	if running.finalResult == nil {
		running.execution.updateResult(func(result *TaskResult) {
			reply(peer.Marshal(&TaskResult{Totals: result.Totals, Checkpoint: result.Checkpoint}))
		})
		return
	}
	// If this reply is lost, the next poll starts the task again.
	reply(peer.Marshal(running.finalResult))
	s.deleteTask(running.execution.task.Id)
}

func (s *Service) deleteTask(id uint64) {
	if running := s.tasks[id]; running != nil {
		running.cancel()
		running.pollTimer.Stop()
		running.timeoutTimer.Stop()
		running.reply = nil
		delete(s.tasks, id)
	}
}

// reportedError is the error in the result of a task.
type reportedError struct{ result *TaskResult }

func (e reportedError) Error() string { return e.result.Error }

// runTask runs task on node, and returns its final result. observe, unless it is nil, receives the progress, and may
// update task for a node that starts it again.
func (s *Service) runTask(ctx context.Context, nodeID topology.NodeID, task *Task, observe func(*TaskResult)) (*TaskResult, error) {
	task.Id = rand.Uint64()
	node, _ := s.config.Topology.Node(nodeID)
	for {
		payload := peer.Marshal(task)
		result, err := operation.Await(s.newCaller(ctx), func(done func(*TaskResult, error)) {
			peer.RetryOnTimeout(s.config.Topology, nodeID, pollAttemptCount, func(done func(*TaskResult, error)) {
				if ctx.Err() != nil {
					done(nil, ctx.Err())
					return
				}
				s.taskMethod.Call(nodeID, peer.ClassReplication, payload, pollTimeout, operation.DecodeReply(done))
			}, done)
		})
		switch {
		case err != nil:
			cancellation := peer.Marshal(&Task{Id: task.Id, IsCancellation: true})
			s.config.Loop.Post(func() {
				s.taskMethod.Call(nodeID, peer.ClassReplication, cancellation, pollTimeout, func([]byte, error) {})
			})
		case result.IsPermanent:
			err = permanentError{reportedError{result}}
		case result.Error != "":
			err = reportedError{result}
		case result.IsFinal:
			return result, nil
		case observe != nil:
			observe(result)
		}
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
}
