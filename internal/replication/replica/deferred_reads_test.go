package replica

import (
	"log/slog"
	"slices"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const streamKeyHash, secondStreamKeyHash, otherKeyHash = 1, 2, 3

// countAppliedBesideDeferredRead commits a write to each of keyHashes while a deferred read of both streams runs. The read
// is then empty in each state.
func countAppliedBesideDeferredRead(t *testing.T, keyHashes ...uint64) (appliedCount int, visitedIndexes []uint64) {
	node := virtualtime.NewWorld(virtualtime.Config{}).StartNode(topology.Node{ID: 1})
	monitor := liveness.NewMonitor(liveness.Config{Loop: node, Network: node, Logger: slog.New(slog.DiscardHandler)})
	r, err := NewUninitialized(&Environment{NodeView: NodeView{Liveness: monitor}, NodeLimits: &NodeLimits{DiskSpace: &diskspace.Ledger{}}, Rand: node.Rand()}, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	r.ensureRequests()
	read := &Read{Request: &kv.Request{Keys: kv.Keys{Hashes: []uint64{streamKeyHash, secondStreamKeyHash}}}}
	r.finishDeferringTask([]*Read{read})
	message := &Message{Kind: Kind_KIND_APPEND, From: 2, To: 1, Term: 2, Commit: uint64(len(keyHashes))}
	for _, hash := range keyHashes {
		message.Entries = append(message.Entries, &raftlog.Entry{Term: 2, Data: peer.Marshal(&Command{Write: &shard.Write{KeyHashes: []uint64{hash}}})})
	}
	r.stepAppend(decodeMessage(message))
	r.FinishLogWrite(r.output.LogWrites[len(r.output.LogWrites)-1])
	for r.startApply(); r.output.Apply != nil; r.startApply() {
		task := r.output.Apply
		task.state = task.state.CopyShallow()
		task.state.Index, task.results = task.entries[len(task.entries)-1].index, make([]entryResult, len(task.entries))
		appliedCount, r.output.Apply = appliedCount+len(task.entries), nil
		r.FinishApply(task)
	}
	for read.Status = kv.ReadEmpty; read.phase == running; r.FinishRead(read) {
		visitedIndexes = append(visitedIndexes, read.View.appliedIndex)
	}
	if r.requests.deferred.pointCount != 0 {
		t.Errorf("%d snapshots remain open, expected 0", r.requests.deferred.pointCount)
	}
	return appliedCount, visitedIndexes
}

func TestDeferredReadDelaysNoWrite(t *testing.T) {
	for _, keyHashes := range [][]uint64{{otherKeyHash, otherKeyHash, streamKeyHash}, {streamKeyHash, otherKeyHash}, {otherKeyHash, secondStreamKeyHash, streamKeyHash}} {
		if count, _ := countAppliedBesideDeferredRead(t, keyHashes...); count != len(keyHashes) {
			t.Errorf("%d of the entries with the keys %v are applied, expected all", count, keyHashes)
		}
	}
}

func TestEmptyDeferredReadVisitsTheStateAfterEachWriteToItsKeys(t *testing.T) {
	_, indexes := countAppliedBesideDeferredRead(t, otherKeyHash, secondStreamKeyHash, streamKeyHash, otherKeyHash, streamKeyHash, otherKeyHash)
	if expected := []uint64{0, 2, 3, 5}; !slices.Equal(indexes, expected) {
		t.Errorf("the read has run after the entries %v, expected %v", indexes, expected)
	}
}

func TestDeferredReadHoldsALimitedNumberOfSnapshots(t *testing.T) {
	if count, _ := countAppliedBesideDeferredRead(t, slices.Repeat([]uint64{streamKeyHash}, 2*maxReadPointCount)...); count != maxReadPointCount-1 {
		t.Errorf("%d entries are applied, expected %d", count, maxReadPointCount-1)
	}
}
