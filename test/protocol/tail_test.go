package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/history"
)

// startAtRandom calls start at random times with this mean interval for duration, and collects its operations.
func (f *fixture) startAtRandom(meanInterval, duration time.Duration, start func() *history.Operation) *[]*history.Operation {
	var operations []*history.Operation
	for delay := time.Duration(0); delay < duration; delay += time.Duration(f.Rand().ExpFloat64() * float64(meanInterval)) {
		f.After(delay, func() { operations = append(operations, start()) })
	}
	return &operations
}

// latencies is sorted.
type latencies []time.Duration

func (f *fixture) collectLatencies(operations []*history.Operation) (sorted latencies) {
	for _, operation := range operations {
		f.require(isAcknowledged(operation), "outage: a request failed: %v", operation)
		sorted = append(sorted, operation.Return-operation.Call)
	}
	slices.Sort(sorted)
	return sorted
}

func (l latencies) findPercentile(percent int) time.Duration {
	return l[(len(l)-1)*percent/100].Round(100 * time.Microsecond)
}

func (l latencies) computeSlowShare() float64 {
	fastCount, _ := slices.BinarySearch(l, 10*time.Millisecond)
	return 1 - float64(fastCount)/float64(len(l))
}

// b is the nearest holder of a's shard. Every commit waits for the farthest one.
func TestTailReadWaitsAtMostOneRoundTripToTheLeader(t *testing.T) {
	const duration, slack = 20 * time.Second, 5 * time.Millisecond
	// The leader and the holder each sync the entry for up to 2 ms, after one sync that is in progress. An apply takes 0.2 ms.
	const maxStorageDelay = 2 * (2*2*time.Millisecond + 200*time.Microsecond)
	for _, writesPerSecond := range []time.Duration{1, 5, 50} {
		t.Run(fmt.Sprintf("%d writes per second", writesPerSecond), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			far := f.Node("frankfurt")
			f.addLearner(far)
			f.SetReaders(f.id, f.b, far)
			writeOperations := f.startAtRandom(time.Second/writesPerSecond, duration, func() *history.Operation { return f.write(f.a, 0) })
			readOperations := f.startAtRandom(10*time.Millisecond, duration, func() *history.Operation { return f.read(f.b) })
			messages := f.record(nil, nil)
			f.RunFor(duration + time.Second)
			writes, reads := f.collectLatencies(*writeOperations), f.collectLatencies(*readOperations)
			t.Logf("reads: %.1f%% slow, p50 %v, p99 %v, maximum %v; writes: p50 %v, p99 %v; %d messages for %d writes", 100*reads.computeSlowShare(),
				reads.findPercentile(50), reads.findPercentile(99), reads.findPercentile(100), writes.findPercentile(50), writes.findPercentile(99), len(messages.captured), len(writes))
			nearRoundTrip, farRoundTrip := findRoundTrip(f.a, f.b), findRoundTrip(f.a, far)
			f.require(reads.findPercentile(100) <= nearRoundTrip+slack, "outage: a read waited longer than forwarding it would take, which is %v", nearRoundTrip)
			f.require(writes.findPercentile(100) <= farRoundTrip+maxStorageDelay, "a write took longer than the round trip to the farthest holder, which is %v", farRoundTrip)
			maxSlowShare := 1.25 * float64(len(writes)) * (nearRoundTrip + slack).Seconds() / duration.Seconds()
			f.require(reads.computeSlowShare() <= maxSlowShare, "needless work: over %.1f%% of the reads waited", 100*maxSlowShare)
		})
	}
}

// startWithBlockedWrite returns a fixture whose reader b has an entry that cannot commit before the reader d has it.
func startWithBlockedWrite(t *testing.T) (f *fixture, write *history.Operation, toSlowReader *filter) {
	f = startWithLearnerReader(t)
	f.SetReaders(f.id, f.b, f.d)
	toSlowReader, write = f.drop(f.a, f.d), f.propose(f.a)
	f.RunFor(50 * time.Millisecond)
	return f, write, toSlowReader
}

func TestReadDoesNotWaitForSlowHolder(t *testing.T) {
	f, _, _ := startWithBlockedWrite(t)
	read := f.await(f.readAtReplica(f.b))
	f.require(isAcknowledged(read) && read.Return-read.Call < shortLinks.RoundTrip+time.Millisecond, "outage: expected a reply within a round trip: %v", read)
}

func TestCommitIndexOfEarlierQueryEndsNoWait(t *testing.T) {
	f, write, toSlowReader := startWithBlockedWrite(t)
	response := f.drop(f.a, f.b, hasKind(replica.Kind_KIND_READ_INDEX_RESPONSE))
	f.readAtReplica(f.b)
	f.waitForCapture(response)
	f.drop(f.a, f.b)
	f.deliver(toSlowReader)
	f.await(write)
	read := f.readAtReplica(f.b)
	f.RunFor(time.Millisecond)
	f.deliver(response)
	f.await(read)
}

// The learner d has an entry that the new leader b has committed. Its query is duplicated to the deposed leader a.
func TestLeaderWithoutLeaseAnswersNoQuery(t *testing.T) {
	f := startWithLearnerReader(t)
	f.drop(nil, f.a)
	f.drop(f.a, nil, isFromLeader)
	f.dropCampaigns(f.c)
	f.endGrants(f.a, f.b, f.c)
	f.waitForLeader(f.b)
	f.drop(f.b, f.d, carriesCommit(f.readStatus(f.b).AppliedIndex+1))
	f.commit(f.b)
	var queryID uint64
	queries := f.drop(f.d, f.b, hasKind(replica.Kind_KIND_READ_INDEX), func(query *replica.Message) bool {
		queryID = query.Sequence
		return true
	})
	read := f.readAtReplica(f.d)
	f.waitForCapture(queries)
	f.require(f.readStatus(f.a).IsLeader, "the deposed leader has stepped down")
	f.inject(f.d, f.a, &replica.Message{Kind: replica.Kind_KIND_READ_INDEX, Sequence: queryID})
	f.await(read)
}
