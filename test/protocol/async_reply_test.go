package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
)

// startWithForwardedReads returns a fixture whose node e has just forwarded a read to the leader, and keeps no cache.
func startWithForwardedReads(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.e.Host.Caches.RefuseCaches()
	f.await(f.read(f.e))
	return f
}

func (f *fixture) countAsyncReplies() uint64 {
	return f.a.Router.Stats().AsyncReplyCount + f.b.Router.Stats().AsyncReplyCount
}

func TestLoopServesOneForwardedReadOfAShardPerSecond(t *testing.T) {
	const readCount = 100
	f := startWithForwardedReads(t)
	start := f.Now()
	for range readCount {
		f.require(isAcknowledged(f.await(f.read(f.e))), "outage: a forwarded read has failed")
	}
	loopCount, seconds := readCount-int(f.countAsyncReplies()), int((f.Now() - start).Seconds())
	f.require(seconds > 0 && loopCount >= seconds && loopCount <= seconds+1, "needless work: the loop served %d reads in %d s, expected one per second", loopCount, seconds)
}

func TestAsyncReplyWaitsForEntryThatAnotherHolderHasApplied(t *testing.T) {
	f := startWithForwardedReads(t)
	f.a.StallQueue(eventloop.QueueApply, 300*time.Millisecond)
	f.propose(f.a)
	f.RunFor(100 * time.Millisecond)
	read := f.await(f.read(f.e))
	f.require(isAcknowledged(read) && f.a.Router.Stats().AsyncReplyCount == 1, "expected an asynchronous reply of the leader: %v", read)
}

func TestAsyncReplyFallsBackToTheLoopAfterReadTimeout(t *testing.T) {
	f := startWithForwardedReads(t)
	f.a.StallQueue(eventloop.QueueApply, 700*time.Millisecond)
	f.propose(f.a)
	f.RunFor(50 * time.Millisecond)
	read := f.await(f.read(f.e))
	f.require(isAcknowledged(read) && f.countAsyncReplies() == 0 && f.e.Router.Stats().RetryCount == 0, "outage: expected the result of the first attempt, from the loop: %v", read)
}

func TestFormerLeaderSendsNoAsyncReply(t *testing.T) {
	f := startWithForwardedReads(t)
	f.TransferLeader(f.id, f.c)
	f.drop(nil, f.a)
	f.commit(f.c)
	f.require(isAcknowledged(f.await(f.read(f.e))), "outage: the read has not reached the new leader")
}

func TestChangedRouteReachesSenderOfAsyncReads(t *testing.T) {
	f := startWithForwardedReads(t)
	settings := f.readStatus(f.a).Config.Settings.CloneVT()
	settings.ReaderNodes = append(settings.ReaderNodes, uint64(f.c.ID()))
	f.mustStart(f.a.Host.UpdateSettings(f.id, settings))
	f.RunFor(200 * time.Millisecond)
	f.await(f.read(f.e))
	f.require(f.countAsyncReplies() == 0, "needless work: the reply to an outdated route had no route")
	f.await(f.read(f.e))
	f.require(f.countAsyncReplies() == 1, "needless work: the loop served a read with the current route")
}

func TestExpiredAttemptGetsNoAsyncReply(t *testing.T) {
	f := startWithForwardedReads(t)
	f.SetReaders(f.id)
	f.await(f.read(f.e))
	delayed := f.dropPackets(f.e, f.a, kindAttempt)
	f.read(f.e)
	f.waitForCapture(delayed)
	f.removeFilters(delayed)
	f.RunFor(recoveryTimeout)
	initialCount := f.countAsyncReplies()
	f.await(f.read(f.e))
	f.await(f.read(f.e))
	f.deliver(delayed)
	f.RunFor(100 * time.Millisecond)
	f.require(f.countAsyncReplies() == initialCount+1, "needless work: %d asynchronous replies, expected only that to the second timely read", f.countAsyncReplies()-initialCount)
}
