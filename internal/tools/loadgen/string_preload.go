package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/respclient"
)

// StringPreload fills shards with strings, for a load that has its own keys and values.
type StringPreload struct {
	ShardCount, KeysPerShard int
	// Concurrency limits the MSETs in flight, each of up to BatchLength keys.
	BatchLength, Concurrency int
	// AppendPair appends the name and the value of a shard's key to the two buffers.
	AppendPair func(key, value []byte, shard, index int) ([]byte, []byte)
	Send       func(shard int, call *respclient.Call) error
}

// Run takes the shards in turn for each batch, and repeats the batches that fail.
func (p StringPreload) Run(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(p.Concurrency)
	for first := 0; first < p.KeysPerShard; first += p.BatchLength {
		for shard := 0; shard < p.ShardCount && groupCtx.Err() == nil; shard++ {
			group.Go(func() error { return p.writeBatch(groupCtx, shard, first, min(first+p.BatchLength, p.KeysPerShard)) })
		}
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (p StringPreload) writeBatch(ctx context.Context, shard, first, end int) (err error) {
	const attemptCount = 20
	var call respclient.Call
	var key, value []byte
	call.AddCommand("MSET", 2*(end-first))
	for index := first; index < end; index++ {
		key, value = p.AppendPair(key[:0], value[:0], shard, index)
		call.AddBytes(key)
		call.AddBytes(value)
	}
	for attempt := 1; ; attempt++ {
		if err = p.Send(shard, &call); err == nil {
			return nil
		}
		if attempt == attemptCount || SleepUntil(ctx, time.Now().Add(time.Second)) != nil {
			return fmt.Errorf("preload key %s: %w", key, err)
		}
	}
}
