package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/history"
)

const (
	maxBatchBytes      = 256 << 10
	maxBatchValueCount = 800
	// MaxLaneBytes takes about a minute at one batch per round trip.
	MaxLaneBytes = 128 << 20
	// maxPreloadWorkerCount keeps the preload's connections within the usual limit of open files.
	maxPreloadWorkerCount = 8192
	// usedEntryIDText is in the reply to an XADD whose id the stream already has.
	usedEntryIDText = "equal or smaller than the target stream top item"
)

// preloader writes every shard's initial values from its home region. A repeated request changes nothing, because strings
// are written with NX and entries with explicit ids. The expiry of ONCE tokens would wake every shard during the replay.
type preloader struct {
	*Client
	isResuming bool
	// windows holds, for each shard, the limit of the node that receives its writes.
	windows []*window
	// wasCreatedBefore tells for each shard whether an earlier attempt may have written some of its batches.
	wasCreatedBefore []bool
}

// PreloadOptions configure Client.Preload.
type PreloadOptions struct {
	// IsIncluded selects the shards.
	IsIncluded func(*Shard) bool
	// CoreCount is the number of processor cores that their nodes are assumed to have.
	CoreCount int
	// IsResuming completes the shards that exist, instead of refusing them.
	IsResuming bool
	// SkipsCreation and SkipsFilling each omit one step. Filling also creates any shard that is missing.
	SkipsCreation, SkipsFilling bool
	Progress                    *Progress
}

// Preload first creates shards, which takes round trips but few bytes, and then fills them, largest first. The limits
// apply per node: under shared ones, all requests would end up waiting at the slowest node, and overload it.
func (c *Client) Preload(ctx context.Context, options PreloadOptions) error {
	p := preloader{c, options.IsResuming, make([]*window, len(c.Keyspace)), slices.Repeat([]bool{options.IsResuming}, len(c.Keyspace))}
	queues := p.groupShardsByNode(options.IsIncluded)
	if len(queues) == 0 {
		return nil
	}
	workerCount := max(min(64*options.CoreCount, maxPreloadWorkerCount)/len(queues), 1)
	if !options.SkipsCreation {
		p.assignWindows(queues, workerCount)
		err := runTaskQueues(ctx, options.Progress, "creating shards", queues, workerCount, p.createShard)
		if err != nil || options.SkipsFilling {
			return err
		}
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(a, b uint32) int { return cmp.Compare(c.Keyspace[b].StringCount, c.Keyspace[a].StringCount) })
	}
	p.assignWindows(queues, max(options.CoreCount<<20/len(queues), 2*maxBatchBytes))
	return runTaskQueues(ctx, options.Progress, "filling shards", queues, workerCount, p.fillShard)
}

func (p *preloader) assignWindows(queues [][]uint32, maxLimit int) {
	for _, queue := range queues {
		shared := newWindow(maxLimit)
		for _, shard := range queue {
			p.windows[shard] = shared
		}
	}
}

func (p *preloader) groupShardsByNode(isIncluded func(*Shard) bool) [][]uint32 {
	shardsByAddress := map[string][]uint32{}
	for index, layout := range p.Keyspace {
		if isIncluded(&layout) {
			address := p.Regions[layout.HomeRegion].FindAddress(layout.Slot)
			shardsByAddress[address] = append(shardsByAddress[address], uint32(index))
		}
	}
	return slices.Collect(maps.Values(shardsByAddress))
}

func (p *preloader) createShard(ctx context.Context, shard uint32) error {
	defer p.windows[shard].release(1, p.windows[shard].acquire(1))
	codec := acquireCodec(p.Keyspace)
	defer codecPool.Put(codec)
	key := history.Key{Shard: shard, Index: StreamCount}
	addInitialString(codec, key)
	isRepeated, err := p.sendCall(ctx, shard, codec)
	if err != nil {
		return err
	}
	p.wasCreatedBefore[shard] = string(codec.Tokens[0].Text) != "OK"
	if p.wasCreatedBefore[shard] && !p.isResuming && !isRepeated {
		return fmt.Errorf("key %s exists: a scenario needs a cluster without its shards, unless `bench prepare --resume` completes them", p.Keyspace.FormatKey(key))
	}
	return nil
}

// CountLanes returns the number of sequences of batches that fill the shard concurrently. Lanes take the positions in
// turn. Their number divides StreamCount, so each stream belongs to one lane.
func (l *Shard) CountLanes() int {
	laneCount := 1
	for laneCount < StreamCount && l.StringCount+l.EntryCount > laneCount*MaxLaneBytes/l.ValueBytes {
		laneCount *= 2
	}
	return laneCount
}

func (l *Shard) computeBatchLength() int {
	return min(max(maxBatchBytes/l.ValueBytes, 1), maxBatchValueCount)
}

// fillShard writes each lane's batches in turn, so that the entries of each stream are in the order of their numbers.
func (p *preloader) fillShard(ctx context.Context, shard uint32) error {
	layout := &p.Keyspace[shard]
	valueCount, laneCount := layout.StringCount+layout.EntryCount, layout.CountLanes()
	// A node that fills fewer shards at once rewrites less of them in each compaction.
	shared := p.windows[shard]
	weight := int64(min(min(laneCount*layout.computeBatchLength(), valueCount)*layout.ValueBytes, int(shared.maxLimit)))
	if err := shared.senders.Acquire(ctx, weight); err != nil {
		return err
	}
	defer shared.senders.Release(weight)
	batchSpan := layout.computeBatchLength() * laneCount
	lanes, ctx := errgroup.WithContext(ctx)
	for lane := range laneCount {
		lanes.Go(func() error {
			for first := lane; first < valueCount; first += batchSpan {
				if err := p.writeBatch(ctx, shard, first, min(first+batchSpan, valueCount)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return lanes.Wait()
}

// writeBatch writes the values of one lane from first up to end, atomically.
func (p *preloader) writeBatch(ctx context.Context, shard uint32, first, end int) error {
	layout := &p.Keyspace[shard]
	stride := layout.CountLanes()
	valueCount := (end - first + stride - 1) / stride
	batchBytes := valueCount * layout.ValueBytes
	defer p.windows[shard].release(batchBytes, p.windows[shard].acquire(batchBytes))
	if p.wasCreatedBefore[shard] {
		if exists, err := p.hasValue(ctx, shard, first+(valueCount-1)*stride); exists || err != nil {
			return err
		}
	}
	codec := acquireCodec(p.Keyspace)
	defer codecPool.Put(codec)
	codec.AddCommand("MULTI", 0)
	for position := first; position < end; position += stride {
		if key, number := p.locateValue(shard, position); key.Index < StreamCount {
			addInitialEntry(codec, key, number)
		} else {
			addInitialString(codec, key)
		}
	}
	codec.AddCommand("EXEC", 0)
	isRepeated, err := p.sendCall(ctx, shard, codec)
	if err != nil && (isRepeated || p.isResuming) && strings.Contains(err.Error(), usedEntryIDText) {
		err = nil
	}
	return err
}

// locateValue returns the key and the number of a shard's value. Strings come first, then entries in turn per stream.
func (p *preloader) locateValue(shard uint32, position int) (history.Key, uint64) {
	if entryIndex := position - p.Keyspace[shard].StringCount; entryIndex >= 0 {
		return history.Key{Shard: shard, Index: uint32(entryIndex % StreamCount)}, uint64(entryIndex/StreamCount + 1)
	}
	return history.Key{Shard: shard, Index: uint32(StreamCount + position)}, 1
}

func addInitialString(codec *codec, key history.Key) {
	codec.AddCommand("SET", 3)
	codec.addKey(key)
	codec.addValue(key, 1)
	codec.AddStrings("NX")
}

func addInitialEntry(codec *codec, key history.Key, number uint64) {
	codec.AddCommand("XADD", 4)
	codec.addKey(key)
	codec.AddStrings(strconv.FormatUint(number, 10), streamField)
	codec.addValue(key, number)
}

// hasValue reports whether the shard has the value at position.
func (p *preloader) hasValue(ctx context.Context, shard uint32, position int) (bool, error) {
	codec := acquireCodec(p.Keyspace)
	defer codecPool.Put(codec)
	key, number := p.locateValue(shard, position)
	if key.Index < StreamCount {
		codec.AddCommand("XLEN", 1)
	} else {
		codec.AddCommand("EXISTS", 1)
	}
	codec.addKey(key)
	_, err := p.sendCall(ctx, shard, codec)
	return err == nil && codec.Tokens[0].Number >= int64(number), err
}

// sendCall retries until the call succeeds. isRepeated reports that an earlier attempt may have been applied.
func (c *Client) sendCall(ctx context.Context, shard uint32, codec *codec) (isRepeated bool, err error) {
	layout := &c.Keyspace[shard]
	err = RetryRequest(ctx, IsRetryable, func(int) error {
		_, err := c.Regions[layout.HomeRegion].Do(layout.Slot, &codec.Call)
		isRepeated = isRepeated || classifyError(err) == history.Unknown
		return err
	})
	if err != nil {
		err = fmt.Errorf("preload shard %s: %w", layout.Name, err)
	}
	return isRepeated, err
}
