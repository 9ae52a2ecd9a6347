package command

import (
	"testing"
	"time"

	"sunkv/internal/redis/spec"
)

// runMaintenanceFor advances the clock by duration, and applies the maintenance that is due after each second.
func (h *harness) runMaintenanceFor(duration time.Duration) {
	for range duration / time.Second {
		h.now += 1000
		h.shard.Maintain(Machine{}, h.now)
	}
}

func TestTokenRetentionCountsElapsedTime(t *testing.T) {
	const block = "ONCE k token; INCR k"
	for name, disturb := range map[string]func(*harness){
		"steady clock":  func(*harness) {},
		"step of 5 min": func(h *harness) { h.now, h.shard.ClockStepMs = h.now+300_000, 300_000 },
		"step of 2 h":   func(h *harness) { h.now, h.shard.ClockStepMs = h.now+7_200_000, 7_200_000 },
		"restore":       func(h *harness) { h.now += 7_200_000; h.shard.ClockStepMs = h.now },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.expect(block, "[+OK :1]")
			disturb(h)
			h.runMaintenanceFor(spec.TokenRetention*105/100 - time.Second)
			h.expect(block, "[+OK :1]")
			h.runMaintenanceFor(time.Minute + 2*time.Second)
			h.expect(block, "[+OK :2]")
		})
	}
}

func TestEntryWithoutClusterTimeStoresNoTime(t *testing.T) {
	for _, text := range []string{
		"SET k v EX 60", "SET k v NX PX 60000", "SETEX k 60 v", "PSETEX k 60000 v", "GETEX k EX 60", "EXPIRE k 60", "PEXPIRE k 60000",
		"XADD s MAXLEN 5 * f v",
	} {
		h := newHarness(t)
		h.expect("SET k old", "+OK")
		h.now = 0
		for _, prefix := range []string{"", "INCR n; ", "ONCE k token; INCR n; "} {
			h.expect(prefix+text, "-UNAVAILABLE the request was not applied...")
		}
		h.expect("GET k; TTL k; EXISTS n s", `["old" :-1 :0]`)
		h.expect("ONCE k other; SET k ex; SET j v EXAT 1900000000; XADD s 1-* f v", `[+OK +OK +OK "1-0"]`)
		h.now = startTimestampMs + 1
		h.expect("ONCE k token; INCR n; "+text, "[+OK :1 ...")
	}
}
