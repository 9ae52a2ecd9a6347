package command

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
)

// prefetchingMachine runs Prefetch instead of Apply.
type prefetchingMachine struct{ Machine }

func (m prefetchingMachine) Apply(txn kv.Txn, payload []byte) []byte {
	m.Prefetch(txn, payload)
	return nil
}

func TestPrefetchStopsAfterALargeRecord(t *testing.T) {
	h := newHarness(t)
	h.call("SETRANGE k 999999 v")
	h.shard.Cost = kvtest.Cost{}
	h.shard.Apply(prefetchingMachine{}, h.now, h.encode("MGET k k k; GET k").Payload)
	if h.shard.Cost.Gets != 1 {
		t.Errorf("Prefetch read %d records, expected 1", h.shard.Cost.Gets)
	}
}
