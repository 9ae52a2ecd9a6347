package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
)

var isSnapshotRequest = hasKind(replica.Kind_KIND_SNAPSHOT)

func TestHandoffToTargetThatNeedsSnapshotExpires(t *testing.T) {
	f := startFixture(t, limitLog(longLinks))
	f.dropCopies(f.b)
	appends, requests := f.drop(f.a, f.b, isAppend), f.record(f.a, f.b, isSnapshotRequest)
	// The target is caught up at the check, and misses every later entry.
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.propose(f.a)
	f.expectRecovery(f.d)
	f.removeFilters(appends)
	f.waitForCapture(requests)
	leader := f.FindLeader(f.id)
	err := leader.Host.TransferLeader(f.id, f.b.ID())
	f.require(errors.Is(err, shard.ErrBusy), "handoff to a copying replica returned %v, expected ErrBusy", err)
	f.runWriter(leader, 2*time.Second, 500*time.Millisecond)
}

func TestLeaderServesWhileHandoffTargetLags(t *testing.T) {
	lags := map[string]func(f *fixture){
		"log":   func(f *fixture) { f.drop(f.a, f.b, isAppend) },
		"apply": func(f *fixture) { f.b.StallQueue(eventloop.QueueApply, stallDuration) },
	}
	for name, startLag := range lags {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, longLinks)
			startLag(f)
			// A longer stall would stop the node.
			f.runWriter(f.a, services.MaxDiskStall/3, 500*time.Millisecond)
			for range 10 {
				if err := f.a.Host.TransferLeader(f.id, f.b.ID()); err != nil && !errors.Is(err, shard.ErrBusy) {
					t.Fatal(err)
				}
				f.runWriter(f.a, time.Second, 500*time.Millisecond)
				f.require(f.FindLeader(f.id) == f.a && f.hasLocalRead(f.a), "outage: the leader gave up its lease to a lagging target")
			}
			f.RunFor(recoveryTimeout)
			f.filters = nil
			f.b.StallQueue(eventloop.QueueApply, 0)
			f.TransferLeader(f.id, f.b)
		})
	}
}

func TestHandoffWaitsUntilTargetHoldsLease(t *testing.T) {
	f := startFixture(t, longLinks)
	f.b.StallQueue(eventloop.QueueApply, 2*time.Second)
	f.commit(f.a)
	vote := f.record(f.b, f.a, isVote)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForCapture(vote)
	f.RunUntil(2*time.Second, func() bool {
		f.require(f.readStatus(f.b).HasLease, "outage: the target has no lease at %v", f.Now())
		return false
	})
}

// The successor is bound to a, whose acknowledgement arrives after that of c.
func TestHandoffCausesNoSnapshot(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.a, f.b)
	requests, acknowledgements := f.record(f.b, nil, isSnapshotRequest), f.drop(f.a, f.b, isAppendResponse)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForLeader(f.b)
	f.RunFor(100 * time.Millisecond)
	f.removeFilters(acknowledgements)
	f.commit(f.b)
	f.require(len(requests.captured) == 0, "needless work: the successor sent %d snapshot requests", len(requests.captured))
}

// A response in the new term deposes a before the target's vote request arrives.
func TestDeposedLeaderDoesNotCampaignAgainstItsSuccessor(t *testing.T) {
	f := startFixture(t, shortLinks)
	oldAppend := f.record(f.a, f.b, isAppend)
	f.commit(f.a)
	term, vote := f.readStatus(f.a).Term, f.drop(f.b, f.a, isVote)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForCapture(vote)
	f.deliver(oldAppend)
	f.WaitUntil("the leader is deposed", time.Second, func() bool { return !f.readStatus(f.a).IsLeader })
	f.RunFor(400 * time.Millisecond)
	f.deliver(vote)
	f.RunFor(2 * time.Second)
	status := f.readStatus(f.b)
	f.require(status.IsLeader && status.Term == term+1, "needless work: the target has term %d and leader %x, expected to lead term %d", status.Term, status.Leader, term+1)
}

func TestWritesResumeWhenHandoffTargetCrashes(t *testing.T) {
	for delay := time.Duration(0); delay <= 1250*time.Millisecond; delay += 125 * time.Millisecond {
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			f := startFixture(t, longLinks)
			f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
			f.RunFor(delay)
			f.b.Crash()
			f.expectRecovery(f.d)
		})
	}
}

// The first attempt commits at a and its reply is lost. The router repeats it at b, and then all attempts arrive again.
func TestRepeatedAttemptsAcrossHandoffApplyOnce(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.await(f.write(f.d, 0))
	attempts := f.dropPackets(f.d, nil, kindAttempt)
	attempts.isDropping = false
	f.dropPackets(f.a, f.d, kindAttemptReply)
	appliedIndex, write := f.readStatus(f.a).AppliedIndex, f.write(f.d, 0)
	f.RunFor(100 * time.Millisecond)
	f.TransferLeader(f.id, f.b)
	f.Isolate(f.a.ID())
	f.require(isAcknowledged(f.await(write)), "the repeated write failed: %v", write)
	f.deliver(attempts)
	f.RunFor(time.Second)
	// The successor's own first entry lies between the two attempts.
	entryCount := f.readStatus(f.b).AppliedIndex - appliedIndex
	f.require(entryCount >= 3, "%d entries committed, expected two attempts and the successor's first entry", entryCount)
}

func TestWriteOfDeposedLeaderIsNeverReportedRefused(t *testing.T) {
	for _, clientName := range []string{"at the leader", "at another node"} {
		t.Run(clientName, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			client := map[string]*node{"at the leader": f.a, "at another node": f.d}[clientName]
			f.await(f.write(client, 0))
			f.drop(f.a, f.c, isAppend)
			acknowledgement := f.drop(f.b, f.a, isAppendResponse)
			write := f.write(client, 0)
			f.waitForCapture(acknowledgement)
			f.Isolate(f.a.ID())
			f.Isolate(f.d.ID())
			f.waitForLeader(f.b)
			f.require(f.await(write).Outcome == history.Unknown, "refused write applied, or acknowledged without contact: %v", write)
			read := f.await(f.read(f.b))
			f.require(isAcknowledged(read) && read.Entries[0].Value == write.Value, "the successor did not commit the write: %v", read)
		})
	}
}
