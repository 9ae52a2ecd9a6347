package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"sunkv/internal/kv"
)

// In a template, "a|b" is a choice, and a word of conflictPlaceholders stands for its choices.
var (
	conflictPlaceholders = map[string]string{
		"name": "a|b|c|d", "number": "0|1|2|3|5|9", "id": "1|2|3|4|5|6|7|8|9|10|11|12", "ms": "-1|5|20|40|100000|100000",
		"hash": "h|h|h|h|h|x|k", "stream": "x|x|x|x|x|x|x|h|k", "key": "h|h|x|k|s|z|l", "list": "l|l|l|l|s", "set": "s|s|s|s|h", "zset": "z|z|z|z|s",
	}
	conflictWrites = []string{
		"XADD stream * f v", "XADD stream id f v", "XADD stream MAXLEN =|~ number *|id f v", "XADD stream MAXLEN ~ number LIMIT number * f v",
		"XADD stream MINID id * f v", "XTRIM stream MAXLEN =|~ number", "XTRIM stream MINID id", "XDEL stream id id", "XADD stream NOMKSTREAM * f v",
		"HSET hash name number", "HMSET hash name number name number", "HSETNX hash name 1", "HINCRBY|HINCRBYFLOAT hash name 1", "HDEL hash name name name",
		"HSET hash name " + strings.Repeat("v", maxInlineHashBytes), "PEXPIRE key ms", "PEXPIREAT key 1|1900000000000", "PERSIST key",
		"DEL|INCR|GETDEL|GET key", "SET key v", "MSET key v key v", "RENAME key key",
		"HPEXPIRE hash ms FIELDS 2 name name", "HSETEX hash PX ms FIELDS 1 name number", "HGETEX hash PX ms FIELDS 1 name", "HPERSIST|HGETDEL hash FIELDS 1 name",
		"SADD|SADD|SREM set name name", "SADD|SREM set name", "SMOVE set set name", "ZADD zset GT|CH number name", "ZINCRBY zset 1 name", "ZREM zset name name",
		"ZUNIONSTORE key 2 set zset",
		"XGROUP CREATE stream g 0 MKSTREAM", "XGROUP CREATE|SETID stream g 0", "XGROUP DELCONSUMER stream g name", "XREADGROUP GROUP g name COUNT number STREAMS stream >|>|0",
		"XSETID stream id", "XACK stream g id id", "XCLAIM stream g name 0 id FORCE", "XAUTOCLAIM stream g name number 0",
		"LPUSH|RPUSH|RPUSHX list name name", "LPOP|RPOP list number", "LSET|LREM list number name", "LINSERT list AFTER name name",
		"LTRIM list number number", "RPOPLPUSH list list", "LMPOP 2 list list LEFT", "BLPOP|BRPOPLPUSH list list 0", "BZMPOP 0 2 zset zset MIN",
	}
	conflictReads = []string{
		"XRANGE stream -|id +|id", "XRANGE stream -|id +|id COUNT number", "XREVRANGE stream +|id|id -|id COUNT number", "XLEN stream",
		"XREAD COUNT number STREAMS stream id|id|$|+", "XREAD COUNT 1 TRIMMED ERROR STREAMS stream stream id id", "XREAD BLOCK 1 STREAMS stream id|$",
		"HGET|HEXISTS|HSTRLEN hash name", "HMGET hash name name", "HLEN|HLEN|HGETALL|HKEYS|HVALS hash", "HSCAN hash 0",
		"HSCAN hash 0 MATCH name COUNT 1|9", "HSCAN hash 0 NOVALUES", "SSCAN set 0 MATCH name", "SINTER|SUNION|SDIFF set set", "SINTERCARD 2 set key",
		"SCAN 0 SHARD default COUNT 1|9 TYPE set|zset|string", "REQUIRE hash FIELD name EQ number",
		"GET|EXISTS|TYPE|PTTL|STRLEN key", "MGET|EXISTS key key", "SCAN 0 SHARD default", "WATCH key", "REQUIRE hash FIELD name ABSENT",
		"XPENDING stream g", "XINFO GROUPS stream", "XINFO STREAM stream FULL",
		"LLEN list", "LRANGE list 0 number", "LINDEX list number", "LPOS list name",
		"HPTTL hash FIELDS 1 name", "SISMEMBER|SMISMEMBER set name", "SCARD|SMEMBERS|SINTER set", "ZSCORE|ZMSCORE|ZRANK zset name", "ZCARD zset", "XINFO STREAM stream",
	}
)

func expandTemplate(random *rand.Rand, template string) string {
	words := strings.Fields(template)
	for index, word := range words {
		choices := strings.Split(word, "|")
		words[index] = choices[random.IntN(len(choices))]
		if nested, found := conflictPlaceholders[words[index]]; found {
			words[index] = expandTemplate(random, nested)
		}
	}
	return strings.Join(words, " ")
}

// generateRequest returns a command or a block.
func generateRequest(random *rand.Rand, templates []string) (text string, request kv.Request) {
	for {
		text = expandTemplate(random, templates[random.IntN(len(templates))])
		if random.IntN(5) == 0 {
			text += ";" + expandTemplate(random, templates[random.IntN(len(templates))])
		}
		if request, err := encodeRequest(text); err == nil {
			return text, request
		}
	}
}

func generateShard(t *testing.T, random *rand.Rand) *harness {
	h := newHarness(t)
	for index := range random.IntN(10) {
		h.call("XADD x %d f v", index+1)
	}
	for range random.IntN(24) {
		_, request := generateRequest(random, conflictWrites)
		h.execute(request)
		h.now += random.Int64N(3)
	}
	return h
}

func generatePendingWrites(h *harness, random *rand.Rand) (texts []string, pending []kv.PendingWrite) {
	timestampMs := h.now
	for range 1 + random.IntN(4) {
		timestampMs += random.Int64N(15)
		text, request := generateRequest(random, conflictWrites)
		switch random.IntN(12) {
		case 0:
			text = "maintenance"
			request.Payload = Machine{}.PlanMaintenance(h.shard, timestampMs, 1)[0].Payload
		case 1:
			text = "ONCE x token;" + text
			request = h.encode(text)
		case 2, 3:
			request.Payload[0] &^= payloadVersionBits
		case 4:
			request.Payload[0] &^= payloadSinceVersion4
		}
		texts = append(texts, fmt.Sprintf("%.80s at %+d ms", text, timestampMs-h.now))
		pending = append(pending, kv.PendingWrite{Payload: request.Payload, TimestampMs: timestampMs})
	}
	return texts, pending
}

func TestPendingWritesChangeNoAdmittedReply(t *testing.T) {
	t.Parallel()
	const seedCount, readsPerSeed = 8000, 16
	admittedCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := generateShard(t, random)
		writeTexts, pending := generatePendingWrites(h, random)
		// The bits of an index select the writes that the shard has applied.
		var futures []kv.Reader
		for subsequence := range 1 << len(pending) {
			future := h.shard.Clone()
			for index, write := range pending {
				if subsequence>>index&1 != 0 {
					future.Apply(Machine{}, write.TimestampMs, write.Payload)
				}
			}
			futures = append(futures, future)
		}
		for range readsPerSeed {
			readText, read := generateRequest(random, conflictReads)
			reply, status := Machine{}.ReadBefore(pending, h.shard, h.now, read.Payload, nil)
			if status == kv.ReadConflict {
				continue
			}
			admittedCount++
			_, reply = cutReadVersion(reply)
			for subsequence, future := range futures {
				expected, expectedStatus := Machine{}.Read(future, h.now, read.Payload, nil)
				if _, expected = cutReadVersion(expected); !bytes.Equal(reply, expected) || status != expectedStatus {
					t.Fatalf("stale read: seed %d: %s returned %.200q, and %.200q after subsequence %b of %q", seed, readText, reply, expected, subsequence, writeTexts)
				}
			}
		}
	}
	if admittedCount < seedCount*readsPerSeed/6 {
		t.Errorf("only %d of %d reads were admitted", admittedCount, seedCount*readsPerSeed)
	}
}

func (h *harness) repeatPendingWrite(text string, count int) (pending []kv.PendingWrite) {
	for range count {
		pending = append(pending, kv.PendingWrite{Payload: h.encode(text).Payload, TimestampMs: h.now + 100})
	}
	return pending
}

func newHotKeyHarness(t testing.TB) *harness {
	h := newHarness(t)
	for index := range 1000 {
		h.call("XADD x %d f v", index+1)
	}
	h.call("HSET h title x count 1; EXPIRE h 60; SET k v; SADD s a")
	return h
}

func TestReadWaitsOnlyForWritesThatCanChangeItsReply(t *testing.T) {
	h := newHotKeyHarness(t)
	for _, test := range []struct{ write, admitted, conflicting string }{
		{"XADD x * f v", "XRANGE x 1 1000-0", "XRANGE x 990 1001"},
		{"XADD x * f v", "XRANGE x 951 + COUNT 50", "XRANGE x 952 + COUNT 50"},
		{"XADD x * f v", "XREVRANGE x (1000-0 - COUNT 50", "XREVRANGE x + - COUNT 50"},
		{"XADD x * f v", "XREAD COUNT 50 STREAMS x 950", "XREAD COUNT 1 STREAMS x +"},
		{"XADD x * f v", "EXISTS x; TYPE x; TTL x", "XLEN x"},
		{"XADD x MAXLEN 1000 * f v", "XRANGE x 4 50", "XRANGE x 3 50"},
		{"XADD x MAXLEN 1000 * f v", "XREVRANGE x 53 - COUNT 50", "XREVRANGE x 52 - COUNT 50"},
		{"XADD x MAXLEN ~ 1000 * f v", "XRANGE x - + COUNT 50", "XRANGE x - +"},
		{"XADD x MAXLEN ~ 900 * f v", "XRANGE x 104 + COUNT 50", "XRANGE x 100 + COUNT 50"},
		{"XTRIM x MINID 500", "XRANGE x 500 +", "XRANGE x 499 +"},
		{"XDEL x 500", "XRANGE x 501 +", "XRANGE x 400 500"},
		{"ONCE x token; XADD x * f v; EXPIRE x 60; HINCRBY h count 1", "XRANGE x 1 50; HGET h title", "TTL x"},
		{"HINCRBY h count 1", "HMGET h title other; HLEN h; HEXISTS h count", "HGET h count"},
		{"HSET h new 1", "HGET h title", "HLEN h"},
		{"REQUIRE h FIELD title EQ x; SET k w", "HGETALL h", "GET k"},
		{"HINCRBY h count 1", "REQUIRE h FIELD title EQ x; HKEYS h; HSCAN h 0 MATCH title; HSCAN h 0 NOVALUES", "REQUIRE h FIELD count EQ 1; GET k"},
		{"HINCRBY h count 1", "SCAN 0 SHARD default", "HSCAN h 0"},
		{"HSET h new 1", "SCAN 0 SHARD default", "HKEYS h"},
		{"HSET new f v; SADD s a", "SSCAN s 0; SINTER s s; SUNION s s; SDIFF s s; SINTERCARD 1 s", "SCAN 0 SHARD default"},
		{"EXPIRE k 60", "GET k", "WATCH k"},
	} {
		pending := h.repeatPendingWrite(test.write, 3)
		for text, expected := range map[string]kv.ReadStatus{test.admitted: kv.ReadDone, test.conflicting: kv.ReadConflict} {
			if _, status := (Machine{}).ReadBefore(pending, h.shard, h.now, h.encode(text).Payload, nil); status != expected {
				t.Errorf("%s has the status %d before %s, expected %d", text, status, test.write, expected)
			}
		}
	}
}

func BenchmarkReadBefore(b *testing.B) {
	h := newHotKeyHarness(b)
	for _, test := range [][2]string{{"HGET h title", "HINCRBY h count 1"}, {"XREVRANGE x 900 - COUNT 50", "XADD x MAXLEN 1000 * f v"}} {
		for _, pendingCount := range []int{0, 1, 10, 100} {
			pending, payload := h.repeatPendingWrite(test[1], pendingCount), h.encode(test[0]).Payload
			b.Run(fmt.Sprintf("%s/%d pending", test[0], pendingCount), func(b *testing.B) {
				var buffer []byte
				for b.Loop() {
					buffer, _ = Machine{}.ReadBefore(pending, h.shard, h.now, payload, buffer[:0])
				}
			})
		}
	}
}
