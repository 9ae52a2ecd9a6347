package differential_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/script"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"

	"sunkv/internal/testing/luaprogram"
)

func startScriptComparison(t *testing.T) *comparison {
	t.Parallel()
	address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
	return newComparison(t, *firstSeed, startValkey(t), [2]string{address, address}, make(map[string]int))
}

func (p *clientPair) compareScript(source string, arguments ...string) {
	p.t.Helper()
	words := append([]string{"EVAL", source, "3", "{t}a", "{t}b", "{t}c"}, arguments...)
	if actual, expected := p.sunkv.Call(words...), p.valkey.Call(words...); actual.String() != expected.String() {
		p.t.Errorf("%s\nwith the arguments %q returned\n%.3000s\nValkey returned\n%.3000s", source, arguments, actual, expected)
	}
}

func TestScriptsMatchValkey(t *testing.T) {
	c := startScriptComparison(t)
	scripts, err := os.ReadFile("testdata/scripts.lua")
	if err != nil {
		t.Fatal(err)
	}
	for _, pair := range c.pairs {
		for source := range strings.SplitSeq(string(scripts), "\n") {
			pair.compareScript(source, "10", "x")
		}
		if t.Failed() {
			return
		}
	}
}

func TestScriptCommandsMatchValkey(t *testing.T) {
	const increment, read = "return redis.call('incr', KEYS[1])", "\n\nreturn redis.call('get', KEYS[1]) + {}"
	digest := script.ComputeDigest([]byte(increment))
	for _, pair := range startScriptComparison(t).pairs {
		for _, words := range [][]string{
			{"EVALSHA", digest, "1", "{t}n"}, {"SCRIPT", "LOAD", increment}, {"SCRIPT", "EXISTS", digest, "other"},
			{"EVALSHA", strings.ToUpper(digest), "1", "{t}n"}, {"EVALSHA_RO", digest, "1", "{t}n"}, {"EVAL_RO", read, "1", "{t}n"},
			{"EVAL", increment, "-1"}, {"EVAL", increment, "2", "{t}n"}, {"EVAL", increment, "x"}, {"EVAL", increment},
			{"EVAL", "return redis.call('incr', ARGV[2])", "0", `{"a":1}`, "{t}n"}, {"EVAL_RO", "return redis.call('publish', 'c', 'm')", "0"},
			{"MULTI"}, {"EVALSHA", digest, "1", "{t}n"}, {"EVALSHA", strings.Repeat("0", 40), "1", "{t}n"}, {"PUBLISH", "c", "m"},
			{"SCRIPT", "LOAD", "return 7"}, {"EVALSHA", script.ComputeDigest([]byte("return 7")), "0"}, {"GET", "{t}n"}, {"EXEC"},
			{"MULTI"}, {"EVAL", "return 1", "0"}, {"EXEC"}, {"MULTI"}, {"SPUBLISH", "c", "m"}, {"EXEC"},
			{"COMMAND", "GETKEYS", "EVAL", "x", "2", "a", "b", "c"}, {"SCRIPT", "KILL"}, {"SCRIPT", "FLUSH", "x"}, {"SCRIPT", "FLUSH", "ASYNC"},
		} {
			pair.compare(words...)
		}
	}
}

func TestCommandsFromScriptsMatchValkey(t *testing.T) {
	c := startScriptComparison(t)
	for index := range stepsPerSeed * int(*seedCount) / 4 {
		pair, called := c.pairs[index%2], c.generator.generateCommand()
		if name := strings.ToLower(called[0]); index%2 == 1 && (name == "xinfo" || name == "xread") {
			continue // The order of a map is that of a Lua table.
		}
		words := append([]string{"EVAL", fmt.Sprintf("redis.setresp(%d) return redis.pcall(unpack(ARGV))", 2+index%2), "1", "{t}"}, called...)
		if actual, expected := pair.sunkv.Call(words...), pair.valkey.Call(words...); !pair.areEquivalent(strings.ToLower(called[0]), actual, expected) {
			t.Fatalf("%.40q returned\n%.2000s\nValkey returned\n%.2000s", words, actual, expected)
		}
	}
}

// forEachSeed calls compare 300 times per seed, until the test fails.
func forEachSeed(t *testing.T, compare func(pair *clientPair, g *generator)) {
	pair := startScriptComparison(t).pairs[0]
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		g := newGenerator(seed)
		for range 300 {
			compare(pair, g)
			if t.Failed() {
				t.Fatalf("seed %d", seed)
			}
		}
	}
}

// joinPicks concatenates up to maxCount of choices.
func (g *generator) joinPicks(maxCount int, choices ...string) (text string) {
	for range g.random.IntN(maxCount + 1) {
		text += g.pick(choices...)
	}
	return text
}

func TestRandomPatternsMatchValkey(t *testing.T) {
	const source = `local s, p, all = ARGV[1], ARGV[2], {}
		pcall(function() for a, b in s:gmatch(p) do all[#all+1] = {a, b} end end)
		return {all, {pcall(string.find, s, p, ARGV[3])}, {pcall(string.match, s, p)}, {pcall(string.gsub, s, p, ARGV[4])}}`
	forEachSeed(t, func(pair *clientPair, g *generator) {
		pair.compareScript(source, g.joinPicks(10, "a", "a", "b", "B", "1", " ", "(", ")", "-", "]", "%", "^", "\xe9"),
			g.joinPicks(6, strings.Fields(`a a b . . %a %d %S %p %U %w %( [ab] [^a] [a-c] [%d-] []] [^]] [ ] * * + - ? ^ $ ( ) () (a*) (.) %1 %b() %f[%w] %`)...),
			g.pick("1", "1", "2", "-2", "20"), g.joinPicks(3, "x", "%0", "%1", "%2", "%%"))
	})
}

func TestRandomNumberFormatsMatchValkey(t *testing.T) {
	const source = `local x, y = tonumber(ARGV[2]), tonumber(ARGV[3])
		return {{pcall(string.format, ARGV[1], x)}, x .. '', x % y .. '', cjson.encode(x), cmsgpack.pack(x), bit.tobit(x), struct.pack('fd>i3', x, x * y + 0.3, x)}`
	forEachSeed(t, func(pair *clientPair, g *generator) {
		generateNumber := func() string {
			return g.pick("", "-") + g.pick("0", "1", "2.5", "255", "0.1", "99999.95", fmt.Sprintf("%.17f", g.random.Float64())) + g.pick("", "", "", "e-7", "e3", "e9", "e13", "e30")
		}
		format := "%" + g.joinPicks(2, "-", "+", " ", "#", "0") + g.pick("", "", "3", "12") + g.pick("", "", ".", ".0", ".2", ".17") + g.pick(strings.Split("diouxXeEfgGs", "")...)
		pair.compareScript(source, format, generateNumber(), generateNumber())
	})
}

func TestRandomProgramsMatchValkey(t *testing.T) {
	forEachSeed(t, func(pair *clientPair, g *generator) { pair.compareScript(luaprogram.Generate(g.random)) })
}
