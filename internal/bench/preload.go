package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"sunkv/internal/history"
)

const (
	maxBatchBytes      = 256 << 10
	maxBatchValueCount = 800
	// maxPreloadWorkerCount keeps the preload's connections within the usual limit of open files.
	maxPreloadWorkerCount = 8192
	// retryTimeout is how long a preload batch or a final read is retried. It is well below the retention of tokens.
	retryTimeout = 2 * time.Minute
)

// preloader writes every shard's initial values from its home region.
type preloader struct {
	*client
	// creationToken differs from that of an earlier attempt, so that a shard which that attempt created is recognized.
	creationToken string
	isResuming    bool
	// windows holds, for each shard, the limit of the node that receives its writes.
	windows []*window
	// wasCreatedBefore tells for each shard whether an earlier attempt may have written some of its batches.
	wasCreatedBefore []bool
}

// preloadShards first creates the share's shards, which takes round trips but few bytes, and then fills them, largest
// first. parallelism is the number of processor cores that their nodes are assumed to have. The limits apply per
// node: under shared ones, all requests would end up waiting at the slowest node, and overload it.
func preloadShards(ctx context.Context, c *client, share Share, parallelism int, options Options) error {
	shardCount := len(c.workload.shards)
	p := preloader{c, rand.Text(), options.ResumesPreload, make([]*window, shardCount), make([]bool, shardCount)}
	queues := p.groupShardsByNode(share)
	if len(queues) == 0 {
		return nil
	}
	workerCount := max(min(64*parallelism, maxPreloadWorkerCount)/len(queues), 1)
	p.assignWindows(queues, workerCount)
	if err := runTaskQueues(ctx, options.Progress, "creating shards", queues, workerCount, p.createShard); err != nil {
		return err
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(a, b uint32) int {
			return cmp.Compare(c.workload.shards[b].stringCount, c.workload.shards[a].stringCount)
		})
	}
	p.assignWindows(queues, max(parallelism<<20/len(queues), 2*maxBatchBytes))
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

func (p *preloader) groupShardsByNode(share Share) [][]uint32 {
	shardsByAddress := map[string][]uint32{}
	for index, layout := range p.workload.shards {
		if share.includes(p.workload.Regions[layout.homeRegion], &layout) {
			address := p.regions[layout.homeRegion].FindAddress(layout.slot)
			shardsByAddress[address] = append(shardsByAddress[address], uint32(index))
		}
	}
	return slices.Collect(maps.Values(shardsByAddress))
}

func (p *preloader) createShard(ctx context.Context, shard uint32) error {
	defer p.windows[shard].release(1, p.windows[shard].acquire(1))
	codec := p.beginBatch(shard, p.creationToken)
	defer codecPool.Put(codec)
	key := history.Key{Shard: shard, Index: streamCount}
	codec.AddCommand("SET", 3)
	codec.addKey(key)
	codec.addValue(key, 1)
	codec.AddStrings("NX")
	if err := p.commitBatch(ctx, shard, codec); err != nil {
		return err
	}
	p.wasCreatedBefore[shard] = string(codec.Tokens[len(codec.Tokens)-1].Text) != "OK"
	if p.wasCreatedBefore[shard] && !p.isResuming {
		return fmt.Errorf("key %s exists: a scenario needs a cluster without its shards, unless `bench prepare --resume` completes them", p.workload.formatKey(key))
	}
	return nil
}

// fillShard writes one batch after another, so that the entries of each stream are in the order of their numbers.
func (p *preloader) fillShard(ctx context.Context, shard uint32) error {
	layout := &p.workload.shards[shard]
	batchLength := min(max(maxBatchBytes/layout.valueBytes, 1), maxBatchValueCount)
	valueCount := layout.stringCount + layout.entryCount
	for first := 1; first < valueCount; first += batchLength {
		if err := p.writeBatch(ctx, shard, first, min(first+batchLength, valueCount)); err != nil {
			return err
		}
	}
	return nil
}

// writeBatch writes the shard's values from first up to end. Strings come first, then entries in turn per stream.
func (p *preloader) writeBatch(ctx context.Context, shard uint32, first, end int) error {
	layout := &p.workload.shards[shard]
	batchBytes := (end - first) * layout.valueBytes
	defer p.windows[shard].release(batchBytes, p.windows[shard].acquire(batchBytes))
	if p.wasCreatedBefore[shard] {
		if exists, err := p.hasValue(ctx, shard, end-1); exists || err != nil {
			return err
		}
	}
	// All attempts use the same token, in case the batch of an interrupted one is still in flight.
	codec := p.beginBatch(shard, "preload-"+strconv.Itoa(first))
	defer codecPool.Put(codec)
	if stringsEnd := min(end, layout.stringCount); first < stringsEnd {
		codec.AddCommand("MSET", 2*(stringsEnd-first))
		for ; first < stringsEnd; first++ {
			key := history.Key{Shard: shard, Index: uint32(streamCount + first)}
			codec.addKey(key)
			codec.addValue(key, 1)
		}
	}
	for ; first < end; first++ {
		entryIndex := first - layout.stringCount
		codec.addAppend(history.Key{Shard: shard, Index: uint32(entryIndex % streamCount)}, uint64(entryIndex/streamCount+1))
	}
	return p.commitBatch(ctx, shard, codec)
}

// hasValue reports whether the shard has the value at position, in the order of writeBatch.
func (p *preloader) hasValue(ctx context.Context, shard uint32, position int) (bool, error) {
	codec := acquireCodec(p.workload)
	defer codecPool.Put(codec)
	commandName, keyIndex, minReply := "EXISTS", streamCount+position, 1
	if entryIndex := position - p.workload.shards[shard].stringCount; entryIndex >= 0 {
		commandName, keyIndex, minReply = "XLEN", entryIndex%streamCount, entryIndex/streamCount+1
	}
	codec.AddCommand(commandName, 1)
	codec.addKey(history.Key{Shard: shard, Index: uint32(keyIndex)})
	err := p.sendCall(ctx, shard, codec)
	return err == nil && codec.Tokens[0].Number >= int64(minReply), err
}

func (p *preloader) beginBatch(shard uint32, token string) *codec {
	codec := acquireCodec(p.workload)
	codec.AddCommand("MULTI", 0)
	codec.AddCommand("ONCE", 2)
	codec.addKey(history.Key{Shard: shard, Index: streamCount})
	codec.AddStrings(token)
	return codec
}

func (p *preloader) commitBatch(ctx context.Context, shard uint32, codec *codec) error {
	codec.AddCommand("EXEC", 0)
	return p.sendCall(ctx, shard, codec)
}

func (p *preloader) sendCall(ctx context.Context, shard uint32, codec *codec) error {
	layout := &p.workload.shards[shard]
	err := retryRequest(ctx, isRetryable, func(int) error {
		_, err := p.regions[layout.homeRegion].Do(layout.slot, &codec.Call)
		return err
	})
	if err != nil {
		return fmt.Errorf("preload shard %s: %w", layout.name, err)
	}
	return nil
}

// retryRequest calls send with exponential backoff until it succeeds, canRetry rejects its error, or retryTimeout passes.
func retryRequest(ctx context.Context, canRetry func(error) bool, send func(attempt int) error) error {
	deadline := time.Now().Add(retryTimeout)
	for attempt := 0; ; attempt++ {
		err := send(attempt)
		if err == nil || !canRetry(err) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d attempts failed in %v, the last with: %w", attempt+1, retryTimeout, err)
		}
		if sleepErr := sleepUntil(ctx, time.Now().Add(50*time.Millisecond<<min(attempt, 5))); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}
