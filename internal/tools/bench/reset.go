package bench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/history"
)

const resetConcurrency = 64

// resetter undoes the writes of a replay. Its requests can be repeated.
type resetter struct {
	preloader
	keys zipfTable
}

// Reset makes a cluster that has replayed w fit for another replay of the same shards. It returns every replica to
// where it was created, so that other regions keep only retained copies, and then restores the preloaded values, which
// the check expects. Those copies then miss further writes of changedShare times their shard's size.
func Reset(ctx context.Context, w *Workload, target *Target, changedShare float64, progress *Progress) error {
	w, err := w.selectSlots(nil)
	if err != nil {
		return err
	}
	schedule, err := buildPlan(w, Share{})
	if err != nil {
		return err
	}
	c, err := connectClient(w, target)
	if err != nil {
		return err
	}
	defer c.close()
	if err := target.patchSettings(ctx, map[string]any{"policy": preloadPolicy}); err != nil {
		return err
	}
	r, writtenKeys := resetter{preloader{client: c}, newZipfTable(w)}, listWrittenKeys(w, schedule)
	return runTasks(ctx, progress, "resetting shards", slices.Sorted(maps.Keys(writtenKeys)), resetConcurrency, func(ctx context.Context, shard uint32) error {
		if int(shard) >= len(w.Shards) || !schedule.isMultiRegion[shard] {
			return r.restoreKeys(ctx, shard, writtenKeys[shard])
		}
		if err := waitUntilAtHome(ctx, w, target, &w.shards[shard]); err != nil {
			return err
		}
		if err := r.restoreKeys(ctx, shard, writtenKeys[shard]); err != nil {
			return err
		}
		return r.writeChanges(ctx, shard, changedShare)
	})
}

// listWrittenKeys returns for every shard the indexes of the keys that a replay writes, with repetitions.
func listWrittenKeys(w *Workload, schedule *plan) map[uint32][]uint32 {
	indexes := map[uint32][]uint32{}
	for shard := range uint32(len(w.shards)) {
		indexes[shard] = nil
		if int(shard) >= len(w.Shards) {
			indexes[shard] = []uint32{0, canaryKeyIndex, sessionKeyIndex}
		}
	}
	for _, scheduled := range schedule.requests {
		if key := schedule.findKey(&scheduled); scheduled.kind.IsWrite() {
			indexes[key.Shard] = append(indexes[key.Shard], key.Index)
		}
	}
	return indexes
}

func waitUntilAtHome(ctx context.Context, w *Workload, target *Target, layout *shardLayout) error {
	nearest := w.sortByDistance(layout.homeRegion)
	expected := []string{w.Regions[layout.homeRegion], w.Regions[nearest[0]], w.Regions[nearest[1]]}
	slices.Sort(expected)
	return target.callAdmin(ctx, "wait for shard "+layout.name, func(ctx context.Context, admin *adminapi.Client) error {
		var shard adminapi.Shard
		if err := admin.Get(ctx, "/v1/shard?name="+url.QueryEscape(layout.name), &shard); err != nil {
			return err
		}
		if regions := slices.Sorted(slices.Values(slices.Concat(shard.VoterRegions, shard.LearnerRegions))); !slices.Equal(regions, expected) {
			return fmt.Errorf("it has replicas in %v: expected %v", regions, expected)
		}
		return nil
	})
}

func (r *resetter) restoreKeys(ctx context.Context, shard uint32, indexes []uint32) error {
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	return r.writeTransactions(ctx, shard, len(indexes), func(codec *codec, position int) error {
		key := history.Key{Shard: shard, Index: indexes[position]}
		if key.Index >= streamCount {
			codec.addOperation(&history.Operation{Kind: history.Set, Key: key, Value: 1})
			return nil
		}
		ids, err := r.listAppendedIDs(ctx, key)
		if len(ids) > 0 {
			codec.AddCommand("XDEL", 1+len(ids))
			codec.addKey(key)
			codec.AddStrings(ids...)
		}
		return err
	})
}

// listAppendedIDs returns the ids of the entries after the preloaded ones.
func (r *resetter) listAppendedIDs(ctx context.Context, key history.Key) (ids []string, err error) {
	codec := acquireCodec(r.workload)
	defer codecPool.Put(codec)
	codec.AddCommand("XRANGE", 3)
	codec.addKey(key)
	codec.AddStrings(strconv.Itoa(r.workload.countInitialValues(key)+1), "+")
	if _, err := r.sendCall(ctx, key.Shard, codec); err != nil {
		return nil, err
	}
	err = codec.decodeEntries(key)
	for _, entry := range codec.entries {
		ids = append(ids, entry.ID.String())
	}
	return ids, err
}

// writeChanges has the replay's mix of writes, but changes no reply: a string gets its preloaded value again, and
// entries go to a stream that no replay reads.
func (r *resetter) writeChanges(ctx context.Context, shard uint32, changedShare float64) error {
	w, layout := r.workload, &r.workload.shards[shard]
	random := rand.New(rand.NewPCG(uint64(w.ReplayStart.Unix()), uint64(layout.number)))
	return r.writeTransactions(ctx, shard, int(changedShare*float64(layout.stringCount+layout.entryCount)), func(codec *codec, _ int) error {
		key := history.Key{Shard: shard, Index: streamCount + r.keys.drawRank(random, layout.stringCount)}
		if random.Float64() >= w.StreamWriteShare {
			codec.addOperation(&history.Operation{Kind: history.Set, Key: key, Value: 1})
			return nil
		}
		codec.AddCommand("XADD", 4)
		codec.AddStrings("{"+layout.name+"}unread", "*", streamField)
		codec.addValue(key, random.Uint64())
		return nil
	})
}

// writeTransactions calls addCommand with each position below commandCount, and sends the commands in batches.
func (r *resetter) writeTransactions(ctx context.Context, shard uint32, commandCount int, addCommand func(*codec, int) error) error {
	codec := acquireCodec(r.workload)
	defer codecPool.Put(codec)
	batchLength := r.workload.shards[shard].computeBatchLength()
	for first := 0; first < commandCount; first += batchLength {
		codec.Reset()
		codec.AddCommand("MULTI", 0)
		for position := first; position < min(first+batchLength, commandCount); position++ {
			if err := addCommand(codec, position); err != nil {
				return err
			}
		}
		codec.AddCommand("EXEC", 0)
		if _, err := r.sendCall(ctx, shard, codec); err != nil {
			return err
		}
	}
	return nil
}
