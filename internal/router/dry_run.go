package router

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/version"
)

// maxInlineDryRunBytes is the total size of the payloads up to which dry runs use the event loop. Without records, their
// time depends only on that size, unless they run programs.
const maxInlineDryRunBytes = 2 << 10

const (
	// A job starts no further dry run after dryRunJobTime, or from dryRunJobResultBytes of results.
	dryRunJobTime, dryRunJobResultBytes = 5 * time.Millisecond, 1 << 20
	// After a job of costlyDryRunTime, the shard's next one uses eventloop.QueueCostlyDryRun.
	costlyDryRunTime = 100 * time.Millisecond
	// maxRetainedResultBytes is how much longer than its payload a result can be while it waits for the catalog. No budget counts it.
	maxRetainedResultBytes = 512
)

// errShardModified is the panic with which emptyShard ends a call of Apply.
var errShardModified = errors.New("the write modifies the shard")

// emptyShard is the kv.Txn of a shard that does not exist. It cannot read its own writes, so the first one aborts.
type emptyShard struct {
	timestampMs int64
	version     version.Number
}

func (emptyShard) ShardID() uint64                                      { return 0 }
func (emptyShard) TermEpoch() uint32                                    { return 0 }
func (emptyShard) Get([]byte) ([]byte, bool)                            { return nil, false }
func (emptyShard) Scan([]byte, []byte, bool, func([]byte, []byte) bool) {}
func (emptyShard) Put(_, _ []byte)                                      { panic(errShardModified) }
func (emptyShard) Insert(_, _ []byte)                                   { panic(errShardModified) }
func (emptyShard) Delete([]byte)                                        {}
func (emptyShard) Index() uint64                                        { return 1 }
func (emptyShard) MarkUnlogged()                                        {}
func (s emptyShard) TimestampMs() int64                                 { return s.timestampMs }
func (s emptyShard) Version() version.Number                            { return s.version }
func (emptyShard) ElapsedMs() int64                                     { return 0 }
func (s emptyShard) HasClusterTime() bool                               { return s.timestampMs != 0 }
func (emptyShard) MaintenanceDue() int64                                { return 0 }
func (emptyShard) SetMaintenanceDue(int64)                              {}

// dryRun is the execution of an operation on an empty shard. A worker uses all fields but op.
type dryRun struct {
	op       *operation
	payload  []byte
	isWrite  bool
	deadline mono.Time

	isDone bool
	result []byte
	status kv.ReadStatus
	// needsShard reports that a write would store a record.
	needsShard bool
	// isResultDropped reports that the operation must run again to be answered.
	isResultDropped bool
}

func (d *dryRun) execute(machine kv.StateMachine, txn emptyShard, readTimestampMs int64) {
	defer func() {
		cause := recover()
		if d.needsShard = cause != nil; d.needsShard && cause != any(errShardModified) {
			panic(cause)
		}
	}()
	if d.isDone = true; d.isWrite {
		d.result = machine.Apply(txn, d.payload)
	} else {
		d.result, d.status = machine.Read(emptyShard{}, readTimestampMs, d.payload, nil)
	}
}

func (op *operation) needsShard() bool { return op.dryRun != nil && op.dryRun.needsShard }

func (op *operation) hasDryRunResult() bool { return op.dryRun != nil && !op.dryRun.isResultDropped }

// planDryRuns omits the writes after one that needs the shard. It repeats those up to lastSequence whose results were dropped.
func (r *Router) planDryRuns(operations []*operation, lastSequence uint64) (runs []*dryRun) {
	needsShard := false
	for _, op := range operations {
		needsShard = needsShard || op.needsShard()
		needsRun := op.dryRun == nil || op.dryRun.isResultDropped && op.sequence <= lastSequence
		if needsRun && !op.isResolve && !op.isFinished && (!op.isWrite || !needsShard) {
			runs = append(runs, &dryRun{op: op, payload: op.request.Payload, isWrite: op.isWrite, deadline: op.deadline})
		}
	}
	return runs
}

// canRunInline reports whether runs are short enough for the event loop.
func canRunInline(machine kv.StateMachine, runs []*dryRun) bool {
	detector, hasPrograms := machine.(kv.ProgramDetector)
	byteCount := 0
	return !slices.ContainsFunc(runs, func(run *dryRun) bool {
		byteCount += len(run.payload)
		return byteCount > maxInlineDryRunBytes || hasPrograms && detector.RunsProgram(run.payload)
	})
}

// runOnEmptyShard executes a prefix of runs in one job, sets the dryRun of their operations, and calls done with the rest. It
// omits those that expire first, and the writes after one that needs the shard. Large results last only until done returns.
func (r *Router) runOnEmptyShard(state *shardState, runs []*dryRun, done func(remaining []*dryRun)) {
	machine, monitor := r.config.SelectMachine(state.name), r.config.Liveness
	txn := emptyShard{timestampMs: monitor.ClusterTimeMs(r.loop.Now()), version: r.config.Versions.Current()}
	readTimestampMs, isInline := monitor.ClusterTime().UnixMilli(), canRunInline(machine, runs)
	visitedCount, skipsWrites, elapsed := 0, false, time.Duration(0)
	work := func() error {
		startTime, resultBytes := r.loop.Now(), 0
		for ; visitedCount < len(runs) && (isInline || elapsed < dryRunJobTime && resultBytes < dryRunJobResultBytes); visitedCount++ {
			if run := runs[visitedCount]; startTime.Add(elapsed) < run.deadline && (!run.isWrite || !skipsWrites) {
				run.execute(machine, txn, readTimestampMs)
				skipsWrites, resultBytes, elapsed = skipsWrites || run.needsShard, resultBytes+len(run.result), r.loop.Now().Sub(startTime)
			}
		}
		return nil
	}
	storeResults := func() {
		if slices.ContainsFunc(runs[:visitedCount], func(run *dryRun) bool { return run.isDone }) {
			state.search.isDryRunCostly = elapsed >= costlyDryRunTime
		}
		for _, run := range runs[:visitedCount] {
			if run.isDone && run.isWrite == run.op.isWrite {
				run.op.dryRun = run
			}
		}
		done(slices.DeleteFunc(runs[visitedCount:], func(run *dryRun) bool { return run.op.isFinished || run.isWrite && skipsWrites }))
		for _, run := range runs[:visitedCount] {
			if len(run.result) > len(run.payload)+maxRetainedResultBytes {
				run.result, run.isResultDropped = nil, true
			}
		}
	}
	switch {
	case isInline:
		_ = work()
		storeResults()
	case state.search.isDryRunCostly:
		r.loop.Submit(eventloop.QueueCostlyDryRun, work, storeResults)
	default:
		r.loop.Submit(eventloop.QueueDryRun, work, storeResults)
	}
}
