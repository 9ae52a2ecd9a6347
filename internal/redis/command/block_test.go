package command

import (
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/knownbug"
)

func TestOnceAppliesABlockOnce(t *testing.T) {
	h := newHarness(t)
	const block = "ONCE k token; INCR k; XADD s * a 1"
	const reply = `[+OK :1 "1800000000000-0"]`
	h.expect(block, reply)
	h.now += spec.TokenRetention.Milliseconds()
	h.shard.Maintain(Machine{}, h.now-1)
	h.expect(block, reply)
	h.expect("ONCE k token; INCR k", "-EXECABORT ONCE token \"token\" was used with different commands...")
	h.expect("GET k; XLEN s", `["1" :1]`)

	h.finishMaintenance()
	h.expect(block, `[+OK :2 ...`)
}

func TestOnceStoresAFailedCondition(t *testing.T) {
	h := newHarness(t)
	const block = "ONCE k token; REQUIRE k EQ old; SET k new"
	h.expect(block, "-EXECABORT REQUIRE failed...")
	h.expect("SET k old", "+OK")
	h.expect(block, "-EXECABORT REQUIRE failed...")
	h.expect("GET k", `"old"`)
}

func TestRequire(t *testing.T) {
	for condition, holds := range map[string]bool{
		"text EQ v": true, "text EQ w": false, "text ABSENT": false, "text FIELD f EQ v": false, "text FIELD f ABSENT": false,
		"none EQ v": false, "none ABSENT": true, "none FIELD f ABSENT": true, "none FIELD f EQ v": false,
		"hash EQ v": false, "hash ABSENT": false, "hash FIELD f EQ v": true, "hash FIELD f EQ w": false,
		"hash FIELD f ABSENT": false, "hash FIELD g ABSENT": true, "hash FIELD g EQ v": false,
	} {
		h := newHarness(t)
		h.expect("SET text v; HSET hash f v", "[+OK :1]")
		h.call("INCR count; REQUIRE %s; INCR count", condition)
		if count := h.call("GET count"); holds && !count.Matches(`"2"`) || !holds && !count.IsNull {
			t.Errorf("after REQUIRE %s, count is %s; expected the condition to be %t", condition, count, holds)
		}
	}
}

func (h *harness) watchKey(keys ...string) *Transaction {
	h.t.Helper()
	block := new(Transaction)
	for _, key := range keys {
		if err := block.AddWatches(splitWords(key), h.execute(h.encode("WATCH "+key))); err != nil {
			h.t.Fatal(err)
		}
	}
	return block
}

func (h *harness) expectExec(block *Transaction, text, expected string) {
	h.t.Helper()
	request, err := encodeBlock(block, text)
	if err != nil {
		h.t.Fatal(err)
	}
	if reply := h.decode(h.execute(request)); !reply.Matches(expected) {
		h.t.Fatalf("EXEC of %s returned %s, expected %s", text, reply, expected)
	}
}

func TestWatchOfAMissingKey(t *testing.T) {
	h := newHarness(t)
	first := h.watchKey("k")
	h.expect("EXISTS k; TYPE k; TTL k; DEL k; SCAN 0 SHARD default", `[:0 +none :-2 :0 ["0" []]]`)
	h.now += spec.WatchRetention.Milliseconds() + 1
	second := h.watchKey("k")
	h.expectExec(first, "GET k", "[$nil]")
	h.expect("INCR k; TTL k; DEL k", "[:1 :-1 :1]")
	h.expectExec(second, "SET k v", "*nil")
}

func TestWatchDetectsRecreatedKey(t *testing.T) {
	for _, changes := range [][]string{
		{"SET k theirs"}, {"DEL k; SET k theirs"}, {"DEL k", "SET k theirs"}, {"DEL k", "WATCH k"}, {"RENAME k other", "RENAME other k"},
	} {
		// Format 3 leaves a version ahead of the log index, which a later entry must not repeat.
		for _, isFormat3 := range []bool{false, true} {
			for writeCount := 1; writeCount <= 4; writeCount++ {
				h := newHarness(t)
				h.isFormat3 = isFormat3
				h.expect(strings.Repeat("SET k old;", writeCount), "[+OK...")
				h.isFormat3 = false
				block := h.watchKey("k")
				for _, change := range changes {
					h.execute(h.encode(change))
				}
				h.expectExec(block, "SET k mine", "*nil")
			}
		}
	}
}

func TestWatchedKeyExpires(t *testing.T) {
	h := newHarness(t)
	h.expect("SET k v PX 10", "+OK")
	block := h.watchKey("k")
	h.now += 10
	h.expectExec(block, "GET other", "*nil")
}

func TestResentBlockWithoutItsWatchKeepsItsOutcome(t *testing.T) {
	h := newHarness(t)
	block := h.watchKey("k")
	h.expect("SET k theirs", "+OK")
	h.expectExec(block, "ONCE k token; SET k mine", "*nil")
	h.expect("ONCE k token; SET k mine", "*nil")
	h.expect("GET k", `"theirs"`)
}

func TestInvalidRequests(t *testing.T) {
	large := strings.Repeat("x", largeValueBytes)
	for text, expected := range map[string]string{
		"MGET {a}1 {b}1":      "-CROSSSLOT...",
		"GET {a}1; GET plain": "-CROSSSLOT...",
		"ONCE k token":        "-ERR 'once' is allowed only between MULTI and EXEC",
		"GET k; ONCE k token": "-ERR ONCE must be the first...",
		"REQUIRE k EQ; GET k": "-ERR syntax error, expected REQUIRE...",
		"SCAN 0":              "-ERR SCAN covers one shard...",
		"SCAN 0 MATCH *{a}*":  "-ERR SCAN covers one shard...",
		"SCAN 0 SHARD }x":     "-ERR invalid shard name...",
		"GET {\xff}":          "-ERR hash tag \"\\xff\" is not valid UTF-8",

		"GET " + large[:spec.MaxKeyBytes+1]:               "-ERR key of 1025 bytes exceeds the limit of 1024",
		"GET {" + large[:kv.MaxShardNameBytes+1] + "}":    "-ERR hash tag of 129 bytes...",
		"HSET k " + large[:spec.MaxKeyBytes+1] + " v":     "-ERR field name of 1025 bytes...",
		"ONCE k " + large[:spec.MaxTokenBytes+1] + ";":    "-ERR ONCE token of 129 bytes...",
		"SETRANGE k 4194304 x":                            "-ERR string of 4194305 bytes...",
		"SETRANGE k 9223372036854775807 x":                "-ERR string of 9223372036854775807 bytes...",
		strings.Repeat("SET k "+large+";", 4):             "-ERR block of...",
		strings.Repeat("GET k;", spec.MaxBlockCommands+1): "-ERR block exceeds the limit of 10000 commands...",
		"MSET" + strings.Repeat(" k "+large, 4):           "-ERR command of...",
	} {
		h := newHarness(t)
		h.expect(text, expected)
		h.expectNoRecords()
	}
}

func TestReplyAndAccessLimits(t *testing.T) {
	h := newHarness(t)
	h.expect("SETRANGE k 1048575 x", ":1048576")
	h.expect("MGET"+strings.Repeat(" k", 9), "-ERR reply exceeds the limit...")
	h.expect("EXISTS"+strings.Repeat(" k", 100), "-ERR request reads and writes more than the limit...")

	replies := h.call("%sGETDEL k; EXISTS k", strings.Repeat("GET k;", 7)).Elements
	if !replies[7].Matches("-ERR reply exceeds...") || !replies[8].Matches(":1") {
		t.Errorf("GETDEL past the reply limit returned %.80s and EXISTS then %s, expected an error and no deletion", replies[7], replies[8])
	}
	replies = h.call("%s", strings.Repeat("SETRANGE k 0 y;", 100)).Elements
	if !replies[0].Matches(":1048576") || !replies[99].Matches("-ERR request reads and writes more...") {
		t.Errorf("the first and the last of 100 large writes returned %s and %s", replies[0], replies[99])
	}
}

func TestWatchDoesNotCarryOverToANewShardOfTheSameName(t *testing.T) {
	dropped := newHarness(t)
	dropped.expect("SET k old", "+OK")
	block := dropped.watchKey("k")
	successor := newHarness(t)
	successor.shard.ID = 1 << 40
	successor.expect("SET k new", "+OK")
	successor.expectExec(block, "SET k overwritten", "*nil")
}

func TestShardsForgetTokensAtDifferentTimes(t *testing.T) {
	dueStamps := make(map[int64]bool)
	for _, shardID := range []uint64{1, 20_001, 1<<64 - 1} {
		h := newHarness(t)
		h.shard.ID = shardID
		h.expect("ONCE k token; INCR k", "[+OK :1]")
		due := h.shard.MaintenanceDue()
		if excess := due - h.now - tokenLifetimeMilliseconds; excess < 0 || excess > tokenTimerMilliseconds || dueStamps[due] {
			t.Errorf("shard %d forgets its token %d ms after the retention, expected a time of its own within a minute", shardID, excess)
		}
		dueStamps[due] = true
	}
}

func TestTokenOfALegacyPayloadMatchesItsRepeat(t *testing.T) {
	h := newHarness(t)
	for _, h.isLegacy = range []bool{true, false} {
		h.expect("ONCE k token; HSET k a 1 b 2", "[+OK :2]")
		h.expect("ONCE k token; HSET k b 2 a 1", "-EXECABORT ONCE token...")
	}
}

func TestBlockThatIsDelayedBeyondItsTokenIsAppliedOnce(t *testing.T) {
	h := newHarness(t)
	const block = "ONCE k token; SET k old"
	h.expect(block, "[+OK +OK]")
	h.expect("SET k new", "+OK")
	h.finishMaintenance()
	knownbug.ExpectFailure(t, "journal/bugs/commands/r40_once_token_ends_with_retention_or_drop.md", `^the key has the value "old"`, func() error {
		h.call(block)
		if value := h.call("GET k"); !value.Matches(`"new"`) {
			return fmt.Errorf(`the key has the value %s after the delayed repeat, expected "new"`, value)
		}
		return nil
	})
}
