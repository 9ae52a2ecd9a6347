package command

import (
	"encoding/hex"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/version"
)

// unversionedMachine applies entries as those that a release before version 5 has logged.
type unversionedMachine struct{ Machine }

type unversionedTxn struct{ kv.Txn }

func (unversionedTxn) Version() version.Number { return 0 }

func (m unversionedMachine) Apply(txn kv.Txn, payload []byte) []byte {
	return m.Machine.Apply(unversionedTxn{txn}, payload)
}

// The payloads, their replies and the record are those of version 4.
func TestLoggedWatchMarksKeepTheirEffectAndAreThenDeleted(t *testing.T) {
	h := newHarness(t)
	applyUnversioned := func(payload []byte) []byte { return h.shard.Apply(unversionedMachine{}, h.now, payload) }
	for _, entry := range []struct{ description, payloadHex, expected string }{
		{"a check for any mark", "52033c016b0109", "[:1]"},
		{"a mark of node 7 with an age of 10 s", "5108010702904e", "+OK"},
		{"a check for any mark", "52033c016b0109", "-UNAVAILABLE..."},
		{"a check that ignores node 7", "52033c016b03090107", "[:2]"},
		{"a check that ignores node 8", "52033c016b03090108", "-UNAVAILABLE..."},
		{"a check for an age of 5 s", "52033c016b0a0901070680e497d01200", "-UNAVAILABLE..."},
		{"a check for an age of 20 s", "52033c016b0a090107068090dfc04a00", "[:3]"},
		{"a misrouted mark with RESP3", "5108010801000102", "+OK"},
		{"a check for a misrouted mark with RESP2", "52033c016b0709010703000001", "[:4]"},
		{"a check for a misrouted mark with RESP3", "52033c016b0709010703000002", "-UNAVAILABLE..."},
		{"an empty block with a check", "520109", "-UNAVAILABLE..."},
	} {
		payload, _ := hex.DecodeString(entry.payloadHex)
		if reply := h.decode(applyUnversioned(payload)); !reply.Matches(entry.expected) {
			t.Errorf("%s returned %s, expected %s", entry.description, reply, entry.expected)
		}
		for range watchMarkPurgeInterval {
			applyUnversioned(h.encode("DEL other").Payload)
		}
	}
	const expectedRecord = "c0ef95c3b134c0ef95c3b1340108f0d1f0c2b13400c0ef95c3b134"
	if record, _ := h.shard.Get([]byte{prefixWatchMark}); hex.EncodeToString(record) != expectedRecord {
		t.Errorf("the mark's record is %x, expected %s", record, expectedRecord)
	}
	h.expect("SCAN 0 SHARD default", `["0" ["k"]]`)
	for range watchMarkPurgeInterval {
		h.call("DEL k")
	}
	h.finishMaintenance()
	h.expectNoRecords()
}
