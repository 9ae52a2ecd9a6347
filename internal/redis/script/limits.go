package script

import (
	"slices"
	"time"

	lua "github.com/yuin/gopher-lua"

	"sunkv/internal/redis/spec"
)

// Results depend on the limits and charges of this package, and on the instructions that the engine compiles. All are
// therefore part of the stored format. A step is one instruction, or about as much processor time in a library function.
const (
	// MaxStepCount limits the steps of one run.
	MaxStepCount = 10_000_000
	// MaxMemoryBytes limits the sum of a run's allocations. Garbage counts, because its collection is not deterministic.
	MaxMemoryBytes = 64 << 20
	// stepsPerSecond converts steps to the result of os.clock.
	stepsPerSecond = 50_000_000
	// ProgressStepCount is the number of steps between calls of Host.CheckProgress.
	ProgressStepCount = 50_000

	// maxCallDepth and maxStackSlotCount limit the stack of one thread.
	maxCallDepth, maxStackSlotCount = 1000, 1 << 16
	// maxThreadCount limits the protected calls and coroutines that are in progress.
	maxThreadCount = 64
	// maxResultCount limits the results of a library function.
	maxResultCount = 8000
	// maxNestingDepth limits the nesting of syntax, of JSON and MessagePack, and of replies.
	maxNestingDepth = 1000

	// copiedBytesPerStep is for copying or hashing, and scannedBytesPerStep for a loop over single bytes.
	copiedBytesPerStep, scannedBytesPerStep = 64, 8
	libraryCallSteps, commandSteps          = 2, 50
	threadSteps, errorSteps                 = 30, 4000
	// upvaluesPerStep open upvalues add a step to each instruction, because the engine visits all of them at each return.
	upvaluesPerStep = 32
	// numberTextSteps is for converting a number to or from text, and longNumberSteps for one that needs long arithmetic.
	numberTextSteps, longNumberSteps = 8, 2500

	valueBytes, tableBytes, hashEntryBytes, functionBytes, upvalueBytes = 32, 176, 256, 80, 64
)

var (
	errTooManySteps  = spec.Errorf("ERR script exceeds the limit of %d steps, and changed nothing", MaxStepCount)
	errTooMuchMemory = spec.Errorf("ERR script allocates more than the limit of %d bytes, and changed nothing", MaxMemoryBytes)
	errReplyTooLarge = spec.Errorf("ERR script's reply exceeds the limit of %d bytes or %d levels, and it changed nothing", spec.MaxReplyBytes, maxNestingDepth)
)

const errEngineFailed = spec.Error("ERR script caused an internal error of the Lua engine, and changed nothing")

// abort is the panic that ends a run. A script cannot catch it.
type abort struct{ err error }

func abortOnError(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func (r *run) chargeSteps(stepCount int) {
	if r.stepCount += stepCount; r.stepCount > r.stepThreshold {
		r.passStepThreshold()
	}
}

func (r *run) passStepThreshold() {
	if r.stepCount > MaxStepCount {
		panic(abort{errTooManySteps})
	}
	r.dropClosedUpvalues()
	r.stepThreshold = min(r.stepCount+ProgressStepCount, MaxStepCount)
	abortOnError(r.Host.CheckProgress(r.stepCount))
	r.ensurePermit()
}

// chargeMemory must precede any allocation whose size the script controls.
func (r *run) chargeMemory(byteCount int) {
	if r.memoryBytes += byteCount; r.memoryBytes > MaxMemoryBytes {
		panic(abort{errTooMuchMemory})
	}
	r.chargeSteps(1 + byteCount/copiedBytesPerStep)
}

func (r *run) chargeScan(byteCount int) { r.chargeSteps(byteCount / scannedBytesPerStep) }

func (r *run) chargeClosure(closure *lua.LFunction) {
	r.chargeMemory(functionBytes + upvalueBytes*len(closure.Upvalues))
	r.dropClosedUpvalues()
	for _, upvalue := range closure.Upvalues {
		r.chargeScan(len(r.openUpvalues))
		if !upvalue.IsClosed() && !slices.Contains(r.openUpvalues, upvalue) {
			r.openUpvalues = append(r.openUpvalues, upvalue)
		}
	}
}

// dropClosedUpvalues also resets each to its value alone. The engine would keep its reference to the stack of a discarded thread.
func (r *run) dropClosedUpvalues() {
	r.openUpvalues = slices.DeleteFunc(r.openUpvalues, func(upvalue *lua.Upvalue) bool {
		if !upvalue.IsClosed() {
			return false
		}
		value := upvalue.Value()
		*upvalue = lua.Upvalue{}
		upvalue.SetValue(value)
		return true
	})
}

// Done counts a step. A run is the context.Context of its threads, and the engine calls Done before each instruction.
func (r *run) Done() <-chan struct{} {
	r.chargeSteps(1 + len(r.openUpvalues)/upvaluesPerStep + r.indexChainSteps)
	return nil
}

// Deadline implements context.Context.
func (*run) Deadline() (deadline time.Time, ok bool) { return deadline, false }

// Err implements context.Context.
func (*run) Err() error { return nil }

// Value implements context.Context.
func (*run) Value(any) any { return nil }
