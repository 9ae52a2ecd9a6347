package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
)

const (
	probeInterval = 5 * time.Millisecond
	writeInterval = 100 * time.Millisecond
)

// recorder holds the history. Each shard has one stream, so that the final read shows every lost or repeated write.
type recorder struct {
	// operations have the outcome history.Unknown until their reply arrives.
	operations []*history.Operation
	lastValue  uint64
	shardCount int
	// changeCount counts acknowledged writes and changed probe results. A probe is recorded once per count.
	changeCount int
	lastProbes  map[*node]probeResult
}

type probeResult struct {
	reply       string
	changeCount int
}

func formatShardName(index int) string { return "s" + strconv.Itoa(index) }

func formatStreamKey(shardIndex int) string { return "{" + formatShardName(shardIndex) + "}stream" }

func isDone(operation *history.Operation) bool { return operation.Return != 0 }

func isAcknowledged(operation *history.Operation) bool { return operation.Outcome == history.Succeeded }

func (f *fixture) beginOperation(n *node, shardIndex int, kind history.Kind) *history.Operation {
	operation := &history.Operation{
		Kind: kind, Key: history.Key{Shard: uint32(shardIndex)}, Call: f.Now(), Outcome: history.Unknown, Region: uint8(slices.Index(f.Nodes, n)),
	}
	f.recorder.operations = append(f.recorder.operations, operation)
	f.recorder.shardCount = max(f.recorder.shardCount, shardIndex+1)
	return operation
}

func (f *fixture) beginWrite(n *node, shardIndex int) (*history.Operation, *kv.Request) {
	operation := f.beginOperation(n, shardIndex, history.Append)
	f.recorder.lastValue++
	operation.Value = f.recorder.lastValue
	return operation, f.NewRequest(n, "XADD", formatStreamKey(shardIndex), "*", "value", fmt.Sprint(operation.Value))
}

func (f *fixture) beginRead(n *node, shardIndex int, limit uint32) (*history.Operation, *kv.Request) {
	operation := f.beginOperation(n, shardIndex, history.ReadTail)
	operation.Limit = limit
	return operation, f.buildRead(n, shardIndex, limit)
}

func (f *fixture) buildRead(n *node, shardIndex int, limit uint32) *kv.Request {
	return f.NewRequest(n, "XREVRANGE", formatStreamKey(shardIndex), "+", "-", "COUNT", fmt.Sprint(limit))
}

func (f *fixture) finishOperation(operation *history.Operation, response kv.Response) {
	operation.Return = f.Now()
	if errors.Is(response.Err, kv.ErrUnavailable) {
		operation.Outcome = history.Refused
	}
	if response.Err != nil {
		return
	}
	// Without the lengths, a reply is an entry id, or an id, a field and a value for each entry.
	words := slices.DeleteFunc(strings.Fields(string(response.Result)), func(word string) bool { return word[0] == '*' || word[0] == '$' })
	if operation.Kind.IsWrite() {
		words = append(words, "value", fmt.Sprint(operation.Value))
		f.recorder.changeCount++
		f.After(time.Microsecond, f.probe)
	}
	operation.Outcome = history.Succeeded
	for fields := range slices.Chunk(words, 3) {
		var entry history.Entry
		if _, err := fmt.Sscanf(strings.Join(fields, " "), "%d-%d value %d", &entry.ID.Milliseconds, &entry.ID.Sequence, &entry.Value); err != nil {
			operation.Outcome = history.Corrupt
		}
		operation.Entries = append(operation.Entries, entry)
	}
}

func (f *fixture) submit(n *node, operation *history.Operation, request *kv.Request) *history.Operation {
	n.Executor.Submit(request, func(response kv.Response) { f.finishOperation(operation, response) })
	return operation
}

// finishAttempt returns the callback of a request that bypasses the router.
func (f *fixture) finishAttempt(operation *history.Operation) func(shard.Outcome, []byte) {
	return func(outcome shard.Outcome, result []byte) {
		switch outcome {
		case shard.OutcomeDone, shard.OutcomeEmpty:
			f.finishOperation(operation, kv.Response{Result: result})
		case shard.OutcomeRedirect, shard.OutcomeOverloaded:
			f.finishOperation(operation, kv.Response{Err: kv.ErrUnavailable})
		default:
			f.finishOperation(operation, kv.Response{Err: kv.ErrOutcomeUnknown})
		}
	}
}

// write starts a write as a client of n does, with routing and retries.
func (f *fixture) write(n *node, shardIndex int) *history.Operation {
	operation, request := f.beginWrite(n, shardIndex)
	return f.submit(n, operation, request)
}

// read starts a read as a client of n does.
func (f *fixture) read(n *node) *history.Operation {
	operation, request := f.beginRead(n, 0, 1)
	return f.submit(n, operation, request)
}

// propose starts one attempt of a write at the replica on n, which no other node serves.
func (f *fixture) propose(n *node) *history.Operation {
	operation, request := f.beginWrite(n, 0)
	n.Host.Propose(f.id, &shard.Write{KeyHashes: request.Keys.Hashes, Payload: request.Payload}, f.finishAttempt(operation))
	return operation
}

// proposePadding starts a write of sizeBytes to a key that the history does not cover.
func (f *fixture) proposePadding(n *node, id shard.ID, keyIndex, sizeBytes int) {
	value := make([]byte, sizeBytes)
	for index := range value {
		value[index] = byte(f.Rand().Uint32())
	}
	request := f.NewRequest(n, "SET", fmt.Sprint("padding", keyIndex), string(value))
	n.Host.Propose(id, &shard.Write{KeyHashes: request.Keys.Hashes, Payload: request.Payload}, func(shard.Outcome, []byte) {})
}

// readAtReplica starts one attempt of a read at the replica on n, which may wait there.
func (f *fixture) readAtReplica(n *node) *history.Operation {
	operation, request := f.beginRead(n, 0, 1)
	n.Host.Read(f.id, request, f.finishAttempt(operation))
	return operation
}

// await runs until operation has its reply, and a little longer, so that later operations do not overlap it.
func (f *fixture) await(operation *history.Operation) *history.Operation {
	f.t.Helper()
	f.WaitUntil("a request has its reply", recoveryTimeout, func() bool { return isDone(operation) })
	f.RunFor(2 * time.Microsecond)
	return operation
}

// commit proposes a write at leader, and waits for its acknowledgement.
func (f *fixture) commit(leader *node) {
	f.t.Helper()
	operation := f.await(f.propose(leader))
	f.require(isAcknowledged(operation), "write was not acknowledged: %v", operation)
}

func (f *fixture) commitMany(leader *node, writeCount int) {
	f.t.Helper()
	for range writeCount {
		f.commit(leader)
	}
}

// runWriter writes to the fixture's shard from n for duration. Acknowledgements may be at most maxGap apart.
func (f *fixture) runWriter(n *node, duration, maxGap time.Duration) (longestGap time.Duration) {
	f.t.Helper()
	start := f.Now()
	var writes []*history.Operation
	for f.Now() < start+duration {
		writes = append(writes, f.write(n, 0))
		f.RunFor(writeInterval)
	}
	times := []time.Duration{start, f.Now()}
	for _, operation := range slices.DeleteFunc(writes, func(operation *history.Operation) bool { return !isAcknowledged(operation) }) {
		times = append(times, operation.Return)
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		gap := times[index] - times[index-1]
		f.require(gap <= maxGap, "outage: no write was acknowledged for %v from %v on, expected at most %v", gap, times[index-1]-start, maxGap)
		longestGap = max(longestGap, gap)
	}
	return longestGap
}

// expectRecovery checks that writes from n resume within recoveryTimeout, and continue.
func (f *fixture) expectRecovery(n *node) {
	f.t.Helper()
	f.runWriter(n, 2*recoveryTimeout+time.Second, recoveryTimeout)
}

func (f *fixture) startProbes() {
	f.recorder.lastProbes = make(map[*node]probeResult)
	var repeat func()
	repeat = func() {
		f.probe()
		f.After(probeInterval, repeat)
	}
	repeat()
}

// probe tries a local read of the fixture's shard on every running node.
func (f *fixture) probe() {
	r, request := &f.recorder, f.buildRead(f.Nodes[0], 0, 1)
	for _, n := range f.Nodes {
		if !n.IsRunning() {
			continue
		}
		result, ok := n.Host.TryRead(request, nil)
		if !ok || r.lastProbes[n] == (probeResult{string(result), r.changeCount}) {
			continue
		}
		// The count at the call is stored, so that a result that changes it is recorded again at a later instant.
		previous := r.lastProbes[n]
		if r.lastProbes[n] = (probeResult{string(result), r.changeCount}); previous.reply != string(result) {
			r.changeCount++
		}
		operation, _ := f.beginRead(n, 0, 1)
		f.finishOperation(operation, kv.Response{Result: result})
	}
}

func (f *fixture) hasLocalRead(n *node) bool {
	_, ok := n.Host.TryRead(f.buildRead(n, 0, 1), nil)
	return ok
}

// readAllStreams makes the final read of every shard.
func (f *fixture) readAllStreams() {
	const maxAttemptCount = 20
	for shardIndex := range f.recorder.shardCount {
		for attemptCount, isRead := 0, false; !isRead; attemptCount++ {
			f.require(attemptCount < maxAttemptCount, "outage: shard %d is unreadable after all faults have ended", shardIndex)
			operation, request := f.beginRead(f.e, shardIndex, uint32(f.recorder.lastValue)+1)
			operation.Final = true
			if isRead = isAcknowledged(f.await(f.submit(f.e, operation, request))); !isRead {
				f.RunFor(time.Second)
			}
		}
	}
}

func (f *fixture) checkHistory() {
	var log history.Log
	for _, operation := range f.recorder.operations {
		if !isDone(operation) {
			operation.Return = f.Now()
		}
		log.Add(*operation)
	}
	if err := history.Check(history.Options{RequireFinalReads: !f.t.Failed()}, &log).Err(); err != nil {
		f.t.Error(err)
	}
}
