package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
)

const (
	clientDeadline = 2500 * time.Millisecond
	// keysPerShard counts a shard's keys. Those with an even index are strings, and the others streams.
	keysPerShard = 4
	tailLimit    = 3
	// burstLength is enough writes to fill a small write window, and for a batch to use the store's write buffer.
	burstLength = 40
)

func formatShardName(index uint32) string { return fmt.Sprintf("s%d", index) }

// hasOrdinals reports whether the shard holds the numbered writes of this workload.
func hasOrdinals(config *shard.Config) bool {
	return !isSystemShard(config) && string(config.Name) != redisShardName
}

func parseShardName(config *shard.Config) uint32 {
	index, _ := strconv.Atoi(string(config.Name[1:]))
	return uint32(index)
}

func selectKind(key history.Key, isWrite bool) history.Kind {
	switch isStream := key.Index%2 == 1; {
	case isStream && isWrite:
		return history.Append
	case isStream:
		return history.ReadTail
	case isWrite:
		return history.Set
	}
	return history.Get
}

func (s *simulation) drawKey() history.Key {
	// The smaller of two draws makes the first shards busy, and leaves the last ones mostly idle.
	shardIndex := min(s.random.IntN(s.plan.ShardCount), s.random.IntN(s.plan.ShardCount))
	return history.Key{Shard: uint32(shardIndex), Index: uint32(s.random.IntN(keysPerShard))}
}

// issueRandomRequests sends one read, or a pipeline of writes to one shard, from a random node.
func (s *simulation) issueRandomRequests() {
	node, key := pickRandom(s, s.hosts).process, s.drawKey()
	if !node.isServing() || s.isLoadSuspended {
		return
	}
	if !s.drawChance(s.plan.WriteShare) {
		s.issueRead(node, key, false, func(bool) {})
		return
	}
	if s.plan.HasBursts && s.drawChance(0.03) {
		// Entry ids order the writes to a stream. So many concurrent writes to a string would make the history check too slow.
		for range burstLength {
			s.issueWrite(node, history.Key{Shard: key.Shard, Index: key.Index | 1}, func(bool) {})
		}
	}
	for range 1 + s.random.IntN(s.plan.MaxPipelineLength) {
		s.issueWrite(node, key, func(bool) {})
		key.Index = uint32(s.random.IntN(keysPerShard))
	}
}

// clientCall is a request that a client has sent to a process.
type clientCall struct {
	operation history.Operation
	// minOrdinal is the last write to the key that any replica had applied when the call began.
	minOrdinal uint64
	done       func(isSuccess bool)
}

func (s *simulation) issueWrite(node *process, key history.Key, done func(isSuccess bool)) {
	write := command{kind: selectKind(key, true), key: key, value: s.oracle.registerWrite(node.Boot, key)}
	if s.drawChance(0.1) {
		write.paddingBytes = s.random.IntN(s.plan.MaxPaddingBytes + 1)
	}
	call := &clientCall{operation: history.Operation{Kind: write.kind, Key: key, Value: write.value}, done: done}
	s.submit(node, call, buildRequest(write))
}

func (s *simulation) issueRead(node *process, key history.Key, isFinal bool, done func(isSuccess bool)) {
	read := command{kind: selectKind(key, false), key: key, value: tailLimit}
	if isFinal {
		read.value = uint64(len(s.oracle.writes)) + 1
	}
	request := buildRequest(read)
	if !isFinal && s.drawChance(0.1) {
		request.BlockFor = s.world.RandomDuration(time.Second)
	}
	operation := history.Operation{Kind: read.kind, Key: key, Limit: uint32(read.value), Final: isFinal}
	s.submit(node, &clientCall{operation: operation, minOrdinal: s.oracle.lastOrdinals[key], done: done}, request)
}

func buildRequest(payload command) *kv.Request {
	return &kv.Request{Shard: formatShardName(payload.key.Shard), Write: payload.kind.IsWrite(), Keys: payload.listKeys(), Payload: payload.encode()}
}

func (s *simulation) submit(node *process, call *clientCall, request *kv.Request) {
	call.operation.Call, call.operation.Region = s.world.Now(), uint8(node.host.regionIndex)
	request.Deadline = node.Now().Add(clientDeadline)
	if !request.Write {
		if result, ok := node.services.Router.TryRead(request, nil); ok {
			s.coverage["local_read"]++
			s.finishCall(node, call, kv.Response{Result: result})
			return
		}
	}
	node.calls = append(node.calls, call)
	node.services.Executor.Submit(request, func(response kv.Response) {
		index := slices.Index(node.calls, call)
		if index < 0 {
			s.failf("%s finished %v twice", node, &call.operation)
			return
		}
		if lateness := node.Now().Sub(request.Deadline); lateness > 0 && node.host.lastResume < call.operation.Call {
			s.failf("%s finished %v %v after its deadline", node, &call.operation, lateness)
		}
		node.calls = slices.Delete(node.calls, index, index+1)
		s.finishCall(node, call, response)
	})
}

// abortCalls gives the clients of a stopped process the outcome of a broken connection.
func (s *simulation) abortCalls(node *process) {
	for _, call := range node.calls {
		s.finishCall(node, call, kv.Response{Err: kv.ErrOutcomeUnknown})
	}
	node.calls = nil
}

func (s *simulation) finishCall(node *process, call *clientCall, response kv.Response) {
	operation := &call.operation
	operation.Return = s.world.Now()
	switch isRefused := errors.Is(response.Err, kv.ErrUnavailable); {
	case response.Err == nil:
		s.coverage["success"]++
		s.decodeResult(node, call, response.Result)
	case isRefused == errors.Is(response.Err, kv.ErrOutcomeUnknown):
		s.failf("%s returned an error without exactly one class: %v", node, response.Err)
	case isRefused:
		s.coverage["refusal"]++
		operation.Outcome = history.Refused
	default:
		s.coverage["unknown_outcome"]++
		operation.Outcome = history.Unknown
	}
	if s.trace != nil {
		s.tracef("%s client %s/%d: %v %v", node, formatShardName(operation.Key.Shard), operation.Key.Index, operation, response.Err)
	}
	s.history.Add(*operation)
	call.done(response.Err == nil)
}

func (s *simulation) decodeResult(node *process, call *clientCall, result []byte) {
	operation, entryCount := &call.operation, decodeWord(result, wordEntryCount)
	if operation.Kind.IsWrite() {
		s.require(s.oracle.checkAcknowledgment(operation.Value, decodeWord(result, wordValue), decodeWord(result, wordOrdinal)))
	} else {
		s.requireFreshRead(node, operation.Key, call.minOrdinal, result)
	}
	switch operation.Kind {
	case history.Get:
		operation.Value = decodeWord(result, wordValue)
	case history.Append:
		operation.Entries = []history.Entry{{ID: history.EntryID{Sequence: entryCount}, Value: operation.Value}}
	case history.ReadTail:
		for index := range len(result)/8 - headWordCount {
			id := history.EntryID{Sequence: entryCount - uint64(index)}
			operation.Entries = append(operation.Entries, history.Entry{ID: id, Value: decodeWord(result, headWordCount+index)})
		}
	}
}

func (s *simulation) requireFreshRead(node *process, key history.Key, minOrdinal uint64, result []byte) {
	if ordinal := decodeWord(result, wordOrdinal); ordinal < minOrdinal {
		s.failf("stale read: %s returned write %d of shard %s for key %d, but a replica had applied write %d",
			node, ordinal, formatShardName(key.Shard), key.Index, minOrdinal)
	}
}

// probeLocalReads tries a local read of key on every running node.
func (s *simulation) probeLocalReads(key history.Key) {
	request := buildRequest(command{kind: history.Get, key: key})
	for _, host := range s.hosts {
		if node := host.process; node.IsRunning() {
			if result, ok := node.services.Host.TryRead(request, nil); ok {
				id, _ := node.services.Host.FindShard(request.Shard)
				if status, _ := node.services.Host.Status(id); isLearner(status.Config.FindNode(node.Self.ID)) {
					s.coverage["learner_read"]++
				}
				s.coverage["local_read"]++
				s.requireFreshRead(node, key, s.oracle.lastOrdinals[key], result)
			}
		}
	}
}

// observeApply checks a write that a replica applies. The first application is the instant at which a lease holder
// that lacks the write is most likely to exist.
func (s *simulation) observeApply(id shard.ID, write command, ordinal, index uint64) {
	if s.isSalvaging {
		return
	}
	s.observeAppliedIndex(id, index)
	isFirst, err := s.oracle.observeApply(write, ordinal, index)
	s.require(err)
	if isFirst {
		s.world.After(0, func() { s.probeLocalReads(write.key) })
	}
}
