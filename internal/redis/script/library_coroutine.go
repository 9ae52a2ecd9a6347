package script

import (
	"iter"

	lua "github.com/yuin/gopher-lua"
)

// coroutineBytes covers a goroutine's initial stack.
const coroutineBytes = 8 << 10

// coroutine runs a protected call as an iterator. The engine's own coroutines would not count steps.
type coroutine struct {
	// handle only identifies the coroutine to the script.
	handle *lua.LState
	status string
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
	// values holds the arguments or results of the last resume or yield.
	values []lua.LValue
	raised *raisedError
}

// coroutineSet holds the coroutines of a run. running is nil in the main thread.
type coroutineSet struct {
	byHandle map[*lua.LState]*coroutine
	running  *coroutine
}

// coroutineStop is the panic that unwinds a suspended coroutine at the end of its run.
type coroutineStop struct{}

func (s *coroutineSet) stopAll() {
	for _, stopped := range s.byHandle {
		stopped.stop()
	}
}

func listCoroutineFunctions() library {
	return library{
		"create": func(c call) int { return c.returnValues(c.createCoroutine().handle) },
		"status": func(c call) int { return c.returnString(c.checkCoroutine().status) },
		"resume": runResume, "wrap": runWrap, "yield": runYield,
		"running": func(c call) int {
			if c.coroutines.running == nil {
				return c.returnValues(lua.LNil)
			}
			return c.returnValues(c.coroutines.running.handle)
		},
	}
}

func (c call) checkCoroutine() *coroutine {
	handle, isThread := c.getArgument(1).(*lua.LState)
	c.checkArgument(isThread, 1, "coroutine expected")
	return c.coroutines.byHandle[handle]
}

func (c call) createCoroutine() *coroutine {
	function, isFunction := c.getArgument(1).(*lua.LFunction)
	c.checkArgument(isFunction && !function.IsG, 1, "Lua function expected")
	c.chargeMemory(coroutineBytes)
	c.chargeSteps(errorSteps)
	created := &coroutine{handle: new(lua.LState), status: "suspended"}
	created.resume, created.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (coroutineStop{}) {
				panic(cause)
			}
		}()
		created.yield = yield
		created.values, created.raised = c.callProtected(function, created.values...)
	})
	if c.coroutines.byHandle == nil {
		c.coroutines.byHandle = make(map[*lua.LState]*coroutine)
	}
	c.coroutines.byHandle[created.handle] = created
	return created
}

func (r *run) resumeCoroutine(resumed *coroutine, arguments []lua.LValue) ([]lua.LValue, *raisedError) {
	if resumed.status != "suspended" {
		return nil, &raisedError{value: lua.LString("cannot resume " + resumed.status + " coroutine")}
	}
	r.chargeSteps(threadSteps)
	caller := r.coroutines.running
	if caller != nil {
		caller.status = "normal"
		defer func() { caller.status = "running" }()
	}
	r.coroutines.running, resumed.status, resumed.values = resumed, "running", arguments
	_, hasYielded := resumed.resume()
	if r.coroutines.running, resumed.status = caller, "dead"; hasYielded {
		resumed.status = "suspended"
	}
	return resumed.values, resumed.raised
}

func runResume(c call) int {
	results, raised := c.resumeCoroutine(c.checkCoroutine(), c.listArguments(2))
	if raised != nil {
		return c.returnValues(lua.LFalse, raised.value)
	}
	return c.returnValues(lua.LTrue) + c.returnValues(results...)
}

func runWrap(c call) int {
	wrapped := c.createCoroutine()
	return c.returnValues(c.newClosure(func(c call) int {
		results, raised := c.resumeCoroutine(wrapped, c.listArguments(1))
		if raised == nil {
			return c.returnValues(results...)
		}
		if message, isMessage := c.convertToString(raised.value); isMessage {
			return c.raiseAtLevel(1, message)
		}
		return c.raiseValue(raised.value)
	}))
}

func runYield(c call) int {
	current := c.coroutines.running
	if current == nil {
		return c.raiseValue(lua.LString("attempt to yield across metamethod/C-call boundary"))
	}
	if current.values = c.listArguments(1); !current.yield(struct{}{}) {
		panic(coroutineStop{})
	}
	return c.returnValues(current.values...)
}
