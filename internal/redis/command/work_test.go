package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv"

	"pgregory.net/rapid"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/resptest"
)

const tooMuchWorkReply = "-ERR request reads and writes more than..."

// repeatIndexed concatenates format for each number from 1 to count.
func repeatIndexed(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index+1)
	}
	return text.String()
}

func isErrorReply(reply resptest.Reply) bool { return reply.Type == '-' }

func TestRequestPassesTombstonesAConstantNumberOfTimes(t *testing.T) {
	const tombstoneCount, repeatCount = 5000, 500
	h := newHarness(t)
	h.call("HSET hash live v%s", repeatIndexed(" %d v", tombstoneCount))
	h.call("HDEL hash%s", repeatIndexed(" %d", tombstoneCount))
	h.call("MSET%s; DEL%s", repeatIndexed(" k%d v", tombstoneCount), repeatIndexed(" k%d", tombstoneCount))
	h.call("XADD stream 0-1 f v;%s XADD stream * f v", repeatIndexed("XADD stream %d f v;", tombstoneCount))
	h.call("XDEL stream%s", repeatIndexed(" %d", tombstoneCount))
	for _, h.isLegacy = range []bool{false, true} {
		for _, text := range []string{
			strings.Repeat("HGETALL hash;", repeatCount),
			repeatIndexed("HSET hash new %d; HVALS hash; HDEL hash new;", repeatCount),
			repeatIndexed("SCAN %d SHARD default;", repeatCount),
			repeatIndexed("XRANGE stream %d + COUNT 1; XREVRANGE stream + - COUNT 2;", repeatCount),
			"XREAD STREAMS" + strings.Repeat(" stream", repeatCount) + repeatIndexed(" %d", repeatCount),
		} {
			if cost, limit := h.measureCost(text), (uncachedScanCount+2)*tombstoneCount; cost.Scanned > limit {
				t.Errorf("%.50s passed %d records, expected at most %d", text, cost.Scanned, limit)
			}
		}
	}
}

func TestScanCacheEqualsTheStore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := kvtest.NewShard()
		e := &execution{reader: records, txn: records}
		keys := rapid.SliceOfN(rapid.ByteRange(0, 3), 1, 3)
		for _, key := range rapid.SliceOf(keys).Draw(t, "initial") {
			records.Put(key, key)
		}
		t.Repeat(map[string]func(*rapid.T){
			"put":    func(t *rapid.T) { e.putRecord(keys.Draw(t, "key"), keys.Draw(t, "value")) },
			"delete": func(t *rapid.T) { e.deleteRecord(keys.Draw(t, "key")) },
			"": func(t *rapid.T) {
				lower, upper := keys.Draw(t, "lower"), keys.Draw(t, "upper")
				reverse, limit := rapid.Bool().Draw(t, "reverse"), rapid.IntRange(1, 9).Draw(t, "limit")
				collect := func(scan func(lower, upper []byte, reverse bool, visit func(key, value []byte) bool)) (found []string) {
					scan(lower, upper, reverse, func(key, value []byte) bool {
						found = append(found, fmt.Sprintf("%x=%x", key, value))
						return len(found) < limit
					})
					return found
				}
				if actual, expected := collect(e.scanRecords), collect(records.Scan); !slices.Equal(actual, expected) {
					t.Fatalf("the scan returned %v, expected %v", actual, expected)
				}
			},
		})
	})
}

// costlyBlocks hold commands that read few bytes for their CPU time.
var costlyBlocks = []struct {
	name, setup, command string
	maxSuccessCount      int
}{
	{"small fields", "HSET h" + repeatIndexed(" %d v", 1000), "HSCAN h 0 COUNT 1000 MATCH none;", 1000},
	{"pattern", "HSET h " + strings.Repeat("a", spec.MaxKeyBytes) + " v", "HSCAN h 0 MATCH *" + strings.Repeat("a", 250) + "b;", 400},
	{"float", "SET f 0", "INCRBYFLOAT f 1e-4900;", 200},
	{"missing fields", "HSET h" + repeatIndexed(" %d v", 100), "HDEL h" + strings.Repeat(" x", 100) + ";", 3000},
}

func TestBlockStopsAtTheWorkLimit(t *testing.T) {
	t.Parallel()
	for _, block := range costlyBlocks {
		h := newHarness(t)
		h.call("%s", block.setup)
		replies := h.call("%s", strings.Repeat(block.command, spec.MaxBlockCommands)).Elements
		successCount := slices.IndexFunc(replies, isErrorReply)
		if successCount < 1 || successCount > block.maxSuccessCount || !replies[spec.MaxBlockCommands-1].Matches(tooMuchWorkReply) {
			t.Errorf("%s: the first error has index %d, expected 1 to %d", block.name, successCount, block.maxSuccessCount)
		}
	}
}

func BenchmarkBlockAtTheWorkLimit(b *testing.B) {
	for _, block := range costlyBlocks {
		b.Run(block.name, func(b *testing.B) {
			h := newHarness(b)
			h.call("%s", block.setup)
			for request := h.encode(strings.Repeat(block.command, spec.MaxBlockCommands)); b.Loop(); {
				h.execute(request)
			}
		})
	}
}

func TestLegacyBlockPaysOnlyForRecordBytes(t *testing.T) {
	h := newHarness(t)
	h.isLegacy = true
	h.call("%sSET last v", strings.Repeat("EXISTS"+strings.Repeat(" x", 100)+";", 3000))
	h.expect("GET last", `"v"`)
}

func TestCommandOnTooManyLargeRecordsChangesNothing(t *testing.T) {
	t.Parallel()
	const count = maxWorkBytes/largeValueBytes + 10
	value := strings.Repeat("x", largeValueBytes-1)
	for _, test := range []struct {
		add, countCommand string
		refused           []string
	}{
		{"SET %d ", "STRLEN 1", []string{"DEL" + repeatIndexed(" %d", count), "MSET" + repeatIndexed(" %d v", count)}},
		{"HSET h %d ", "HLEN h; HSTRLEN h 1", []string{"HDEL h" + repeatIndexed(" %d", count), "HSET h" + repeatIndexed(" %d v", count)}},
		{"XADD s %d f ", "XLEN s", []string{"XDEL s" + repeatIndexed(" %d", count)}},
	} {
		h := newHarness(t)
		for index := range count {
			h.call(test.add+"%s", index+1, value)
		}
		expected := h.call("%s", test.countCommand).String()
		h.shard.Cost = kvtest.Cost{}
		for _, text := range test.refused {
			h.expect(text, tooMuchWorkReply)
		}
		h.expect(test.countCommand, expected)
		if h.shard.Cost.Writes > 0 {
			t.Errorf("%.20s wrote %d records, expected none", test.refused[0], h.shard.Cost.Writes)
		}
	}
}

func TestLargestCommandsOnSmallRecordsSucceed(t *testing.T) {
	const count = spec.MaxArgumentCount/2 - 1
	h := newHarness(t)
	h.expect("MSET"+repeatIndexed(" %d v", count), "+OK")
	h.expect("DEL"+repeatIndexed(" %d", 2*count), fmt.Sprint(":", count))
	h.expect("HSET h"+repeatIndexed(" %d v", count), fmt.Sprint(":", count))
	h.expect("HDEL h"+repeatIndexed(" %d", 2*count), fmt.Sprint(":", count))
}

func TestTrimStopsAtTheWorkLimit(t *testing.T) {
	t.Parallel()
	const count, keptCount = 150, 70
	h := newHarness(t)
	for index := range count {
		h.call("XADD s %d f %s", index+1, strings.Repeat("x", largeValueBytes-1))
	}
	for _, text := range []string{"XTRIM s MAXLEN 70", "XTRIM s MINID 81", "XADD s MAXLEN 70 1000 f v"} {
		h.expect(text, "-ERR exact trim scans more than...")
		h.expect("XLEN s", fmt.Sprint(":", count))
	}
	for deletedCount := 0; deletedCount < count-keptCount; {
		h.shard.Cost = kvtest.Cost{}
		reply := h.call("XTRIM s MINID ~ 81")
		var stepCount int
		if _, _ = fmt.Sscanf(reply.String(), ":%d", &stepCount); stepCount == 0 || h.shard.Cost.Scanned > maxWorkBytes/largeValueBytes+5 {
			t.Fatalf("an approximate trim returned %s after scanning %d entries", reply, h.shard.Cost.Scanned)
		}
		deletedCount += stepCount
	}
	h.expect("XLEN s; XADD s 1000 f v", fmt.Sprintf(`[:%d "1000-0"]`, keptCount))
}

func TestMayRunLong(t *testing.T) {
	h := newHarness(t)
	for text, expected := range map[string]bool{
		"SET k v":                            false,
		"ONCE k t; XADD s * f v; HSET h f v": false,
		"XADD s MAXLEN ~ 100000 * f v":       false,
		"XADD s MAXLEN 100000 * f v":         true,
		"XADD s MINID ~ 5 LIMIT 0 * f v":     true,
		"SET k v; HGETALL h":                 true,
		"DEL" + repeatIndexed(" %d", 100):    true,
		strings.Repeat("INCR k;", 100):       true,
	} {
		if actual := (Machine{}).MayRunLong(h.encode(text).Payload); actual != expected {
			t.Errorf("MayRunLong(%.40s) is %t, expected %t", text, actual, expected)
		}
	}
}

// A command that scans and is not marked would delay other shards.
func TestScanningCommandsAreMarked(t *testing.T) {
	h := newHarness(t)
	h.fillShard(1000)
	for _, text := range append([]string{"HKEYS hash", "HVALS hash", "HGETALL hash"}, sizeIndependentCommands...) {
		if h.measureCost(text).Scanned > 0 && !(Machine{}).MayRunLong(h.encode(text).Payload) {
			t.Errorf("%s scans, and MayRunLong is false", text)
		}
	}
}

func TestMayGrow(t *testing.T) {
	h := newHarness(t)
	for text, expected := range map[string]bool{
		"SET k v": true, "XADD s MAXLEN 1 * f v": true, "DEL k; INCR k": true,
		"GET k": false, "EXPIRE k 1": false, "ONCE k t; HLEN h; HDEL h f; XTRIM s MAXLEN 0": false,
		"ONCE k t; GETDEL k; ZPOPMIN z 5": false, "HGETALL h; GETEX k EX 1; DEL h": false,
		"ONCE k t; HGETALL h; HDEL h f": true, "ONCE k t; GETEX k EX 1": true, "ONCE k t; EXPIRE k 1; MGET k": true,
	} {
		if actual := (Machine{}).EstimateGrowth(h.encode(text).Payload).AddsData; actual != expected {
			t.Errorf("AddsData of %s is %t, expected %t", text, actual, expected)
		}
	}
}

// RecordCount determines the number of further maintenance entries, which delay the shard's writes.
func TestStoreCommandRecordEstimateIsBoundedByArgumentCount(t *testing.T) {
	const maxArgumentCount = 3
	h := newHarness(t)
	for _, text := range []string{"SUNIONSTORE d s", "SINTERSTORE d s", "SDIFFSTORE d s", "ZUNIONSTORE d 1 s", "ZINTERSTORE d 1 s", "ZDIFFSTORE d 1 s"} {
		if recordCount := (Machine{}).EstimateGrowth(h.encode(text).Payload).RecordCount; recordCount > maxArgumentCount {
			t.Errorf("RecordCount of %s is %d, expected at most %d", text, recordCount, maxArgumentCount)
		}
	}
}

func TestSlowScoresCountAgainstTheWorkLimit(t *testing.T) {
	h := newHarness(t)
	h.expect("ZADD z XX"+strings.Repeat(" 5e-300 m", 5000), ":0")
	for _, text := range []string{
		"ZADD z XX" + strings.Repeat(" 5e-324 m", 5000),
		"ZUNIONSTORE z 5000" + strings.Repeat(" a", 5000) + " WEIGHTS" + strings.Repeat(" 5e-324", 5000),
	} {
		h.isFormat3 = false
		h.expect(text, "-"+errTooMuchWork.Error())
		h.isFormat3 = true
		h.expect(text, ":0")
	}
}

func TestSlowBoundsAndScoresOutOfRangeCountAgainstTheWorkLimit(t *testing.T) {
	h := newHarness(t)
	run := func(name, number string) resptest.Reply {
		return h.decode(h.execute(h.encodeEval(fmt.Sprintf("for i = 1, 5000 do redis.pcall('%s', KEYS[1], '%s', '%[2]s') end return 1", name, number))))
	}
	for _, name := range []string{"ZCOUNT", "ZADD"} {
		for number, isSlow := range map[string]bool{"7": false, "+inf": false, "5e-324": true, "12345000000000001774e288": true, "-1.2345678901234567e-300": false, "1.8e308": true, "1e-330": true, strings.Repeat("7", 310): true} {
			if reply := run(name, number); isErrorReply(reply) != isSlow {
				t.Errorf("5000 calls of %s with %.20s returned %v, expected an error: %t", name, number, reply, isSlow)
			}
		}
	}
}

func TestMergedReadWithSmallRepliesCoversLargeRecords(t *testing.T) {
	h := newHarness(t)
	h.call("SETRANGE k 199999 v")
	reads := slices.Repeat([]*kv.Request{new(h.encode("GETRANGE k 0 79"))}, 1000)
	if count := len(SplitResults(h.execute(*MergeReads(reads, 0)))); count < 100 || count == len(reads) {
		t.Errorf("the batch answered %d of %d reads, expected at least 100 and not all", count, len(reads))
	}
}
