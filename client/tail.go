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

	"sunkv/internal/redis/spec"
)

const (
	// tailBlockTimeout bounds how long an idle tail takes to return to the nearest node.
	tailBlockTimeout = 5 * time.Minute
	tailBatchCount   = 256
	// A reply may be too large for a link or for the limit, so each retry divides the count by tailCountDivisor. It doubles again after a
	// full batch within fastBatchDuration.
	tailCountDivisor  = 8
	fastBatchDuration = 600 * time.Millisecond
	// noHistoryID is the history of a shard that does not exist.
	noHistoryID = "0"
)

// StreamEntry is an entry that TailStream yields.
type StreamEntry struct {
	redis.XMessage
	// Cursor is the entry's id with the history of its shard. TailStream resumes from it.
	Cursor string
}

// streamReader reads one stream within one history of its shard.
type streamReader struct {
	client *Client
	key    string
	// historyID is noHistoryID until a read has found the shard.
	historyID string
}

// TailStream yields every entry of the stream key that follows after, once and in order, and waits for new ones. after is
// a cursor, an entry's id, "0" for the oldest entry, or "$" for the end. The sequence ends after it yields an error, which
// it does when ctx ends or no region answers within the retry timeout. To resume, pass the last Cursor received: with an id,
// a change of the history before the call is not detected. The error is then ErrHistoryChanged, or ErrTrimmed if a trim has
// deleted unread entries. XDEL, and the deletion or expiry of key, cause no error. All tails share one connection to each
// node, and a slow consumer delays no other.
func (c *Client) TailStream(ctx context.Context, key, after string) iter.Seq2[StreamEntry, error] {
	return func(yield func(StreamEntry, error) bool) {
		lastID, historyID, isCursor := strings.Cut(after, spec.HistorySeparator)
		reader := &streamReader{client: c, key: key, historyID: cmp.Or(historyID, noHistoryID)}
		var err error
		if lastID == "$" || !isCursor && (lastID == "0" || lastID == "0-0") {
			lastID, err = reader.resolveStart(ctx, lastID)
		}
		for count := tailBatchCount; err == nil; {
			var entries []redis.XMessage
			entries, count, err = reader.readEntriesAfter(ctx, lastID, count)
			for _, entry := range entries {
				if lastID = entry.ID; !yield(StreamEntry{entry, reader.formatCursor(lastID)}, nil) {
					return
				}
			}
		}
		yield(StreamEntry{}, err)
	}
}

// FindStreamEnd returns the cursor from which TailStream yields the entries that are added to key after this call. Call it
// before you load the state that those entries update, and again after ErrHistoryChanged or ErrTrimmed.
func (c *Client) FindStreamEnd(ctx context.Context, key string) (cursor string, err error) {
	reader := &streamReader{client: c, key: key, historyID: noHistoryID}
	lastID, err := reader.resolveStart(ctx, "$")
	if err != nil {
		return "", err
	}
	return reader.formatCursor(lastID), nil
}

func (r *streamReader) formatCursor(id string) string {
	return id + spec.HistorySeparator + r.historyID
}

// resolveStart returns the id that precedes the oldest entry, or the next one if start is "$".
func (r *streamReader) resolveStart(ctx context.Context, start string) (string, error) {
	if start == "$" {
		if newest, _, err := r.read(ctx, "+", 1, 0); len(newest) > 0 {
			return newest[0].ID, nil
		} else if err != nil && findErrorID(err, "TRIMMED") == "" {
			return "", err
		}
	}
	oldest, _, err := r.read(ctx, "0", 1, 0)
	switch trimmedID := findErrorID(err, "TRIMMED"); {
	case start == "$" && (len(oldest) > 0 || trimmedID != ""):
		return r.client.findEndAfterDeletion(ctx, r.key)
	case trimmedID != "":
		return trimmedID, nil
	}
	return "0-0", err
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
	return cmp.Or(findErrorID(oldest.Err(), "TRIMMED"), "0-0"), err
}

// findErrorID returns the id that follows code in an error reply, or "" for any other err.
func findErrorID(err error, code string) string {
	if !redis.HasErrorPrefix(err, code+" ") {
		return ""
	}
	return strings.Split(err.Error(), " ")[1]
}

func (r *streamReader) readEntriesAfter(ctx context.Context, lastID string, count int) (entries []redis.XMessage, nextCount int, err error) {
	start := time.Now()
	switch entries, count, err = r.read(ctx, lastID, count, tailBlockTimeout-rand.N(tailBlockTimeout/2)); {
	case err == nil && len(entries) == count && time.Since(start) < fastBatchDuration:
		return entries, min(2*count, tailBatchCount), nil
	case err == nil:
		return entries, count, nil
	case redis.HasErrorPrefix(err, "reply exceeds the limit") && count > 1:
		return r.readEntriesAfter(ctx, lastID, max(count/tailCountDivisor, 1))
	case findErrorID(err, "TRIMMED") != "":
		return nil, 0, fmt.Errorf("%w: key %q, after id %s up to %s", ErrTrimmed, r.key, lastID, findErrorID(err, "TRIMMED"))
	default:
		return nil, 0, err
	}
}

// read runs XTAIL, which uses no connection of the pool. lastCount is the COUNT of its last attempt.
func (r *streamReader) read(ctx context.Context, afterID string, count int, blockTimeout time.Duration) (entries []redis.XMessage, lastCount int, err error) {
	result := redis.NewXMessageSliceCmd(ctx, "xtail")
	read := &request{
		commands: []redis.Cmder{result}, key: r.key, hasKey: true, blockTimeout: blockTimeout,
		tailArguments: []string{"trimmed", "error", "streams", r.key, r.formatCursor(afterID)}, tailCount: count,
	}
	r.client.runWithRetries(ctx, read)
	switch currentID := findErrorID(result.Err(), "HISTORY"); {
	case currentID == "":
		return result.Val(), read.tailCount, result.Err()
	case r.historyID != noHistoryID:
		return nil, 0, fmt.Errorf("%w: key %q has the history %s, expected %s", ErrHistoryChanged, r.key, currentID, r.historyID)
	default:
		r.historyID = currentID
		return r.read(ctx, afterID, read.tailCount, blockTimeout)
	}
}

// sendTail makes one attempt of a request of streamReader.read. A retry, or the trial of a suspect node, does not block,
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
