package backupjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/recovery"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// The recoveries of many shards share each read of a destination for savedReadLifetime, and each failure for savedFailureLifetime.
	savedReadLifetime, savedFailureLifetime = time.Minute, 2 * time.Second
	// savedReadTimeout bounds one such read.
	savedReadTimeout = 30 * time.Second
)

// savedReadKey identifies a listing, which ledgerVersion is set for, or an object.
type savedReadKey struct {
	destination, objectKey string
	ledgerVersion          uint64
}

// shareRead returns the result of read, or that of a running or recent call with the same key. The caller must not change it.
func shareRead[Result any](s *Service, key savedReadKey, read func(context.Context) (Result, error)) (Result, error) {
	shared, _ := s.savedReads.LoadOrStore(key, sync.OnceValues(func() (Result, error) {
		ctx, cancel := context.WithTimeout(s.lifetime, savedReadTimeout)
		defer cancel()
		result, err := read(ctx)
		lifetime := savedReadLifetime
		if err != nil {
			lifetime = savedFailureLifetime
		}
		time.AfterFunc(lifetime, func() { s.savedReads.Delete(key) })
		return result, err
	}))
	return shared.(func() (Result, error))()
}

// listBackupRequests returns the newest request for each destination of the ledger's schedule and backups.
func (l *Ledger) listBackupRequests() (requests []*adminapi.BackupRequest) {
	for _, job := range slices.Backward(append(slices.Clip(l.Jobs), l.Schedule)) {
		if job == nil {
			continue
		}
		request := job.decodeRequest()
		if request.Kind == adminapi.BackupJobBackup && !slices.ContainsFunc(requests, func(other *adminapi.BackupRequest) bool { return other.Destination == request.Destination }) {
			requests = append(requests, request)
		}
	}
	return requests
}

// NewSavedStateFinder returns a finder for the destinations of the ledger's schedule and backups.
func (s *Service) NewSavedStateFinder(ctx context.Context) recovery.SavedStateFinder {
	return func(name string) (states []recovery.SavedState, err error) {
		var ledger *Ledger
		var ledgerVersion uint64
		if err := (&backoff{timeout: savedNamesTimeout}).retry(ctx, func() (err error) {
			ledger, ledgerVersion, err = s.readLedger(ctx)
			return err
		}); err != nil {
			return nil, fmt.Errorf("read the destinations from the catalog: %w", err)
		}
		clusterID, _, err := s.describeCluster(ctx)
		if err != nil {
			return nil, err
		}
		for _, request := range ledger.listBackupRequests() {
			ids, findErr := s.listSavedIDs(request, ledger, ledgerVersion)
			var state *recovery.SavedState
			if findErr == nil {
				state, findErr = s.findSavedState(ctx, request, ids, clusterID, name)
			}
			if err = errors.Join(err, findErr); state != nil {
				states = append(states, *state)
			}
		}
		return states, err
	}
}

// listSavedIDs is Repository.ListIDs. It fails for an empty destination that ledger has a complete backup in, as with an unmounted directory.
func (s *Service) listSavedIDs(request *adminapi.BackupRequest, ledger *Ledger, ledgerVersion uint64) ([]string, error) {
	return shareRead(s, savedReadKey{destination: request.Destination, ledgerVersion: ledgerVersion}, func(ctx context.Context) (ids []string, err error) {
		repository, err := openRepository(request, "", "")
		if err == nil {
			err = (&backoff{}).retry(ctx, func() (err error) { ids, err = repository.ListIDs(ctx); return err })
		}
		complete := ledger.findJob(func(job *Job) bool {
			described := job.describe()
			return described.Kind == adminapi.BackupJobBackup && described.Destination == request.Destination && described.State == adminapi.BackupJobComplete
		})
		if err == nil && len(ids) == 0 && complete != nil {
			err = fmt.Errorf("%s lists no backup, although the backup %s to it is complete", request.Destination, complete.Id)
		}
		return ids, err
	})
}

// findSavedState returns the shard name in the first backup of ids in which clusterID has saved it. It returns nil if one lists no such shard before.
func (s *Service) findSavedState(ctx context.Context, request *adminapi.BackupRequest, ids []string, clusterID uint64, name string) (*recovery.SavedState, error) {
	for _, id := range ids {
		summary, err := shareRead(s, savedReadKey{destination: request.Destination, objectKey: id}, func(ctx context.Context) (*backuprepository.Summary, error) {
			backup, err := openSavedBackup(ctx, request, &backuprepository.Summary{Id: id})
			return backup.summary, err
		})
		if err != nil {
			return nil, err
		}
		partition := summary.Partitions[topology.FindEqualRange(topology.ComputeSlot(name), len(summary.Partitions))]
		if partition.Error != "" || summary.ClusterId != clusterID {
			continue
		}
		encodedByName, err := shareRead(s, savedReadKey{destination: request.Destination, objectKey: partition.ManifestKey}, func(ctx context.Context) (map[string][]byte, error) {
			return readEncodedShards(ctx, request, summary, partition.ManifestKey)
		})
		if encoded, isListed := encodedByName[name]; !isListed {
			return nil, err
		} else if encoded != nil {
			saved := &backuprepository.Shard{}
			err := saved.UnmarshalVT(encoded)
			return s.describeSavedShard(ctx, request, summary, saved), err
		}
	}
	return nil, nil
}

// readEncodedShards returns the shards in the manifest of summary with manifestKey, by name. Those that have failed are nil.
func readEncodedShards(ctx context.Context, request *adminapi.BackupRequest, summary *backuprepository.Summary, manifestKey string) (map[string][]byte, error) {
	manifest := &backuprepository.Manifest{}
	repository, err := openRepository(request, "", summary.Fingerprint)
	if err == nil {
		err = (&backoff{}).retry(ctx, func() error { return repository.ReadMessage(ctx, manifestKey, manifest) })
	}
	if err != nil {
		return nil, err
	}
	encodedByName := make(map[string][]byte, len(manifest.Shards))
	for _, saved := range manifest.Shards {
		if encodedByName[saved.Name()] = nil; saved.Error == "" {
			encodedByName[saved.Name()] = peer.Marshal(saved)
		}
	}
	return encodedByName, nil
}

func (s *Service) describeSavedShard(ctx context.Context, request *adminapi.BackupRequest, summary *backuprepository.Summary, saved *backuprepository.Shard) *recovery.SavedState {
	header := saved.GetHeader()
	return &recovery.SavedState{
		Destination: request.Destination, BackupID: summary.Id, Name: saved.Name(), ShardID: shard.ID(header.GetOrigin().GetShardId()),
		Index: saved.AppliedIndex, Term: header.GetOrigin().GetTerm(), TimestampMs: header.GetOrigin().GetTimestampMs(),
		RecordSum: saved.RecordSum, SizeBytes: header.GetSizeBytes(), AllowedRegions: header.GetAllowedRegions(),
		// A cluster of version 6 marks no summary.
		IsConfirmed: !summary.IsUnconfirmed && header.GetVersion() >= 7,
		Read: func(read func(backupfile.Source) error) error {
			repository, err := openRepository(request, saved.Region, summary.Fingerprint)
			if err != nil {
				return err
			}
			return s.recoveries.run(ctx, &adminapi.BackupRequest{MaxMBPerSecond: adminapi.DefaultBackupMBPerSecond}, func() error {
				return s.recoveries.readShard(ctx, repository, saved, read)
			})
		},
	}
}
