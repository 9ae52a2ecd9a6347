package command

import (
	"fmt"
	"runtime"
	"testing"

	"sunkv/internal/kv/kvtest"
)

// fillShard adds count strings, hash fields and stream entries.
func (h *harness) fillShard(count int) {
	for index := range count {
		h.call("SET k%d v; HSET hash f%d v; XADD stream %d-1 f v", index, index, index)
	}
}

func TestGetAndSetCost(t *testing.T) {
	h := newHarness(t)
	for _, test := range []struct {
		text     string
		expected kvtest.Cost
	}{
		{"SET k v", kvtest.Cost{Gets: 1, Writes: 1}},
		{"SET k w", kvtest.Cost{Gets: 1, Writes: 1}},
		{"GET k", kvtest.Cost{Gets: 1}},
		{"HSET small a 1 b 2 c 3", kvtest.Cost{Gets: 1, Writes: 1}},
		{"HGETALL small", kvtest.Cost{Gets: 1}},
	} {
		if cost := h.measureCost(test.text); cost != test.expected {
			t.Errorf("%s costs %+v, expected %+v", test.text, cost, test.expected)
		}
	}
}

// sizeIndependentCommands run in this order on a shard from fillShard.
var sizeIndependentCommands = []string{
	"HGET hash f7", "HLEN hash", "HSCAN hash 0", "SCAN 0 SHARD default", "XLEN stream", "XREVRANGE stream + - COUNT 10",
	"XRANGE stream 500 + COUNT 10", "XREAD COUNT 10 STREAMS stream 0", "XADD stream * f v", "XDEL stream 0-1", "XTRIM stream MINID 50",
	"XTRIM stream MAXLEN 10", "XRANGE stream - +", "RENAME hash moved", "DEL moved", "HSET moved f v", "HGETALL moved", "SET stream v",
}

// BenchmarkMemoryByShardSize logs the bytes that each command allocates. Run it with -benchtime 1x -v.
func BenchmarkMemoryByShardSize(b *testing.B) {
	for _, count := range []int{1000, 1_000_000} {
		h := newHarness(b)
		h.fillShard(count)
		for _, text := range append([]string{"GET k1", "GET k7", "SET k7 w"}, sizeIndependentCommands...) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			cost := h.measureCost(text)
			runtime.ReadMemStats(&after)
			b.Logf("%7d records, %-30s %6d bytes, %+v", count, text, after.TotalAlloc-before.TotalAlloc, cost)
		}
	}
}

func TestCostDoesNotDependOnShardSize(t *testing.T) {
	small, large := newHarness(t), newHarness(t)
	small.fillShard(1000)
	large.fillShard(20_000)
	for _, text := range sizeIndependentCommands {
		if smallCost, largeCost := small.measureCost(text), large.measureCost(text); smallCost != largeCost {
			t.Errorf("%s costs %+v in a small shard and %+v in a large one", text, smallCost, largeCost)
		}
	}
	if cost := large.finishMaintenance(); cost.Writes > maintenanceGarbageCount+10 || cost.Scanned > maintenanceGarbageCount+10 {
		t.Errorf("one entry of garbage collection costs %+v", cost)
	}
	if recordCount := len(large.listRecords()); recordCount != 20_002 {
		t.Errorf("%d records remain, expected 20,000 strings and 2 more keys", recordCount)
	}
}

func TestCappedStreamScansNoTombstones(t *testing.T) {
	h := newHarness(t)
	for range 5000 {
		if cost := h.measureCost("XADD s MAXLEN ~ 150 * f v"); cost.Scanned > 2*approximateTrimStep+2 {
			t.Fatalf("XADD scanned %d records", cost.Scanned)
		}
	}
	h.expect("XLEN s", ":200")
	if cost := h.measureCost("XRANGE s - + COUNT 1"); cost.Scanned != 1 {
		t.Errorf("XRANGE scanned %d records for one entry", cost.Scanned)
	}
	h.expect("XTRIM s MAXLEN ~ 1 LIMIT 150; XTRIM s MINID ~ 1900000000000 LIMIT 30; XLEN s", "[:100 :30 :70]")
}

func TestScanReturnsEveryStableKeyOnce(t *testing.T) {
	for _, scan := range []struct{ format, addFormat string }{
		{"SCAN %s SHARD default MATCH k* COUNT 7", "SET new%d v"},
		{"HSCAN hash %s MATCH f* NOVALUES COUNT 7", "HSET hash new%d v"},
	} {
		h := newHarness(t)
		h.fillShard(500)
		seen := make(map[string]bool)
		for cursor, pageCount := "0", 0; cursor != "0" || pageCount == 0; pageCount++ {
			page := h.call(scan.format, cursor)
			cursor = page.Elements[0].Text
			for _, name := range page.Elements[1].Elements {
				if seen[name.Text] || len(page.Elements[1].Elements) > 7 {
					t.Fatalf("page %s repeats %s or exceeds COUNT", page, name)
				}
				seen[name.Text] = true
			}
			h.call(scan.addFormat, pageCount)
		}
		if len(seen) != 500 {
			t.Errorf("%s returned %d of 500 names", scan.format, len(seen))
		}
	}
}

func TestScanKeepsEqualPositionsOnOnePage(t *testing.T) {
	h := newHarness(t)
	keyByPosition := make(map[string]string)
	for index := 0; ; index++ {
		key := fmt.Sprint("k", index)
		position := string(appendPositionedName(nil, []byte(key))[:positionBytes])
		if other, collides := keyByPosition[position]; collides {
			h.call("MSET %s v %s v", key, other)
			break
		}
		keyByPosition[position] = key
	}
	if page := h.call("SCAN 0 SHARD default COUNT 1"); page.Elements[0].Text != "0" || len(page.Elements[1].Elements) != 2 {
		t.Errorf("SCAN returned %s, expected both keys and the end", page)
	}
}
