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
	if e.task.DeletesOnlyMovedLayers {
		return e.deleteOriginals(ctx, references)
	}
	return deleteUnreferenced(ctx, e.request, e.formatDirectory(), e.task.JobId, references)
}

// deleteOriginals is Repository.DeleteMovedLayers in the destinations of all regions.
func (e *execution) deleteOriginals(ctx context.Context, references map[string]bool) error {
	for region := range e.request.RegionDestinations {
		repository, err := openRepository(e.request, region, "")
		if err == nil {
			err = repository.DeleteMovedLayers(ctx, e.formatDirectory(), references)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
