package script

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/version"
)

// manyNames nearly exhausts the registers of a function.
var manyNames = strings.Repeat("v, ", 180) + "v"

// unboundedScripts never end by themselves. s and u are distinct copies of a string of 1 MiB, and t has 7,000 elements.
var unboundedScripts = map[string]string{
	"loop":                `while true do end`,
	"arithmetic":          `local x = 0.5 while true do x = x * 1.1 % 7 + 1 end`,
	"protected loop":      `while true do pcall(function() while true do end end) end`,
	"errors":              `while true do pcall(error, 'x') end`,
	"stack overflows":     `local function f() return 1 + f() end while true do pcall(f) end`,
	"slot overflows":      `local function f(...) return 1 + f(...) end while true do pcall(f, unpack(t)) end`,
	"protected calls":     `while true do pcall(type, 1) end`,
	"coroutine loop":      `coroutine.wrap(function() while true do end end)()`,
	"coroutines":          `while true do coroutine.resume(coroutine.create(function() coroutine.yield() end)) end`,
	"yields":              `local c = coroutine.wrap(function() while true do coroutine.yield() end end) while true do c() end`,
	"doubling":            `while true do s = s .. s end`,
	"appending":           `while true do s = s .. 'x' end`,
	"repetition":          `return string.rep(s, 1e12)`,
	"tables":              `while true do t = {t} end`,
	"records":             `while true do t = {next = t, [t] = 1} end`,
	"sparse arrays":       `while true do t = {[60000] = t} end`,
	"long array":          `while true do t[#t+1] = 0.5 end`,
	"closures":            `while true do local f = t t = function() return f end end`,
	"deep closures":       `local function f(n, a, b, c, d) local function g() return n, a, b, c, d end while n == 0 do local x g = function() return x end end f(n - 1) end f(900)`,
	"deep returns":        `local function f(n, a, b, c, d) local function g() return n, a, b, c, d end while n == 0 do g() end f(n - 1) end f(900)`,
	"equality":            `while s == u do end`,
	"order":               `while s <= u do end`,
	"long keys":           `for i = 1, 20 do t['k' .. i] = 1 end while true do local x = t[s] end`,
	"inherited long keys": `for i = 1, 15 do t = setmetatable({a=1, b=1, c=1, d=1, e=1, f=1, g=1, h=1, i=1}, {__index = t}) end while true do local x = t[s] end`,
	"deleted keys":        `local h = {} for i = 1, 40000 do h[-i] = 1 end for i = 1, 39999 do h[-i] = nil end while true do next(h) end`,
	"trailing nils":       `while true do t[60000] = 1 t[60000] = nil end`,
	"insertion":           `while true do table.insert(t, 1, 1) table.remove(t, 1) end`,
	"far insertion":       `table.insert(t, -1e15, 1)`,
	"varargs":             `local function f(...) while true do select('#', ...) end end f(unpack(t))`,
	"results":             `local function f(n) if n == 0 then return unpack(t) end return 1, f(n - 1) end while true do f(500) end`,
	"backtracking":        `string.find(string.rep('a', 100), string.rep('a*', 20) .. 'b')`,
	"balanced pattern":    `string.find(s, '%b1x')`,
	"long set":            `string.find(s, '[^' .. s .. ']x') while true do string.find('x', '[' .. s .. ']') end`,
	"plain search":        `string.find(s, s:sub(5e5) .. 'x', 1, true)`,
	"substitution":        `string.gsub(s, '', s)`,
	"template":            `string.gsub(s, '', string.rep('%0', 1e5))`,
	"joining":             `table.concat(t, s)`,
	"sorting":             `while true do table.sort(t) end`,
	"sorting strings":     `for i = 1, #t, 2 do t[i], t[i+1] = s, u end table.sort(t)`,
	"number parsing":      `while true do local x = s + 1 end`,
	"subnormal parsing":   `while true do tonumber('4.9e-324') end`,
	"number formatting":   `while true do string.format('%.99f %.99g', 1e308, 5e-324) end`,
	"powers":              `while true do local x = 1.37 ^ 7.7 end`,
	"trigonometry":        `while true do math.sin(1e300) math.acos(-0.3) math.exp(0.6) math.log(1.39) end`,
	"remainders":          `while true do math.fmod(1e308, 3e-308) end`,
	"digests":             `while true do redis.sha1hex(s) end`,
	"commands":            `while true do redis.call('echo', 'x') end`,
	"large commands":      `while true do redis.pcall('echo', s, s, s, 'x') end`,
	"JSON encoding":       `for i = 1, 100 do t = {t, t} end cjson.encode(t)`,
	"JSON decoding":       `local text = cjson.encode(t) while true do cjson.decode(text) end`,
	"MessagePack":         `for i = 1, 14 do t = {t, t, t, t} end cmsgpack.pack(t)`,
	"struct":              `local format = string.rep(' ', 1e6) while true do struct.size(format) end`,
	"compilation":         `local text = 'return {' .. table.concat(t, ',', 1, 3000) .. '}' while true do loadstring(text) end`,
	"folded constants":    `local text = 'local x = 1 return x' .. string.rep('+5e-324', 900) while true do loadstring(text) end`,
	"folded integers":     `local text = 'local x = 1 return x' .. string.rep('+1', 900) while true do loadstring(text) end`,
	"folded NaNs":         `local text = 'local x ' .. string.rep('x=0/0 ', 4000) while true do loadstring(text) end`,
	"assignments":         `local a, b = 1, 2 while true do ` + strings.Repeat("a = b ", 500) + `end`,
	"wide declarations":   `while true do local ` + manyNames + ` end`,
	"wide loops":          `for ` + manyNames + ` in function() return 1 end do end`,
	"wide frames":         `local function f() if s == 1 then local ` + manyNames + ` end end while true do f() end`,
	"nested errors":       `local function f(n) for i = 1, 4000 do end select(1, unpack(t, 1, 200)) if n > 0 then pcall(f, n - 1) end error() end while true do pcall(f, 60) end`,
	"wide overflows":      `local function f() local ` + manyNames + ` f() end while true do pcall(f) end`,
	"reply":               `for i = 1, 100 do t = {t, t} end return t`,
	"cyclic reply":        `t[1] = t return t`,
}

func compileUnbounded(t testing.TB, name string) *Program {
	return compileScript(t, `local s, u, t = string.rep('1', 2^20), string.rep('1', 2^20), {} for i = 1, 7000 do t[i] = i end `+unboundedScripts[name])
}

func TestUnboundedScriptsReachALimit(t *testing.T) {
	const maxAllocatedBytes = 6 * MaxMemoryBytes
	goroutineCount := runtime.NumGoroutine()
	for name := range unboundedScripts {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, _, err := runProgram(compileUnbounded(t, name))
		runtime.ReadMemStats(&after)
		if !errors.Is(err, errTooManySteps) && !errors.Is(err, errTooMuchMemory) && !errors.Is(err, errReplyTooLarge) {
			t.Errorf("%s returned %.200q and the error %v, expected that of a limit", name, reply, err)
		}
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
			t.Errorf("%s allocated %d bytes including garbage, expected at most %d", name, allocatedBytes, maxAllocatedBytes)
		}
	}
	if count := runtime.NumGoroutine(); count > goroutineCount {
		t.Errorf("%d goroutines exist, expected at most %d", count, goroutineCount)
	}
}

// The target is at most 300 ms for each.
func BenchmarkUnboundedScripts(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(unboundedScripts)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for program := compileUnbounded(b, name); b.Loop(); {
				_, _, _ = runProgram(program)
			}
		})
	}
}

func TestAppendingToAStringTakesLinearMemory(t *testing.T) {
	if reply, _, err := runProgram(compileScript(t, `local s = '' for i = 1, 20000 do s = s .. 'element' .. ',' end return #s`)); string(reply) != ":160000\r\n" {
		t.Errorf("the script returned %q and the error %v, expected 160000", reply, err)
	}
}

func TestCostlyOrInvalidSourcesAreRefused(t *testing.T) {
	var constants strings.Builder
	for index := range 100_000 {
		fmt.Fprint(&constants, index, ",")
	}
	for source, expected := range map[string]string{
		"return {" + constants.String() + "}":                                 "too many constants",
		"return " + strings.Repeat("{", 1e5) + strings.Repeat("}", 1e5):       "too many syntax levels",
		"return 1" + strings.Repeat("+1", 1e5):                                "too many syntax levels",
		strings.Repeat("type(function() end) ", 1e4):                          "too many functions",
		"local x " + strings.Repeat("x=0/0 ", 1e5):                            "too many constants",
		"local x " + strings.Repeat("x=5e-324 ", 1e4):                         "too many constants",
		"local x, y repeat " + strings.Repeat("x=y<1 ", 4e4) + "until x":      "control structure too long",
		"local x, y for i = 1, 2 do " + strings.Repeat("x=y<1 ", 4e4) + "end": "control structure too long",
		declareUpvalues(300):                                                  "more than 255 upvalues",
		"return " + strings.Repeat("(", 1e6):                                  "too many syntax levels",
		"return " + strings.Repeat("x..", 3e5) + "x":                          "too many syntax levels",
		"\nreturn 1 +": "user_script:2: syntax error near '<eof>'",
		"::a:: goto a": "no goto",
		"\x1bLua":      "Invalid token",
	} {
		if _, err := Compile(source, version.Max); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.30q has the error %v, expected %q", source, err, expected)
		}
	}
}

// declareUpvalues returns a script whose innermost function has upvalueCount upvalues.
func declareUpvalues(upvalueCount int) string {
	var names []string
	for index := range upvalueCount {
		names = append(names, fmt.Sprint("v", index))
	}
	return fmt.Sprintf("local %s return function() local %s return function() return {%s} end end",
		strings.Join(names[:upvalueCount/2], ","), strings.Join(names[upvalueCount/2:], ","), strings.Join(names, ","))
}

func TestLongFlatSourcesCompile(t *testing.T) {
	for _, statement := range []string{"x = -x - 1 ", "x(-x, #x .. x) ", "if not x then elseif not x then end ", "while not x do end ", "repeat until not x ", "x{-1, [-x] = -1} "} {
		compileScript(t, "local x "+strings.Repeat(statement, maxOpenTokenCount+1))
	}
}
