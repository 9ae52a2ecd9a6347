package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// tailBlockTimeout bounds how long TailStream takes to notice a silent node.
	tailBlockTimeout = 2 * time.Second
	tailBatchCount   = 256
	// tailSafeBatchCount entries of the largest size fit into one reply.
	tailSafeBatchCount = 4
)

// TailStream yields every entry of the stream key after afterID, once and in order, and waits for new ones. afterID is
// an entry's id, "0" for the oldest entry, or "$" for the end. The sequence ends after it yields an error, which it does
// when ctx ends or no region answers within the retry timeout. To resume, pass the last id received. If a trim has deleted
// entries after that id, the error is ErrTrimmed. XDEL, and the deletion or expiry of key, cause no error.
func (c *Client) TailStream(ctx context.Context, key, afterID string) iter.Seq2[redis.XMessage, error] {
	return func(yield func(redis.XMessage, error) bool) {
		lastID, err := c.resolveTailStart(ctx, key, afterID)
		for err == nil {
			var entries []redis.XMessage
			entries, err = c.readEntriesAfter(ctx, key, lastID, tailBatchCount)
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
	if afterID != "$" && afterID != "0" && afterID != "0-0" {
		return afterID, nil
	}
	// One block sees one state of the stream. Its read from 0 names the last trimmed id, if there is one.
	block := c.TxPipeline()
	newest, oldest := block.XRevRangeN(ctx, key, "+", "-", 1), block.Do(ctx, "xread", "count", 1, "trimmed", "error", "streams", key, "0")
	_, _ = block.Exec(ctx)
	entries, err := newest.Result()
	if afterID == "$" && len(entries) > 0 {
		return entries[0].ID, err
	}
	return cmp.Or(findTrimmedID(oldest.Err()), "0"), err
}

// findTrimmedID returns the id in a TRIMMED reply, or "" for any other err.
func findTrimmedID(err error) string {
	if !redis.HasErrorPrefix(err, "TRIMMED ") {
		return ""
	}
	return strings.Split(err.Error(), " ")[1]
}

func (c *Client) readEntriesAfter(ctx context.Context, key, lastID string, count int) ([]redis.XMessage, error) {
	read := redis.NewXStreamSliceCmd(ctx, "xread", "count", count, "block", tailBlockTimeout.Milliseconds(), "trimmed", "error", "streams", key, lastID)
	switch err := c.runCommand(ctx, read); {
	case err == nil:
		return read.Val()[0].Messages, nil
	case errors.Is(err, redis.Nil):
		return nil, nil
	case redis.HasErrorPrefix(err, "reply exceeds the limit") && count > tailSafeBatchCount:
		return c.readEntriesAfter(ctx, key, lastID, tailSafeBatchCount)
	case findTrimmedID(err) != "":
		return nil, fmt.Errorf("%w: key %q, after id %s up to %s", ErrTrimmed, key, lastID, findTrimmedID(err))
	default:
		return nil, err
	}
}
