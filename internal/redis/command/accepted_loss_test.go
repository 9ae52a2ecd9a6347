package command

import (
	"testing"

	"sunkv/internal/kv"
)

// laterEpochMachine applies the entries that follow an accepted loss.
type laterEpochMachine struct{ Machine }

type laterEpochTxn struct{ kv.Txn }

func (laterEpochTxn) TermEpoch() uint32 { return 1 }

func (m laterEpochMachine) Apply(txn kv.Txn, payload []byte) []byte {
	return m.Machine.Apply(laterEpochTxn{txn}, payload)
}

func TestWatchOfALostWriteFailsAlthoughItsIndexIsReused(t *testing.T) {
	lost := newHarness(t)
	lost.call("SET kept value")
	surviving := &harness{t: t, shard: lost.shard.Clone(), now: lost.now}
	lost.call("SET changed lost")
	surviving.shard.Apply(laterEpochMachine{}, lost.now, lost.encode("SET changed later").Payload)
	for key, expected := range map[string]string{"changed": "*-1\r\n", "kept": "*1\r\n+OK\r\n"} {
		block := new(Transaction)
		if err := block.AddWatches(splitWords(key), lost.execute(lost.encode("WATCH "+key))); err != nil {
			t.Fatal(err)
		}
		request, err := encodeBlock(block, "SET result value;")
		if actual := string(surviving.shard.Apply(laterEpochMachine{}, lost.now, request.Payload)); err != nil || actual != expected {
			t.Errorf("the block after WATCH %s returned %q with the error %v, expected %q", key, actual, err, expected)
		}
	}
}
