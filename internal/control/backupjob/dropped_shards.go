package backupjob

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A shard that is restricted and then dropped is in no later backup, but the catalog keeps the allowed regions of its name.

// lookUpRestrictions returns the last Config of the base name of each of shards, by that name, if it has allowed regions.
func (e *execution) lookUpRestrictions(ctx context.Context, shards []*backuprepository.Shard) (map[string]*shard.Config, error) {
	var mutex sync.Mutex
	configs := map[string]*shard.Config{}
	for _, err := range e.runShards(ctx, shards, func(earlier *backuprepository.Shard, _ int) error {
		name := topology.FindBaseName(earlier.Name())
		last, err := operation.Await(e.newCaller(ctx), func(done func(*shard.Config, error)) {
			e.config.Catalog.LookupLast(name, operation.ComputeCatalogDeadline(e.config.Loop), done)
		})
		if err == nil && len(last.GetSettings().GetAllowedRegions()) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			configs[name] = last
		}
		return err
	}) {
		return nil, fmt.Errorf("look up the allowed regions of a dropped shard: %s", err.Error()) // A catalog's refusal is temporary.
	}
	return configs, ctx.Err()
}

// hasRestrictedDroppedShard reports whether a dropped shard of the base may have layers outside the allowed regions of
// its name. It warns of such a shard if the request has no destination to which a backup could move them.
func (p *partitionBackup) hasRestrictedDroppedShard(ctx context.Context) (hasRestriction bool) {
	// superseded holds the shards whose name now has another id.
	var dropped, superseded []*backuprepository.Shard
	for name, base := range p.bases {
		// A shard without an origin has failed in all its backups.
		if id, isListed := p.listedIDs[name]; base.Header.Origin != nil && (!isListed || p.hasSkipped(name)) {
			dropped = append(dropped, base)
		} else if id != base.Header.Origin.GetShardId() {
			superseded = append(superseded, base)
		}
	}
	configs, err := p.lookUpRestrictions(ctx, dropped)
	for _, base := range dropped {
		regions := configs[topology.FindBaseName(base.Name())].GetSettings().GetAllowedRegions()
		if len(regions) == 0 || slices.Contains(regions, base.Region) {
			continue
		}
		if hasRestriction = true; len(p.request.RegionDestinations) == 0 {
			p.recordWarnings(fmt.Sprintf("the dropped shard %q keeps layers outside its allowed regions %q: pass --region-destination for one of them", base.Name(), regions))
		}
	}
	return hasRestriction || err != nil || p.hasRestrictedSource(ctx, slices.Concat(dropped, superseded))
}

// addDropToSum adds dropped to restrictedDropSum if it has allowed regions.
func (p *partitionBackup) addDropToSum(dropped *shard.Config) {
	if len(dropped.GetSettings().GetAllowedRegions()) > 0 {
		p.restrictedDropSum += storage.HashRecord(dropped.Name, peer.Marshal(dropped))
	}
}

// hasNewRestrictedDrop reports whether a restricted shard may have been dropped since the base. Earlier backups can have its
// layers even if the base lacks it, or is unusable. Version 5 moves no layer, and the first move of version 6 covers all drops.
// Without a region's destination nothing moves, so each such backup looks for those layers again, and repeats its warning.
func (p *partitionBackup) hasNewRestrictedDrop() bool {
	mayHaveLayers := p.restrictedDropSum != p.baseRestrictedDropSum || len(p.request.RegionDestinations) == 0
	return p.restrictedDropSum != 0 && mayHaveLayers
}

func (p *partitionBackup) hasSkipped(name string) bool {
	_, isSkipped := p.skippedNames.Load(name)
	return isSkipped
}

// addDroppedShards adds to shardsByName the restricted names of earlier that the job's own backup lacks.
func (r *partitionRelocation) addDroppedShards(ctx context.Context, earlier []*backuprepository.Shard) error {
	dropped := slices.DeleteFunc(slices.Clone(earlier), func(saved *backuprepository.Shard) bool {
		return r.listedNames[saved.Name()] || r.listedNames[topology.FindBaseName(saved.Name())]
	})
	configs, err := r.lookUpRestrictions(ctx, dropped)
	if err != nil {
		return err
	}
	for _, saved := range dropped {
		r.listedNames[topology.FindBaseName(saved.Name())] = true
	}
	for name, last := range configs {
		regions := last.Settings.AllowedRegions
		header := &backupfile.Header{Origin: &shard.Origin{ShardId: last.Id}, AllowedRegions: regions}
		r.shardsByName[name] = &backuprepository.Shard{Header: header, Region: r.selectTargetRegion(regions)}
		r.hasRestriction = true
	}
	return nil
}

// selectTargetRegion returns one of regions, which has an available destination if any does.
func (r *partitionRelocation) selectTargetRegion(regions []string) string {
	index := slices.IndexFunc(regions, func(region string) bool {
		return r.request.RegionDestinations[region] != "" && !slices.Contains(r.task.UnavailableRegions, region)
	})
	return regions[max(index, 0)]
}
