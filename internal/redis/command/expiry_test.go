package command

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/kv"
)

func TestOnlyALogEntryExpiresAKey(t *testing.T) {
	h := newHarness(t)
	h.expect("SET k v PX 1500", "+OK")
	h.expect("TTL k", ":2")
	for _, text := range []string{"GET k", "EXISTS k", "TTL k", "SCAN 0 SHARD default", "GET other; GET k"} {
		if _, status := (Machine{}).Read(h.shard, h.now+1500, h.encode(text).Payload, nil); status != kv.ReadNeedsWrite {
			t.Errorf("%s on a due key has status %d, expected ReadNeedsWrite", text, status)
		}
	}
	// A node whose clock is ahead forces an entry, and the leader's timestamp decides.
	if reply := h.decode(h.shard.Apply(Machine{}, h.now+1499, h.encode("GET k").Payload)); !reply.Matches(`"v"`) {
		t.Fatalf("GET before the expiry returned %s", reply)
	}
	h.now += 1500
	h.expect("GET k", "$nil")
	// A replica whose clock is behind cannot bring the key back.
	if result, _ := (Machine{}).Read(h.shard, startTimestampMs, h.encode("GET k").Payload, nil); string(result) != "$-1\r\n" {
		t.Fatalf("GET with an earlier clock returned %q", result)
	}
	h.expectNoRecords()
}

func TestMaintenanceExpiresOnlyDeclaredKeys(t *testing.T) {
	h := newHarness(t)
	h.expect("SET early v PX 1000; SET late v PX 2000", "[+OK +OK]")
	write := Machine{}.PlanMaintenance(h.shard, h.now+1000, 1)[0]
	payload, keys := write.Payload, write.Keys
	if expected := []uint64{kv.HashKey([]byte("early"))}; keys.All || !slices.Equal(keys.Hashes, expected) {
		t.Fatalf("the plan declares %v, expected only %v", keys, expected)
	}
	h.shard.Apply(Machine{}, h.now+5000, payload)
	if result, _ := (Machine{}).Read(h.shard, h.now, h.encode("MGET early late").Payload, nil); !h.decode(result).Matches(`[$nil "v"]`) {
		t.Fatalf("MGET returned %q, expected only the undeclared key", result)
	}
	h.finishMaintenance()
	h.expectNoRecords()
}

func TestMassExpiryIsBounded(t *testing.T) {
	h := newHarness(t)
	for index := range 5000 {
		h.call("SET k%d v PX %d", index, 1000+index%3)
	}
	if cost := h.finishMaintenance(); cost.Scanned > 2*(maintenanceTimerCount+1) {
		t.Errorf("one entry of maintenance scanned %d records", cost.Scanned)
	}
	h.expectNoRecords()
}

func TestStreamIDsIncreaseWithTheTimestamp(t *testing.T) {
	h := newHarness(t)
	h.expect("XADD s * a 1; XADD s * a 2", `["1800000000000-0" "1800000000000-1"]`)
	h.now += 5000
	h.expect("XADD s * a 3", `"1800000005000-0"`)
	h.now -= 60_000
	h.expect("XADD s * a 4", `"1800000005000-1"`)
	h.expect("XADD s 1900000000000-18446744073709551615 a 5; XTRIM s MAXLEN 0; XADD s * a 6", `["1900000000000-18446744073709551615" :5 "1900000000001-0"]`)
}

// Whatever happens to keys, deleting them and finishing maintenance must leave no element, timer or token behind.
func TestNoRecordLeaks(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(generator *rapid.T) {
		h := newHarness(t)
		for range rapid.IntRange(1, 40).Draw(generator, "stepCount") {
			key, other := rapid.SampledFrom([]string{"a", "b"}).Draw(generator, "key"), "c"
			amount := rapid.IntRange(1, 700).Draw(generator, "amount")
			switch rapid.IntRange(0, 10).Draw(generator, "action") {
			case 0:
				for index := range amount {
					h.call("HSET %s f%d v", key, index)
				}
			case 1:
				for range amount {
					h.call("XADD %s * f v", key)
				}
			case 2:
				h.call("XTRIM %s MAXLEN %d", key, amount/2)
			case 3:
				h.call("PEXPIRE %s %d", key, amount)
			case 4:
				h.call("SET %s v PX %d", key, amount)
			case 5:
				h.call("RENAME %s %s", key, other)
			case 6:
				h.call("RENAME %s %s", other, key)
			case 7:
				h.call("ONCE %s token%d; DEL %s", key, amount, key)
			case 8:
				h.execute(h.encode("WATCH " + key))
			default:
				h.now += int64(amount)
				h.shard.Maintain(Machine{}, h.now)
			}
		}
		h.call("DEL a b c")
		h.finishMaintenance()
		if records := h.listRecords(); len(records) > 0 {
			generator.Fatalf("%d records remain, the first is %s", len(records), records[0])
		}
	})
}
