package redisimport

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// checkpointHeader identifies an import.
type checkpointHeader struct {
	// ID is random.
	ID      string `json:"id"`
	Source  string `json:"source"`
	Pattern []byte `json:"pattern"`
	Target  string `json:"target"`
	// ChangeCounters is the result of formatChangeCounters in the first run.
	ChangeCounters string `json:"change_counters"`
}

// checkpointRecord is one line of the file, with one group of these fields.
type checkpointRecord struct {
	Header *checkpointHeader `json:"header,omitempty"`
	// StartedShard precedes the first write to a shard.
	StartedShard string `json:"started_shard,omitempty"`
	ShardID      string `json:"shard_id,omitempty"`
	// EmptiedShard cancels the earlier ranges of a shard.
	EmptiedShard string `json:"emptied_shard,omitempty"`
	// The keys of CopiedShard from FirstKey to LastKey inclusive are committed.
	CopiedShard string `json:"copied_shard,omitempty"`
	FirstKey    []byte `json:"first_key,omitempty"`
	LastKey     []byte `json:"last_key,omitempty"`
	// SkippedKey precedes any range that covers that key without having copied it. It is a pointer, because a key can be empty.
	SkippedKey *[]byte `json:"skipped_key,omitempty"`
	// CreatedKey precedes the first write to a temporary key, and RemovedKey follows its end.
	CreatedKey string `json:"created_key,omitempty"`
	RemovedKey string `json:"removed_key,omitempty"`
}

type keyInterval struct{ first, last string }

// checkpoint is an append-only file. The maps describe earlier runs. A lost suffix needs --replace or leaves a temporary key, and
// omits no key, so records are not synced.
type checkpoint struct {
	path            string
	header          checkpointHeader
	startedShardIDs map[string]string
	skippedKeys     map[string]bool
	temporaryKeys   map[string]bool
	// copiedIntervals are in order and do not overlap.
	copiedIntervals map[string][]keyInterval
	// emptiedShards had progress in the file, and no longer have those keys.
	emptiedShards []string
	// validBytes is the length of the file's complete lines.
	validBytes int
	file       *os.File
}

// loadCheckpoint does not create or change the file.
func loadCheckpoint(path string, header checkpointHeader) (*checkpoint, error) {
	c := &checkpoint{
		path: path, header: header,
		startedShardIDs: make(map[string]string), skippedKeys: make(map[string]bool), temporaryKeys: make(map[string]bool),
		copiedIntervals: make(map[string][]keyInterval),
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--checkpoint: %w", err)
	}
	for line := range bytes.Lines(content) {
		if c.validBytes > 0 && !bytes.HasSuffix(line, []byte("\n")) {
			break
		}
		var record checkpointRecord
		if err := json.Unmarshal(line, &record); err != nil || (record.Header != nil) != (c.validBytes == 0) {
			return nil, fmt.Errorf("--checkpoint %s is not a valid checkpoint at byte %d: delete it or choose another path", path, c.validBytes)
		}
		c.applyRecord(record)
		c.validBytes += len(line)
	}
	if stored := c.header; stored.Source != header.Source || stored.Target != header.Target || !bytes.Equal(stored.Pattern, header.Pattern) {
		return nil, fmt.Errorf("--checkpoint %s belongs to the import of %q from %s through --admin %s: finish that, or choose another path",
			path, stored.Pattern, stored.Source, stored.Target)
	}
	for shard, intervals := range c.copiedIntervals {
		c.copiedIntervals[shard] = mergeIntervals(intervals)
	}
	return c, nil
}

func (c *checkpoint) applyRecord(record checkpointRecord) {
	switch {
	case record.Header != nil:
		c.header = *record.Header
	case record.StartedShard != "":
		c.startedShardIDs[record.StartedShard] = record.ShardID
	case record.EmptiedShard != "":
		delete(c.copiedIntervals, record.EmptiedShard)
	case record.CopiedShard != "":
		c.copiedIntervals[record.CopiedShard] = append(c.copiedIntervals[record.CopiedShard], keyInterval{string(record.FirstKey), string(record.LastKey)})
	case record.SkippedKey != nil:
		c.skippedKeys[string(*record.SkippedKey)] = true
	case record.CreatedKey != "":
		c.temporaryKeys[record.CreatedKey] = true
	default:
		delete(c.temporaryKeys, record.RemovedKey)
	}
}

func mergeIntervals(intervals []keyInterval) (merged []keyInterval) {
	slices.SortFunc(intervals, func(a, b keyInterval) int { return strings.Compare(a.first, b.first) })
	for _, next := range intervals {
		if index := len(merged) - 1; index >= 0 && next.first <= merged[index].last {
			merged[index].last = max(merged[index].last, next.last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (c *checkpoint) hasCopied(shard, key string) bool {
	intervals := c.copiedIntervals[shard]
	index, _ := slices.BinarySearchFunc(intervals, key, func(interval keyInterval, key string) int { return strings.Compare(interval.last, key) })
	return index < len(intervals) && intervals[index].first <= key && !c.skippedKeys[key]
}

// addRanges marks keys of shard as copied, without a record in the file.
func (c *checkpoint) addRanges(shard string, added []keyInterval) {
	c.copiedIntervals[shard] = mergeIntervals(append(c.copiedIntervals[shard], added...))
}

// storeRanges makes all progress durable, including that of addRanges.
func (c *checkpoint) storeRanges() (err error) {
	for shard, intervals := range c.copiedIntervals {
		for _, copied := range intervals {
			err = errors.Join(err, c.appendRange(shard, copied))
		}
	}
	return errors.Join(err, c.file.Sync())
}

// clearRanges makes the import copy all keys of shard again. open stores that.
func (c *checkpoint) clearRanges(shard string) {
	if c.copiedIntervals[shard] != nil {
		c.emptiedShards = append(c.emptiedShards, shard)
		delete(c.copiedIntervals, shard)
	}
}

// open prepares the file for append.
func (c *checkpoint) open() (err error) {
	if c.file, err = os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return fmt.Errorf("--checkpoint: %w", err)
	}
	if err = c.file.Truncate(int64(c.validBytes)); err == nil && c.validBytes == 0 {
		err = c.append(checkpointRecord{Header: &c.header})
	}
	for _, shard := range c.emptiedShards {
		err = errors.Join(err, c.append(checkpointRecord{EmptiedShard: shard}))
	}
	if err = errors.Join(err, c.file.Sync()); err != nil {
		c.file.Close()
	}
	return err
}

// append is safe for concurrent use.
func (c *checkpoint) append(record checkpointRecord) error {
	return json.NewEncoder(c.file).Encode(record)
}

func (c *checkpoint) appendRange(shard string, copied keyInterval) error {
	return c.append(checkpointRecord{CopiedShard: shard, FirstKey: []byte(copied.first), LastKey: []byte(copied.last)})
}

func (c *checkpoint) appendSkippedKey(key string) error {
	return c.append(checkpointRecord{SkippedKey: new([]byte(key))})
}

func (c *checkpoint) remove() error { return os.Remove(c.path) }
