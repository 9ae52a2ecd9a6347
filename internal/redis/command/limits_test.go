package command

import (
	"fmt"
	"strings"
	"testing"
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
		filled.call("XADD stream %d f %s", id, strings.Repeat("x", MaxValueBytes-1))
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
		if limit := MaxReplyBytes + MaxReplyBytes/4; len(result) > limit {
			t.Errorf("block with %s has a reply of %d bytes, expected at most %d", name, len(result), limit)
		}
	}
}
