package backupjob

import (
	"context"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

// cleanPartition deletes the partition's objects that no retained manifest names. If one is unreadable, it deletes nothing.
func (e *execution) cleanPartition(ctx context.Context) error {
	references := map[string]bool{}
	for _, manifest := range e.task.RetainedManifests {
		repository, err := openRepository(e.request, "", manifest.Fingerprint)
		if err == nil {
			err = repository.AddReferences(ctx, manifest.Key, references)
		}
		if err != nil {
			return err
		}
	}
	return deleteUnreferenced(ctx, e.request, e.formatDirectory(), e.task.JobId, references)
}

// deleteUnreferenced is Repository.DeleteUnreferenced in all destinations of request.
func deleteUnreferenced(ctx context.Context, request *adminapi.BackupRequest, directory, lastID string, references map[string]bool) error {
	for _, location := range listDestinations(request) {
		repository, err := backuprepository.Open(location, backuprepository.Cipher{})
		if err == nil {
			err = repository.DeleteUnreferenced(ctx, directory, lastID, references)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
