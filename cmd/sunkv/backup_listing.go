package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// listNames asks the catalog, and also the nodes themselves for a salvage or if the catalog is unavailable. If shards
// may be missing from the result, it records that in the file.
func (j *backupJob) listNames(ctx context.Context) (names []string, err error) {
	catalogErr := visitShards(ctx, j.client, true, func(shard adminapi.ListedShard) error {
		// An incoming shard is a copy from a backup, which no client has written.
		if !topology.IsIncomingShard(shard.Name) {
			names, j.listedIDs[shard.Name] = append(names, shard.Name), shard.ID
		}
		return nil
	})
	if isUnavailable := adminapi.HasStatus(catalogErr, http.StatusServiceUnavailable); !isUnavailable && (catalogErr != nil || !j.isSalvage) {
		return names, catalogErr
	}
	var held adminapi.HeldShards
	if err := retryTemporary(ctx, func() error { return j.client.Get(ctx, "/v1/shards/held", &held) }); err != nil {
		return nil, err
	}
	if names = append(names, held.Names...); catalogErr == nil {
		return names, nil
	}
	// Only the catalog proves that a shard of the previous file was dropped.
	if names = slices.AppendSeq(names, maps.Keys(j.previousOrigins)); j.isSalvage && held.IsExhaustive {
		return names, nil
	}
	cause := fmt.Errorf("%w; the silent nodes are %q", catalogErr, held.SilentNodes)
	j.summary.ListingError = cause.Error()
	return names, j.writer.WriteListingFailure(cause)
}

// listNewArchives returns the archives that savedNames lacks. A replacement during the backup moves earlier writes into one.
func (j *backupJob) listNewArchives(ctx context.Context, savedNames []string) (names []string, err error) {
	err = visitShards(ctx, j.client, true, func(shard adminapi.ListedShard) error {
		if _, isSaved := slices.BinarySearch(savedNames, shard.Name); !isSaved && topology.IsDetachedShard(shard.Name) && !topology.IsIncomingShard(shard.Name) {
			names = append(names, shard.Name)
		}
		return nil
	})
	if !adminapi.HasStatus(err, http.StatusServiceUnavailable) {
		return names, err
	}
	j.summary.ListingError = err.Error()
	return names, j.writer.WriteListingFailure(err)
}

// loadPreviousOrigins sets j.previousOrigins. A salvage can be older than the backup that it would replace.
func (j *backupJob) loadPreviousOrigins() error {
	if !j.isSalvage {
		return nil
	}
	file, err := os.Open(j.summary.File)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	sections, err := backupfile.Index(io.NewSectionReader(file, 0, info.Size()))
	j.previousOrigins = make(map[string]*shard.Origin)
	for _, section := range sections {
		if section.Err == nil {
			j.previousOrigins[string(section.Header.Name)] = section.Header.Origin
		}
	}
	return err
}

// isEarlierState reports whether origin precedes other, which may be nil. Indexes continue through a restore or a
// recovery, and start again after a drop.
func isEarlierState(origin, other *shard.Origin) bool {
	if origin.ShardId == other.GetShardId() || origin.TimestampMs == other.GetTimestampMs() {
		return origin.Index < other.GetIndex()
	}
	return origin.TimestampMs < other.GetTimestampMs()
}
