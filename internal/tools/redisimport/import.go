// Package redisimport copies the keys of a running Valkey or Redis server into a cluster. It lists the keys, checks that the
// cluster can store each one, and then copies ranges of each shard's keys in parallel.
package redisimport

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sunkv/client"
)

const (
	// MaxTaskCount limits the ranges or shards in progress. Each waits for round trips between regions most of the time.
	MaxTaskCount = 1024
	// checkWindowBytes is Config.WindowBytes of the check, which waits only for the source.
	checkWindowBytes = 16 << 20
)

// Target is the cluster that receives the keys. It is safe for concurrent use.
type Target struct {
	// Client must apply each block exactly once.
	Client interface {
		TxPipeline() redis.Pipeliner
		Do(ctx context.Context, arguments ...any) *redis.Cmd
	}
	// CreateShard does nothing if the shard exists.
	CreateShard func(ctx context.Context, name string) error
	// FindShardID returns a text that changes when the existing shard is dropped, replaced or recovered.
	FindShardID func(ctx context.Context, name string) (string, error)
}

// Config holds the parameters of Run.
type Config struct {
	Source *redis.Options
	Target Target
	// Pattern selects the keys, as MATCH of SCAN does.
	Pattern string
	// CheckpointPath names the file from which an interrupted import resumes. Run deletes it after the last key.
	CheckpointPath string
	// TargetID identifies the cluster in the checkpoint.
	TargetID string
	// WindowBytes limits the data that has been read and is not committed, except for a single larger key.
	WindowBytes int64
	// IsCheckOnly writes nothing. SkipsUnsupported omits the keys that the cluster cannot store, instead of failing.
	// ReplacesKeys allows shards that already have keys, and overwrites keys in those. In any other shard, an existing key is an error.
	IsCheckOnly, SkipsUnsupported, ReplacesKeys bool
	// ReportProblem receives one line for each item that is not copied. Calls are not concurrent.
	ReportProblem func(text string)
	// Progress is updated during Run.
	Progress *Progress
}

// Result describes a finished import or check.
type Result struct {
	ShardCount int `json:"shard_count"`
	// KeyCount and Bytes cover this run. ResumedKeyCount were copied by earlier runs.
	KeyCount        int64 `json:"key_count"`
	Bytes           int64 `json:"bytes"`
	ResumedKeyCount int   `json:"resumed_key_count"`
	SkippedKeyCount int   `json:"skipped_key_count"`
	// MayHaveChanged is false if the source has had no write, save or restart since the start of the first run.
	MayHaveChanged bool `json:"source_may_have_changed"`
}

type importer struct {
	Config
	source     *source
	checkpoint *checkpoint
	// keysByShard holds the keys that remain, in order.
	keysByShard map[string][]sourceKey

	mutex       sync.Mutex
	skippedKeys map[string]bool
	// replacedShards are those whose keys may be overwritten.
	replacedShards map[string]bool
	// shardIDs holds the id of each shard that has imported keys.
	shardIDs map[string]string
}

// Run imports or checks the source.
func Run(ctx context.Context, config Config) (result Result, err error) {
	i := &importer{Config: config, skippedKeys: make(map[string]bool), replacedShards: make(map[string]bool), shardIDs: make(map[string]string)}
	if i.source, err = openSource(ctx, config.Source); err != nil {
		return result, err
	}
	defer i.source.close()
	var isFinished atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return i.source.pollState(groupContext, func(sourceInfo) bool { return isFinished.Load() })
	})
	result, err = i.runPhases(groupContext)
	isFinished.Store(true)
	// runPhases has checked the state after its last read, so a later failure of the source does not matter.
	if stateErr := group.Wait(); errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = cmp.Or(stateErr, err)
	}
	return result, err
}

func (i *importer) runPhases(ctx context.Context) (result Result, err error) {
	header := checkpointHeader{
		ID: rand.Text(), Source: fmt.Sprintf("%s/%d", i.Source.Addr, i.Source.DB), Pattern: []byte(i.Pattern), Target: i.TargetID,
		ChangeCounters: i.source.info.formatChangeCounters(),
	}
	if i.checkpoint, err = loadCheckpoint(i.CheckpointPath, header); err != nil {
		return result, err
	}
	for _, text := range i.source.listOmissions() {
		i.ReportProblem(text)
	}
	if err := i.source.waitForPrimary(ctx); err != nil {
		return result, err
	}
	if err := i.checkFreeMemory(ctx, nil); err != nil {
		return result, err
	}
	if i.keysByShard, err = i.source.listKeys(ctx, i.Pattern, i.Progress, i.skipKey); err != nil {
		return result, err
	}
	result.ShardCount = len(i.keysByShard)
	occupiedCount, err := i.inspectShards(ctx)
	if err != nil {
		return result, err
	}
	result.ResumedKeyCount = i.removeKeys(i.checkpoint.hasCopied)
	ranges, _ := splitRanges(i.keysByShard)
	if err := i.checkFreeMemory(ctx, ranges); err != nil {
		return result, err
	}
	if err := i.checkKeys(ctx); err != nil {
		return result, err
	}
	if err := i.explainRefusal(occupiedCount); err != nil {
		return result, err
	}
	if !i.IsCheckOnly {
		if err := i.checkpoint.open(); err != nil {
			return result, err
		}
		defer i.checkpoint.file.Close()
		if err := i.copyKeys(ctx); err != nil {
			return result, fmt.Errorf("%w; repeat the command to resume from %s", err, i.CheckpointPath)
		}
	}
	info, err := i.source.checkState(ctx, i.source.stateClient)
	if err != nil {
		return result, i.source.wrapError(err)
	}
	result.KeyCount, result.Bytes, result.SkippedKeyCount = i.Progress.keyCount.Load(), i.Progress.byteCount.Load(), len(i.skippedKeys)
	// A full synchronization between two runs changes none of a replica's counters.
	result.MayHaveChanged = info.formatChangeCounters() != i.checkpoint.header.ChangeCounters || info.isReplica() && i.checkpoint.header.ID != header.ID
	if i.IsCheckOnly {
		return result, nil
	}
	if err := i.finishShards(ctx); err != nil {
		return result, fmt.Errorf("%w; repeat the command to resume from %s", err, i.CheckpointPath)
	}
	return result, i.checkpoint.remove()
}

// checkFreeMemory applies only while the source serves. An import of all keys follows the stop of its writers, so a full source can be read.
func (i *importer) checkFreeMemory(ctx context.Context, ranges []keyRange) error {
	if !i.IsCheckOnly && i.Pattern == "*" {
		return nil
	}
	return i.source.checkFreeMemory(ctx, ranges)
}

// explainRefusal returns nil if the problems that were reported allow the import.
func (i *importer) explainRefusal(occupiedCount int) error {
	var causes []error
	if len(i.skippedKeys) > 0 && !i.SkipsUnsupported {
		causes = append(causes, fmt.Errorf("%d keys cannot be stored: change them, or pass --skip-unsupported", len(i.skippedKeys)))
	}
	if occupiedCount > 0 {
		causes = append(causes, fmt.Errorf("%d shards already have keys: pass --replace to overwrite the keys of the same names", occupiedCount))
	}
	if causes == nil {
		return nil
	}
	return fmt.Errorf("nothing was written: %w", errors.Join(causes...))
}

// skipKey is safe for concurrent use.
func (i *importer) skipKey(key string, cause error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.skippedKeys[key] {
		i.skippedKeys[key] = true
		i.ReportProblem(fmt.Sprintf("key %.200q: %v", key, cause))
	}
}

func (i *importer) removeKeys(isRemoved func(shard, key string) bool) (removedCount int) {
	for shard, keys := range i.keysByShard {
		i.keysByShard[shard] = slices.DeleteFunc(keys, func(key sourceKey) bool { return isRemoved(shard, key.name) })
		removedCount += len(keys) - len(i.keysByShard[shard])
	}
	return removedCount
}

// inspectShards counts the shards whose keys the import may not replace, and forgets the progress of those that are empty
// again, or whose name now belongs to another shard.
func (i *importer) inspectShards(ctx context.Context) (occupiedCount int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxTaskCount)
	for shard := range i.keysByShard {
		group.Go(func() error {
			hasKeys, err := i.Target.hasKeys(ctx, shard)
			startedID, isResumed := i.checkpoint.startedShardIDs[shard]
			if err == nil && hasKeys && isResumed {
				var id string
				id, err = i.Target.FindShardID(ctx, shard)
				isResumed = id == startedID
			}
			var receipts []keyInterval
			if err == nil && hasKeys && isResumed {
				receipts, err = i.Target.readReceipts(ctx, i.checkpoint.formatReceiptKey(shard))
			}
			if err != nil {
				return err
			}
			i.mutex.Lock()
			defer i.mutex.Unlock()
			if !hasKeys || !isResumed {
				i.checkpoint.clearRanges(shard)
			} else {
				i.checkpoint.addRanges(shard, receipts)
				i.shardIDs[shard] = startedID
			}
			i.replacedShards[shard] = hasKeys && i.ReplacesKeys
			if hasKeys && !isResumed && !i.ReplacesKeys {
				occupiedCount++
				i.ReportProblem(fmt.Sprintf("shard %q already has keys", shard))
			}
			return nil
		})
	}
	err = group.Wait()
	return occupiedCount, err
}

func (t Target) hasKeys(ctx context.Context, shard string) (bool, error) {
	for cursor := "0"; ; {
		reply, err := t.Client.Do(ctx, "scan", cursor, "shard", shard, "count", 100).Result()
		if err != nil {
			return false, fmt.Errorf("scan shard %q: %w", shard, err)
		}
		if cursor = asText(getElement(reply, 0)); cursor == "0" || len(asArray(getElement(reply, 1))) > 0 {
			return len(asArray(getElement(reply, 1))) > 0, nil
		}
	}
}

// runRanges calls run for each range of the remaining keys.
func (i *importer) runRanges(ctx context.Context, verb string, windowBytes int64, run func(context.Context, keyRange) error) error {
	ranges, keyCount := splitRanges(i.keysByShard)
	i.Progress.startPhase(verb, keyCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(MaxTaskCount)
	window := semaphore.NewWeighted(windowBytes)
	for _, next := range ranges {
		weight := min(next.estimateWindowBytes(), windowBytes)
		if window.Acquire(groupContext, weight) != nil {
			break
		}
		group.Go(func() error {
			defer window.Release(weight)
			return run(groupContext, next)
		})
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

// checkKeys converts each key as copyKeys does, and discards the commands.
func (i *importer) checkKeys(ctx context.Context) error {
	err := i.runRanges(ctx, "checked", checkWindowBytes, func(ctx context.Context, checked keyRange) error {
		return i.source.readKeys(ctx, checked.keys, func(value *sourceValue) error {
			_, err := i.source.convertValue(ctx, value, func(added command) error {
				i.Progress.byteCount.Add(int64(added.byteCount))
				return nil
			})
			if isUnsupported(err) {
				i.skipKey(value.key, err)
				return nil
			}
			i.Progress.keyCount.Add(1)
			return err
		})
	})
	i.removeKeys(func(_, key string) bool { return i.skippedKeys[key] })
	return err
}

func (i *importer) copyKeys(ctx context.Context) error {
	for key := range i.skippedKeys {
		if err := i.checkpoint.appendSkippedKey(key); err != nil {
			return err
		}
	}
	for key := range i.checkpoint.temporaryKeys {
		if err := i.Target.deleteKeys(ctx, key, key+sequenceSuffix); err != nil {
			return err
		}
	}
	var preparations sync.Map
	return i.runRanges(ctx, "copied", i.WindowBytes, func(ctx context.Context, copied keyRange) error {
		prepare, _ := preparations.LoadOrStore(copied.shard, sync.OnceValue(func() error { return i.prepareShard(ctx, copied.shard) }))
		if err := prepare.(func() error)(); err != nil {
			return err
		}
		err := i.copyRange(ctx, copied)
		if client.IsConditionFailed(err) {
			return fmt.Errorf("a client has written a key that the import would overwrite, or the shard has lost a temporary key: "+
				"delete the client's key from the cluster or the source, or pass --replace: %w", err)
		}
		return err
	})
}

// finishShards runs after the last write. It checks that each shard still has the imported keys, and deletes its receipts.
func (i *importer) finishShards(ctx context.Context) error {
	if err := i.checkpoint.storeRanges(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxTaskCount)
	for shard, startedID := range i.shardIDs {
		group.Go(func() error {
			if id, err := i.Target.FindShardID(ctx, shard); err != nil {
				return fmt.Errorf("find the id of shard %q: %w", shard, err)
			} else if id != startedID {
				return fmt.Errorf("shard %q was dropped, replaced or recovered during the import, so it can lack keys", shard)
			}
			return i.Target.deleteKeys(ctx, i.checkpoint.formatReceiptKey(shard))
		})
	}
	for shard := range i.checkpoint.startedShardIDs {
		if _, isFinished := i.shardIDs[shard]; !isFinished { // The source no longer has its keys.
			group.Go(func() error { return i.Target.deleteKeys(ctx, i.checkpoint.formatReceiptKey(shard)) })
		}
	}
	return group.Wait()
}

func (i *importer) prepareShard(ctx context.Context, shard string) error {
	if err := i.Target.CreateShard(ctx, shard); err != nil {
		return fmt.Errorf("create shard %q: %w", shard, err)
	}
	id, err := i.Target.FindShardID(ctx, shard)
	if err != nil {
		return fmt.Errorf("find the id of shard %q: %w", shard, err)
	}
	i.mutex.Lock()
	_, isResumed := i.shardIDs[shard]
	i.mutex.Unlock()
	if _, wasStarted := i.checkpoint.startedShardIDs[shard]; wasStarted && !isResumed {
		// An earlier run can have continued in this successor of its shard.
		if err := i.Target.deleteKeys(ctx, i.checkpoint.formatReceiptKey(shard)); err != nil {
			return err
		}
	} else if isResumed {
		return nil // finishShards compares the id that inspectShards has confirmed.
	}
	i.mutex.Lock()
	i.shardIDs[shard] = id
	i.mutex.Unlock()
	return i.checkpoint.append(checkpointRecord{StartedShard: shard, ShardID: id})
}

func (i *importer) copyRange(ctx context.Context, copied keyRange) error {
	writer := &rangeWriter{target: i.Target, checkpoint: i.checkpoint, progress: i.Progress, shard: copied.shard, replacesKeys: i.replacedShards[copied.shard]}
	err := i.source.readKeys(ctx, copied.keys, func(value *sourceValue) error {
		err := writer.writeKey(ctx, value, i.source.convertValue)
		if isUnsupported(err) && i.SkipsUnsupported { // The key has changed since the check.
			i.skipKey(value.key, err)
			return i.checkpoint.appendSkippedKey(value.key)
		} else if err != nil {
			return fmt.Errorf("key %.200q: %w", value.key, err)
		}
		return nil
	})
	if err == nil {
		err = writer.flush(ctx)
	}
	if err != nil {
		return err
	}
	return i.checkpoint.appendRange(copied.shard, keyInterval{copied.keys[0].name, copied.keys[len(copied.keys)-1].name})
}
