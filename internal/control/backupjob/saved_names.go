package backupjob

import (
	"context"
	"errors"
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

// savedBackup is the newest backup of a destination.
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
		backup, findErr := s.findNewestBackup(ctx, request)
		if err = errors.Join(err, findErr); findErr == nil && backup.summary != nil {
			backups = append(backups, &backup)
		}
	}
	return backups, err
}

// findNewestBackup leaves the summary nil if the destination of request has no backup.
func (s *Service) findNewestBackup(ctx context.Context, request *adminapi.BackupRequest) (backup savedBackup, err error) {
	fingerprint, err := backuprepository.LoadFingerprint()
	if err == nil {
		backup.repository, err = openRepository(request, "", "")
	}
	if err == nil {
		backup.summary, err = s.findBase(ctx, backup.repository, fingerprint)
	}
	if err == nil && backup.summary != nil {
		backup.repository, err = openRepository(request, "", backup.summary.Fingerprint)
	}
	return backup, err
}
