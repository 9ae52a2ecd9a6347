package replica

import (
	"log/slog"
	"testing"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// A crash after an earlier apply would leave an applied entry that the log lacks, or holds with another term.
func TestCommittedEntryIsAppliedOnlyOnceItIsDurable(t *testing.T) {
	for _, isReplacing := range []bool{false, true} {
		node := virtualtime.NewWorld(virtualtime.Config{}).StartNode(topology.Node{ID: 1})
		monitor := liveness.NewMonitor(liveness.Config{Loop: node, Network: node, Logger: slog.New(slog.DiscardHandler)})
		r, err := NewUninitialized(&Environment{NodeView: NodeView{Liveness: monitor}, NodeLimits: &NodeLimits{DiskSpace: &diskspace.Ledger{}}, Rand: node.Rand()}, 1, 1)
		if err != nil {
			t.Fatal(err)
		}
		appendFirstEntry := func(term, commit uint64) *LogWrite {
			r.stepAppend(decodeMessage(&Message{Kind: Kind_KIND_APPEND, From: 2, To: 1, Term: term, Commit: commit, Entries: []*raftlog.Entry{{Term: term}}}))
			return r.output.LogWrites[len(r.output.LogWrites)-1]
		}
		if isReplacing {
			r.FinishLogWrite(appendFirstEntry(2, 0))
		}
		write := appendFirstEntry(3, 1)
		r.startApply()
		if r.output.Apply != nil {
			t.Errorf("isReplacing %v: the entry is applied before its write is durable", isReplacing)
		}
		r.FinishLogWrite(write)
		r.startApply()
		if r.output.Apply == nil || r.output.Apply.entries[0].term != 3 {
			t.Errorf("isReplacing %v: the durable entry of term 3 is not applied", isReplacing)
		}
	}
}
