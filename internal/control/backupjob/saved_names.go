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

// NewSavedNameLister returns a lister for the newest backup in each destination of the ledger's schedule and backups.
func (s *Service) NewSavedNameLister(ctx context.Context) recovery.SavedNameLister {
	findBackups := sync.OnceValues(func() ([]*savedBackup, error) { return s.findNewestBackups(ctx) })
	return func(index int) (shards []*shard.Config, err error) {
		backups, err := findBackups()
		for _, backup := range backups {
			manifest, readErr := backup.readManifest(ctx, index-1)
			err = errors.Join(err, readErr)
			for _, saved := range manifest.Shards {
				header := saved.GetHeader()
				shards = append(shards, &shard.Config{Id: header.GetOrigin().GetShardId(), Name: header.GetName(), Settings: &shard.Settings{AllowedRegions: header.GetAllowedRegions()}})
			}
		}
		return shards, err
	}
}

// findNewestBackups returns the backups that it can read, also together with an error.
func (s *Service) findNewestBackups(ctx context.Context) (backups []*savedBackup, err error) {
	ctx, cancel := context.WithTimeout(ctx, savedNamesTimeout)
	defer cancel()
	var ledger *Ledger
	if err := (&backoff{timeout: savedNamesTimeout}).retry(ctx, func() (err error) {
		ledger, _, err = s.readLedger(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	var destinations []string
	for _, job := range slices.Backward(append(slices.Clip(ledger.Jobs), ledger.Schedule)) {
		if job == nil {
			continue
		}
		request := job.decodeRequest()
		if request.Kind != adminapi.BackupJobBackup || slices.Contains(destinations, request.Destination) {
			continue
		}
		destinations = append(destinations, request.Destination)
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
