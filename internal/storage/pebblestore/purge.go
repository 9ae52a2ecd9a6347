package pebblestore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"sunkv/internal/storage"
)

// purgeRequests keeps a round from deleting a request that was repeated during it.
type purgeRequests struct {
	mutex sync.Mutex
	// recent holds the keys of the requests that were written since the current round began.
	recent map[string]bool
	// postponed holds the requests that wait for snapshots. Only the reclaimer uses it.
	postponed map[string]*postponedPurge
}

// snapshotWaitTimeout is how long a round waits for the snapshots of reads. It postpones the requests if longer ones remain.
const snapshotWaitTimeout = time.Second

type postponedPurge struct {
	// snapshots may see the deleted keys.
	snapshots []*pebbleSnapshot
	// isExcised reports that purgeBesideSnapshots has covered the request.
	isExcised bool
}

// commit runs commitBatch, which writes the requests with keys.
func (p *purgeRequests) commit(keys []string, commitBatch func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range keys {
		if p.recent != nil {
			p.recent[key] = true
		}
	}
	return commitBatch()
}

// list begins a round, and returns the keys of the stored requests.
func (p *purgeRequests) list(engine *pebbleEngine) (keys []string, err error) {
	p.mutex.Lock()
	maps.DeleteFunc(p.postponed, func(key string, _ *postponedPurge) bool { return p.recent[key] })
	p.recent = make(map[string]bool)
	p.mutex.Unlock()
	err = engine.Scan([]byte{storage.PrefixPurge}, []byte{storage.PrefixPurge + 1}, false, func(key, _ []byte) bool {
		if len(key) == storage.ShardPrefixBytes {
			keys = append(keys, string(key))
		}
		return true
	})
	return keys, err
}

// finish deletes the requests that list has returned.
func (p *purgeRequests) finish(engine *pebbleEngine, keys []string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch := engine.newBatch(false)
	for _, key := range keys {
		if delete(p.postponed, key); !p.recent[key] {
			batch.Delete([]byte(key))
		}
	}
	return batch.Commit(false)
}

// purgeShards serves the calls of storage.RequestPurge. It rewrites nothing for a shard that no table holds.
func (r *reclaimer) purgeShards(ctx context.Context) error {
	engine := r.engine
	requests, err := r.purges.list(engine)
	if err != nil || len(requests) == 0 {
		return err
	}
	ready, err := r.postponeRequests(ctx, requests)
	if err != nil || len(ready) == 0 {
		return err
	}
	var shardIDs []uint64
	for _, request := range ready {
		shardIDs = append(shardIDs, decodePurgeKey(request))
	}
	if err := engine.purgeRanges(ctx, append(listShardRanges(shardIDs), keyRange{[]byte{storage.PrefixRedo}, []byte{storage.PrefixRedo + 1}})); err != nil {
		return err
	}
	return r.purges.finish(engine, ready)
}

// postponeRequests returns those of requests whose deleted keys no snapshot sees. For the others it purges what it can, and
// schedules another round.
func (r *reclaimer) postponeRequests(ctx context.Context, requests []string) (ready []string, err error) {
	snapshots := r.engine.listSnapshots()
	waitContext, cancel := context.WithTimeout(ctx, snapshotWaitTimeout)
	defer cancel()
	_ = waitForSnapshots(waitContext, snapshots) // The loop below tests them.
	var excised []*postponedPurge
	var excisedIDs []uint64
	for _, request := range requests {
		purge, shardID := cmp.Or(r.purges.postponed[request], &postponedPurge{snapshots: snapshots}), decodePurgeKey(request)
		if !slices.ContainsFunc(purge.snapshots, (*pebbleSnapshot).isOpen) {
			ready = append(ready, request)
			continue
		}
		r.purges.postponed[request] = purge
		r.scheduleRound()
		if !purge.isExcised && !slices.ContainsFunc(purge.snapshots, func(s *pebbleSnapshot) bool { return s.isOpen() && s.mayReadShard(shardID) }) {
			excised, excisedIDs = append(excised, purge), append(excisedIDs, shardID)
		}
	}
	err = r.engine.purgeBesideSnapshots(ctx, excisedIDs)
	for _, purge := range excised {
		purge.isExcised = err == nil
	}
	return ready, err
}

func decodePurgeKey(key string) (shardID uint64) { return binary.BigEndian.Uint64([]byte(key[1:])) }

func listShardRanges(shardIDs []uint64) (ranges []keyRange) {
	for _, shardID := range shardIDs {
		for _, prefix := range storage.ShardPrefixes {
			ranges = append(ranges, keyRange{storage.AppendShardKey(nil, prefix, shardID, nil), storage.AppendShardLimit(nil, prefix, shardID)})
		}
	}
	return ranges
}

// purgeRanges removes the deleted keys within ranges from the write-ahead log and the tables.
func (e *pebbleEngine) purgeRanges(ctx context.Context, ranges []keyRange) error {
	if err := FlushLog(e); err != nil {
		return err
	}
	for _, listStaleRanges := range []func(context.Context, []keyRange) ([]keyRange, error){e.listStoredRanges, e.listVirtualRanges} {
		stale, err := listStaleRanges(ctx, ranges)
		if err != nil {
			return err
		}
		if err := e.rewriteRanges(ctx, stale); err != nil {
			return err
		}
	}
	e.manifests.markStale()
	return nil
}

// listStoredRanges returns those of ranges in which a table has a key, deleted or not.
func (e *pebbleEngine) listStoredRanges(ctx context.Context, ranges []keyRange) (stored []keyRange, err error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, err
	}
	isStored := make([]bool, len(ranges))
	for _, table := range slices.Concat(levels...) {
		tableRange := findTableRange(&table)
		for index, keys := range ranges {
			if isStored[index] || !keys.overlaps(tableRange) {
				continue
			}
			if isStored[index], err = e.searchTableFile(ctx, e.findTablePath(&table), keys); err != nil {
				return nil, err
			} else if isStored[index] {
				stored = append(stored, keys)
			}
		}
	}
	return stored, nil
}

// listVirtualRanges returns the ranges of the virtual tables whose file has a key within ranges. A virtual table is a
// part of a file, and keeps all of that file on disk.
func (e *pebbleEngine) listVirtualRanges(ctx context.Context, ranges []keyRange) (virtual []keyRange, err error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Concat(levels...) {
		if !table.Virtual {
			continue
		}
		if isFound, err := e.searchTableFile(ctx, e.findTablePath(&table), ranges...); err != nil {
			return nil, err
		} else if isFound {
			virtual = append(virtual, findTableRange(&table))
		}
	}
	return virtual, nil
}

func (e *pebbleEngine) findTablePath(table *pebble.SSTableInfo) string {
	return e.options.FS.PathJoin(e.directory, table.BackingSSTNum.String()+".sst")
}

// searchTableFile reports whether the table file at path has a key within ranges, or was replaced by files that may.
func (e *pebbleEngine) searchTableFile(ctx context.Context, path string, ranges ...keyRange) (bool, error) {
	file, err := e.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return false, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, e.options.MakeReaderOptions())
	if err != nil {
		return false, errors.Join(err, readable.Close())
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, err
	}
	isFound := slices.ContainsFunc(ranges, func(keys keyRange) bool {
		first := iterator.SeekGE(keys.lower, 0)
		return first != nil && string(first.K.UserKey) < string(keys.upper)
	})
	return isFound, errors.Join(iterator.Close(), ctx.Err())
}
