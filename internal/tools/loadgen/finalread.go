package loadgen

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/respclient"
)

// Of a shard with over maxFullReadValueCount preloaded values, only about sampledValueCount are read, because the check
// holds every read in memory.
const (
	maxFullReadValueCount = 250_000
	sampledValueCount     = 10_000
)

// finalReader reads keys after the replay, so that the checker can tell whether every acknowledged write survived.
type finalReader struct {
	*Client
	origin time.Time
	log    *history.Log
	// writeCounts holds the attempted writes for each shard and key index.
	writeCounts []map[uint32]int
	// isMultiRegion shards are the ones that move, so their preloaded data is read too.
	isMultiRegion []bool
	// failureCounts holds for each shard the failed attempts so far, which select the region that is asked next.
	failureCounts []int
}

// ReadFinalValues returns a log of final reads for shards. Its times follow those of all logs, which have ended.
func (c *Client) ReadFinalValues(ctx context.Context, logs []*history.Log, shards []uint32, isMultiRegion []bool, progress *Progress) (*history.Log, error) {
	reader := finalReader{c, time.Time{}, &history.Log{}, make([]map[uint32]int, len(c.Keyspace)), isMultiRegion, make([]int, len(c.Keyspace))}
	var end time.Duration
	for _, log := range logs {
		for operation := range log.All() {
			end = max(end, operation.Return+log.Uncertainty)
			if key := operation.Key; operation.Kind.IsWrite() {
				if reader.writeCounts[key.Shard] == nil {
					reader.writeCounts[key.Shard] = map[uint32]int{}
				}
				reader.writeCounts[key.Shard][key.Index]++
			}
		}
	}
	reader.origin = time.Now().Add(-end - time.Millisecond)
	nodeCount := 0
	for _, region := range c.Regions {
		nodeCount += region.NodeCount()
	}
	return reader.log, RunTasks(ctx, progress, "final reads of shards", shards, min(max(256, 16*nodeCount), 2048), reader.readShard)
}

func (r *finalReader) readShard(ctx context.Context, shard uint32) error {
	layout := &r.Keyspace[shard]
	isMultiRegion := int(shard) < len(r.isMultiRegion) && r.isMultiRegion[shard]
	writeCounts := r.writeCounts[shard]
	stride := 1
	if valueCount := layout.StringCount + layout.EntryCount; valueCount > maxFullReadValueCount {
		stride = valueCount / sampledValueCount
	}
	indexes := slices.Collect(maps.Keys(writeCounts))
	if isMultiRegion {
		for index := range uint32(StreamCount) {
			indexes = append(indexes, index)
		}
		for index := 0; index < layout.StringCount; index += stride {
			indexes = append(indexes, uint32(StreamCount+index))
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	firstString, _ := slices.BinarySearch(indexes, StreamCount)
	for batch := range slices.Chunk(indexes[firstString:], layout.computeBatchLength()) {
		if err := r.readStrings(ctx, shard, batch); err != nil {
			return err
		}
	}
	for _, index := range indexes[:firstString] {
		key := history.Key{Shard: shard, Index: index}
		limit := writeCounts[index] + TailLength
		if isMultiRegion {
			limit += r.Keyspace.CountInitialValues(key) / stride
		}
		if err := r.readStream(ctx, key, limit); err != nil {
			return err
		}
	}
	return nil
}

// sendRead tries the home region first and then each other one, since a fault may outlast the replay.
func (r *finalReader) sendRead(ctx context.Context, operation *history.Operation, codec *codec) error {
	layout := &r.Keyspace[operation.Key.Shard]
	failureCount := &r.failureCounts[operation.Key.Shard]
	err := RetryRequest(ctx, IsRetryable, func(int) error {
		operation.Region = uint8((layout.HomeRegion + *failureCount) % len(r.Regions))
		_, err := r.Regions[operation.Region].Do(layout.Slot, &codec.Call)
		if err != nil {
			*failureCount++
		}
		return err
	})
	operation.Return = time.Since(r.origin)
	if err != nil {
		return fmt.Errorf("final read of shard %s: %w", layout.Name, err)
	}
	return nil
}

func (r *finalReader) readStrings(ctx context.Context, shard uint32, indexes []uint32) error {
	codec := acquireCodec(r.Keyspace)
	defer codecPool.Put(codec)
	codec.AddCommand("MGET", len(indexes))
	for _, index := range indexes {
		codec.addKey(history.Key{Shard: shard, Index: index})
	}
	operation := history.Operation{Kind: history.Get, Key: history.Key{Shard: shard}, Final: true, Call: time.Since(r.origin)}
	if err := r.sendRead(ctx, &operation, codec); err != nil {
		return err
	}
	if len(codec.Tokens) != len(indexes)+1 {
		return fmt.Errorf("%w: MGET of %d keys returned %d elements", respclient.ErrMalformedReply, len(indexes), len(codec.Tokens)-1)
	}
	for position, index := range indexes {
		var err error
		operation.Key.Index = index
		operation.Value, err = codec.decodeValue(operation.Key, codec.Tokens[position+1])
		operation.Outcome = classifyError(err)
		r.log.Add(operation)
	}
	return nil
}

// readStream records several pages as one read, which is valid because entries below the first page never change.
func (r *finalReader) readStream(ctx context.Context, key history.Key, limit int) error {
	codec := acquireCodec(r.Keyspace)
	defer codecPool.Put(codec)
	operation := history.Operation{Kind: history.ReadTail, Key: key, Limit: uint32(limit), Final: true, Call: time.Since(r.origin)}
	for end := "+"; ; end = "(" + codec.entries[len(codec.entries)-1].ID.String() {
		pageLength := min(limit-len(codec.entries), r.Keyspace[key.Shard].computeBatchLength())
		expectedLength := len(codec.entries) + pageLength
		codec.Reset()
		codec.addReverseRange(key, end, pageLength)
		if err := r.sendRead(ctx, &operation, codec); err != nil {
			return err
		}
		operation.Outcome = classifyError(codec.decodeEntries(key))
		if operation.Outcome != history.Succeeded || len(codec.entries) < expectedLength || len(codec.entries) >= limit {
			operation.Entries = codec.entries
			r.log.Add(operation)
			return nil
		}
	}
}
