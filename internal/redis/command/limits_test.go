package command

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

// addMembers runs prefix with count members in total. format has one verb, for the member's index.
func (h *harness) addMembers(prefix, format string, count int) {
	const membersPerCommand = 10_000
	for start := 0; start < count; start += membersPerCommand {
		text := []byte(prefix)
		for index := start; index < start+membersPerCommand; index++ {
			text = fmt.Appendf(text, format, index)
		}
		h.expect(string(text), fmt.Sprintf(":%d", membersPerCommand))
	}
}

func TestBlockStopsAtPredictedWorkLimit(t *testing.T) {
	filled := newHarness(t)
	filled.addMembers("SADD set", " m%d", 90_000)
	filled.addMembers("ZADD sorted", " 1 m%d", 90_000)
	for id := 1; id <= 40; id++ {
		filled.call("XADD stream %d f %s", id, strings.Repeat("x", largeValueBytes-1))
	}
	filled.expect("SET source v", "+OK")
	for _, refused := range []string{
		"SUNIONSTORE archive set", "ZREMRANGEBYRANK sorted 1 -1", "ZPOPMIN sorted 89999", "XTRIM stream MINID 39", "XADD stream MINID 39 * f v",
	} {
		for _, isFormat3 := range []bool{false, true} {
			h := &harness{t: t, shard: filled.shard.Clone(), now: filled.now, isFormat3: isFormat3}
			reply := h.call("INCR earlier; %s; DEL source", refused)
			if !reply.Matches("[:1 -ERR ...") || h.call("EXISTS source").Matches(":0") != isFormat3 {
				t.Errorf("block with %s returned %.300s, expected a refusal, and DEL to run only in format 3 (isFormat3 is %t)", refused, reply, isFormat3)
			}
		}
	}
}

func TestBlockRemovesNothingAfterARefusedReply(t *testing.T) {
	const script = "EVAL return{redis.call('lrange',KEYS[1],0,4),redis.call('lrange',KEYS[1],5,9)} 1 list"
	for _, read := range []string{"LRANGE list 0 -1", "ONCE list token; LRANGE list 0 -1", "LRANGE list 0 4; LRANGE list 5 9", script} {
		for entryVersion, expectedLength := range map[version.Number]string{5: ":0", 6: ":10"} {
			h, log := newHarness(t), recordedlog.NewLog(Machine{}, entryVersion)
			apply := func(commands string, startsShard bool) string {
				request := h.encodeScripts(NewScriptRegistry(), strings.Split(strings.ReplaceAll(commands, " ", "|"), ";|")...)
				return string(log.Append(recordedlog.Entry{StartsShard: startsShard, TimestampMs: startTimestampMs, Payload: request.Payload}))
			}
			for index := range 10 {
				apply("RPUSH list "+strings.Repeat("x", 1_000_000), index == 0)
			}
			reply := apply(read+"; LTRIM list 10 -1; EXISTS other", false)
			if length := apply("LLEN list", false); length != expectedLength+"\r\n" || !strings.HasSuffix(reply, "\r\n:0\r\n") {
				t.Errorf("version %d: %s and LTRIM ended with %q and left the length %q, expected :0 and %s", entryVersion, read, reply[max(len(reply)-200, 0):], length, expectedLength)
			}
		}
	}
}

func TestBlockPublishesNothingAfterARefusedReply(t *testing.T) {
	h := newHarness(t)
	for range 10 {
		h.call("RPUSH list %s", strings.Repeat("x", 1_000_000))
	}
	var block Transaction
	for _, text := range []string{"LRANGE list 0 -1", "SET state done", "PUBLISH channel done"} {
		words := bytes.Fields([]byte(text))
		if err := block.AddCommand(findScriptSpec(words[0]), words); err != nil {
			t.Fatal(err)
		}
	}
	if result := string(h.execute(block.Finish(resp.RESP2))); strings.Count(result, "was not run") != 2 {
		t.Errorf("the block returned %.600q, expected refusals of its write and its message", result)
	}
}

func TestNullsAndErrorsCountAgainstReplyLimit(t *testing.T) {
	escapedKey := strings.Repeat("\U0010ffff", 128)
	for name, commands := range map[string]string{
		"HMGET":   strings.Repeat("HMGET hash"+strings.Repeat(" f", 65_000)+";", 31),
		"HGETEX":  strings.Repeat("HGETEX hash FIELDS 65000"+strings.Repeat(" f", 65_000)+";", 31),
		"TRIMMED": strings.Repeat("XREAD TRIMMED ERROR STREAMS "+escapedKey+" 0;", 7000),
	} {
		h := newHarness(t)
		h.expect("SET large "+strings.Repeat("x", 1_000_000), "+OK")
		h.expect("XADD "+escapedKey+" MAXLEN 0 1 f v", `"1-0"`)
		result := h.execute(h.encode("ONCE key token;" + strings.Repeat("GET large;", 8) + commands))
		if limit := spec.MaxReplyBytes + spec.MaxReplyBytes/4; len(result) > limit {
			t.Errorf("block with %s has a reply of %d bytes, expected at most %d", name, len(result), limit)
		}
	}
}

func TestBlockingXReadReturnsTheEntriesThatFit(t *testing.T) {
	h := newHarness(t)
	for id := 1; id <= 10; id++ {
		h.call("XADD a %d f %s; XADD b %[1]d f %[2]s", id, strings.Repeat("x", 1_000_000))
	}
	h.call("XADD small 1 f v; XADD trimmed MAXLEN 0 1 f v")
	for streams, expectedCounts := range map[string][]int{
		"a missing 0 0": {8}, "a b 0 0": {4, 4}, "a b small 0 0 0": {2, 2, 1},
		"a a a a a a a b small" + strings.Repeat(" 0", 9):    slices.Repeat([]int{1}, 9),
		"a a a a a a a a b small" + strings.Repeat(" 0", 10): slices.Repeat([]int{1}, 8),
	} {
		var counts []int
		for _, stream := range h.call("XREAD BLOCK 0 COUNT 100 STREAMS %s", streams).Elements {
			entries := stream.Elements[1].Elements
			if counts = append(counts, len(entries)); entries[len(entries)-1].Elements[0].Text != fmt.Sprint(len(entries), "-0") {
				t.Errorf("the read of %s skipped an entry", streams)
			}
		}
		if !slices.Equal(counts, expectedCounts) {
			t.Errorf("the read of %s returned %v entries, expected %v", streams, counts, expectedCounts)
		}
	}
	h.expect("XREAD BLOCK 0 TRIMMED ERROR STREAMS a trimmed 0 0", "-TRIMMED...")
	h.expect("XREAD BLOCK 0 STREAMS"+strings.Repeat(" a", 9)+strings.Repeat(" 0", 8)+" +", "-ERR reply exceeds...")
	h.expect("XREAD BLOCK 0 TRIMMED ERROR STREAMS"+strings.Repeat(" a", 9)+" trimmed"+strings.Repeat(" 0", 10), "-TRIMMED...")
	h.expect("XREAD STREAMS a 0", "-ERR reply exceeds...")
	h.expect("XREAD BLOCK 0 STREAMS a 0;", "[-ERR reply exceeds...")
}

func TestResumedXReadOmitsNoStream(t *testing.T) {
	h := newHarness(t)
	request := h.encode("XREAD BLOCK 0 STREAMS" + strings.Repeat(" a", 9) + strings.Repeat(" $", 9))
	request.Payload, _ = ResumeBlockedRead(request.Payload, h.execute(request), nil)
	h.call("XADD a 1 f %s", strings.Repeat("x", 1_000_000))
	if _, reply := SplitBlockedResult(h.execute(request)); !h.decode(reply).Matches("-ERR reply exceeds...") {
		t.Errorf("the read returned %.80q, expected the error for the reply limit", reply)
	}
}

// ONCE stores error replies, so their texts are part of the stored format.
func TestLegacyPayloadsKeepTheirErrorTexts(t *testing.T) {
	h := newHarness(t)
	h.isLegacy = true
	h.call("SET large %s; HSET hash f v", strings.Repeat("x", largeValueBytes))
	const expected = "ERR request reads and writes more than the limit of 67108864 bytes; split it"
	h.expect("ONCE k first; EXISTS"+strings.Repeat(" large", 70), "[+OK -"+expected+"]")
	h.expectExec(h.watchKey(slices.Repeat([]string{"large"}, 70)...), "ONCE k second; GET k", "-"+expected)
	h.expect("ONCE k third; HSCAN hash 0 NOSCORES", "[+OK -ERR syntax error]")
}
