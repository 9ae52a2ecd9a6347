package script

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

var updatesGolden = flag.Bool("update", false, "rewrite the recorded results of version.Max, which must be unreleased")

// echoHost replies to each command with its last word.
type echoHost struct{}

func (echoHost) Call(words [][]byte, _ resp.Protocol) ([]byte, error) {
	return resp.AppendBulk(nil, words[len(words)-1]), nil
}

func (echoHost) CheckProgress(int) error { return nil }

func (echoHost) AppendNumber(buffer []byte, number float64) []byte {
	return strconv.AppendFloat(buffer, number, 'g', -1, 64)
}

func compileScript(t testing.TB, source string) *Program {
	t.Helper()
	return compileForVersion(t, source, version.Max)
}

func compileForVersion(t testing.TB, source string, entryVersion version.Number) *Program {
	t.Helper()
	program, err := Compile(source, entryVersion)
	if err != nil {
		t.Fatalf("%.200s: %v", source, err)
	}
	return program
}

func runProgram(program *Program) (reply []byte, stepCount int, err error) {
	return program.Run(Invocation{
		Host: echoHost{}, Keys: [][]byte{[]byte("key")}, Arguments: [][]byte{[]byte("10")}, Seed: 1, Protocol: resp.RESP2, MaxReplyBytes: spec.MaxReplyBytes,
	})
}

// unportableScripts have results that would depend on the process, the processor or the version of Go.
var unportableScripts = []string{
	`local r = {} for _, t in ipairs{_G, string, redis, math} do for k in pairs(t) do r[#r+1] = k end end return r`,
	`local t, r = {}, {} for i = 1, 200 do t['k' .. i], t[{}], t[i + 0.5] = i, i, i end t.k7 = nil t.k7 = 0 for _, v in pairs(t) do r[#r+1] = v end return r`,
	`local t = {} for i = 1, 99 do t['k' .. i] = i end return {cjson.encode(cjson.decode(cjson.encode(t))), cmsgpack.pack(t)}`,
	`return {tostring({}), tostring(type), tostring(function() end), tostring(coroutine.create(function() end)), select(2, pcall(function() return (nil)[{}] end))}`,
	`return {math.random(1e9), math.random(1e9), tostring(os.clock()), gcinfo(), tostring(collectgarbage('count'))}`,
	`local z = #'' local n = z / z return {tostring(n), tostring(-n), struct.pack('fdfd', n, n, -n, -n), cmsgpack.pack(n, -n), bit.tobit(n), n, 1e30, -1e30, string.format('%d %x %x', 1e30, n, -1e30)}`,
	`local r = {} for i = 1, 300 do local x, y = i * 0.1, 1 / (i + 2) r[i] = struct.pack('dddd', x * y + 1e-3, x % y, x ^ y, math.random() * x - y) end return r`,
	`local r = {} for name, f in pairs(math) do for i = 1, 40 do local ok, y = pcall(f, i * i * 0.013, 3) r[#r+1] = ok and y and struct.pack('d', y) or name end end return r`,
	`local t, n = {}, 0 for i = 1, 500 do t[i] = {i % 7, i} end table.sort(t, function(a, b) n = n + 1 return a[1] <= b[1] end) return {n, t}`,
}

// Replicas apply the same entries with other binaries on other processors, so a change of the recorded results, also by an
// upgrade of the engine, needs a new version.
func TestResultsAndStepCountsNeverChange(t *testing.T) {
	for entryVersion := version.Number(version.Initial); entryVersion <= version.Max; entryVersion++ {
		t.Run(fmt.Sprint("version ", entryVersion), func(t *testing.T) { compareRecordedResults(t, entryVersion) })
	}
}

func compareRecordedResults(t *testing.T, entryVersion version.Number) {
	corpus, err := os.ReadFile("../../../test/differential/testdata/scripts.lua")
	if err != nil {
		t.Fatal(err)
	}
	sources := append(strings.Split(string(corpus), "\n"), unportableScripts...)
	programs := make([]*Program, len(sources))
	for index, source := range sources {
		programs[index] = compileForVersion(t, source, entryVersion)
	}
	// Concurrent runs share the programs, the libraries and the pool of threads.
	var results [3]strings.Builder
	var group sync.WaitGroup
	for runIndex := range results {
		group.Go(func() {
			for index, program := range programs {
				reply, stepCount, err := runProgram(program)
				fmt.Fprintf(&results[runIndex], "script %.8s reply %.8s steps %d error %v\n", ComputeDigest([]byte(sources[index])), ComputeDigest(reply), stepCount, err)
			}
		})
	}
	group.Wait()
	path := fmt.Sprintf("testdata/results_%d.txt", entryVersion)
	if *updatesGolden && entryVersion == version.Max {
		if err := os.WriteFile(path, []byte(results[0].String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for index := range results {
		if difference := cmp.Diff(string(expected), results[index].String()); difference != "" {
			t.Fatalf("the results changed (-expected +actual):\n%s", difference)
		}
	}
}

func TestScriptsCannotChangeSharedState(t *testing.T) {
	for _, target := range []string{"_G", "string", "redis", "cjson", "getmetatable('')", "getmetatable('').__index"} {
		for _, change := range []string{
			"t.x = 1", "rawset(t, 'x', 1)", "setmetatable(t, nil)", "table.insert(t, 1)", "table.remove(t)", "table.sort(t)",
			"setmetatable({}, {__newindex = t}).x = 1", "function t.x() end", "local a a, t.x = 1, 2",
		} {
			source := fmt.Sprintf("local t = %s; %s", target, change)
			if reply, _, _ := runProgram(compileScript(t, source)); !strings.Contains(string(reply), readOnlyMessage) {
				t.Errorf("%s returned %q, expected %q", source, reply, readOnlyMessage)
			}
		}
	}
}

func BenchmarkScripts(b *testing.B) {
	for _, benchmark := range [][2]string{
		{"command", `return redis.call('get', KEYS[1])`},
		{"limiter", `local n = tonumber(redis.call('get', ARGV[1])) local r = math.max(0, n - 1.5) if r > 3 then redis.call('set', KEYS[1], r, 'px', math.ceil(n)) end return {1, tostring(r)}`},
		{"arithmetic", `local s = 0 for i = 1, 1000 do s = s + i * 2 end return s`},
		{"tables", `local t = {} for i = 1, 1000 do t[#t+1] = i % 7 end local s = 0 for _, v in ipairs(t) do s = s + v end return s`},
		{"json", `local t = {} for i = 1, 20 do t[i] = {id = i, name = 'user' .. i} end return #cjson.decode(cjson.encode(t))`},
	} {
		b.Run(benchmark[0], func(b *testing.B) {
			program, stepCount := compileScript(b, benchmark[1]), 0
			b.ReportAllocs()
			for b.Loop() {
				_, stepCount, _ = runProgram(program)
			}
			b.ReportMetric(float64(stepCount), "steps/op")
		})
	}
}
