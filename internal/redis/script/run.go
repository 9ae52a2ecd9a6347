// Package script runs Lua 5.1 scripts deterministically, within limits on steps and memory.
//
// The parser, compiler and virtual machine are those of gopher-lua. This package replaces each operation whose cost or
// result that engine does not control by a call of an intrinsic function, and supplies all libraries.
package script

import (
	"runtime"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"

	"sunkv/internal/redis/resp"
	"sunkv/internal/version"
)

// Host is a script's only access to anything outside itself. An error from one of its methods aborts the run.
type Host interface {
	// Call runs a command. words starts with its name. The reply, which may be an error reply, is valid until the next call.
	Call(words [][]byte, protocol resp.Protocol) (reply []byte, err error)
	// CheckProgress is called about once a millisecond, with the steps so far.
	CheckProgress(stepCount int) error
	// AppendNumber appends a number that is an argument of a command.
	AppendNumber(buffer []byte, number float64) []byte
}

// Invocation holds all inputs of a run.
type Invocation struct {
	Host            Host
	Keys, Arguments [][]byte
	// Seed determines math.random until the script calls math.randomseed.
	Seed uint64
	// Protocol and MaxReplyBytes apply to the script's own reply.
	Protocol      resp.Protocol
	MaxReplyBytes int
	// MustNotWait makes a large run end with ErrNoPermit, unless a permit is free.
	MustNotWait bool
	// Permit, unless it is nil, is shared with Host and released by the caller.
	Permit *Permit
}

// run is the state of one execution of a Program.
type run struct {
	Invocation
	stepCount, stepThreshold, memoryBytes, threadCount int
	// version is that of the Program.
	version   version.Number
	ownPermit Permit
	// mayHaveLostLargeStack reports that the last failed call took largeStackStepCount steps, and no thread has replaced its own.
	mayHaveLostLargeStack bool

	keyTable, argumentTable *lua.LTable
	// callProtocol is the protocol of the replies to the script's commands.
	callProtocol resp.Protocol
	randomState  uint64
	isInHost     bool
	// words and wordData are scratch space for the arguments of a command.
	words    [][]byte
	wordData []byte
	// lastConcatenation holds the last long result of the operator "..".
	lastConcatenation     strings.Builder
	concatenationCapacity int
	// openUpvalues includes all captured variables that are still on a stack.
	openUpvalues []*lua.Upvalue
	idleThreads  []*lua.LState
	keyOrders    map[*lua.LTable]*keyOrder
	coroutines   coroutineSet
	// indexTables maps each table that has been an __index to whether it counts in indexChainSteps, which each instruction adds.
	indexTables     map[*lua.LTable]bool
	indexChainSteps int
	// objectIDs replaces addresses in the results of tostring.
	objectIDs map[lua.LValue]int
	json      jsonSettings
}

const initialStackSlotCount, initialReplyBytes = 128, 32

// largeStackStepCount is the least cost, since version 6, of filling most of a stack.
const largeStackStepCount = maxStackSlotCount / 2

// A pooled run keeps up to retainedThreadCount threads with empty stacks, and retainedScratchBytes. It has no other state.
const retainedThreadCount, retainedScratchBytes = 2, 16 << 10

var runPool = sync.Pool{New: func() any { return new(run) }}

func (r *run) release() {
	r.ownPermit.Release()
	if r.stepCount <= ProgressStepCount && cap(r.idleThreads) <= retainedThreadCount && cap(r.wordData) <= retainedScratchBytes {
		*r = run{idleThreads: r.idleThreads, words: r.words, wordData: r.wordData}
		runPool.Put(r)
	}
}

// Run returns the script's reply, which is an error reply if the script raised an error. If err is not nil, the run was
// aborted, and the caller must undo its commands.
func (p *Program) Run(invocation Invocation) (reply []byte, stepCount int, err error) {
	r := runPool.Get().(*run)
	r.Invocation, r.stepThreshold, r.callProtocol, r.randomState, r.json = invocation, ProgressStepCount, resp.RESP2, invocation.Seed, defaultJSONSettings
	r.version = p.version
	defer r.release()
	defer func() {
		cause := recover()
		stepCount = min(r.stepCount, MaxStepCount)
		r.coroutines.stopAll()
		if aborted, isAbort := cause.(abort); isAbort {
			err = aborted.err
		} else if _, isRuntimeError := cause.(runtime.Error); isRuntimeError && !r.isInHost {
			err = errEngineFailed
		} else if cause != nil {
			panic(cause)
		}
	}()
	r.keyTable, r.argumentTable = r.newStringArray(r.Keys), r.newStringArray(r.Arguments)
	results, raised := r.callProtected(p.function, r.keyTable, r.argumentTable)
	switch {
	case raised != nil:
		return r.encodeUncaughtError(raised), 0, nil
	case len(results) == 0:
		return r.Protocol.AppendNull(nil), 0, nil
	}
	return r.appendReply(make([]byte, 0, initialReplyBytes), results[0], 0), 0, nil
}

// raisedError is the panic of a Lua error.
type raisedError struct {
	value lua.LValue
	// line is that of the innermost Lua function.
	line int
}

// newThread returns one whose stack grows in growthCount steps. That changes no result.
func newThread(growthCount int) *lua.LState {
	thread := lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCallDepth,
		RegistrySize: initialStackSlotCount, RegistryMaxSize: maxStackSlotCount, RegistryGrowStep: maxStackSlotCount / growthCount,
	})
	thread.Panic = func(failed *lua.LState) {
		raised := &raisedError{value: failed.Get(-1)}
		for level := 0; level < 4 && raised.line == 0; level++ {
			raised.line = findLine(failed, level)
		}
		panic(raised)
	}
	for _, sample := range []lua.LValue{lua.LNil, lua.LTrue, lua.LNumber(0), &lua.LFunction{}, thread} {
		thread.SetMetatable(sample, primitiveMetatable)
	}
	thread.SetMetatable(lua.LString(""), stringMetatable)
	return thread
}

func (r *run) takeThread() (thread *lua.LState) {
	if last := len(r.idleThreads) - 1; last >= 0 {
		thread, r.idleThreads = r.idleThreads[last], r.idleThreads[:last]
		return thread
	}
	growthCount := 8
	if r.mayHaveLostLargeStack {
		growthCount, r.mayHaveLostLargeStack = 1, false // Each step would allocate and copy the stack again.
	}
	thread = newThread(growthCount)
	thread.SetContext(r)
	return thread
}

// findLine returns the current line of the function at a level of the call stack, or 0 if that is not a Lua function.
func findLine(thread *lua.LState, level int) int {
	frame, found := thread.GetStack(level)
	if !found {
		return 0
	}
	_, _ = thread.GetInfo("l", frame, lua.LNil)
	return max(frame.CurrentLine, 0)
}

// callProtected calls function on a thread of its own, which it discards after an error. The engine's protected call
// would disconnect the callers' closures from their local variables, and would let a script catch an abort.
func (r *run) callProtected(function lua.LValue, arguments ...lua.LValue) (results []lua.LValue, raised *raisedError) {
	if r.threadCount == maxThreadCount {
		return nil, &raisedError{value: lua.LString("stack overflow (too many protected calls and coroutines)")}
	}
	r.chargeSteps(threadSteps + len(arguments))
	earlierStepCount := r.stepCount
	r.threadCount++
	r.ensurePermit()
	thread := r.takeThread()
	defer func() {
		r.threadCount--
		if cause := recover(); cause != nil {
			if raised, _ = cause.(*raisedError); raised == nil {
				panic(cause)
			}
			// A library function's closure can still refer to the thread, whose stacks are not charged.
			*thread = lua.LState{}
			r.mayHaveLostLargeStack = r.stepCount-earlierStepCount >= largeStackStepCount
			r.chargeSteps(errorSteps)
		}
	}()
	thread.Push(function)
	for _, argument := range arguments {
		thread.Push(argument)
	}
	thread.Call(len(arguments), lua.MultRet)
	results = call{run: r, thread: thread}.listArguments(1)
	thread.SetTop(0)
	r.idleThreads = append(r.idleThreads, thread)
	return results, nil
}
