package command

import (
	"fmt"
	"testing"
	"time"
)

const dayMs = 86_400_000

func (h *harness) resetTime(timestampMs int64) {
	h.now = timestampMs
	h.shard.ResetTime(Machine{}, timestampMs)
}

func TestTimersRunAfterATimeReset(t *testing.T) {
	h := newHarness(t)
	h.expect("SET expired v EX 60; SADD garbage"+repeatIndexed(" %d", 1000), "[+OK :1000]")
	h.now += dayMs
	h.runMaintenanceFor(time.Second)
	h.expect("DEL garbage", ":1")
	h.resetTime(startTimestampMs)
	h.expect("SET lock v PX 1000; EXISTS expired", "[+OK :0]")
	h.runMaintenanceFor(3 * time.Second)
	if records := h.listRecords(); len(records) != 2 {
		t.Errorf("%d records remain, expected only the floor of stream ids and its timer", len(records))
	}
	h.finishMaintenance()
	h.expectNoRecords()
}

func TestExpiredFieldsStayExpiredAfterATimeReset(t *testing.T) {
	for _, fieldCount := range []int{1, 10 * directPurgeCount} {
		h := newHarness(t)
		h.expect(fmt.Sprint("HSETEX h EX 60 FIELDS ", fieldCount, repeatIndexed(" %d v", fieldCount)), ":1")
		h.expect("HSETEX h EX 999999 FIELDS 1 late v; HSET h new v", "[:1 :1]")
		h.now += dayMs
		h.expect("HLEN h", ":2")
		h.resetTime(startTimestampMs)
		if fieldCount > directPurgeCount {
			h.expect("HEXPIRE h 10 FIELDS 1 new", "-ERR cluster time was corrected...")
		}
		for index := range fieldCount {
			h.expect(fmt.Sprint("HEXISTS h ", index), ":0")
		}
		h.runMaintenanceFor(time.Second)
		h.expect("HEXPIRE h 10 FIELDS 1 new; HGET h new; HLEN h", `[[:1] "v" :2]`)
		h.runMaintenanceFor(10 * time.Second)
		h.expect("HKEYS h", `["late"]`)
	}
}

func TestStreamIDsIncreaseAcrossTimeResets(t *testing.T) {
	h := newHarness(t)
	var last streamID
	addEntries := func() {
		for range 2 {
			id, err := parseStreamID([]byte(h.call("XADD s * f v").Text), 0)
			if err != nil || !last.isBefore(id) {
				t.Fatalf("XADD returned the id %v and %v, expected one above %v", id, err, last)
			}
			last = id
		}
	}
	h.now += dayMs
	addEntries()
	for _, timestampMs := range []int64{startTimestampMs + dayMs/2, startTimestampMs} {
		h.resetTime(timestampMs)
		for range 2 {
			addEntries()
			h.expect("DEL s", ":1")
		}
	}
	for offsetMs := range int64(3) {
		h.now = startTimestampMs + dayMs + offsetMs
		addEntries()
		h.expect("DEL s", ":1")
	}
	if expected := (streamID{uint64(h.now), 1}); last != expected {
		t.Errorf("once time has passed the floor, the id is %v, expected %v", last, expected)
	}
}

func TestStreamIDsIncreaseWhileTimeStandsStill(t *testing.T) {
	h := newHarness(t)
	var last streamID
	for _, removal := range []string{"DEL s", "RENAME s other", "SET s v; DEL s", "DEL s"} {
		id, _ := parseStreamID([]byte(h.call("XADD s * f v").Text), 0)
		if !last.isBefore(id) {
			t.Fatalf("XADD returned the id %v, expected one above %v", id, last)
		}
		last = id
		h.call("%s", removal)
	}
}
