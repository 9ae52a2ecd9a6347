package backuprepository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/platform/objectstore"
)

const requestConcurrency = 16

// StoredBackup is a backup whose Summary is nil if that is damaged.
type StoredBackup struct {
	ID      string
	Summary *Summary
	// Damage is the error of reading Summary.
	Damage error
}

// ReadAllBackups returns the backups, newest first. Retention deletes the objects of any that it omits, so it fails
// unless two listings agree, and have each of expectedIDs that exists.
func (r *Repository) ReadAllBackups(ctx context.Context, expectedIDs []string) ([]StoredBackup, error) {
	ids, err := r.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	backups := make([]StoredBackup, len(ids))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			summary, err := r.ReadSummary(groupCtx, id)
			if errors.Is(err, backupfile.ErrDamaged) {
				backups[index] = StoredBackup{ID: id, Damage: err}
				return nil
			}
			backups[index] = StoredBackup{ID: id, Summary: summary}
			return err
		})
	}
	for _, id := range slices.DeleteFunc(slices.Clone(expectedIDs), func(id string) bool { return slices.Contains(ids, id) }) {
		group.Go(func() error {
			err := r.CheckExists(groupCtx, path.Join(summaryDirectory, id))
			if errors.Is(err, objectstore.ErrNotFound) {
				return nil
			}
			return cmp.Or(err, fmt.Errorf("the listing of %s lacks the existing backup %s", r.name, id))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	laterIDs, err := r.ListIDs(ctx)
	if err == nil && !slices.Equal(ids, laterIDs) {
		err = fmt.Errorf("two listings of %s differ, with %d and %d backups", r.name, len(ids), len(laterIDs))
	}
	return backups, err
}

// DeleteSummary makes the backup id invisible.
func (r *Repository) DeleteSummary(ctx context.Context, id string) error {
	key := path.Join(summaryDirectory, id)
	return r.nameObject(key, r.store.Delete(ctx, key))
}

// AddReferences adds manifestKey to references, with the keys of the layers that this manifest names and their copies.
func (r *Repository) AddReferences(ctx context.Context, manifestKey string, references map[string]bool) error {
	manifest := &Manifest{}
	if err := r.ReadMessage(ctx, manifestKey, manifest); err != nil {
		return err
	}
	references[manifestKey] = true
	for _, saved := range manifest.Shards {
		for _, layer := range saved.Layers {
			references[layer.Key], references[formatMoveReference(parseCopyKey(layer.Key))] = true, true
		}
	}
	return nil
}

// DeleteUnreferenced deletes the objects and unfinished uploads in directory that backups up to lastID have written,
// except for references. A later backup uses only its own objects and those of a retained backup, so it may run meanwhile.
func (r *Repository) DeleteUnreferenced(ctx context.Context, directory, lastID string, references map[string]bool) error {
	isUnreferenced := func(key string) bool {
		id := FindWriterID(key)
		return IsID(id) && id <= lastID && !isReferenced(references, key)
	}
	if err := r.deleteObjects(ctx, directory, isUnreferenced); err != nil {
		return err
	}
	return r.nameObject(directory, r.store.AbortUploads(ctx, directory, isUnreferenced))
}

// deleteObjects deletes the objects in directory whose key matches.
func (r *Repository) deleteObjects(ctx context.Context, directory string, matches func(key string) bool) error {
	sizes, err := r.ListObjects(ctx, directory)
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for key := range sizes {
		if matches(key) {
			group.Go(func() error { return r.nameObject(key, r.store.Delete(groupCtx, key)) })
		}
	}
	return group.Wait()
}
