package script

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/redis/resp"
	"sunkv/internal/version"
)

// callbackHost runs onCall for each command.
type callbackHost struct {
	echoHost
	onCall func()
}

func (h callbackHost) Call(words [][]byte, protocol resp.Protocol) ([]byte, error) {
	h.onCall()
	return h.echoHost.Call(words, protocol)
}

// expectSmallLiveHeap measures the heap at the command of source, in every version.
func expectSmallLiveHeap(t *testing.T, source, expectedReply string) {
	t.Helper()
	for entryVersion := version.Number(version.Initial); entryVersion <= version.Max; entryVersion++ {
		var memory runtime.MemStats
		host := callbackHost{onCall: func() {
			runtime.GC()
			runtime.ReadMemStats(&memory)
		}}
		reply, _, err := compileForVersion(t, source, entryVersion).Run(Invocation{Host: host, MaxReplyBytes: 100})
		if string(reply) != expectedReply || memory.HeapAlloc > 32<<20 {
			t.Errorf("version %d returned %q and the error %v with a live heap of %d bytes, expected %q and at most 32 MiB", entryVersion, reply, err, memory.HeapAlloc, expectedReply)
		}
	}
}

func TestClosuresRetainNoDiscardedStack(t *testing.T) {
	for name, closure := range map[string]string{
		"upvalue":   "function() value = value + 1 return value end",
		"gmatch":    "string.gmatch('8 9', '%d')",
		"coroutine": "coroutine.wrap(function() coroutine.yield(8) return 9 end)",
	} {
		t.Run(name, func(t *testing.T) {
			expectSmallLiveHeap(t, `local closures = {} local function recurse() local `+manyNames+` recurse() end
				for i = 1, 100 do pcall(function() local value = i closures[i] = `+closure+` recurse() end) end
				redis.call('ping') return closures[7]() + closures[7]()`, ":17\r\n")
		})
	}
}

func TestTrailingNilsTakeNoCapacity(t *testing.T) {
	expectSmallLiveHeap(t, "local tables = {} for i = 1, 400 do tables[i] = {unpack({i}, 1, 7900)} end redis.call('ping') return tables[17][1]", ":17\r\n")
}

// The expected step count is that of the release of version 5, whose compiler takes 9 s for this source.
func TestLongSumCompilesQuicklyWithUnchangedSteps(t *testing.T) {
	const expectedStepCount, maxDuration = 211_295, 3 * time.Second
	startTime := time.Now()
	program := compileForVersion(t, "local x=1 return x"+strings.Repeat("+5e-324", 900), 5)
	if elapsed := time.Since(startTime); program.CompileStepCount != expectedStepCount || elapsed > maxDuration {
		t.Errorf("the compilation took %d steps and %v, expected %d and at most %v", program.CompileStepCount, elapsed, expectedStepCount, maxDuration)
	}
}

func TestMergedInstructionsTakeAStepForEachPart(t *testing.T) {
	for source, minStepCount := range map[string]int{
		"local a, b = 1, 2 " + strings.Repeat("a = b ", 500):                                            500,
		"for i = 1, 10 do local " + manyNames + " end":                                                  800,
		"for " + manyNames + " in ipairs{1, 2, 3, 4, 5, 6, 7, 8, 9, 10} do end":                         800,
		"local function f() if KEYS == 1 then local " + manyNames + " end end for i = 1, 10 do f() end": 800,
		"loadstring('local a, b = 1, 2 for i = 1, 100 do ' .. ('a = b '):rep(500) .. 'end')()":          50_000,
	} {
		if _, stepCount, err := runProgram(compileScript(t, source)); stepCount < minStepCount || err != nil {
			t.Errorf("%.60s took %d steps with the error %v, expected at least %d", source, stepCount, err, minStepCount)
		}
	}
}

func TestComparisonInAConcatenationIsCharged(t *testing.T) {
	const source = "local s, copied = ('a'):rep(1e6) .. 'a', ('a'):rep(1e6 + 1) for i = 1, 100 do local joined = copied .. '' end"
	if _, stepCount, err := runProgram(compileScript(t, source)); stepCount < 400_000 || err != nil {
		t.Errorf("100 comparisons of 1 MB took %d steps with the error %v, expected at least 400000", stepCount, err)
	}
}

func TestWhileLoopsJumpToTheirCondition(t *testing.T) {
	for _, condition := range []string{"(false and 5 or i) < 3", "(nil and i or {x = i < 3}).x", "(true and i) + 1 < 4", "(1 and assert)(i + 1) < 4"} {
		body := "local i, count = 0, 0 if i == 0 then end count = count + 10 while " + condition + " do i = i + 1 count = count + 1 end return count"
		for _, source := range []string{body, "return loadstring([[" + body + "]])()"} {
			if reply, _, err := runProgram(compileScript(t, source)); string(reply) != ":13\r\n" {
				t.Errorf("%s returned %q and the error %v, expected 13", source, reply, err)
			}
		}
	}
}

func TestOnlyLargeWorkNeedsAMemoryPermit(t *testing.T) {
	const nestCalls = "local function f(depth) if depth > 0 then pcall(f, depth - 1) else for i = 1, %d do end end end f(%d)"
	largeSource := "local f " + strings.Repeat("f = function() end ", 900)
	largeRuns := []*Program{compileScript(t, "return #string.rep('x', 2e7)"), compileScript(t, fmt.Sprintf(nestCalls, 200_000, 20))}
	for range maxPermitCount {
		_ = acquirePermit(true)
	}
	defer memorybudget.SetLimit(memorybudget.LimitBytes())
	memorybudget.SetLimit(1 << 30)
	for _, source := range []string{"return #string.rep('x', 1e7)", fmt.Sprintf(nestCalls, 1, 20)} {
		if _, _, err := compileScript(t, source).Run(Invocation{Host: echoHost{}, MaxReplyBytes: 100, MustNotWait: true}); err != nil {
			t.Errorf("%s has the error %v, expected it to need no permit", source, err)
		}
	}
	var finishedCount atomic.Int32
	var group sync.WaitGroup
	for _, program := range largeRuns {
		if _, _, err := program.Run(Invocation{Host: echoHost{}, MustNotWait: true}); !errors.Is(err, ErrNoPermit) {
			t.Errorf("a large run that must not wait has the error %v", err)
		}
		group.Go(func() {
			_, _, _ = runProgram(program)
			finishedCount.Add(1)
		})
	}
	if _, err := CompileWithoutWaiting(largeSource, version.Max); !errors.Is(err, ErrNoPermit) {
		t.Errorf("a large compilation that must not wait has the error %v", err)
	}
	group.Go(func() {
		_, _ = Compile(largeSource, version.Max)
		finishedCount.Add(1)
	})
	time.Sleep(200 * time.Millisecond)
	if count := finishedCount.Load(); count > 0 {
		t.Errorf("%d large runs or compilations finished without a permit", count)
	}
	for range maxPermitCount {
		releasePermit()
	}
	if group.Wait(); len(usedPermits) > 0 {
		t.Errorf("%d permits were not released", len(usedPermits))
	}
}

func TestInheritedFieldsAreChargedForEachLevel(t *testing.T) {
	const loop = " local y for i = 1, 1000 do y = t.x end"
	for source, isChain := range map[string]bool{
		"local t = {x = 1} for level = 1, 14 do t = setmetatable({}, {__index = t}) end" + loop:                                                 true,
		"local t = {} local last = t for level = 1, 14 do local base = {} setmetatable(last, {__index = base}) last = base end" + loop:          true,
		"local t = {x = 1} for level = 1, 14 do local meta = {} local derived = setmetatable({}, meta) meta.__index = t t = derived end" + loop: true,
		"local class, t = {x = 1} class.__index = class for i = 1, 14 do t = setmetatable({}, class) end" + loop:                                false,
	} {
		if _, stepCount, err := runProgram(compileScript(t, source)); (stepCount > 28_000) != isChain || err != nil {
			t.Errorf("%s took %d steps with the error %v, expected over 28000: %t", source, stepCount, err, isChain)
		}
		if _, stepCount, _ := runProgram(compileForVersion(t, source, 5)); stepCount > 10_000 {
			t.Errorf("%s took %d steps in version 5, expected at most 10000", source, stepCount)
		}
	}
}

func TestTableRemoveMovesNoIndexBeyondTheSequence(t *testing.T) {
	const source = "local t = {'a', 'b', 'c'} t[100] = 'x' return table.remove(t, 1) .. #t .. table.concat(t, '', 1, 2) .. table.maxn(t)"
	for entryVersion, expected := range map[version.Number]string{5: "a2bc99", 6: "a2bc100"} {
		if reply, _, err := runProgram(compileForVersion(t, source, entryVersion)); string(reply) != string(resp.AppendBulk(nil, expected)) || err != nil {
			t.Errorf("version %d returned %q and the error %v, expected %q", entryVersion, reply, err, expected)
		}
	}
}
