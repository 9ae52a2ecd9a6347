package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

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
	// tokenPrefix makes this run's ONCE tokens differ from those of an earlier run.
	tokenPrefix string
	// bytesInFlight holds, for each shard, the limit of the node that receives its writes.
	bytesInFlight []*semaphore.Weighted
	nodeBytes     int64
}

// preloadShards first creates all shards, which takes round trips but few bytes, and then fills them, largest first.
// parallelism is the number of processor cores that the cluster is assumed to have. The limits apply per node: under
// shared ones, all requests would end up waiting at the slowest node, and overload it.
func preloadShards(ctx context.Context, c *client, parallelism int, progress *Progress) error {
	p := preloader{client: c, tokenPrefix: rand.Text(), bytesInFlight: make([]*semaphore.Weighted, len(c.workload.shards))}
	queues := p.groupShardsByNode()
	p.nodeBytes = max(int64(parallelism)<<20/int64(len(queues)), 2*maxBatchBytes)
	workerCount := max(min(64*parallelism, maxPreloadWorkerCount)/len(queues), 1)
	if err := runTaskQueues(ctx, progress, "creating shards", queues, workerCount, p.createShard); err != nil {
		return err
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(a, b uint32) int {
			return cmp.Compare(c.workload.shards[b].stringCount, c.workload.shards[a].stringCount)
		})
		limit := semaphore.NewWeighted(p.nodeBytes)
		for _, shard := range queue {
			p.bytesInFlight[shard] = limit
		}
	}
	return runTaskQueues(ctx, progress, "filling shards", queues, min(workerCount, int(4*p.nodeBytes/maxBatchBytes)), p.fillShard)
}

func (p *preloader) groupShardsByNode() [][]uint32 {
	shardsByAddress := map[string][]uint32{}
	for index, layout := range p.workload.shards {
		address := p.regions[layout.homeRegion].FindAddress(layout.slot)
		shardsByAddress[address] = append(shardsByAddress[address], uint32(index))
	}
	return slices.Collect(maps.Values(shardsByAddress))
}

func (p *preloader) createShard(ctx context.Context, shard uint32) error {
	codec := p.beginBatch(shard, 0)
	defer codecPool.Put(codec)
	key := history.Key{Shard: shard, Index: streamCount}
	codec.AddCommand("SET", 3)
	codec.addKey(key)
	codec.addValue(key, 1)
	codec.AddStrings("NX")
	if err := p.commitBatch(ctx, shard, codec); err != nil {
		return err
	}
	if string(codec.Tokens[len(codec.Tokens)-1].Text) != "OK" {
		return fmt.Errorf("key %s exists: a scenario needs a cluster without its shards", p.workload.formatKey(key))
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
	batchBytes := min(int64((end-first)*layout.valueBytes), p.nodeBytes)
	if err := p.bytesInFlight[shard].Acquire(ctx, batchBytes); err != nil {
		return err
	}
	defer p.bytesInFlight[shard].Release(batchBytes)
	codec := p.beginBatch(shard, first)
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

func (p *preloader) beginBatch(shard uint32, first int) *codec {
	codec := acquireCodec(p.workload)
	codec.AddCommand("MULTI", 0)
	codec.AddCommand("ONCE", 2)
	codec.addKey(history.Key{Shard: shard, Index: streamCount})
	codec.AddStrings(fmt.Sprintf("%s-%d", p.tokenPrefix, first))
	return codec
}

func (p *preloader) commitBatch(ctx context.Context, shard uint32, codec *codec) error {
	codec.AddCommand("EXEC", 0)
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
