package command

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

var updatesGolden = flag.Bool("update", false, "rewrite testdata/format_4.txt")

var sampleCommands = []string{
	"SET {a}text value PX 5000",
	"HSET {a}small f 1 g 2",
	"HSET {a}large f " + strings.Repeat("x", maxInlineHashBytes),
	"HSET {a}large f short",
	"XADD {a}stream MAXLEN ~ 10 * f v",
	"ONCE {a}text token; REQUIRE {a}small FIELD f EQ 1; INCR {a}count",
	"WATCH {a}missing",
	"XREAD BLOCK 0 STREAMS {a}stream $",
	"SCAN 0 MATCH {a}* COUNT 3",
}

// collectionCommands have no legacy payloads.
var collectionCommands = []string{
	"SADD {a}set m n",
	"ZADD {a}sorted 1 a 2 b 3 c 4 d 5 e -6 f 7 " + strings.Repeat("g", spec.MaxKeyBytes) + " 8 " + strings.Repeat("h", spec.MaxKeyBytes),
	"ZREMRANGEBYSCORE {a}sorted 7 8",
	"HSETEX {a}small PX 9000 FIELDS 1 h 3",
	"XADD {a}log 1 f v; XADD {a}log 2 f v; XDEL {a}log 1",
}

// listCommands have no payloads before format 4.
var listCommands = []string{
	"RPUSH {a}list" + strings.Repeat(" v", maxListNodeItemCount+1),
	"LPUSH {a}list " + strings.Repeat("x", maxInlineElementBytes+1),
	"LMOVE {a}list {a}short RIGHT LEFT",
}

// Logs and data directories of earlier releases must stay readable, so a change of this file needs a new format version.
func TestStoredFormat(t *testing.T) { checkStoredFormat(t, "testdata/format_4.txt", 4) }

func TestFormat3PayloadsKeepTheirRecords(t *testing.T) {
	checkStoredFormat(t, "testdata/format_revised.txt", 3)
}

func TestLegacyPayloadsKeepTheirRecords(t *testing.T) {
	checkStoredFormat(t, "testdata/format.txt", 2)
}

func checkStoredFormat(t *testing.T, path string, formatVersion int) {
	h, isLegacy := newHarness(t), formatVersion == 2
	h.isLegacy, h.isFormat3 = isLegacy, formatVersion == 3
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	for _, spec := range ListSpecs() {
		if line := fmt.Sprintf("opcode %d %s", spec.opcode, spec.Name); formatVersion == 4 || strings.Contains(string(expected), line+"\n") {
			lines = append(lines, line)
		}
		if specsByOpcode[spec.opcode] != spec {
			t.Errorf("%s shares opcode %d with another command", spec.Name, spec.opcode)
		}
	}
	texts := sampleCommands
	if !isLegacy {
		texts = slices.Concat(texts, collectionCommands)
	}
	if formatVersion >= 4 {
		texts = slices.Concat(texts, listCommands)
	}
	for _, text := range texts {
		request := h.encode(text)
		h.execute(request)
		lines = append(lines, fmt.Sprintf("payload %.100q", request.Payload))
	}
	actual := strings.Join(append(lines, h.listRecords()...), "\n") + "\n"
	if *updatesGolden && formatVersion == 4 {
		if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	if difference := cmp.Diff(string(expected), actual); difference != "" {
		t.Errorf("the stored format changed (-expected +actual):\n%s", difference)
	}
}

func TestEveryCommandHasAHandler(t *testing.T) {
	for _, command := range spec.Commands {
		if FindSpec([]byte(command.Name)) == nil {
			t.Errorf("publicSpecs lacks %s", command.Name)
		}
	}
}

// FuzzMachine checks that no payload panics, that a finished read agrees with its execution as a write, and that two
// replicas agree.
func FuzzMachine(f *testing.F) {
	for _, text := range append(slices.Concat(sampleCommands, collectionCommands, listCommands), "XTRIM {a}stream MINID 5", "HSCAN {a}large 0 MATCH [a-f]*", "INCRBYFLOAT {a}count 1e3") {
		request, _ := encodeRequest(text)
		f.Add(request.Payload)
		f.Add(MergeReads([]*kv.Request{&request, &request}, 0).Payload)
		f.Add(MergeReads([]*kv.Request{&request, &request}, 2<<20).Payload)
	}
	f.Add([]byte{payloadMaintenance})
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, second := newHarness(t), newHarness(t)
		for _, text := range slices.Concat(sampleCommands, collectionCommands, listCommands) {
			first.execute(first.encode(text))
			second.execute(second.encode(text))
		}
		readResult, status := Machine{}.Read(first.shard, first.now, payload, nil)
		result := first.shard.Apply(Machine{}, first.now, payload)
		if status != kv.ReadNeedsWrite && !bytes.Equal(readResult, result) {
			t.Errorf("Read returned %.200q and Apply returned %.200q", readResult, result)
		}
		if !bytes.Equal(result, second.shard.Apply(Machine{}, second.now, payload)) || !cmp.Equal(first.listRecords(), second.listRecords()) {
			t.Error("two replicas disagree")
		}
	})
}
