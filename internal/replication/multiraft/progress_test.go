package multiraft

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// slowMachine takes writeDuration of virtual time for each write.
type slowMachine struct {
	kv.StateMachine
	world         *virtualtime.World
	writeDuration time.Duration
}

func (m *slowMachine) Apply(kv.Txn, []byte) []byte {
	m.world.RunFor(m.writeDuration)
	return nil
}

func TestLongApplyJobIsNotAStall(t *testing.T) {
	var log strings.Builder
	world := virtualtime.NewWorld(virtualtime.Config{})
	node := world.StartNode(topology.Node{ID: 1})
	monitor := liveness.NewMonitor(liveness.Config{Loop: node, Network: node, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	machine := &progressMachine{StateMachine: &slowMachine{world: world, writeDuration: liveness.SilenceTimeout / 2}, monitor: monitor}
	monitor.NoteApplyProgress()
	for range 10 {
		machine.Apply(nil, nil)
	}
	if monitor.NoteApplyDone(); log.Len() > 0 {
		t.Fatalf("a job that made progress counted as stalled: %s", &log)
	}
	monitor.NoteApplyProgress()
	world.RunFor(liveness.SilenceTimeout)
	if monitor.NoteApplyDone(); log.Len() == 0 {
		t.Fatalf("a job without progress for %v did not count as stalled", liveness.SilenceTimeout)
	}
}
