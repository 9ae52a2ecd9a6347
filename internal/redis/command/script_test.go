package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/script"
	"sunkv/internal/version"
)

const (
	incrementSource           = "return redis.call('incr', KEYS[1])"
	undeclaredIncrementSource = "return redis.call('incr', KEYS[1] .. 'x')"
)

// encodeScripts returns the request of one command, or of a block of several. The words of each are separated by "|".
func (h *harness) encodeScripts(registry *ScriptRegistry, commands ...string) (request kv.Request) {
	h.t.Helper()
	var block *Transaction
	if len(commands) > 1 {
		block = new(Transaction)
	}
	for _, text := range commands {
		var words [][]byte
		for word := range strings.SplitSeq(text, "|") {
			words = append(words, []byte(word))
		}
		var err error
		sent := FindSpec(words[0])
		if sent.IsScript() {
			sent, err = registry.Resolve(ScriptContext{}, sent, words, block)
		}
		if err == nil && block == nil {
			err = sent.Encode(&request, resp.RESP2, words)
		} else if err == nil {
			err = block.AddCommand(sent, words)
			request = block.Finish(resp.RESP2)
		}
		if err != nil {
			h.t.Fatalf("encode %.80s: %v", text, err)
		}
	}
	return request
}

func (h *harness) encodeEval(source string) kv.Request {
	h.t.Helper()
	return h.encodeScripts(NewScriptRegistry(), "EVAL|"+source+"|1|{a}k")
}

func (h *harness) expectReply(request kv.Request, expected string) {
	h.t.Helper()
	if reply := h.decode(h.execute(request)); !reply.Matches(expected) {
		h.t.Fatalf("%.200q returned %.300s, expected %s", request.Payload, reply, expected)
	}
}

func TestScriptPastALimitChangesNothing(t *testing.T) {
	const changes = `redis.call('set', '{a}new', 1, 'px', 5) redis.call('del', '{a}set') redis.call('zadd', '{a}sorted', 2, 'b') redis.call('append', KEYS[1], 'x')
		redis.call('xadd', '{a}log', '*', 'f', 'v') for i = 1, 9 do redis.call('xrange', '{a}log', '-', '+') end redis.call('publish', 'c', 'm') local s = string.rep('x', 1e6) `
	for ending, expected := range map[string]string{
		"while true do end":                                                            "-ERR script exceeds the limit of 10000000 steps...",
		"while true do s = s .. s end":                                                 "-ERR script allocates more...",
		"return {s, s, s, s, s, s, s, s, s}":                                           "-ERR script's reply exceeds...",
		"for i = 1, 99 do pcall(redis.call, 'set', '{a}' .. i, s) end":                 "-ERR script writes more...",
		"for i = 1, 9 do redis.pcall('publish', 'c', s) end":                           "-ERR request publishes more...",
		"redis.call('set', '{a}s', s) while true do redis.pcall('strlen', '{a}s') end": "-ERR request reads and writes more...",
	} {
		h := newHarness(t)
		h.call("SET {a}k v; SADD {a}set %s; ZADD {a}sorted 1 a; XADD {a}log 1 f v", strings.Repeat("m", 1000))
		records, maintenanceDue := h.listRecords(), h.shard.MaintenanceDue()
		h.expectReply(h.encodeEval(changes+ending), expected)
		reply := h.decode(h.execute(h.encodeScripts(NewScriptRegistry(), "EVAL|"+changes+ending+"|1|{a}k", "XRANGE|{a}log|-|+")))
		if later := reply.Elements[1]; len(later.Elements) != 1 && !later.Matches(expected) {
			t.Errorf("after %s, a later command of the block returned %s", ending, later)
		}
		if !slices.Equal(h.listRecords(), records) || h.shard.MaintenanceDue() != maintenanceDue {
			t.Errorf("%s left the records %.80q and maintenance at %d, expected %.80q and %d", ending, h.listRecords(), h.shard.MaintenanceDue(), records, maintenanceDue)
		}
	}
}

func TestScriptStaysInItsShard(t *testing.T) {
	h := newHarness(t)
	for source, expected := range map[string]string{
		"redis.call('set', '{b}k', 1)":                   "-CROSSSLOT...",
		"redis.call('mset', KEYS[1], 1, 'untagged', 2)":  "-CROSSSLOT...",
		"redis.call('scan', 0, 'shard', 'b')":            "-CROSSSLOT...",
		"redis.call('once', KEYS[1], 'token')":           "-ERR Unknown command...",
		"redis.call('eval', 'return 1', 0)":              "-ERR Unknown command...",
		"redis.call('set', '{a}' .. ('k'):rep(2000), 1)": "-ERR key of 2003 bytes...",
		"redis.call('set', KEYS[1], ('v'):rep(2^22))":    "-ERR command of...",
	} {
		h.expectReply(h.encodeEval(source), expected)
	}
	h.expectNoRecords()
}

func TestStateMachineEnforcesDeclaredKeys(t *testing.T) {
	h, registry := newHarness(t), NewScriptRegistry()
	digest, loaded, _ := registry.loadSource(ScriptContext{}, []byte(undeclaredIncrementSource))
	loaded.flags = 0
	registry.scripts.Put(digest, loaded, 0)
	h.expectReply(h.encodeScripts(registry, "EVAL|"+undeclaredIncrementSource+"|1|{a}k"), "-"+errUndeclaredKey.Error()+"...")
	h.expectNoRecords()
}

func TestPendingScriptConflictsOnlyWithKeysThatItCanChange(t *testing.T) {
	h := newHarness(t)
	for source, changesAnyKey := range map[string]bool{incrementSource: false, undeclaredIncrementSource: true} {
		write := h.encodeEval(source)
		if woken := (Machine{}).ListWokenKeys(write.Payload); write.Keys.All != changesAnyKey || woken.All != changesAnyKey {
			t.Errorf("%s declares %+v and wakes %+v", source, write.Keys, woken)
		}
		pending := []kv.PendingWrite{{Payload: write.Payload, TimestampMs: h.now, Version: version.Max}}
		for key, expectsConflict := range map[string]bool{"{a}k": true, "{a}kx": changesAnyKey} {
			if _, status := (Machine{}).ReadBefore(pending, h.shard, h.now, h.encode("GET "+key).Payload, nil); (status == kv.ReadConflict) != expectsConflict {
				t.Errorf("a read of %s before %s has the status %d", key, source, status)
			}
		}
	}
}

func TestScriptWithoutWritesIsARead(t *testing.T) {
	h := newHarness(t)
	h.call("SET {a}k v PX 100")
	expectStatus := func(source string, expected kv.ReadStatus, expectedReply string) {
		t.Helper()
		request := h.encodeEval(source)
		if _, status := (Machine{}).Read(h.shard, h.now, request.Payload, nil); request.Write || status != expected {
			t.Errorf("%s has Write %t and the status %d, expected false and %d", source, request.Write, status, expected)
		}
		h.expectReply(request, expectedReply)
	}
	expectStatus("return redis.call('get', KEYS[1])", kv.ReadDone, `"v"`)
	expectStatus("for i = 1, 2e6 do end return redis.call('get', KEYS[1])", kv.ReadNeedsWrite, `"v"`)
	h.now += 1234
	expectStatus("return redis.pcall('get', KEYS[1])", kv.ReadNeedsWrite, "$nil")
	expectStatus("return redis.call('time')", kv.ReadDone, fmt.Sprintf(`["%d" "%d"]`, h.now/1000, h.now%1000*1000))
}

func TestRandomNumbersDifferOnlyBetweenEntries(t *testing.T) {
	h := newHarness(t)
	request, replica, seen := h.encodeEval("redis.call('incr', KEYS[1]) return math.random(1e9)"), h.shard.Clone(), make(map[string]bool)
	for range 100 {
		result, replicaResult := string(h.execute(request)), string(replica.Apply(Machine{}, h.now, request.Payload))
		if seen[result] || result != replicaResult {
			t.Fatalf("the replicas returned %q and %q, after %v", result, replicaResult, seen)
		}
		seen[result] = true
	}
}

func TestTokenCoversEveryFormOfAScript(t *testing.T) {
	h, informed, uninformed := newHarness(t), NewScriptRegistry(), NewScriptRegistry()
	bySource, byDigest := "EVAL|"+incrementSource+"|1|{a}k", "EVALSHA|"+script.ComputeDigest([]byte(incrementSource))+"|1|{a}k"
	for _, step := range []struct {
		registry                 *ScriptRegistry
		token, command, expected string
	}{
		{informed, "first", bySource, "[+OK :1 :1]"},
		{uninformed, "first", byDigest, "[+OK :1 :1]"},
		{informed, "first", "EVAL|return 1|1|{a}k", "-EXECABORT ONCE token..."},
		{uninformed, "second", byDigest, "-NOSCRIPT..."},
		// This is a delayed attempt of the block that has failed.
		{informed, "second", byDigest, "-NOSCRIPT..."},
		{uninformed, "second", bySource, "[+OK :2 :2]"},
		{informed, "second", byDigest, "[+OK :2 :2]"},
		{informed, "third", byDigest, "[+OK :3 :3]"},
	} {
		h.expectReply(h.encodeScripts(step.registry, "ONCE|{a}|"+step.token, "INCR|{a}other", step.command), step.expected)
	}
}

func BenchmarkScriptFromCommandToReply(b *testing.B) {
	for name, source := range map[string]string{"read": "return redis.call('get', KEYS[1])", "write": incrementSource} {
		b.Run(name, func(b *testing.B) {
			h, registry := newHarness(b), NewScriptRegistry()
			h.call("SET {a}k 1")
			digest, _ := registry.Load(ScriptContext{}, []byte(source))
			words, request := splitWords("EVALSHA digest 1 {a}k"), kv.Request{}
			b.ReportAllocs()
			for b.Loop() {
				words[1] = digest
				sent, _ := registry.Resolve(ScriptContext{}, FindSpec(words[0]), words, nil)
				if err := sent.Encode(&request, resp.RESP2, words); err != nil || h.execute(request)[0] == '-' {
					b.Fatalf("the script failed, and its encoding has the error %v", err)
				}
			}
		})
	}
}
