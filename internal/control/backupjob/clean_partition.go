package backupjob

import (
	"context"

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
	for _, location := range listDestinations(e.request) {
		repository, err := backuprepository.Open(location, backuprepository.Cipher{})
		if err == nil {
			err = repository.DeleteUnreferenced(ctx, e.formatDirectory(), e.task.JobId, references)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
