package command

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/resp"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

// fixedClock is a mono.Clock at startTimestampMs.
type fixedClock struct{}

func (fixedClock) Now() mono.Time      { return 1 }
func (fixedClock) WallTime() time.Time { return time.UnixMilli(startTimestampMs) }

var expiredContext = ScriptContext{Clock: fixedClock{}, Timers: mono.SystemTimers{}}

func newEvalWords(source string) [][]byte {
	return [][]byte{[]byte("EVAL"), []byte(source), []byte("0")}
}

// queueScript adds a script without keys to block. user may be nil.
func queueScript(t *testing.T, context ScriptContext, block *Transaction, source, userName string, user *acl.User) {
	t.Helper()
	words := newEvalWords(source)
	sent, err := NewScriptRegistry().Resolve(context, FindSpec(words[0]), words, block)
	if err == nil && user != nil {
		RestrictScript(words, userName, user)
	}
	if err == nil {
		err = block.AddCommand(sent, words)
	}
	if err != nil {
		t.Fatalf("queue %.60s: %v", source, err)
	}
}

func TestScriptWithoutKeysRunsInTheShardOfItsFirstKey(t *testing.T) {
	h := newHarness(t)
	for _, prefix := range []string{
		"redis.call('time')", "if tonumber(redis.call('time')[1]) < 1.7e9 then return end", "for i = 1, 6e4 do end", "for i = 1, 2e6 do end",
		"redis.pcall('get')", "redis.pcall('get', ('k'):rep(2000))", "redis.call('publish', 'c', 'm')", "redis.call('echo', ('x'):rep(1e6))",
	} {
		// This leaves a refusal in the pooled execution.
		h.expectReply(h.encodeEval("redis.call('set', KEYS[1], ('x'):rep(1e6)) while true do redis.call('strlen', KEYS[1]) end"), "-ERR request reads and writes more...")
		words := newEvalWords(prefix + " return redis.call('incr', '{acme}n')")
		if _, err := NewScriptRegistry().Resolve(expiredContext, FindSpec(words[0]), words, nil); err != nil || string(decodeScriptEnvelope(words[1]).shard) != "acme" {
			t.Errorf("a script that starts with %s has the shard %q and the error %v, expected acme", prefix, decodeScriptEnvelope(words[1]).shard, err)
		}
	}
}

func TestScriptWithoutKeysJoinsTheShardOfLaterCommands(t *testing.T) {
	h, block := newHarness(t), new(Transaction)
	queueScript(t, ScriptContext{}, block, "return redis.call('pi' .. 'ng')", "", nil)
	queueScript(t, ScriptContext{}, block, "if redis.call('time')[1] ~= '0' then return redis.call('incr', '{acme}n') end", "", nil)
	request, err := encodeBlock(block, "INCR {acme}n;")
	if err != nil || request.Shard != "acme" {
		t.Fatalf("the block has the shard %q and the error %v, expected acme", request.Shard, err)
	}
	h.expectReply(request, "[+PONG :1 :2]")
}

func TestScriptThatFindsNoPermitAbortsItsBlock(t *testing.T) {
	registry := NewScriptRegistry()
	for range largePermitCount {
		registry.largePermits <- struct{}{}
	}
	for source, expected := range map[string]error{
		"local f " + strings.Repeat("f = function() end ", 900): ErrScriptsOverloaded,
		"for i = 1, 1e5 do end redis.call('del', 'k')":          ErrScriptsOverloaded,
		"redis.call('del', 'k')":                                nil,
	} {
		words := newEvalWords(source)
		if _, err := registry.Resolve(expiredContext, FindSpec(words[0]), words, new(Transaction)); !errors.Is(err, expected) {
			t.Errorf("%.40s has the error %v, expected %v", source, err, expected)
		}
	}
}

func TestBlockRepliesWithTheCompileErrorInEveryVersion(t *testing.T) {
	for _, source := range []string{"local x " + strings.Repeat("x=0/0 ", 10_000), "return 'it\\'s' '\xff\n", strings.Repeat(" ", 1<<20+1)} {
		_, err := NewScriptRegistry().Load(ScriptContext{}, []byte(source))
		block := new(Transaction)
		queueScript(t, ScriptContext{}, block, source, "", nil)
		entry := recordedlog.Entry{StartsShard: true, TimestampMs: startTimestampMs, Payload: block.Finish(resp.RESP2).Payload}
		for entryVersion := version.Number(version.Initial); entryVersion <= version.Max; entryVersion++ {
			if reply := recordedlog.NewLog(Machine{}, entryVersion).Append(entry); err == nil || string(reply) != "*1\r\n"+string(resp.AppendError(nil, err.Error())) {
				t.Errorf("%.20q returned %q in version %d, expected the error %v", source, reply, entryVersion, err)
			}
		}
	}
}

func TestBlockCarriesEachSourceOnce(t *testing.T) {
	const callCount = 100
	source, block := "return redis.call('incr', 'n') --"+strings.Repeat("x", 200), new(Transaction)
	if err := block.AddCommand(FindSpec([]byte("once")), splitWords("ONCE n token")); err != nil {
		t.Fatal(err)
	}
	for range callCount {
		queueScript(t, ScriptContext{}, block, source, "", nil)
	}
	request := block.Finish(resp.RESP2)
	if minVersion := (Machine{}).FindMinVersion(request.Payload); len(request.Payload) >= callCount*len(source)/4 || minVersion != 6 {
		t.Errorf("the block has %d bytes, and needs version %d", len(request.Payload), minVersion)
	}
	if reply := newHarness(t).execute(request); !strings.HasSuffix(string(reply), fmt.Sprintf(":%d\r\n", callCount)) {
		t.Errorf("the block returned %.200q", reply)
	}
}

func TestTokenOfAScriptBelongsToItsUser(t *testing.T) {
	user, err := acl.ApplyRules("", strings.Fields("on +@all ~*"), nil)
	if err != nil {
		t.Fatal(err)
	}
	encodeBlockOf := func(userName string, user *acl.User) []byte {
		block := new(Transaction)
		_ = block.AddCommand(FindSpec([]byte("once")), splitWords("ONCE n token"))
		queueScript(t, ScriptContext{}, block, "return redis.call('incr', 'n')", userName, user)
		return block.Finish(resp.RESP2).Payload
	}
	const stored = "*2\r\n+OK\r\n:1\r\n"
	for _, first := range [][]byte{encodeBlockOf("first", user), encodeBlockOf("", nil)} {
		shard := newHarness(t).shard
		shard.Apply(Machine{}, startTimestampMs, first)
		repeated, other := shard.Apply(Machine{}, startTimestampMs, first), shard.Apply(Machine{}, startTimestampMs, encodeBlockOf("second", user))
		if string(repeated) != stored || !strings.HasPrefix(string(other), "-EXECABORT") {
			t.Errorf("the same user got %q and another one %q, expected %q and EXECABORT", repeated, other, stored)
		}
	}
	earlier := recordedlog.NewLog(Machine{}, 5)
	earlier.Append(recordedlog.Entry{StartsShard: true, TimestampMs: startTimestampMs, Payload: encodeBlockOf("first", user)})
	if reply := earlier.Shard.Apply(Machine{}, startTimestampMs, encodeBlockOf("first", user)); string(reply) != stored {
		t.Errorf("a token of version 5 got %q, expected %q", reply, stored)
	}
}
