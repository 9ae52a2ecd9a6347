package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/loadgen"
)

const resetConcurrency = 64

// Reset makes a cluster that has replayed w fit for another replay of the same shards. It returns every replica to
// where it was created, so that other regions keep only retained copies, and then restores the preloaded values, which
// the check expects. Those copies then miss further writes of changedShare times their shard's size.
func Reset(ctx context.Context, w *Workload, target *Target, changedShare float64, progress *loadgen.Progress) error {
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
	defer c.Close()
	if err := target.PatchSettings(ctx, map[string]any{"policy": preloadPolicy}); err != nil {
		return err
	}
	changes := loadgen.Changes{SizeShare: changedShare, StreamShare: w.StreamWriteShare, Keys: newZipfTable(w), Seed: uint64(w.ReplayStart.Unix())}
	writtenKeys := listWrittenKeys(w, schedule)
	return loadgen.RunTasks(ctx, progress, "resetting shards", slices.Sorted(maps.Keys(writtenKeys)), resetConcurrency, func(ctx context.Context, shard uint32) error {
		if int(shard) >= len(w.Shards) || !schedule.isMultiRegion[shard] {
			return c.RestoreKeys(ctx, shard, writtenKeys[shard])
		}
		if err := returnReplicasHome(ctx, w, target, &w.shards[shard]); err != nil {
			return err
		}
		if err := c.RestoreKeys(ctx, shard, writtenKeys[shard]); err != nil {
			return err
		}
		return c.WriteChanges(ctx, shard, changes)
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

// returnReplicasHome needs a temporary pin, because the static policy keeps any voters.
func returnReplicasHome(ctx context.Context, w *Workload, target *Target, layout *loadgen.Shard) error {
	nearest := w.sortByDistance(layout.HomeRegion)
	pin := adminapi.Pin{Name: layout.Name, Leader: w.Regions[layout.HomeRegion], Readers: []string{w.Regions[nearest[0]], w.Regions[nearest[1]]}}
	expected := slices.Sorted(slices.Values(append([]string{pin.Leader}, pin.Readers...)))
	return target.callAdmin(ctx, "move shard "+layout.Name, func(ctx context.Context, admin *adminapi.Client) error {
		var shard adminapi.Shard
		if err := admin.Get(ctx, "/v1/shard?name="+url.QueryEscape(layout.Name), &shard); err != nil {
			return err
		}
		if regions := slices.Sorted(slices.Values(slices.Concat(shard.VoterRegions, shard.LearnerRegions))); !slices.Equal(regions, expected) {
			return cmp.Or(admin.Post(ctx, "/v1/shard/pin", pin, nil), fmt.Errorf("it has replicas in %v: expected %v", regions, expected))
		}
		return admin.Post(ctx, "/v1/shard/unpin", pin, nil)
	})
}
