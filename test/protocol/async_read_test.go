package protocol

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
)

// readAsync starts a read at the lease holder on n, which no other node serves.
func (f *fixture) readAsync(n *node) *history.Operation {
	f.t.Helper()
	operation, request := f.beginRead(n, 0, 1)
	finish := f.finishAttempt(operation)
	isStarted := n.Host.StartRead(0, request, func(report shard.ReadReport) {
		if !report.HasResult() {
			report.Outcome = shard.OutcomeRedirect
		}
		finish(report.Outcome, report.Result)
	})
	f.require(isStarted, "outage: %s has not started an asynchronous read", n.Self.Name)
	return operation
}

func TestAsyncReadWaitsForAcknowledgedEntry(t *testing.T) {
	for _, name := range []string{"follower", "cache"} {
		t.Run(name, func(t *testing.T) {
			f := startWithCache(t, shortLinks)
			f.SetReaders(f.id, f.b)
			holder := map[string]*node{"follower": f.b, "cache": f.d}[name]
			f.commit(f.a)
			read := f.read(holder)
			f.RunFor(2 * time.Millisecond)
			isWaiting, pendingCount := !isDone(read), holder.Router.Stats().PendingCount
			f.require(isAcknowledged(f.await(read)) && isWaiting, "expected a result after a wait: %v", read)
			f.require(pendingCount == 0, "needless work: the router had %d pending requests, expected 0", pendingCount)
		})
	}
}

func TestAsyncReadWaitsForLeadersApply(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.a.StallQueue(eventloop.QueueApply, 300*time.Millisecond)
	f.propose(f.a)
	f.RunFor(100 * time.Millisecond)
	f.require(isAcknowledged(f.await(f.readAsync(f.a))), "outage: the end of the apply has not resumed the read")
}

// The owner of a request reuses it after a timeout, which a worker may not have noticed.
func TestAsyncReadKeepsNoReferenceToItsRequest(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.commit(f.a)
	operation, request := f.beginRead(f.b, 0, 1)
	finish := f.finishAttempt(operation)
	isStarted := f.b.Host.StartRead(0, request, func(report shard.ReadReport) { finish(report.Outcome, report.Result) })
	clear(request.Payload)
	clear(request.Keys.Hashes)
	*request = kv.Request{}
	f.require(isStarted && isAcknowledged(f.await(operation)), "expected a result from the original request: %v", operation)
}

func TestAsyncReadDoesNotWaitForLaterWrites(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	var reads []*history.Operation
	for range 100 {
		f.propose(f.a)
		f.RunFor(2 * time.Millisecond)
		reads = append(reads, f.readAsync(f.b))
	}
	for _, read := range reads {
		f.await(read)
		f.require(isAcknowledged(read) && read.Return-read.Call < 2*shortLinks.RoundTrip, "outage: expected a result within two round trips: %v", read)
	}
}

func TestAsyncReadDoesNotWaitForSlowHolder(t *testing.T) {
	f, _, _ := startWithBlockedWrite(t)
	read := f.await(f.readAsync(f.b))
	f.require(isAcknowledged(read) && read.Return-read.Call < shortLinks.RoundTrip+time.Millisecond, "outage: expected a reply within a round trip: %v", read)
}

func TestCommitIndexOfEarlierQueryEndsNoAsyncWait(t *testing.T) {
	f, write, toSlowReader := startWithBlockedWrite(t)
	response := f.drop(f.a, f.b, hasKind(replica.Kind_KIND_READ_INDEX_RESPONSE))
	f.readAsync(f.b)
	f.waitForCapture(response)
	f.drop(f.a, f.b)
	f.deliver(toSlowReader)
	f.await(write)
	read := f.readAsync(f.b)
	f.RunFor(time.Millisecond)
	f.deliver(response)
	f.await(read)
}

func TestAsyncReadNeedsLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.drop(nil, f.b)
	f.endGrants(f.b, f.a, f.c)
	f.commit(f.a)
	f.require(isAcknowledged(f.await(f.read(f.b))), "outage: the read was not forwarded")
}

func TestAsyncReadIsForwardedAfterReadTimeout(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.drop(f.a, f.b, carriesCommit(f.readStatus(f.a).AppliedIndex+1))
	f.drop(f.a, f.b, hasKind(replica.Kind_KIND_READ_INDEX_RESPONSE))
	f.commit(f.a)
	read := f.await(f.read(f.b))
	elapsed := read.Return - read.Call
	f.require(isAcknowledged(read) && elapsed >= replica.ReadTimeout && elapsed < replica.ReadTimeout+2*shortLinks.RoundTrip,
		"outage: expected the leader's result a round trip after %v: %v", replica.ReadTimeout, read)
}

func TestAsyncReadEndsWithItsLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.b.StallQueue(eventloop.QueueApply, 400*time.Millisecond)
	f.commit(f.a)
	read := f.read(f.b)
	f.startSettingReaders()
	f.await(read)
	f.require(isAcknowledged(read) && read.Return-read.Call < 200*time.Millisecond, "outage: expected the leader's result before the stall ends: %v", read)
}

func TestAsyncReadMeetsItsDeadlineWhileWorkersStall(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.a.StallQueue(eventloop.QueueRead, 2*recoveryTimeout)
	request, callCount := f.buildRead(f.a, 0, 1), 0
	f.a.Executor.Submit(request, func(kv.Response) { callCount++ })
	f.RunFor(request.Deadline.Sub(f.a.Now()))
	f.require(callCount == 1, "outage: done was called %d times by the deadline, expected 1", callCount)
	f.RunFor(2 * recoveryTimeout)
	f.require(callCount == 1, "done was called %d times after the stall, expected 1", callCount)
}

func TestAsyncReadsHaveBoundedMemory(t *testing.T) {
	f := startFixture(t, shortLinks)
	request, pendingCount := f.NewRequest(f.a, "GET", "{s0}"+strings.Repeat("k", 1000)), 0
	startRead := func() bool { return f.a.Host.StartRead(f.id, request, func(shard.ReadReport) { pendingCount-- }) }
	for ; startRead(); pendingCount++ {
		f.require(pendingCount*len(request.Payload) < 16<<20, "%d reads of %d bytes are pending", pendingCount, len(request.Payload))
	}
	f.WaitUntil("all reads have ended", time.Second, func() bool { return pendingCount == 0 })
	f.require(startRead(), "the finished reads still count against the limit")
}
