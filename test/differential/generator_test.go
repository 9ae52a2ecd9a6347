package differential_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// commandTemplates are expanded by generator. A word in lowercase is a placeholder, and one that ends in '?' is optional.
var commandTemplates = []string{
	"GET key", "SET key value", "SET key value set-option? set-option? set-option?", "SETNX key value", "GETSET key value",
	"SETEX key seconds value", "PSETEX key milliseconds value", "GETDEL key", "GETEX key getex-option? getex-option?",
	"MGET key key? key?", "MSET key value key value", "MSETNX key value key value", "DELIFEQ key value",
	"INCR key", "DECR key", "INCRBY key integer", "DECRBY key integer", "INCRBYFLOAT key float",
	"APPEND key value", "STRLEN key", "GETRANGE key integer integer", "SETRANGE key offset value",

	"DEL key key?", "UNLINK key key?", "EXISTS key key? key?", "TYPE key", "RENAME key key", "RENAMENX key key",
	"EXPIRE key seconds condition? condition?", "PEXPIRE key milliseconds condition?", "EXPIREAT key unix-seconds condition?",
	"PEXPIREAT key unix-milliseconds condition?", "TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key", "PERSIST key",

	"HSET key field value", "HSET key field value field value", "HSET key many-fields", "HMSET key field value",
	"HSETNX key field value", "HGET key field", "HMGET key field field?", "HGETALL key", "HKEYS key", "HVALS key", "HLEN key",
	"HEXISTS key field", "HSTRLEN key field", "HDEL key field field? field?", "HINCRBY key field integer",
	"HINCRBYFLOAT key field float", "HSCAN key 0 COUNT 1000 hscan-option? hscan-option?",

	"HEXPIRE key seconds condition? fields", "HPEXPIRE key milliseconds condition? condition? fields", "HEXPIREAT key unix-seconds condition? fields",
	"HPEXPIREAT key unix-milliseconds condition? fields", "HTTL key fields", "HPTTL key fields", "HEXPIRETIME key fields", "HPEXPIRETIME key fields",
	"HPERSIST key fields", "HGETDEL key fields", "HGETEX key getex-option? getex-option? fields", "HSETEX key hsetex-option? hsetex-option? field-values",

	"SADD key field field? field?", "SADD key field field field", "SADD key many-members", "SREM key field field?", "SREM key many-members", "SISMEMBER key field",
	"SMISMEMBER key field rare-field?", "SCARD key", "SMEMBERS key", "SSCAN key 0 COUNT 1000 hscan-option?", "SMOVE key key field", "SPOP key sample-count",
	"SRANDMEMBER key sample-count", "SUNION key key? key?", "SINTER key key? key?", "SDIFF key key? key?", "SUNIONSTORE key key key?", "SINTERSTORE key key key?",
	"SDIFFSTORE key key key?", "SINTERCARD counted-keys", "SINTERCARD counted-keys LIMIT length",

	"ZADD key score field score field", "ZADD key zadd-option? zadd-option? score field", "ZADD key zadd-option? many-scores", "ZADD key many-scores",
	"ZINCRBY key score field", "ZREM key field field?", "ZREM key many-members", "ZCARD key", "ZSCORE key field", "ZMSCORE key field rare-field?",
	"ZRANK key rare-field WITHSCORE?", "ZREVRANK key field WITHSCORE?", "ZSCAN key 0 COUNT 1000 NOSCORES hscan-option?", "ZPOPMIN key length?", "ZPOPMAX key length?",
	"ZRANGE key integer integer REV? WITHSCORES?", "ZRANGE key score-bound score-bound BYSCORE? REV? limit? WITHSCORES?", "ZREVRANGE key integer integer WITHSCORES?",
	"ZRANGEBYSCORE key score-bound score-bound WITHSCORES? limit?", "ZREVRANGEBYSCORE key score-bound score-bound limit? WITHSCORES?",
	"ZCOUNT key score-bound score-bound", "ZREMRANGEBYRANK key integer integer", "ZREMRANGEBYSCORE key score-bound score-bound",
	"ZUNION counted-keys algebra-option? WITHSCORES?", "ZINTER counted-keys algebra-option? WITHSCORES?", "ZDIFF counted-keys algebra-option?",
	"ZUNIONSTORE key counted-keys algebra-option?", "ZINTERSTORE key counted-keys algebra-option?", "ZDIFFSTORE key counted-keys",
	"ZADD key score long-member score long-member 7 long-member", "ZREM key long-member", "ZRANK key long-member", "ZINCRBY key score long-member",
	// Ranges of names need equal scores.
	"ZADD {t}names equal-scores", "ZRANGE {t}names name-bound name-bound BYLEX REV? limit? WITHSCORES?", "ZRANGEBYLEX {t}names name-bound name-bound limit?",
	"ZREVRANGEBYLEX {t}names name-bound name-bound limit?", "ZLEXCOUNT {t}names name-bound name-bound", "ZREMRANGEBYLEX {t}names name-bound name-bound",
	"ZSCAN {t}names 0 COUNT 1000",

	"LPUSH key field value?", "RPUSH key value field?", "LPUSH key many-members", "RPUSH key many-fields many-members", "LPUSHX key field field?", "RPUSHX key value",
	"LPOP key length?", "RPOP key integer?", "LMPOP counted-keys list-end count?", "LLEN key", "LRANGE key integer integer", "LRANGE key 0 -1", "LINDEX key integer",
	"LSET key list-index value", "LINSERT key pivot-side element value", "LREM key integer element", "LTRIM key integer integer",
	"LPOS key element lpos-option? lpos-option? lpos-option?", "LMOVE key key list-end list-end", "RPOPLPUSH key key",
	"BLPOP key key? pop-timeout", "BRPOP key key? pop-timeout", "BLMPOP pop-timeout counted-keys list-end count?", "BLMOVE key key list-end list-end pop-timeout",
	"BRPOPLPUSH key key pop-timeout", "ZMPOP counted-keys score-end count?", "BZMPOP pop-timeout counted-keys score-end count?",
	"BZPOPMIN key key? pop-timeout", "BZPOPMAX key key? pop-timeout",

	"XINFO STREAM key", "XINFO STREAM key FULL count?", "XINFO GROUPS key",
	"XGROUP CREATE key group read-id MKSTREAM?", "XGROUP CREATE key group 0 MKSTREAM entries-read?", "XGROUP SETID key group read-id entries-read?", "XGROUP group-change",
	"XREADGROUP GROUP group field count? NOACK? STREAMS key >", "XREADGROUP GROUP group field count? BLOCK timeout STREAMS key key > >",
	"XREADGROUP GROUP group field count? STREAMS key read-id", "XACK key group id id id?", "XPENDING key group", "XPENDING key group idle-filter? bound bound length field?",
	"XCLAIM key group field min-idle id id id claim-option? FORCE?", "XAUTOCLAIM key group field min-idle bound count? JUSTID?", "XINFO CONSUMERS key group",
	"XADD key new-id field value", "XADD key new-id field value", "XADD key new-id field value field value",
	"XADD key NOMKSTREAM? trim? new-id field value", "XRANGE key bound bound count?", "XREVRANGE key bound bound count?",
	"XRANGE key - + count?", "XREVRANGE key + - count?", "XLEN key", "XDEL key id id? id?", "XTRIM key trim trim-tail?",
	"XREAD count? STREAMS key read-id", "XREAD count? STREAMS key key read-id read-id", "XREAD BLOCK timeout STREAMS key read-id",

	"SCAN 0 MATCH key-pattern COUNT 1000 scan-option?", "PING value?", "ECHO value",
}

// generator makes commands on a few keys, most of them valid. It leaves out what depends on timing or on Valkey's memory
// layout: generated stream ids, short expiries and approximate trimming.
type generator struct {
	random *rand.Rand
	// streamClock makes most new stream ids increase.
	streamClock int
}

func newGenerator(seed uint64) *generator { return &generator{random: rand.New(rand.NewPCG(seed, 0))} }

func (g *generator) pick(choices ...string) string { return choices[g.random.IntN(len(choices))] }

func (g *generator) isOneIn(count int) bool { return g.random.IntN(count) == 0 }

var (
	setCommands = regexp.MustCompile(`^S(ADD|REM|IS|MIS|CARD|MEMBERS|SCAN|MOVE|POP|RAND|UNION|INTER|DIFF)`)
	// With another argument, unextendedTemplates have keys in two shards, or abort a block only in Valkey.
	unextendedTemplates = regexp.MustCompile(`^XINFO (GROUPS|CONSUMERS)|group-change|\? pop-timeout$`)
	// Without their last arguments, untruncatedCommands are random, block, or differ as documented.
	untruncatedCommands = regexp.MustCompile(`SCAN|XREAD|XINFO|XGROUP|SPOP|SRANDMEMBER`)
)

// findGroup returns M for the commands of sets, L for those of lists, and otherwise the first letter of the command's non-blocking form.
func findGroup(template string) byte {
	if template = strings.TrimPrefix(template, "B"); setCommands.MatchString(template) {
		return 'M'
	} else if strings.HasPrefix(template, "RP") {
		return 'L'
	}
	return template[0]
}

func (g *generator) generateCommand() []string {
	template := g.pick(commandTemplates...)
	words := g.expandTemplate(template, findGroup(template))
	switch {
	case g.isOneIn(60) && len(words) > 1 && !untruncatedCommands.MatchString(words[0]):
		words = words[:1+g.random.IntN(len(words)-1)]
	case g.isOneIn(60) && !unextendedTemplates.MatchString(template):
		words = append(words, "{t}extra")
	case g.isOneIn(20):
		words[0] = strings.ToLower(words[0])
	}
	return words
}

// expandTemplate prefers keys that are named after group, so that most commands find their type.
func (g *generator) expandTemplate(template string, group byte) (words []string) {
	for word := range strings.FieldsSeq(template) {
		name, isOptional := strings.CutSuffix(word, "?")
		if isOptional && g.isOneIn(2) {
			continue
		}
		if name == "key" {
			words = append(words, g.generateKey(group))
		} else if nested, found := g.chooseOption(name); found {
			words = append(words, g.expandTemplate(nested, group)...)
		} else {
			words = append(words, g.generateWord(name))
		}
	}
	return words
}

func (g *generator) generateKey(group byte) string {
	prefix := string(group)
	if !strings.Contains("HXMZL", prefix) {
		prefix = "S"
	}
	if g.isOneIn(12) {
		prefix = g.pick("H", "X", "S", "M", "Z", "L")
	}
	return "{t}" + prefix + g.pick("1", "2", "3")
}

func (g *generator) chooseOption(name string) (template string, found bool) {
	expiries := []string{"EX seconds", "PX milliseconds", "EXAT unix-seconds", "PXAT unix-milliseconds"}
	switch name {
	case "set-option":
		return g.pick(append(expiries, "NX", "XX", "GET", "KEEPTTL", "IFEQ value", "PERSIST")...), true
	case "getex-option":
		return g.pick(append(expiries, "PERSIST", "KEEPTTL")...), true
	case "condition":
		return g.pick("NX", "XX", "GT", "LT", "GT", "LT", "NEVER"), true
	case "many-fields":
		return strings.Repeat("rare-field value ", 40), true
	case "many-members":
		return strings.Repeat("rare-field ", 50), true
	case "many-scores":
		return strings.Repeat("valid-score rare-field ", 40), true
	case "equal-scores":
		return strings.Repeat("7 rare-field ", 30), true
	case "fields":
		return g.pick("FIELDS 1 field", "FIELDS 2 field field", "FIELDS 3 field rare-field field", "FIELDS 50 many-members", "FIELDS length field"), true
	case "field-values":
		return g.pick("FIELDS 1 field value", "FIELDS 2 field value field value", "FIELDS 40 many-fields", "FIELDS length field value"), true
	case "hsetex-option":
		return g.pick(append(expiries, "NX", "XX", "FNX", "FXX", "KEEPTTL", "PERSIST")...), true
	case "sample-count":
		return g.pick("0", "1000", "-9223372036854775808", "X"), true
	case "counted-keys":
		return g.pick("1 key", "2 key key", "2 key key", "2 key {t}M1", "3 key key key", "0 key", "20 key", "X key"), true
	case "algebra-option":
		return g.pick("WEIGHTS 2 -0.5", "WEIGHTS 0 X", "AGGREGATE MIN", "AGGREGATE MAX", "WEIGHTS 0 1 AGGREGATE SUM", "AGGREGATE X", "WITHSCORES"), true
	case "list-end":
		return g.pick("LEFT", "RIGHT", "LEFT", "RIGHT", "Left", "X"), true
	case "entries-read":
		return "ENTRIESREAD " + g.pick("0", "-1", "-2"), true
	case "group-change":
		return g.pick("DESTROY key group", "CREATECONSUMER key group field", "DELCONSUMER key group field"), true
	case "idle-filter":
		return "IDLE min-idle", true
	case "claim-option":
		return g.pick("JUSTID", "IDLE 9000000", "TIME 5", "RETRYCOUNT length", "LASTID id", "IDLE X"), true
	case "score-end":
		return g.pick("MIN", "MAX", "MIN", "Max", "LEFT"), true
	case "pivot-side":
		return g.pick("BEFORE", "AFTER", "BEFORE", "After", "X"), true
	case "element":
		return g.pick("value", "rare-field"), true
	case "lpos-option":
		return g.pick("RANK integer", "COUNT length", "MAXLEN integer"), true
	case "zadd-option":
		return g.pick("NX", "XX", "GT", "LT", "CH", "INCR"), true
	case "limit":
		// What Valkey returns for a negative offset depends on the encoding of the set.
		return "LIMIT " + g.pick("0", "1", "3", "40", "X") + " length", true
	case "hscan-option":
		return g.pick("MATCH field-pattern", "NOVALUES", "COUNT 0", "COUNT X", "TYPE HASH"), true
	case "scan-option":
		return g.pick("TYPE STRING", "TYPE HASH", "TYPE STREAM", "TYPE LIST", "TYPE SET", "TYPE ZSET", "TYPE NOTHING", "NOVALUES"), true
	case "trim":
		return g.pick("MAXLEN =? length", "MAXLEN length", "MINID =? id"), true
	case "trim-tail":
		return g.pick("", "", "", "", "LIMIT length", "MAXLEN 1", "NOMKSTREAM"), true
	case "count":
		return "COUNT length", true
	}
	return "", false
}

func (g *generator) generateWord(name string) string {
	switch name {
	case "value":
		return g.pick("", "a", "b", "1", "-7", "007", "2.5", " 3", "9223372036854775807", "-9223372036854775808", "line\r\nbreak\x00",
			strings.Repeat("v", 1500))
	case "integer":
		return g.pick("0", "1", "2", "5", "-1", "-3", "-100", "100", "+1", "x", "9223372036854775807", "-9223372036854775808")
	case "list-index":
		// In one of its encodings of lists, Valkey truncates the index of LSET to 32 bits.
		return g.pick("0", "1", "40", "100", "-1", "-3", "-100", "+1", "x", "2147483647", "-2147483648")
	case "float":
		return g.pick("0.1", "-2.5", "3", "1e3", "1.0e-5", ".5", "123456789.123456789", "inf", "nan", "x", "")
	case "valid-score":
		return g.pick("0", "1", "2", "-3", "2.5", "0.125", "100", "1800000000000", "inf", "-inf")
	case "score":
		return g.pick(g.generateWord("valid-score"), g.generateWord("valid-score"), g.pick("1e3", ".5", "+inf", "nan", "x", "", "1e999"))
	case "score-bound":
		return g.pick("", "(") + g.generateWord("score")
	case "name-bound":
		return g.pick("-", "+", "[", "x", "["+g.generateWord("rare-field"), "["+g.generateWord("rare-field"), "("+g.generateWord("rare-field"))
	case "offset":
		return g.pick("0", "1", "3", "20", "-1", "x")
	case "length":
		return g.pick("0", "1", "2", "3", "5", "8", "20", "-1", "x")
	case "group":
		return g.pick("g", "g", "g", "h")
	case "min-idle":
		return g.pick("0", "0", "0", "-1", "5000000", "x")
	case "pop-timeout":
		return g.pick("0.001", "0.001", "1e-4", ".001", "0.001", "-1", "x", "1e30")
	case "timeout":
		return g.pick("1", "1", "-1", "x")
	case "field":
		return g.pick("a", "b", "c", "", "f1", "f2")
	case "long-member":
		return strings.Repeat("m", 1023) + g.pick("a", "ab", "b1", "b2", "b3", strings.Repeat("b", 33), strings.Repeat("b", 3000))
	case "rare-field":
		return "f" + strconv.Itoa(g.random.IntN(200))
	case "field-pattern":
		return g.pick("*", "f?", "f1*", "[a-c]", "[^a]*", "*1*2", `\a`, "[c-a]", "f[", "[]", "")
	case "key-pattern":
		return "{t}" + g.pick("*", "H*", "?1", "[SX][^2]", "*3")
	case "seconds", "milliseconds", "unix-seconds", "unix-milliseconds":
		return g.generateExpiry(name)
	case "new-id", "id", "bound", "read-id":
		return g.generateStreamID(name)
	}
	return name
}

// generateExpiry returns times that are invalid, past, or days apart from now and from each other.
func (g *generator) generateExpiry(unit string) string {
	if g.isOneIn(6) {
		return g.pick("0", "-5", "x", "9223372036854775807", "-9223372036854775808")
	}
	amount := int64(1+g.random.IntN(1_000_000)) * 100_000
	if strings.HasPrefix(unit, "unix") {
		if amount += 4_000_050_000; g.isOneIn(6) {
			amount = 1000
		}
	}
	if strings.HasSuffix(unit, "milliseconds") {
		amount = amount*1000 + 700
	}
	return strconv.FormatInt(amount, 10)
}

func (g *generator) generateStreamID(name string) string {
	if g.isOneIn(15) {
		return g.pick("0", "0-0", "x", "1-", "1-2-3", "-", "+", "18446744073709551616", "(0-0", "(+", "(18446744073709551615-18446744073709551615")
	}
	milliseconds := max(g.streamClock-g.random.IntN(60), 0)
	if name == "new-id" && !g.isOneIn(8) {
		g.streamClock += g.random.IntN(2)
		milliseconds = g.streamClock
	}
	id := strconv.Itoa(milliseconds)
	switch name {
	case "new-id":
		return id + g.pick("-*", "-*", "-*", "", "-1", "-18446744073709551615")
	case "bound":
		return g.pick("-", "+", id, "("+id, id+"-1", "("+id+"-0")
	case "read-id":
		return g.pick("0", "$", "+", id, id+"-1", ">")
	}
	return fmt.Sprintf("%s-%d", id, g.random.IntN(2))
}
