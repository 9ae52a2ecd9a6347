package command_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// This file uses only what every release has, so that each could record its own file in testdata.

var recordedLogPath = flag.String("record-log", "", "`file` in which TestRecordLog records the effects of this version")

// recordedEntry is a write with a checksum of its reply and of the shard after it.
type recordedEntry struct {
	StartsShard bool
	TimestampMs int64
	Payload     []byte
	Checksum    uint32
}

var (
	recordedPlaceholders = map[string]string{
		"name": "a|b|c|d|e", "number": "0|1|2|3|5|9|-1|1.5", "id": "1|3|5|7|9|11|1800000000100", "ms": "-1|5|40|400|100000",
		"value": "v|7|" + strings.Repeat("long", 600), "key": "k|l|h|x|s|t|z", "text": "k|k|l|l|h", "hash": "h|h|h|h|k", "stream": "x|x|x|x|k",
		"set": "s|s|t|t|h", "zset": "z|z|z|y|s",
	}
	recordedTemplates = []string{
		"SET text value", "SET text value NX|XX|GET|KEEPTTL", "SET text value PX ms", "SET text value IFEQ value", "APPEND|GETSET|SETNX text value",
		"INCRBY|DECRBY|INCRBYFLOAT text number", "SETRANGE text number value", "GETEX text PX ms", "MSET|MSETNX text value text value",
		"DEL|GETDEL|GET|PERSIST|PTTL|TYPE|WATCH key", "RENAME|RENAMENX key key", "PEXPIRE key ms", "SCAN 0 SHARD default",
		"HSET hash name value name value", "HSETNX|HINCRBY|HINCRBYFLOAT hash name number", "HDEL hash name name", "HGETALL|HLEN hash",
		"HPEXPIRE hash ms FIELDS 2 name name", "HSETEX hash PX ms FIELDS 1 name value", "HGETEX hash PX ms FIELDS 1 name", "HPERSIST|HGETDEL hash FIELDS 1 name",
		"XADD stream *|*|id f value", "XADD stream MAXLEN =|~ number * f v", "XTRIM stream MINID id", "XDEL stream id id", "XRANGE stream - +",
		"XREAD COUNT 2 STREAMS stream id", "XINFO STREAM stream", "SADD|SADD|SREM set name value", "SMOVE set set name", "SPOP|SMEMBERS set",
		"SUNIONSTORE|SINTERSTORE|SDIFFSTORE set set set", "ZADD zset GT|CH|NX number name", "ZINCRBY zset number name", "ZREM zset name",
		"ZPOPMIN zset", "ZREMRANGEBYSCORE|ZRANGE zset number number", "ZUNIONSTORE|ZINTERSTORE zset 2 set zset",
	}
)

// applyRecordedEntry returns the value of entry.Checksum.
func applyRecordedEntry(shard *kvtest.Shard, machine kv.StateMachine, entry recordedEntry) uint32 {
	hash := crc32.NewIEEE()
	fmt.Fprintf(hash, "%d %d\n", shard.Apply(machine, entry.TimestampMs, entry.Payload), shard.MaintenanceDue())
	shard.Scan(nil, nil, false, func(key, value []byte) bool {
		fmt.Fprintf(hash, "%s %s\n", key, value)
		return true
	})
	return hash.Sum32()
}

func drawWords(random *rand.Rand, templates ...string) (words [][]byte) {
	drawChoice := func(text string) string {
		choices := strings.Split(text, "|")
		return choices[random.IntN(len(choices))]
	}
	for word := range strings.FieldsSeq(templates[random.IntN(len(templates))]) {
		if word = drawChoice(word); recordedPlaceholders[word] != "" {
			word = drawChoice(recordedPlaceholders[word])
		}
		words = append(words, []byte(word))
	}
	return words
}

// drawPayload returns nil if this release refuses the drawn command.
func drawPayload(random *rand.Rand) []byte {
	words := drawWords(random, recordedTemplates...)
	if random.IntN(5) > 0 {
		var request kv.Request
		if spec := command.FindSpec(words[0]); spec == nil || spec.Encode(&request, []resp.Protocol{resp.RESP2, resp.RESP3}[random.IntN(2)], words) != nil {
			return nil
		}
		return request.Payload
	}
	var block command.Transaction
	for _, words := range [][][]byte{drawWords(random, "ONCE k name", "REQUIRE text ABSENT", "INCR text"), words} {
		if spec := command.FindSpec(words[0]); spec == nil || block.AddCommand(spec, words) != nil {
			return nil
		}
	}
	payload := block.Finish(resp.RESP2).Payload
	// Version 4 introduced this header, and the opcodes that set and check a watch mark.
	const blockHeader, singleHeader, opcodeMark, opcodeCheck = 0x52, 0x51, 8, 9
	if payload[0] != blockHeader || random.IntN(4) > 0 {
		return payload
	}
	return [][]byte{{singleHeader, opcodeMark, 1, 7}, append(payload, 1, opcodeCheck)}[random.IntN(2)]
}

func TestRecordLog(t *testing.T) {
	const entryCount, shardEntryCount = 4000, 200
	if *recordedLogPath == "" {
		t.Skip("needs -record-log")
	}
	var entries []recordedEntry
	var shard *kvtest.Shard
	for random, now := rand.New(rand.NewPCG(1, 1)), int64(1_800_000_000_000); len(entries) < entryCount; now += random.Int64N(8) {
		entry := recordedEntry{StartsShard: len(entries)%shardEntryCount == 0, TimestampMs: now, Payload: drawPayload(random)}
		if entry.Payload == nil {
			continue
		}
		if entry.StartsShard {
			shard = kvtest.NewShard()
		}
		switch random.IntN(30) {
		case 0:
			entry.TimestampMs = 0 // The leader has no cluster time.
		case 1, 2:
			const versionBits, kindMaintenance = 0x50, 4
			entry.Payload = []byte{entry.Payload[0]&versionBits | kindMaintenance}
			for key := range strings.SplitSeq(recordedPlaceholders["key"], "|") {
				entry.Payload = binary.BigEndian.AppendUint64(entry.Payload, kv.HashKey([]byte(key)))
			}
		}
		entry.Checksum = applyRecordedEntry(shard, command.Machine{}, entry)
		entries = append(entries, entry)
	}
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	if err := errors.Join(gob.NewEncoder(writer).Encode(entries), writer.Close(), os.WriteFile(*recordedLogPath, content.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
}
