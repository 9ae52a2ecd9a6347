package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/control/backuprepository"
	"sunkv/internal/platform/objectstore"
)

// Before a node writes a part of a backup, it checks that all nodes agree on the key and on the destination.

// findKey returns the fingerprint of the first live node that has a key, or "".
func (c *coordinator) findKey(ctx context.Context) (string, error) {
	nodes := c.listLiveNodes()
	fingerprints := make([]string, len(nodes))
	var group errgroup.Group
	group.SetLimit(shardConcurrency)
	for index, node := range nodes {
		group.Go(func() error {
			result, err := c.runTask(ctx, node.ID, &Task{IsKeyQuery: true}, nil)
			fingerprints[index] = result.GetFingerprint()
			return err
		})
	}
	err := group.Wait()
	return cmp.Or(fingerprints...), err
}

func (e *execution) answerKeyQuery() error {
	fingerprint, err := backuprepository.LoadFingerprint()
	e.updateResult(func(result *TaskResult) { result.Fingerprint = fingerprint })
	return err
}

// requireEncryption fails if a backup with fingerprint is not encrypted, although this node has a key.
func requireEncryption(fingerprint string) error {
	if fingerprint != "" {
		return nil
	}
	own, err := backuprepository.LoadFingerprint()
	if own != "" {
		return newInvalidError("the backup began without a key, and the node has the key %s: set %s on all nodes, and run it again", own, backuprepository.KeyFileVariable)
	}
	return err
}

// writeMarkers sets the job's MarkerKey and UnavailableRegions. The outage of a region's destination fails only its shards.
func (c *coordinator) writeMarkers(ctx context.Context) error {
	c.job.MarkerKey = backuprepository.NewKey(backuprepository.FormatClusterDirectory(c.job.Summary.Namespace), c.job.Id, "marker")
	regions := slices.Sorted(maps.Keys(listDestinations(c.request)))
	regionErrors := make([]error, len(regions))
	var group sync.WaitGroup
	for index, region := range regions {
		group.Go(func() {
			regionErrors[index] = newBackoff(c.request).retry(ctx, func() error {
				repository, err := openRepository(c.request, region, "")
				if err != nil {
					return err
				}
				return repository.WriteMarker(ctx, c.job.MarkerKey)
			})
		})
	}
	group.Wait()
	for index, region := range regions {
		if err := regionErrors[index]; err != nil && region == "" {
			return err
		} else if err != nil {
			c.job.UnavailableRegions = append(c.job.UnavailableRegions, region)
			c.addWarning("the destination of the region %s is unavailable: %v", region, err)
		}
	}
	return nil
}

// openForWriting is openRepository, and fails unless this node finds the coordinator's marker there.
func (e *execution) openForWriting(ctx context.Context, region string) (*backuprepository.Repository, error) {
	repository, err := e.openRepository(region)
	// A coordinator of version 5 writes no marker.
	if err = cmp.Or(err, requireEncryption(e.task.Fingerprint)); err == nil && e.task.MarkerKey != "" {
		err = e.requireSharedObject(ctx, repository, e.task.MarkerKey)
	}
	return repository, err
}

// requireSharedObject fails unless this node finds the object that another one has written under key.
func (s *Service) requireSharedObject(ctx context.Context, repository *backuprepository.Repository, key string) error {
	err := repository.CheckExists(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		err = fmt.Errorf("%w on node %s: expected a destination that all nodes share", err, s.config.Topology.Self().Name)
	}
	return err
}
