package bench

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/scenario"
)

// FirstStringIndex is the lowest key index of a string. The indexes below it are streams.
const FirstStringIndex = streamCount

// Recorder sends the operations that its caller chooses to shards that start empty, and checks the replies as a
// benchmark does. Perform is safe for concurrent use.
type Recorder struct {
	recorder
	writeCount atomic.Uint64
}

// NewRecorder connects to nodes. A history.Key's Shard is an index of shardNames, and a region an index of regions.
func NewRecorder(nodes []Node, regions, shardNames []string, valueBytes int) (*Recorder, error) {
	workload := &Workload{Scenario: &scenario.Scenario{}}
	workload.Regions = regions
	for index, name := range shardNames {
		workload.addShard(name, uint32(index), index%len(regions), max(valueBytes, minValueBytes), 0, 0)
	}
	connected, err := connectClient(workload, &Target{Nodes: nodes})
	if err != nil {
		return nil, err
	}
	return &Recorder{recorder: recorder{client: connected, origin: time.Now(), log: &history.Log{}}}, nil
}

// Now returns the time on the clock of the recorded operations.
func (r *Recorder) Now() time.Duration { return time.Since(r.origin) }

// Perform sends one request from region, and records it. A write gets a unique value. session may be 0.
func (r *Recorder) Perform(kind history.Kind, key history.Key, region int, session uint32) (history.Operation, error) {
	operation := history.Operation{Kind: kind, Key: key, Region: uint8(region), Session: session}
	if kind == history.ReadTail {
		operation.Limit = tailLength
	}
	if kind.IsWrite() {
		operation.Value = r.writeCount.Add(1)
	}
	_, err := r.performOperation(&operation)
	return operation, err
}

// Check reads every written key again and checks the whole history. No call of Perform may be in progress.
func (r *Recorder) Check(ctx context.Context) (history.Result, error) {
	shards := make([]uint32, len(r.workload.shards))
	for index := range shards {
		shards[index] = uint32(index)
	}
	finalLog, err := readFinalValues(ctx, r.client, []*history.Log{r.log}, shards, nil, NewProgress(io.Discard))
	result := history.Check(history.Options{RequireFinalReads: true, FormatKey: r.workload.formatKey}, r.log, finalLog)
	return result, errors.Join(err, result.Err())
}

// Close closes the connections.
func (r *Recorder) Close() { r.close() }
