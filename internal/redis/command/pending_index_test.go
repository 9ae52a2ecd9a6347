package command

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/version"
)

// formatIDs returns those from first to last that isSelected accepts.
func formatIDs(first, last int, isSelected func(id int) bool) string {
	var text strings.Builder
	for id := first; id <= last; id++ {
		if isSelected(id) {
			fmt.Fprint(&text, " ", id)
		}
	}
	return text.String()
}

func formatAdditions(first, last int) string {
	var text strings.Builder
	for id := first; id <= last; id++ {
		fmt.Fprintf(&text, "XADD x %d f v;", id)
	}
	return text.String()
}

func TestOldPendingEntriesCostNoScanOfAcknowledgedOnes(t *testing.T) {
	const batchCount, batchSize = 40, 500
	h := newHarness(t)
	h.call("XGROUP CREATE x g 0 MKSTREAM")
	for first := 1; first < batchCount*batchSize; first += batchSize {
		h.call("%s XREADGROUP GROUP g c STREAMS x >", formatAdditions(first, first+batchSize-1))
		h.call("XACK x g %s", formatIDs(first, first+batchSize-1, func(id int) bool { return id%1000 != 1 }))
	}
	h.expect("XPENDING x g", `[:20 "1-0" "19001-0" [["c" "20"]]]`)
	for _, text := range []string{"XPENDING x g", "XPENDING x g - + 100", "XPENDING x g 5 + 100 c", "XAUTOCLAIM x g d 9000 0", "XREADGROUP GROUP g c STREAMS x 0", "XACK x g 1"} {
		if cost := h.measureCost(text); cost.Scanned > 2*maxSkippedCount {
			t.Errorf("%s passed %d records, expected at most %d", text, cost.Scanned, 2*maxSkippedCount)
		}
	}
	h.expect("XACK x g "+formatIDs(1, batchCount*batchSize, func(id int) bool { return id%1000 == 1 }), ":19")
	h.call("DEL x")
	h.finishMaintenance()
	h.expectNoRecords()
}

// Version 5 has no index, and the differential tests compare its logic with Valkey.
func TestPendingIndexChangesNoReply(t *testing.T) {
	for seed := range uint64(3) {
		random, lastID, now, hasHadIndex := rand.New(rand.NewPCG(seed, 0)), 0, int64(startTimestampMs), false
		h, scanning, indexing := newHarness(t), recordedlog.NewLog(Machine{}, 5), recordedlog.NewLog(Machine{}, version.Max)
		compare := func(format string, arguments ...any) {
			text := fmt.Sprintf(format, arguments...)
			entry := recordedlog.Entry{StartsShard: scanning.Shard == nil, TimestampMs: now, Payload: h.encode(text).Payload}
			if expected, actual := scanning.Append(entry), indexing.Append(entry); string(expected) != string(actual) {
				t.Fatalf("seed %d: %.80s returned %.300q, expected %.300q", seed, text, actual, expected)
			}
		}
		drawID := func() int { return random.IntN(lastID + 2) }
		drawConsumer := func() string { return []string{"a", "b", strings.Repeat("c", 500)}[random.IntN(3)] }
		compare("XGROUP CREATE x g 0 MKSTREAM")
		for range 500 {
			now += random.Int64N(5)
			switch first, keptPercent := drawID(), []int{0, 1, 1, 50}[random.IntN(4)]; random.IntN(12) {
			case 0:
				compare("%s XLEN x", formatAdditions(lastID+1, lastID+300))
				lastID += 300
			case 1, 2:
				compare("XREADGROUP GROUP g %s COUNT 400 STREAMS x >", drawConsumer())
			case 3, 4:
				compare("XACK x g 0 %s", formatIDs(first, min(first+2000, lastID), func(int) bool { return random.IntN(100) >= keptPercent }))
			case 5:
				compare("XAUTOCLAIM x g %s %d %d COUNT 20", drawConsumer(), random.IntN(300), first)
			case 6:
				compare("XCLAIM x g %s 0 %d %d FORCE; XDEL x %d", drawConsumer(), first, drawID(), drawID())
			case 7:
				compare("XREADGROUP GROUP g %s COUNT 150 STREAMS x %d", drawConsumer(), first)
			case 8:
				compare("%s", []string{fmt.Sprint("XGROUP SETID x g ", first), "XGROUP DELCONSUMER x g " + drawConsumer(), "XINFO STREAM x FULL COUNT 200",
					"XACK x g 0" + formatIDs(1, lastID, func(int) bool { return true })}[min(random.IntN(7)/2, 3)])
			default:
				compare("XPENDING x g; XPENDING x g IDLE %d %d %d 300 %s; XPENDING x g %d + 200", random.IntN(300), first, drawID(), drawConsumer(), drawID())
			}
			e := acquireExecution(indexing.Shard, now, nil)
			s, _ := e.loadStream([]byte("x"))
			hasHadIndex = hasHadIndex || !e.findGroup(&s, []byte("g")).loadIndexTree().root.isLeaf()
			e.release()
		}
		if !hasHadIndex {
			t.Errorf("seed %d built no index of several nodes", seed)
		}
	}
}
