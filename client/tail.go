package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// tailBlockTimeout bounds how long TailStream takes to notice the end of its context, or a silent node.
	tailBlockTimeout = 2 * time.Second
	tailBatchCount   = 256
	// tailSafeBatchCount entries of the largest size fit into one reply.
	tailSafeBatchCount = 4
)

// TailStream yields every entry of the stream key after afterID, once and in order, and waits for new ones. afterID is
// an entry's id, "0" for the start, or "$" for the end. The sequence ends after it yields an error, which it does when
// ctx ends or no region answers within the retry timeout. To resume, pass the last id received.
func (c *Client) TailStream(ctx context.Context, key, afterID string) iter.Seq2[redis.XMessage, error] {
	return func(yield func(redis.XMessage, error) bool) {
		lastID, err := c.resolveTailStart(ctx, key, afterID)
		for err == nil {
			var entries []redis.XMessage
			entries, err = c.readEntriesAfter(ctx, key, lastID)
			for _, entry := range entries {
				if lastID = entry.ID; !yield(entry, nil) {
					return
				}
			}
		}
		yield(redis.XMessage{}, err)
	}
}

func (c *Client) resolveTailStart(ctx context.Context, key, afterID string) (string, error) {
	if afterID != "$" {
		return afterID, nil
	}
	newest, err := c.XRevRangeN(ctx, key, "+", "-", 1).Result()
	if len(newest) == 0 {
		return "0", err
	}
	return newest[0].ID, nil
}

func (c *Client) readEntriesAfter(ctx context.Context, key, lastID string) ([]redis.XMessage, error) {
	arguments := &redis.XReadArgs{Streams: []string{key, lastID}, Count: tailBatchCount, Block: tailBlockTimeout}
	streams, err := c.XRead(ctx, arguments).Result()
	if redis.HasErrorPrefix(err, "reply exceeds the limit") {
		arguments.Count = tailSafeBatchCount
		streams, err = c.XRead(ctx, arguments).Result()
	}
	if errors.Is(err, redis.Nil) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return streams[0].Messages, nil
}
