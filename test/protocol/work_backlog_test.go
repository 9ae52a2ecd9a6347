package protocol

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
)

// createWorkBacklog gives n about 7 s of unapplied entries, each of which is a task of its own.
func (f *fixture) createWorkBacklog(n *node) {
	const entryCount = 16
	texts := append(slices.Repeat([]string{"STRLEN {s0}large"}, 60), "SET {s0}large "+strings.Repeat("x", 1<<20))
	n.SetQueueLatency(eventloop.QueueLongApply, 500*time.Millisecond)
	for range entryCount {
		f.a.Executor.Submit(encodeBlock(f.t, f.a, texts...), func(kv.Response) {})
		f.RunFor(50 * time.Millisecond)
	}
	f.RunFor(100 * time.Millisecond)
	f.t.Cleanup(func() { n.SetQueueLatency(eventloop.QueueLongApply, 0) })
	f.require(f.readStatus(n).HasWorkBacklog && !f.readStatus(f.a).HasWorkBacklog, "the voter has the status %+v, and its leader %+v", f.readStatus(n), f.readStatus(f.a))
}

func TestVoterWithAWorkBacklogLeavesTheElectionToACurrentOne(t *testing.T) {
	f := startFixture(t, limitWork(shortLinks))
	f.createWorkBacklog(f.b)
	term := f.readStatus(f.a).Term
	f.Kill(f.a)
	f.waitForLeader(f.c)
	f.require(f.readStatus(f.c).Term == term+1, "the current voter leads in term %d, expected %d", f.readStatus(f.c).Term, term+1)
	f.expectRecovery(f.d)
}

func TestLeaderWithAWorkBacklogHandsOffToACurrentVoter(t *testing.T) {
	f := startFixture(t, limitWork(shortLinks))
	f.createWorkBacklog(f.b)
	// Only the voter with the backlog gets the last entry, so the other cannot win.
	dropped := f.drop(f.a, f.c)
	f.commit(f.a)
	f.Kill(f.a)
	f.removeFilters(dropped)
	f.expectRecovery(f.d)
	f.require(f.readStatus(f.c).IsLeader, "the current voter has the status %+v", f.readStatus(f.c))
}
