package command

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/script"
	"sunkv/internal/testing/luaprogram"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

// logGenerator appends random entries of every opcode and payload kind to a log.
type logGenerator struct {
	t        *testing.T
	log      *recordedlog.Log
	random   *rand.Rand
	registry *ScriptRegistry
	now      int64
	// lastStreamID is that of the word NEXT.
	lastStreamID int
}

func (g *logGenerator) drawChoice(choices []string) string {
	return choices[g.random.IntN(len(choices))]
}

func (g *logGenerator) expandTemplate(template string) (words [][]byte) {
	for field := range strings.FieldsSeq(template) {
		choice := g.drawChoice(strings.Split(field, "|"))
		countText, repeated, hasCount := strings.Cut(choice, "*")
		if count, err := strconv.Atoi(countText); hasCount && err == nil {
			words = append(words, g.expandTemplate(strings.Repeat(repeated+" ", count))...)
			continue
		}
		switch {
		case strings.Contains(choice, ","):
			words = append(words, g.expandTemplate(strings.ReplaceAll(choice, ",", " "))...)
		case recordedPlaceholders[choice] != "":
			words = append(words, g.expandTemplate(recordedPlaceholders[choice])...)
		case choice == "RARE":
			words = append(words, strconv.AppendInt(nil, g.random.Int64N(400), 10))
		case choice == "SIZED":
			words = append(words, bytes.Repeat([]byte("s"), g.random.IntN(160)))
		case choice == "LONG":
			words = append(words, bytes.Repeat([]byte("l"), 900+g.random.IntN(1500)))
		case choice == "NEXT":
			g.lastStreamID++
			words = append(words, []byte(strconv.Itoa(g.lastStreamID)))
		case choice != "_":
			words = append(words, []byte(choice))
		}
	}
	return words
}

func (g *logGenerator) drawCommand(templates []string) [][]byte {
	switch g.random.IntN(30) {
	case 0, 1:
		templates = recordedKeyTemplates
	case 2:
		templates = recordedTypeTemplates[g.random.IntN(len(recordedTypeTemplates))]
	}
	return g.expandTemplate(g.drawChoice(templates))
}

// encodePayload returns a block if there are several commands, and nil if a node refuses one.
func (g *logGenerator) encodePayload(commands ...[][]byte) []byte {
	var request kv.Request
	var block *Transaction
	if len(commands) > 1 {
		block = new(Transaction)
		g.addWatch(block)
	}
	protocol := []resp.Protocol{resp.RESP2, resp.RESP3}[g.random.IntN(2)]
	for _, words := range commands {
		sent, err := g.resolveCommand(words, block)
		switch {
		case err != nil:
		case block == nil:
			err = sent.Encode(&request, protocol, words)
		case sent == nil:
			err = block.AddReply(resp.AppendOK(nil))
		default:
			err = block.AddCommand(sent, words)
		}
		if err != nil {
			return nil
		}
	}
	if block != nil {
		request = block.Finish(protocol)
	}
	return request.Payload
}

func (g *logGenerator) addWatch(block *Transaction) {
	if words := g.expandTemplate("WATCH key"); g.random.IntN(4) == 0 {
		result := g.appendPayload(g.encodePayload(words))
		if err := block.AddWatches(words[1:], result); err != nil {
			g.t.Fatal(err)
		}
		g.appendPayload(g.encodePayload(g.expandTemplate("PEXPIRE key 100000")))
	}
}

// resolveCommand returns nil for a command that runs outside the shard.
func (g *logGenerator) resolveCommand(words [][]byte, block *Transaction) (*Spec, error) {
	switch sent := FindSpec(words[0]); {
	case string(words[0]) == "PUBLISH":
		return publishSpec, nil
	case string(words[0]) == "SPUBLISH":
		return shardPublishSpec, nil
	case sent == nil || !sent.IsScript():
		return sent, nil
	default:
		resolved, err := g.registry.Resolve(ScriptContext{}, sent, words, block)
		if err == nil && g.random.IntN(5) == 0 {
			user, err := acl.ApplyRules("", strings.Fields(g.drawChoice(recordedRules)), []string{"del"})
			if err != nil {
				g.t.Fatal(err)
			}
			RestrictScript(words, g.drawChoice([]string{"first", "second"}), user)
		}
		if g.random.IntN(8) == 0 {
			resolved = sent // A node logs only some of the opcodes of scripts, but a replica applies all.
		}
		return resolved, err
	}
}

func (g *logGenerator) wrapInScript(words [][]byte) [][]byte {
	name, source := g.drawChoice([]string{"EVAL", "EVAL", "EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO"}), []byte(g.drawChoice(recordedCallSources))
	if strings.HasPrefix(name, "EVALSHA") {
		source = []byte(script.ComputeDigest(source))
	}
	return slices.Concat([][]byte{[]byte(name), source}, g.expandTemplate("1,key|0"), words)
}

func (g *logGenerator) drawPayload(templates []string) []byte {
	words := g.drawCommand(templates)
	switch g.random.IntN(24) {
	case 0, 1:
		return g.encodePayload(g.wrapInScript(words))
	case 2, 3:
		first := g.expandTemplate("ONCE,k,name|ONCE,k,RARE|REQUIRE,text,ABSENT|REQUIRE,text,EQ,value|REQUIRE,hash,FIELD,name,ABSENT|PING|PUBLISH,c,value|SPUBLISH,c,m")
		payload := g.encodePayload(first, words, g.drawCommand(templates))
		g.appendPayload(payload) // The second entry repeats a token.
		return payload
	case 4:
		return g.encodePayload(g.expandTemplate("ONCE k RARE"), g.wrapInScript(words), g.wrapInScript(g.drawCommand(templates)))
	case 5:
		return MergeReads([]*kv.Request{{Payload: g.encodePayload(words)}, {Payload: g.encodePayload(g.drawCommand(templates))}}, 0).Payload
	}
	payload := g.encodePayload(words)
	if sent := FindSpec(words[0]); payload != nil && sent.Write && (sent.opcode == opcodeXReadGroup || strings.HasPrefix(sent.Name, "b")) {
		if plan, mayWait := sent.PlanWait(words); mayWait {
			g.appendPayload(plan.Probe.Payload)
		}
	}
	return payload
}

// appendPayload skips a nil payload. It applies the maintenance that is due, mostly on time.
func (g *logGenerator) appendPayload(payload []byte) (reply []byte) {
	if payload == nil {
		return nil
	}
	g.now += g.random.Int64N(8)
	if due := g.log.Shard.MaintenanceDue(); due != 0 && due <= g.now && g.random.IntN(4) == 0 {
		g.log.Append(recordedlog.Entry{TimestampMs: g.now, Payload: Machine{}.PlanMaintenance(g.log.Shard, g.now, 1)[0].Payload})
	}
	return g.log.Append(recordedlog.Entry{TimestampMs: g.now, Payload: payload})
}

func (g *logGenerator) startShard() {
	g.now, g.lastStreamID = startTimestampMs, 0
	// Only version 4 has logged watch marks.
	g.log.Append(recordedlog.Entry{StartsShard: true, TimestampMs: g.now, Payload: []byte{payloadVersionBits | payloadBlock, 1, opcodeCheckWatchMark}})
	g.appendPayload([]byte{payloadVersionBits | payloadSingle, opcodeMarkWatch, 1, 7})
}

func (g *logGenerator) appendCommands(templates []string, entryCount int) {
	for range entryCount {
		switch payload := g.drawPayload(templates); g.random.IntN(300) {
		case 0:
			g.now += 11 * 60 * 1000 // Tokens and placeholders expire.
		case 1:
			g.now -= []int64{50, 5000, 3_600_000}[g.random.IntN(3)]
			g.log.Append(recordedlog.Entry{ResetsTime: true, TimestampMs: g.now, Payload: Machine{}.EncodeTimeReset(g.now)})
		case 2, 3, 4, 5, 6, 7, 8, 9:
			g.log.Append(recordedlog.Entry{Payload: payload})
		default:
			g.appendPayload(payload)
		}
	}
}

func (g *logGenerator) appendScripts() {
	const programCount = 300
	corpus, err := os.ReadFile("../../../test/differential/testdata/scripts.lua")
	if err != nil {
		g.t.Fatal(err)
	}
	sources := slices.Concat(strings.Split(string(corpus), "\n"), []string{"redis.call('del', KEYS[1])"}, recordedSources)
	for range programCount {
		sources = append(sources, luaprogram.Generate(g.random))
	}
	for _, source := range sources {
		words := slices.Concat([][]byte{[]byte("EVAL"), []byte(source)}, splitWords("3 {t}a {t}b {t}c 10 x"))
		block := new(Transaction) // A script that does not compile is logged only in a block.
		if sent, err := g.registry.Resolve(ScriptContext{}, FindSpec(words[0]), words, block); err == nil && block.AddCommand(sent, words) == nil {
			g.appendPayload(block.Finish(resp.RESP2).Payload)
		}
	}
}

// appendTokenImports imports tokens whole and in fragments, which can repeat, overlap or be missing, and then runs their timers.
func (g *logGenerator) appendTokenImports() {
	for range 100 {
		key, record := encodeTokenKey([]byte(g.drawChoice([]string{"a", "b", "c"}))), []byte(g.drawChoice([]string{"fingerpr:1\r\n", "otherone:2\r\n"}))
		start := 4 * g.random.IntN(3)
		g.appendPayload(Machine{}.AppendToken(nil, key, record, start, min(start+4+4*g.random.IntN(3), len(record))))
	}
	g.now += 12 * 60 * 1000
	g.log.Append(recordedlog.Entry{TimestampMs: g.now, Payload: Machine{}.PlanMaintenance(g.log.Shard, g.now, 1)[0].Payload})
}

func TestRecordLog(t *testing.T) {
	const shardsPerType, entriesPerShard = 3, 450
	recordedlog.Record(t, Machine{}, func(log *recordedlog.Log) {
		g := &logGenerator{t: t, log: log, random: rand.New(rand.NewPCG(1, 1)), registry: NewScriptRegistry()}
		for _, templates := range slices.Repeat(recordedTypeTemplates, shardsPerType) {
			g.startShard()
			g.appendCommands(templates, entriesPerShard)
		}
		g.startShard()
		g.appendScripts()
		g.startShard()
		g.appendTokenImports()
	})
}

func TestEveryOpcodeKeepsItsEffects(t *testing.T) {
	recordedlog.ReplayEachVersion(t, Machine{}, func(t *testing.T, entryVersion version.Number, results []recordedlog.Result) {
		var hasOpcode [len(specsByOpcode)]bool
		var hasKind [payloadKindMask + 1]bool
		for _, result := range results {
			if len(result.Payload) == 0 || bytes.HasPrefix(result.Reply, []byte("-")) {
				continue
			}
			hasKind[result.Payload[0]&payloadKindMask] = true
			containsCommand(result.Payload, func(spec *Spec, _ [][]byte) bool {
				hasOpcode[spec.opcode] = true
				return false
			})
		}
		for opcode, spec := range specsByOpcode {
			if spec != nil && spec.MinVersion <= entryVersion && !hasOpcode[opcode] {
				t.Errorf("no recorded entry with the opcode %d (%s) succeeds; add a template for it", opcode, spec.Name)
			}
		}
		for kind := byte(payloadSingle); kind <= payloadKindMask; kind++ {
			if (Machine{}).FindMinVersion([]byte{kind}) <= entryVersion && !hasKind[kind] {
				t.Errorf("no recorded entry of the payload kind %d succeeds", kind)
			}
		}
	})
}
