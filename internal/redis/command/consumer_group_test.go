package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func countElementRecords(h *harness) (recordCount int) {
	for range 10 {
		h.now += 1000
		for _, planned := range (Machine{}).PlanMaintenance(h.shard, h.now, 1) {
			h.shard.Apply(Machine{}, h.now, planned.Payload)
		}
	}
	h.shard.Scan([]byte{prefixElement}, []byte{prefixElement + 1}, false, func(_, _ []byte) bool {
		recordCount++
		return true
	})
	return recordCount
}

func TestGroupRecordsAreDeleted(t *testing.T) {
	for text, expectedCount := range map[string]int{
		"DEL s": 0, "PEXPIRE s 5": 0, "SET s v": 0, "SET k v; RENAME k s": 0, "RENAME s k": 8, "XGROUP DESTROY s g": 2,
		"XGROUP DESTROY s g; XGROUP CREATE s g 0; XREADGROUP GROUP g c COUNT 1 STREAMS s >": 6, "XGROUP DELCONSUMER s g c": 3, "XACK s g 1 2": 4,
	} {
		h := newHarness(t)
		h.call("XADD s 1 f v; XADD s 2 f v; XGROUP CREATE s g 0; XREADGROUP GROUP g c STREAMS s >")
		h.call("%s", text)
		if recordCount := countElementRecords(h); recordCount != expectedCount {
			t.Errorf("%s left %d element records, expected %d", text, recordCount, expectedCount)
		}
	}
}

func TestGroupReadSplitsABacklog(t *testing.T) {
	for valueBytes, entryCount := range map[int]int{1: maxDeliveryCount + 5, largeValueBytes: 9} {
		h, value := newHarness(t), strings.Repeat("x", valueBytes)
		for index := range entryCount {
			h.call("XADD s %d f %s", index+1, value)
		}
		h.call("XGROUP CREATE s g 0")
		deliveredCount := 0
		for range 2 {
			for _, entry := range h.call("XREADGROUP GROUP g c STREAMS s >").Elements[0].Elements[1].Elements {
				if deliveredCount++; entry.Elements[0].Text != fmt.Sprint(deliveredCount, "-0") {
					t.Fatalf("delivery %d has the id %s", deliveredCount, entry.Elements[0].Text)
				}
			}
			expectReply(t, h, "XPENDING s g", fmt.Sprintf(`[:%d "1-0" "%[1]d-0"...`, deliveredCount))
		}
		if deliveredCount != entryCount {
			t.Errorf("%d entries were delivered, expected %d", deliveredCount, entryCount)
		}
	}
}

func TestFailedGroupCommandChangesNothing(t *testing.T) {
	h := newHarness(t)
	for index := range 9 {
		h.call("XADD s %d f %s", index+1, strings.Repeat("x", largeValueBytes))
	}
	h.call("XGROUP CREATE s g 0; XREADGROUP GROUP g c COUNT 1 STREAMS s >")
	expectedRecords, longName := h.listRecords(), strings.Repeat("n", 1025)
	for text, expected := range map[string]string{
		"XREADGROUP GROUP g d STREAMS s missing > >":      "-NOGROUP...",
		"XREADGROUP GROUP g " + longName + " STREAMS s >": "-ERR consumer name of 1025 bytes...",
		"XGROUP CREATE k " + longName + " 0 MKSTREAM":     "-ERR group name of 1025 bytes...",
		"XCLAIM s g d 0 1 2 3 4 5 6 7 8 9 FORCE":          "-ERR reply exceeds...",
		"XACK s g 1 x":                                    "-ERR Invalid stream ID...",
	} {
		expectReply(t, h, text, expected)
		if !slices.Equal(h.listRecords(), expectedRecords) {
			t.Fatalf("%.100s changed a record", text)
		}
	}
}
