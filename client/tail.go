package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// tailBlockTimeout bounds how long an idle tail takes to return to the nearest node.
	tailBlockTimeout = 5 * time.Minute
	tailBatchCount   = 256
	// A reply may be too large for a link or for the limit, so each retry divides the count by tailCountDivisor. It doubles again after a
	// full batch within fastBatchDuration.
	tailCountDivisor  = 8
	fastBatchDuration = 600 * time.Millisecond
)

// TailStream yields every entry of the stream key after afterID, once and in order, and waits for new ones. afterID is
// an entry's id, "0" for the oldest entry, or "$" for the end. The sequence ends after it yields an error, which it does
// when ctx ends or no region answers within the retry timeout. To resume, pass the last id received. If a trim has deleted
// entries after that id, the error is ErrTrimmed. XDEL, and the deletion or expiry of key, cause no error. All tails
// share one connection to each node, and a slow consumer delays no other.
func (c *Client) TailStream(ctx context.Context, key, afterID string) iter.Seq2[redis.XMessage, error] {
	return func(yield func(redis.XMessage, error) bool) {
		lastID, err := c.resolveTailStart(ctx, key, afterID)
		for count := tailBatchCount; err == nil; {
			var entries []redis.XMessage
			entries, count, err = c.readEntriesAfter(ctx, key, lastID, count)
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
	if afterID == "$" {
		if newest, err := c.readStream(ctx, newTailRequest(ctx, key, "+", 1, 0)); len(newest) > 0 {
			return newest[0].ID, nil
		} else if err != nil && findTrimmedID(err) == "" {
			return "", err
		}
	}
	oldest, err := c.readStream(ctx, newTailRequest(ctx, key, "0", 1, 0))
	switch trimmedID := findTrimmedID(err); {
	case afterID == "$" && (len(oldest) > 0 || trimmedID != ""):
		return c.findEndAfterDeletion(ctx, key)
	case trimmedID != "":
		return trimmedID, nil
	}
	return "0", err
}

// findEndAfterDeletion resolves "$" for a stream whose last entry was deleted, in which "+" finds nothing.
func (c *Client) findEndAfterDeletion(ctx context.Context, key string) (string, error) {
	select {
	case c.tailStarts <- struct{}{}:
		defer func() { <-c.tailStarts }()
	case <-ctx.Done():
	}
	// One block sees one state of the stream. Its read from 0 names the last trimmed id, if there is one.
	block := c.TxPipeline()
	newest, oldest := block.XRevRangeN(ctx, key, "+", "-", 1), block.Do(ctx, "xread", "count", 1, "trimmed", "error", "streams", key, "0")
	_, _ = block.Exec(ctx)
	entries, err := newest.Result()
	if len(entries) > 0 {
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

func (c *Client) readEntriesAfter(ctx context.Context, key, lastID string, count int) (entries []redis.XMessage, nextCount int, err error) {
	start, read := time.Now(), newTailRequest(ctx, key, lastID, count, tailBlockTimeout-rand.N(tailBlockTimeout/2))
	switch entries, err = c.readStream(ctx, read); {
	case err == nil && len(entries) == read.tailCount && time.Since(start) < fastBatchDuration:
		return entries, min(2*read.tailCount, tailBatchCount), nil
	case err == nil:
		return entries, read.tailCount, nil
	case redis.HasErrorPrefix(err, "reply exceeds the limit") && read.tailCount > 1:
		return c.readEntriesAfter(ctx, key, lastID, max(read.tailCount/tailCountDivisor, 1))
	case findTrimmedID(err) != "":
		return nil, 0, fmt.Errorf("%w: key %q, after id %s up to %s", ErrTrimmed, key, lastID, findTrimmedID(err))
	default:
		return nil, 0, err
	}
}

func newTailRequest(ctx context.Context, key, afterID string, count int, blockTimeout time.Duration) *request {
	return &request{
		commands: []redis.Cmder{redis.NewXMessageSliceCmd(ctx, "xtail")}, key: key, hasKey: true, blockTimeout: blockTimeout,
		tailArguments: []string{"trimmed", "error", "streams", key, afterID}, tailCount: count,
	}
}

// readStream runs a request of newTailRequest. It uses no connection of the pool.
func (c *Client) readStream(ctx context.Context, read *request) ([]redis.XMessage, error) {
	c.runWithRetries(ctx, read)
	return read.commands[0].(*redis.XMessageSliceCmd).Result()
}

// sendTail makes one attempt of a request of readStream. A retry, or the trial of a suspect node, does not block,
// because its success must be known at once.
func (r *request) sendTail(ctx context.Context, target *node) {
	if r.isTailRetry {
		r.tailCount = max(r.tailCount/tailCountDivisor, 1)
	}
	arguments := append([]string{"count", strconv.Itoa(r.tailCount)}, r.tailArguments...)
	if r.blockTimeout > 0 && target.nextTrial.Load() == nil {
		arguments = append([]string{"block", strconv.FormatInt(r.blockTimeout.Milliseconds(), 10)}, arguments...)
	}
	r.blockTimeout, r.isTailRetry = 0, true
	connection := target.pool.openTails()
	if connection == nil {
		r.setError(redis.ErrClosed)
		return
	}
	entries, err := connection.readStream(ctx, arguments)
	r.commands[0].(*redis.XMessageSliceCmd).SetVal(entries)
	r.setError(err)
}
