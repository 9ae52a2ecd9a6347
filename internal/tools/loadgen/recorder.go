package loadgen

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"sunkv/internal/tools/history"
)

// TailLength is the COUNT of a recorded XREVRANGE.
const TailLength = 10

// Recorder performs operations, verifies the values in their replies, and records them for history.Check. It is safe
// for concurrent use.
type Recorder struct {
	*Client
	// Origin is the time from which the recorded times count. It has a monotonic reading.
	Origin time.Time
	Log    *history.Log
	// IsRecorded tells for each shard whether its operations enter Log, or is nil if all do.
	IsRecorded []bool
	// ValuePrefix has the high bits of the number of each written value.
	ValuePrefix uint64

	writeCount atomic.Uint64
}

// NewOperation returns an operation that is ready to perform. A write gets a unique value.
func (r *Recorder) NewOperation(kind history.Kind, key history.Key, region int) history.Operation {
	operation := history.Operation{Kind: kind, Key: key, Region: uint8(region)}
	if kind == history.ReadTail {
		operation.Limit = TailLength
	}
	if kind.IsWrite() {
		operation.Value = r.ValuePrefix | r.writeCount.Add(1)
	}
	return operation
}

// PerformOperation sends operation once from its region, completes it and records it.
func (r *Recorder) PerformOperation(operation *history.Operation) (nodeIndex int, err error) {
	codec := acquireCodec(r.Keyspace)
	defer codecPool.Put(codec)
	codec.addOperation(operation)
	operation.Call = time.Since(r.Origin)
	nodeIndex, err = r.Regions[operation.Region].Do(r.Keyspace[operation.Key.Shard].Slot, &codec.Call)
	operation.Return = time.Since(r.Origin)
	if err == nil {
		err = codec.decodeReply(operation)
	}
	operation.Outcome = classifyError(err)
	r.recordOperation(operation)
	operation.Entries = nil
	return nodeIndex, err
}

// recordOperation names the shard by its number, on which all processes agree.
func (r *Recorder) recordOperation(operation *history.Operation) {
	if shard := operation.Key.Shard; r.IsRecorded == nil || r.IsRecorded[shard] {
		recorded := *operation
		recorded.Key.Shard = r.Keyspace[shard].Number
		r.Log.Add(recorded)
	}
}

// CheckHistory reads every written key again and checks the whole history, of shards that started empty and have no
// other client. No operation may be in progress.
func (r *Recorder) CheckHistory(ctx context.Context) (history.Result, error) {
	shards := make([]uint32, len(r.Keyspace))
	for index := range shards {
		shards[index] = uint32(index)
	}
	finalLog, err := r.ReadFinalValues(ctx, []*history.Log{r.Log}, shards, nil, NewProgress(io.Discard))
	result := history.Check(history.Options{RequireFinalReads: true, FormatKey: r.Keyspace.FormatKey}, r.Log, finalLog)
	return result, errors.Join(err, result.Err())
}
