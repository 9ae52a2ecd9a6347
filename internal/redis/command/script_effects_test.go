package command

import (
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

func TestEachCommandOfAScriptDrawsItsOwnMembers(t *testing.T) {
	const prefix = "for i = 1, 50 do redis.call('sadd', KEYS[1], i) end local seen, count = {}, 0 "
	for _, draw := range []string{
		"redis.call('srandmember', KEYS[1])", "redis.call('srandmember', KEYS[1], 2)[1]", "redis.call('srandmember', KEYS[1], -1)[1]",
		"(function() local member = redis.call('spop', KEYS[1]) redis.call('sadd', KEYS[1], member) return member end)()",
	} {
		h := newHarness(t)
		h.expectReply(h.encodeEval(prefix+"for i = 1, 100 do local member = "+draw+" count, seen[member] = count + (seen[member] and 0 or 1), true end return count > 30"), ":1")
	}
}

func TestReadingScriptsGetDifferentRandomNumbers(t *testing.T) {
	h := newHarness(t)
	request, replies := h.encodeEval("return math.random(1e9)"), make(map[string]bool)
	for range 100 {
		replies[string(h.execute(request))] = true
	}
	if len(replies) < 95 {
		t.Errorf("100 reads at one time returned %d distinct numbers", len(replies))
	}
}

func TestScriptCannotCallACommandOfALaterVersion(t *testing.T) {
	connectionSpecs["later"] = &Spec{Command: spec.Command{Name: "later", Arity: 1, MinVersion: version.Max}, run: runPing}
	defer delete(connectionSpecs, "later")
	payload := newHarness(t).encodeEval("return redis.pcall('later')").Payload
	for entryVersion, expected := range map[version.Number]string{version.Max - 1: "-" + string(errUnknownInScript), version.Max: "+PONG"} {
		reply := recordedlog.NewLog(Machine{}, entryVersion).Append(recordedlog.Entry{StartsShard: true, TimestampMs: startTimestampMs, Payload: payload})
		if string(reply) != expected+"\r\n" {
			t.Errorf("version %d returned %q, expected %q", entryVersion, reply, expected)
		}
	}
}

func TestBlockPaysForEachCompilationThatItCanRepeat(t *testing.T) {
	for sourceCount, expected := range map[int]string{2: ":1", 6: "-ERR request reads and writes more..."} {
		h, registry := newHarness(t), NewScriptRegistry()
		var commands []string
		for index := range 60 {
			commands = append(commands, fmt.Sprintf("EVAL|return 1 --%d%s|0", index%sourceCount, strings.Repeat("x", 1e6)))
		}
		if last := h.decode(h.shard.Apply(Machine{}, h.now, h.encodeScripts(registry, commands...).Payload)).Elements[59]; !last.Matches(expected) {
			t.Errorf("the last call of %d alternating sources returned %s, expected %s", sourceCount, last, expected)
		}
	}
}

func TestSlowTimeoutsCountAsWork(t *testing.T) {
	h := newHarness(t)
	h.expectReply(h.encodeEval("for i = 1, 1e4 do redis.pcall('blpop', KEYS[1], '5e-324') end"), "-ERR request reads and writes more...")
}

func TestRecreatedStreamContinuesAboveAllGeneratedIDs(t *testing.T) {
	const addEntry = "XADD {a}k * f v"
	for name, prepare := range map[string]func(h *harness){
		"steady time": func(*harness) {},
		"after a reset": func(h *harness) {
			h.call("SET {a}other 1")
			h.now -= 5000
			h.shard.ResetTime(Machine{}, h.now)
		},
	} {
		h, previous := newHarness(t), streamID{}
		prepare(h)
		expectIncrease := func(text string) {
			id, err := parseStreamID([]byte(text), 0)
			if err != nil || !previous.isBefore(id) {
				t.Errorf("%s: the id %q follows %v", name, text, previous)
			}
			previous = id
		}
		for _, reply := range h.call("%s", strings.Repeat("DEL {a}k; "+addEntry+"; DEL {a}k; XGROUP CREATE {a}k g 0 MKSTREAM; "+addEntry+";", 3)).Elements {
			if reply.Type == '$' {
				expectIncrease(reply.Text)
			}
		}
		expectIncrease(h.decode(h.execute(h.encodeEval("redis.call('del', KEYS[1]) local id for i = 1, 33000 do id = redis.call('xadd', KEYS[1], '*', 'f', 1) end return id"))).Text)
		expectIncrease(h.call("DEL {a}k; " + addEntry).Elements[1].Text)
	}
}

func TestEmptyHistoriesCountTowardTheReplyLimit(t *testing.T) {
	h, key := newHarness(t), strings.Repeat("k", 1000)
	h.call("XGROUP CREATE %s g 0 MKSTREAM; SET v %s", key, strings.Repeat("v", 4_000_000))
	reply := h.call("GET v; GET v; XREADGROUP GROUP g c STREAMS %s", strings.Repeat(key+" ", 1000)+strings.Repeat("0 ", 1000))
	if last := reply.Elements[2]; !last.Matches("-" + errReplyTooLarge.Error()) {
		t.Errorf("XREADGROUP returned %.100s, expected the error of the reply limit", last)
	}
}
