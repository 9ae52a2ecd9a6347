package router

import (
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/version"
)

// maxInlineDryRunBytes is the total size of the payloads up to which dry runs use the event loop. Without records, their
// time depends only on that size, unless they run programs.
const maxInlineDryRunBytes = 2 << 10

// errShardModified is the panic with which emptyShard ends a call of Apply.
var errShardModified = errors.New("the write modifies the shard")

// emptyShard is the kv.Txn of a shard that does not exist. It cannot read its own writes, so the first one aborts.
type emptyShard struct {
	timestampMs int64
	version     version.Number
}

func (emptyShard) ShardID() uint64                                      { return 0 }
func (emptyShard) Get([]byte) ([]byte, bool)                            { return nil, false }
func (emptyShard) Scan([]byte, []byte, bool, func([]byte, []byte) bool) {}
func (emptyShard) Put(_, _ []byte)                                      { panic(errShardModified) }
func (emptyShard) Insert(_, _ []byte)                                   { panic(errShardModified) }
func (emptyShard) Delete([]byte)                                        {}
func (emptyShard) Index() uint64                                        { return 1 }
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

// runOnEmptyShard sets the dryRun of operations, and then calls done. It omits those that expire first, and the writes after
// one that needs the shard.
func (r *Router) runOnEmptyShard(state *shardState, operations []*operation, done func()) {
	var runs []*dryRun
	byteCount, needsShard, runsProgram := 0, false, false
	machine, monitor := r.config.SelectMachine(state.name), r.config.Liveness
	detector, hasPrograms := machine.(kv.ProgramDetector)
	for _, op := range operations {
		needsShard = needsShard || op.needsShard()
		if op.dryRun == nil && !op.isResolve && !op.isFinished && (!op.isWrite || !needsShard) {
			runs = append(runs, &dryRun{op: op, payload: op.request.Payload, isWrite: op.isWrite, deadline: op.deadline})
			byteCount += len(op.request.Payload)
			runsProgram = runsProgram || hasPrograms && byteCount <= maxInlineDryRunBytes && detector.RunsProgram(op.request.Payload)
		}
	}
	txn, readTimestampMs := emptyShard{monitor.ClusterTimeMs(r.loop.Now()), r.config.Versions.Current()}, monitor.ClusterTime().UnixMilli()
	work := func() error {
		skipsWrites := false
		for _, run := range runs {
			if r.loop.Now() < run.deadline && (!run.isWrite || !skipsWrites) {
				run.execute(machine, txn, readTimestampMs)
				skipsWrites = skipsWrites || run.needsShard
			}
		}
		return nil
	}
	storeResults := func() {
		for _, run := range runs {
			if run.isDone && run.isWrite == run.op.isWrite {
				run.op.dryRun = run
			}
		}
		done()
	}
	if byteCount > maxInlineDryRunBytes || runsProgram {
		r.loop.Submit(eventloop.QueueLongApply, work, storeResults)
		return
	}
	_ = work()
	storeResults()
}
