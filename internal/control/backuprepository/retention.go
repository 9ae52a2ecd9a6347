package backuprepository

import (
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/control/backupfile"
)

const deletionConcurrency = 16

// ExpireBackups deletes the summaries that are older than the newest keepCount complete backups up to lastID, except for
// protectedIDs. It returns the remaining ones, or an error if one of them is unreadable, because its objects are then unknown.
func (r *Repository) ExpireBackups(ctx context.Context, lastID string, keepCount int, protectedIDs []string) (retained []*Summary, err error) {
	ids, err := r.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	var damage error
	for _, id := range ids {
		if key := path.Join(summaryDirectory, id); keepCount <= 0 && !slices.Contains(protectedIDs, id) {
			if err := r.store.Delete(ctx, key); err != nil {
				return nil, r.nameObject(key, err)
			}
			continue
		}
		summary, err := r.ReadSummary(ctx, id)
		if errors.Is(err, backupfile.ErrDamaged) {
			damage = err
			continue
		} else if err != nil {
			return nil, err
		}
		if retained = append(retained, summary); id <= lastID && AreComplete(summary.Partitions) {
			keepCount--
		}
	}
	return retained, damage
}

// AddReferences adds manifestKey to references, with the keys of the layers that this manifest names.
func (r *Repository) AddReferences(ctx context.Context, manifestKey string, references map[string]bool) error {
	manifest := &Manifest{}
	if err := r.ReadMessage(ctx, manifestKey, manifest); err != nil {
		return err
	}
	references[manifestKey] = true
	for _, saved := range manifest.Shards {
		for _, layer := range saved.Layers {
			references[layer.Key] = true
		}
	}
	return nil
}

// DeleteUnreferenced deletes the objects and unfinished uploads in directory that backups up to lastID have written,
// except for references. A later backup uses only its own objects and those of a retained backup, so it may run meanwhile.
func (r *Repository) DeleteUnreferenced(ctx context.Context, directory, lastID string, references map[string]bool) error {
	isUnreferenced := func(key string) bool {
		id := findWriterID(key)
		return IsID(id) && id <= lastID && !references[key]
	}
	sizes, err := r.ListObjects(ctx, directory)
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(deletionConcurrency)
	for key := range sizes {
		if isUnreferenced(key) {
			group.Go(func() error { return r.nameObject(key, r.store.Delete(groupCtx, key)) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.nameObject(directory, r.store.AbortUploads(ctx, directory, isUnreferenced))
}
