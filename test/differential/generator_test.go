package differential_test

import (
	"fmt"
	"math/rand/v2"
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

func (g *generator) generateCommand() []string {
	template := g.pick(commandTemplates...)
	words := g.expandTemplate(template, template[0])
	switch {
	case g.isOneIn(60) && len(words) > 1 && words[0] != "SCAN" && words[0] != "HSCAN" && words[0] != "XREAD":
		words = words[:1+g.random.IntN(len(words)-1)]
	case g.isOneIn(60):
		words = append(words, "{t}extra")
	case g.isOneIn(20):
		words[0] = strings.ToLower(words[0])
	}
	return words
}

// expandTemplate prefers keys that are named after group, the command's first letter, so that most commands find their type.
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
	if group != 'H' && group != 'X' {
		prefix = "S"
	}
	if g.isOneIn(12) {
		prefix = g.pick("H", "X", "S")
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
	case "hscan-option":
		return g.pick("MATCH field-pattern", "NOVALUES", "COUNT 0", "COUNT X", "TYPE HASH"), true
	case "scan-option":
		return g.pick("TYPE STRING", "TYPE HASH", "TYPE STREAM", "TYPE LIST", "TYPE NOTHING", "NOVALUES"), true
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
	case "float":
		return g.pick("0.1", "-2.5", "3", "1e3", "1.0e-5", ".5", "123456789.123456789", "inf", "nan", "x", "")
	case "offset":
		return g.pick("0", "1", "3", "20", "-1", "x")
	case "length":
		return g.pick("0", "1", "2", "3", "5", "8", "20", "-1", "x")
	case "timeout":
		return g.pick("1", "1", "-1", "x")
	case "field":
		return g.pick("a", "b", "c", "", "f1", "f2")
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
