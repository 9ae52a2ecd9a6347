package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/recovery"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// savedNamesTimeout bounds each step of a recovery.SavedNameLister, for which a part of the catalog stays unavailable.
const savedNamesTimeout = 10 * time.Second

// savedBackup is the newest backup of a destination that lists some partitions.
type savedBackup struct {
	repository *backuprepository.Repository
	summary    *backuprepository.Summary
	// hasTimedOut keeps a silent destination from delaying every record shard.
	hasTimedOut bool
}

// readManifest returns an empty manifest if the partition with index has none, or after a timeout of an earlier call.
func (b *savedBackup) readManifest(ctx context.Context, index int) (*backuprepository.Manifest, error) {
	manifest := &backuprepository.Manifest{}
	if b.hasTimedOut || index >= len(b.summary.Partitions) || b.summary.Partitions[index].ManifestKey == "" {
		return manifest, nil
	}
	ctx, cancel := context.WithTimeout(ctx, savedNamesTimeout)
	defer cancel()
	err := b.repository.ReadMessage(ctx, b.summary.Partitions[index].ManifestKey, manifest)
	b.hasTimedOut = ctx.Err() != nil
	return manifest, err
}

// listShards returns the name, id and allowed regions of each shard in the partition with index.
func (b *savedBackup) listShards(ctx context.Context, index int) (shards []*shard.Config, err error) {
	manifest, err := b.readManifest(ctx, index)
	for _, saved := range manifest.Shards {
		header := saved.GetHeader()
		settings := &shard.Settings{AllowedRegions: header.GetAllowedRegions(), Origin: header.GetOrigin()}
		shards = append(shards, &shard.Config{Id: header.GetOrigin().GetShardId(), Name: header.GetName(), Settings: settings})
	}
	return shards, err
}

// savedNames holds the sources of a recovery.SavedNameLister.
type savedNames struct {
	backups []*savedBackup
	// restoredShards is indexed by partition. It omits the restores that began before all of backups.
	restoredShards map[int][]*shard.Config
	// evictedRestoreStartMs is Ledger.EvictedRestoreStartMs.
	evictedRestoreStartMs int64
}

// NewSavedNameLister returns a lister for the newest backup in each destination of the ledger's schedule and backups, and
// for the backups that the ledger's later restores have read.
func (s *Service) NewSavedNameLister(ctx context.Context) recovery.SavedNameLister {
	findSources := sync.OnceValues(func() (savedNames, error) { return s.findSavedNames(ctx) })
	return func(index int) ([]*shard.Config, error) {
		sources, err := findSources()
		shards := sources.restoredShards[index-1]
		for _, backup := range sources.backups {
			saved, readErr := backup.listShards(ctx, index-1)
			shards, err = append(shards, saved...), errors.Join(err, readErr)
			if sources.evictedRestoreStartMs <= backup.summary.StartMs {
				continue
			}
			// A restore that the ledger no longer has may have restored any of them.
			for _, config := range saved {
				restored := config.CloneVT()
				restored.Settings.DropTimestampMs = sources.evictedRestoreStartMs
				shards = append(shards, restored)
			}
		}
		return shards, err
	}
}

// findSavedNames returns what it can read, also together with an error.
func (s *Service) findSavedNames(ctx context.Context) (sources savedNames, err error) {
	ctx, cancel := context.WithTimeout(ctx, savedNamesTimeout)
	defer cancel()
	var ledger *Ledger
	if err := (&backoff{timeout: savedNamesTimeout}).retry(ctx, func() (err error) {
		ledger, _, err = s.readLedger(ctx)
		return err
	}); err != nil {
		return sources, err
	}
	sources.backups, err = s.findNewestBackups(ctx, ledger)
	sources.evictedRestoreStartMs = ledger.EvictedRestoreStartMs
	laterJobs := listLaterRestores(ledger, sources.backups)
	if len(laterJobs) == 0 {
		return sources, err
	}
	_, partitionCount, listErr := s.describeCluster(ctx)
	if listErr == nil {
		sources.restoredShards, listErr = listRestoredShards(ctx, &Ledger{Jobs: laterJobs}, partitionCount)
	}
	return sources, errors.Join(err, listErr)
}

// listLaterRestores returns the restore jobs of ledger that began after one of backups, or all of them if backups is empty.
func listLaterRestores(ledger *Ledger, backups []*savedBackup) []*Job {
	return slices.DeleteFunc(slices.Clone(ledger.Jobs), func(job *Job) bool {
		isEarlier := func(backup *savedBackup) bool { return backup.summary.StartMs <= job.findStartMs() }
		return job.decodeRequest().Kind != adminapi.BackupJobRestore || len(backups) > 0 && !slices.ContainsFunc(backups, isEarlier)
	})
}

func isRestoreUnderOwnNames(request *adminapi.BackupRequest) bool {
	return request.Kind == adminapi.BackupJobRestore && request.As == "" && !request.Replace
}

// listRestoredShards returns the shards that the ledger's restores have selected under their own names, by the partitionCount
// partitions of this cluster. Those of the backup can differ.
func listRestoredShards(ctx context.Context, ledger *Ledger, partitionCount int) (shards map[int][]*shard.Config, err error) {
	shards = make(map[int][]*shard.Config)
	for _, job := range slices.Backward(ledger.Jobs) {
		request := job.decodeRequest()
		// A canceled restore counts too, because it may have restored some shards.
		if !isRestoreUnderOwnNames(request) {
			continue
		}
		backup, openErr := openSavedBackup(ctx, request, job.Summary)
		err = errors.Join(err, openErr)
		for index := range backup.summary.GetPartitions() {
			saved, readErr := backup.listShards(ctx, index)
			err = errors.Join(err, readErr)
			for _, config := range saved {
				if config.Settings.DropTimestampMs = job.findStartMs(); request.Regions != nil {
					config.Settings.AllowedRegions = slices.Compact(slices.Sorted(slices.Values(request.Regions)))
					config.Settings.Origin = &shard.Origin{TimestampMs: job.findStartMs()}
				}
				if name := string(config.Name); len(request.ShardNames) == 0 || slices.Contains(request.ShardNames, name) {
					partition := topology.FindEqualRange(topology.ComputeSlot(name), partitionCount)
					shards[partition] = append(shards[partition], config)
				}
			}
		}
	}
	return shards, err
}

// openSavedBackup reads the summary of which a job keeps only the id and the fingerprint. It stays nil after an error.
func openSavedBackup(ctx context.Context, request *adminapi.BackupRequest, kept *backuprepository.Summary) (backup savedBackup, err error) {
	if backup.repository, err = openRepository(request, "", kept.Fingerprint); err != nil {
		return backup, err
	}
	summary, err := backup.repository.ReadSummary(ctx, kept.Id)
	if err == nil {
		backup.summary = summary
	}
	return backup, err
}

// findNewestBackups returns the backups that it can read, also together with an error.
func (s *Service) findNewestBackups(ctx context.Context, ledger *Ledger) (backups []*savedBackup, err error) {
	for _, request := range ledger.listBackupRequests() {
		found, findErr := s.findCoveringBackups(ctx, request)
		backups, err = append(backups, found...), errors.Join(err, findErr)
	}
	return backups, err
}

// findCoveringBackups returns the newest backup in the destination of request, if there is one. For each partition that it
// has failed to list, the newest earlier backup with a manifest follows. It also returns them together with an error.
func (s *Service) findCoveringBackups(ctx context.Context, request *adminapi.BackupRequest) (backups []*savedBackup, err error) {
	fingerprint, err := backuprepository.LoadFingerprint()
	if err != nil {
		return nil, err
	}
	repository, err := openRepository(request, "", "")
	if err != nil {
		return nil, err
	}
	newest, err := s.findBase(ctx, repository, fingerprint)
	if newest == nil {
		return nil, err
	}
	summaries, err := listCoveringSummaries(ctx, repository, newest)
	for _, summary := range summaries {
		decrypting, openErr := openRepository(request, "", summary.Fingerprint)
		if err = errors.Join(err, openErr); openErr == nil {
			backups = append(backups, &savedBackup{repository: decrypting, summary: summary})
		}
	}
	return backups, err
}

// listCoveringSummaries returns newest, and the earlier summaries that list a partition which all later ones have failed to.
// Those keep only the manifests of such partitions. It fails, with the same result, if a partition stays unlisted.
func listCoveringSummaries(ctx context.Context, repository *backuprepository.Repository, newest *backuprepository.Summary) ([]*backuprepository.Summary, error) {
	isUnlisted := func(partition *backuprepository.Partition) bool {
		return partition.ManifestKey == "" && partition.Error != ""
	}
	summaries, unlisted := []*backuprepository.Summary{newest}, make(map[int]bool)
	for index, partition := range newest.Partitions {
		if isUnlisted(partition) {
			unlisted[index] = true
		}
	}
	if len(unlisted) == 0 {
		return summaries, nil
	}
	ids, err := repository.ListIDs(ctx)
	for _, id := range ids[slices.Index(ids, newest.Id)+1:] {
		earlier, readErr := repository.ReadSummary(ctx, id)
		if err = cmp.Or(err, readErr); readErr != nil || earlier.ClusterId != newest.ClusterId {
			continue
		}
		previousCount := len(unlisted)
		for index, partition := range earlier.Partitions {
			if !unlisted[index] {
				partition.ManifestKey = ""
			} else if !isUnlisted(partition) {
				delete(unlisted, index)
			}
		}
		if len(unlisted) < previousCount {
			summaries = append(summaries, earlier)
		}
		if len(unlisted) == 0 {
			return summaries, err
		}
	}
	return summaries, cmp.Or(err, fmt.Errorf("neither the backup %s nor an earlier one lists the shards of %d parts of the catalog", newest.Id, len(unlisted)))
}
