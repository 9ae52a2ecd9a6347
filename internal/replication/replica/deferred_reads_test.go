package replica

import (
	"fmt"
	"log/slog"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const streamKeyHash, secondStreamKeyHash, otherKeyHash = 1, 2, 3

// countAppliedBesideDeferredRead commits a write to each of keyHashes while a deferred read of both streams runs.
func countAppliedBesideDeferredRead(t *testing.T, keyHashes ...uint64) int {
	node := virtualtime.NewWorld(virtualtime.Config{}).StartNode(topology.Node{ID: 1})
	monitor := liveness.NewMonitor(liveness.Config{Loop: node, Network: node, Logger: slog.New(slog.DiscardHandler)})
	r, err := NewUninitialized(&Environment{Liveness: monitor, Rand: node.Rand(), DiskSpace: &diskspace.Ledger{}}, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	r.ensureRequests()
	r.startDeferredRead(&Read{Request: &kv.Request{Keys: kv.Keys{Hashes: []uint64{streamKeyHash, secondStreamKeyHash}}}})
	message := &Message{Kind: Kind_KIND_APPEND, From: 2, To: 1, Term: 2, Commit: uint64(len(keyHashes))}
	for _, hash := range keyHashes {
		message.Entries = append(message.Entries, &raftlog.Entry{Term: 2, Data: peer.Marshal(&Command{Write: &shard.Write{KeyHashes: []uint64{hash}}})})
	}
	r.stepAppend(decodeMessage(message))
	r.FinishLogWrite(r.output.LogWrites[len(r.output.LogWrites)-1])
	r.startApply()
	if r.output.Apply == nil {
		return 0
	}
	return len(r.output.Apply.entries)
}

func TestDeferredReadDelaysNoEarlierWriteToAnotherKey(t *testing.T) {
	if count := countAppliedBesideDeferredRead(t, otherKeyHash, otherKeyHash, streamKeyHash); count != 2 {
		t.Fatalf("%d entries are applied, expected the 2 before the next write to the stream", count)
	}
}

func TestDeferredReadDelaysNoLaterWriteToAnotherKey(t *testing.T) {
	count := countAppliedBesideDeferredRead(t, streamKeyHash, otherKeyHash)
	knownbug.ExpectFailure(t, "journal/bugs/blocking-reads/woken_reads_stall_shard_writes.md", `^0 entries are applied`, func() error {
		if count != 2 {
			return fmt.Errorf("%d entries are applied, expected 2", count)
		}
		return nil
	})
}

func TestDeferredReadPrecedesAWriteToItsSecondStream(t *testing.T) {
	if count := countAppliedBesideDeferredRead(t, otherKeyHash, secondStreamKeyHash); count != 1 {
		t.Fatalf("%d entries are applied, expected the 1 before the write to the second stream", count)
	}
}
