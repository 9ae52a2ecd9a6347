package command

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

// resourceTemplates supplement those of the recorded log with commands whose effects or replies far exceed their arguments.
var resourceTemplates = []string{
	"SETRANGE text 90000 v", "EVAL|EVAL_RO|EVALSHA|EVALSHA_RO return(('x'):rep(9e4)) 0", "EVAL return(redis.call('set';KEYS[1];('x'):rep(9e4))) 1 k",
	"EVAL|EVAL_RO return(redis.call('time')) 0", "EVAL return(redis.call('set';KEYS[1];1;'px';9e6)) 1 k",
}

// sampledCommand is a payload with one command, and a shard to which it can be applied.
type sampledCommand struct {
	spec    *Spec
	words   [][]byte
	payload []byte
	shard   *kvtest.Shard
}

// forEachSample calls check with random commands on shards that hold data. It fails unless they cover every public opcode.
func forEachSample(t *testing.T, check func(sample sampledCommand)) {
	const roundCount = 12
	missing := maps.Clone(specsByName)
	g := &logGenerator{t: t, log: recordedlog.NewLog(Machine{}, version.Max), random: rand.New(rand.NewPCG(2, 2)), registry: NewScriptRegistry()}
	for _, templates := range recordedTypeTemplates {
		g.startShard()
		for range roundCount {
			for range 40 {
				g.appendPayload(g.encodePayload(g.expandTemplate(g.drawChoice(templates))))
			}
			for _, template := range slices.Concat(templates, templates, templates, templates, recordedKeyTemplates, resourceTemplates) {
				words := g.expandTemplate(template)
				if FindSpec(words[0]).IsScript() {
					words[1] = bytes.ReplaceAll(words[1], []byte(";"), []byte(","))
				}
				if payload := g.encodePayload(slices.Clone(words)); payload != nil {
					delete(missing, specsByOpcode[payload[1]].Name)
					check(sampledCommand{specsByOpcode[payload[1]], words, payload, g.log.Shard})
				}
			}
		}
	}
	// Conditions are parts of a block, and nodes send a script with the opcode of its source.
	for _, name := range []string{"once", "require", "evalsha", "evalsha_ro"} {
		delete(missing, name)
	}
	if len(missing) > 0 {
		t.Errorf("no sample has the commands %v; add templates for them", slices.Sorted(maps.Keys(missing)))
	}
}

// listDataRecords omits timers, which only schedule work.
func listDataRecords(shard *kvtest.Shard) (records []string) {
	shard.Scan(nil, nil, false, func(key, value []byte) bool {
		if key[0] != prefixTimer && key[0] != prefixTimerCursor {
			records = append(records, string(key), string(value))
		}
		return true
	})
	return records
}

func countRecordBytes(shard *kvtest.Shard) (byteCount int) {
	shard.Scan(nil, nil, false, func(key, value []byte) bool {
		byteCount += len(key) + len(value)
		return true
	})
	return byteCount
}

func TestNoCommandStoresAnOutdatedTime(t *testing.T) {
	// An empty block sets the timestamp. Both are after all short expiries of the samples, and before all others.
	applyWithoutTime := func(sample sampledCommand, timestampMs int64) (reply string, records []string) {
		h := &harness{t: t, shard: sample.shard.Clone(), now: startTimestampMs + 1e7}
		for h.shard.Maintain(Machine{}, h.now) {
			h.now += 1000
		}
		h.shard.Apply(Machine{}, timestampMs, []byte{payloadVersionBits | payloadBlock})
		reply = string(h.shard.Apply(Machine{}, 0, sample.payload))
		return reply, listDataRecords(h.shard)
	}
	forEachSample(t, func(sample sampledCommand) {
		// The placeholder of WATCH can expire early, which only aborts EXEC. The timestamp also seeds the choice of SPOP.
		if !sample.spec.Write && !sample.spec.IsScript() || sample.spec.Name == "spop" {
			return
		}
		firstReply, firstRecords := applyWithoutTime(sample, startTimestampMs+2e7)
		secondReply, secondRecords := applyWithoutTime(sample, startTimestampMs+3e7)
		if firstReply != secondReply || !slices.Equal(firstRecords, secondRecords) {
			t.Fatalf("%.60q returned %.80q and %.80q at two outdated timestamps, or stored different records", sample.words, firstReply, secondReply)
		}
	})
}

func TestNoCommandExceedsItsEstimatedGrowth(t *testing.T) {
	// A payload bounds its own records: a member of a sorted set is stored twice, and a change can split a node or an inline collection.
	const payloadFactor, overheadBytes = 16, 3 << 10
	forEachSample(t, func(sample sampledCommand) {
		block := appendChunk(appendChunk([]byte{payloadVersionBits | payloadBlock}, appendChunks([]byte{opcodeOnce}, splitWords("k token"))), sample.payload[1:])
		earlierBytes := countRecordBytes(sample.shard)
		for _, payload := range [][]byte{sample.payload, block} {
			shard, growth := sample.shard.Clone(), Machine{}.EstimateGrowth(payload)
			shard.Apply(Machine{}, shard.TimestampMs(), payload)
			amplifiedBytes := growth.AmplifiedBytes
			if growth.ShardSizeFactor > 0 {
				amplifiedBytes = min(amplifiedBytes, growth.ShardSizeFactor*(earlierBytes+len(payload)))
			}
			if byteCount := countRecordBytes(shard); byteCount-earlierBytes > amplifiedBytes+payloadFactor*len(payload)+overheadBytes {
				t.Fatalf("%.60q added %d bytes to %d, with the growth %+v", sample.words, byteCount-earlierBytes, earlierBytes, growth)
			}
		}
	})
}

func TestNoCommandExceedsItsEstimatedReply(t *testing.T) {
	const bytesPerArgument, errorBytes = 32, 200
	forEachSample(t, func(sample sampledCommand) {
		arguments, _ := splitChunks(nil, sample.payload[2:])
		reply := sample.shard.Clone().Apply(Machine{}, sample.shard.TimestampMs(), sample.payload)
		if estimatedBytes := sample.spec.estimateReplyBytes(arguments); len(reply) > estimatedBytes+bytesPerArgument*len(arguments)+errorBytes && reply[0] != '-' {
			t.Fatalf("%.60q has a reply of %d bytes, and an estimate of %d", sample.words, len(reply), estimatedBytes)
		}
	})
}

func TestNewCommandNeedsAllResources(t *testing.T) {
	e := acquireExecution(nil, 0, nil)
	defer e.release()
	e.spec = &Spec{}
	if !e.storesCurrentTime(nil) || e.spec.estimateAmplifiedBytes(nil) < maxWorkBytes || e.spec.estimateReplyBytes(nil) < 8<<20 {
		t.Errorf("a command without exemptions needs cluster time: %t, %d bytes of disk space and %d bytes of memory",
			e.storesCurrentTime(nil), e.spec.estimateAmplifiedBytes(nil), e.spec.estimateReplyBytes(nil))
	}
}

func TestScriptByDigestNeedsClusterTimeInEveryVersion(t *testing.T) {
	registry := NewScriptRegistry()
	digest, _ := registry.Load(ScriptContext{}, []byte("return redis.call('set', KEYS[1], 1, 'px', 30000)"))
	payload := newHarness(t).encodeScripts(registry, "EVALSHA|"+string(digest)+"|1|{a}k").Payload
	for entryVersion := version.Number(version.Initial); entryVersion <= version.Max; entryVersion++ {
		if reply := recordedlog.NewLog(Machine{}, entryVersion).Append(recordedlog.Entry{StartsShard: true, Payload: payload}); !strings.HasPrefix(string(reply), "-UNAVAILABLE") {
			t.Errorf("version %d returned %q without cluster time, expected UNAVAILABLE", entryVersion, reply)
		}
	}
}
