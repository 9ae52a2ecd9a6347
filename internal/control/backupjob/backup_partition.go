package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// checkpointInterval bounds the finished work that the failure of a partition's node loses.
const checkpointInterval = 10 * time.Second

// partitionBackup saves the shards of one record shard of the catalog.
type partitionBackup struct {
	*execution
	repository *backuprepository.Repository
	// objectSizes holds the sizes of the partition's objects, by the destination's region and by key.
	objectSizes map[string]map[string]int64
	// regionErrors holds why the destination of a region is not used.
	regionErrors map[string]error
	// listedIDs holds the id of each name in the first listing. hasChangedID reports that a name had another one since.
	listedIDs    map[string]uint64
	hasChangedID atomic.Bool
	// skippedNames holds the listed names whose shards were dropped before their upload.
	skippedNames sync.Map
	// bases and basesByID hold the intact shards of the base, by name and by shard id.
	bases     map[string]*backuprepository.Shard
	basesByID map[uint64]*backuprepository.Shard
	// restrictedDropSum is the Manifest.RestrictedDropSum of the last listing. baseRestrictedDropSum is 0 without a usable base.
	restrictedDropSum, baseRestrictedDropSum uint64

	// savedMutex guards saved, which holds the shards that this backup has, in the order of their completion.
	savedMutex sync.Mutex
	saved      []*backuprepository.Shard
}

func (e *execution) backUpPartition(ctx context.Context) (err error) {
	p := &partitionBackup{execution: e, listedIDs: map[string]uint64{}, regionErrors: map[string]error{}}
	for _, region := range e.task.UnavailableRegions {
		p.regionErrors[region] = fmt.Errorf("the destination of the region %s is unavailable", region)
	}
	if p.repository, err = e.openForWriting(ctx, ""); err != nil {
		return err
	}
	pending, err := p.listPendingShards(ctx)
	if err != nil {
		return err
	}
	stopCheckpoints := p.startCheckpoints(ctx)
	process := func(base *backuprepository.Shard, attemptIndex int) error {
		return p.backUpShard(ctx, base, attemptIndex)
	}
	failures := e.runShards(ctx, pending, process)
	if p.hasChangedID.Load() {
		if err = newBackoff(e.request).retry(ctx, func() (err error) { pending, err = p.listNewArchives(ctx); return err }); err == nil {
			maps.Copy(failures, e.runShards(ctx, pending, process))
		}
	}
	stopCheckpoints()
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	if err := newBackoff(e.request).retry(ctx, func() error { return p.listObjects(ctx) }); err != nil {
		return err
	}
	manifest, key := p.createManifest(failures), backuprepository.NewKey(e.formatDirectory(), e.task.JobId, "manifest")
	hasNewRestriction := slices.ContainsFunc(p.saved, func(saved *backuprepository.Shard) bool {
		regions := saved.Header.AllowedRegions
		return len(regions) > 0 && !slices.Equal(regions, p.bases[saved.Name()].GetHeader().GetAllowedRegions())
	})
	hasNewRestriction = p.hasRestrictedDroppedShard(ctx) || p.hasNewRestrictedDrop() || hasNewRestriction
	e.updateResult(func(result *TaskResult) { result.ManifestKey, result.HasNewRestriction = key, hasNewRestriction })
	return newBackoff(e.request).retry(ctx, func() error { return p.repository.WriteMessage(ctx, key, manifest) })
}

func (p *partitionBackup) listShards(ctx context.Context) ([]*shard.Config, error) {
	p.restrictedDropSum = 0
	configs, _, err := p.newOperator(ctx).ListVerifiedWithDrops(catalog.Cursor{RecordShard: int(p.task.PartitionIndex)}, p.addDropToSum)
	if err != nil {
		// A catalog shard that is being recovered is refused only for a time.
		return nil, errors.New(err.Error())
	}
	return configs, nil
}

// listNewArchives returns the archives of the replacements since the first listing. They have the writes from before the backup.
func (p *partitionBackup) listNewArchives(ctx context.Context) (archives []*backuprepository.Shard, err error) {
	configs, err := p.listShards(ctx)
	for _, config := range configs {
		name := string(config.Name)
		if _, isListed := p.listedIDs[name]; !isListed && topology.IsDetachedShard(name) && !topology.IsIncomingShard(name) {
			archives = append(archives, &backuprepository.Shard{Header: &backupfile.Header{Name: config.Name}})
		}
	}
	p.addTotals(&backuprepository.Totals{ShardCount: uint64(len(archives))})
	return archives, err
}

// listPendingShards fills saved from the checkpoint, and returns the base of each other shard, largest first.
func (p *partitionBackup) listPendingShards(ctx context.Context) (pending []*backuprepository.Shard, err error) {
	configs, err := p.listShards(ctx)
	if err != nil {
		return nil, err
	}
	if err := p.listObjects(ctx); err != nil {
		return nil, err
	}
	baseShards, err := p.readBaseShards(ctx)
	if err != nil {
		return nil, err
	}
	if p.saved, err = p.readIntactShards(ctx, p.task.Checkpoint.GetKey(), int(p.task.Checkpoint.GetShardCount())); err != nil {
		return nil, err
	}
	p.bases, p.basesByID = map[string]*backuprepository.Shard{}, map[uint64]*backuprepository.Shard{}
	isSaved := map[string]bool{}
	for _, base := range baseShards {
		if p.bases[base.Name()], p.basesByID[base.Header.Origin.GetShardId()] = base, base; p.request.IsFull {
			base.Layers = nil
		}
	}
	for _, saved := range p.saved {
		isSaved[saved.Name()] = true
		p.reportLoss(saved, false)
		p.addTotals(&backuprepository.Totals{ShardCount: 1, SucceededCount: 1, SizeBytes: saved.Header.SizeBytes, TransferredBytes: saved.SumWrittenBytes(p.task.JobId)})
	}
	for _, config := range configs {
		p.listedIDs[string(config.Name)] = config.Id
		// An incoming shard is a copy from a backup, which no client has written.
		if !isSaved[string(config.Name)] && !topology.IsIncomingShard(string(config.Name)) {
			pending = append(pending, cmp.Or(p.bases[string(config.Name)], &backuprepository.Shard{Header: &backupfile.Header{Name: config.Name}}))
		}
	}
	p.addTotals(&backuprepository.Totals{ShardCount: uint64(len(pending))})
	sortLargestFirst(pending)
	return pending, nil
}

// readBaseShards returns none to a full backup whose base is unreadable, because that must be able to replace any base.
func (p *partitionBackup) readBaseShards(ctx context.Context) (shards []*backuprepository.Shard, err error) {
	read := func() (err error) { shards, err = p.readIntactShards(ctx, p.task.ManifestKey, math.MaxInt); return err }
	if !p.request.IsFull {
		// The coordinator repeats the task, and further attempts here would multiply its timeout.
		err = read()
		return shards, err
	}
	err = (&backoff{}).retry(ctx, read)
	if err != nil && ctx.Err() == nil {
		p.recordWarnings(fmt.Sprintf("partition %d is not compared with the previous backup for signs of a loss: %v", p.task.PartitionIndex, err))
		return nil, nil
	}
	return shards, err
}

// sortLargestFirst keeps a large shard from starting last.
func sortLargestFirst(shards []*backuprepository.Shard) {
	slices.SortStableFunc(shards, func(a, b *backuprepository.Shard) int { return cmp.Compare(b.Header.SizeBytes, a.Header.SizeBytes) })
}

// listObjects sets objectSizes. A region's destination that fails for the retry timeout joins regionErrors.
func (p *partitionBackup) listObjects(ctx context.Context) error {
	p.objectSizes = map[string]map[string]int64{}
	list := func(region string) error {
		repository, err := p.openForWriting(ctx, region)
		if err == nil {
			p.objectSizes[region], err = repository.ListObjects(ctx, p.formatDirectory())
		}
		return err
	}
	for region := range p.request.RegionDestinations {
		if p.regionErrors[region] != nil {
			continue
		}
		// A missing marker shows that the nodes do not share the destination.
		if err := newBackoff(p.request).retry(ctx, func() error { return list(region) }); errors.Is(err, objectstore.ErrNotFound) {
			return err
		} else if err != nil {
			p.regionErrors[region] = fmt.Errorf("the destination of the region %s is unavailable: %w", region, err)
		}
	}
	return list("")
}

// findMissingLayer returns the key of a layer that the last listing lacks, or has with another size, or else "".
func (p *partitionBackup) findMissingLayer(saved *backuprepository.Shard) string {
	for _, layer := range saved.Layers {
		if p.objectSizes[saved.Region][layer.Key] != int64(layer.StoredBytes) {
			return layer.Key
		}
	}
	return ""
}

// readIntactShards returns those of a manifest's first maxCount shards whose layers all exist. The others are then saved in full.
func (p *partitionBackup) readIntactShards(ctx context.Context, manifestKey string, maxCount int) (shards []*backuprepository.Shard, err error) {
	manifest := &backuprepository.Manifest{}
	if manifestKey == "" {
		return shards, nil
	}
	if err := p.repository.ReadMessage(ctx, manifestKey, manifest); errors.Is(err, backupfile.ErrDamaged) || errors.Is(err, objectstore.ErrNotFound) {
		p.recordWarnings(fmt.Sprintf("partition %d is saved in full: %v", p.task.PartitionIndex, err))
		return shards, nil
	} else if err != nil {
		return nil, err
	}
	if manifestKey == p.task.ManifestKey {
		p.baseRestrictedDropSum = manifest.RestrictedDropSum
	}
	for _, saved := range manifest.Shards[:min(len(manifest.Shards), maxCount)] {
		if p.regionErrors[saved.Region] != nil {
			shards = append(shards, saved) // It remains the base of a later backup.
		} else if key := p.findMissingLayer(saved); key != "" && p.objectSizes[saved.Region] != nil {
			warning := fmt.Sprintf("shard %q is saved in full, because its earlier layer %s is missing, archived or has another size", saved.Name(), key)
			if saved.Region != "" {
				warning += fmt.Sprintf(": if the URL of the region %s has changed, move or delete the layers at the former URL", saved.Region)
			}
			p.recordWarnings(warning)
		} else if key == "" && len(saved.Layers) > 0 && slices.Contains(p.task.DamagedLayerKeys, saved.Layers[0].Key) {
			p.recordWarnings(fmt.Sprintf("shard %q is saved in full, because its earlier layers have failed a verification", saved.Name()))
		} else if key == "" {
			shards = append(shards, saved)
		}
	}
	return shards, nil
}

func (p *partitionBackup) startCheckpoints(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	storedCount, key := len(p.saved), backuprepository.NewKey(p.formatDirectory(), p.task.JobId, "checkpoint")
	group.Go(func() {
		for ticks := time.Tick(checkpointInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			p.savedMutex.Lock()
			checkpoint := &backuprepository.Manifest{Shards: slices.Clip(p.saved)}
			p.savedMutex.Unlock()
			if len(checkpoint.Shards) > storedCount && p.repository.WriteMessage(ctx, key, checkpoint) == nil {
				storedCount = len(checkpoint.Shards)
				p.updateResult(func(result *TaskResult) { result.Checkpoint = &Checkpoint{Key: key, ShardCount: uint32(storedCount)} })
			}
		}
	})
	return func() { cancel(); group.Wait() }
}

func (p *partitionBackup) backUpShard(ctx context.Context, base *backuprepository.Shard, attemptIndex int) error {
	leader, err := p.newOperator(ctx).RunBarrier(base.Name())
	switch {
	case errors.Is(err, operation.ErrNotFound):
		return p.skipDroppedShard(ctx, base.Name())
	case err != nil:
		return errors.New(err.Error()) // A shard that is being replaced or restored is refused only for a time.
	case leader.Config.Phase() != shard.Phase_PHASE_SERVING:
		return errors.New("it is incomplete: finish its restore or recovery, or drop it")
	}
	if leader.Config.Id != p.listedIDs[base.Name()] {
		p.hasChangedID.Store(true)
	}
	region, err := p.selectRegion(leader.Config, base)
	if err != nil {
		return err
	}
	task := &Task{Shard: base, ShardId: leader.Config.Id, MinIndex: leader.AppliedIndex, TermEpoch: leader.Config.TermEpoch}
	if region != base.Region {
		task.Shard = &backuprepository.Shard{Header: &backupfile.Header{Name: base.Header.Name}, Region: region}
	}
	result, err := p.runShardTask(ctx, task, listSourceNodes(leader), attemptIndex)
	if err != nil {
		return err
	}
	p.reportLoss(result.Shard, attemptIndex > 0)
	p.addTotals(result.Totals)
	p.recordWarnings(result.Warnings...)
	p.savedMutex.Lock()
	defer p.savedMutex.Unlock()
	p.saved = append(p.saved, result.Shard)
	return nil
}

// skipDroppedShard omits a shard only if the catalog itself confirms that it was dropped after the listing.
func (p *partitionBackup) skipDroppedShard(ctx context.Context, name string) error {
	config, err := operation.Await(p.newCaller(ctx), func(done func(*shard.Config, error)) {
		p.config.Catalog.Lookup(name, operation.ComputeCatalogDeadline(p.config.Loop), done)
	})
	if config != nil || err != nil {
		return cmp.Or(err, errors.New("it is being dropped or created"))
	}
	p.skippedNames.Store(name, true)
	p.updateResult(func(result *TaskResult) { result.Totals.ShardCount-- })
	return nil
}

// selectRegion returns the region whose destination gets the shard, or "" for the main destination if it is unrestricted.
// It prefers that of base, whose layers can then be extended.
func (p *partitionBackup) selectRegion(config *shard.Config, base *backuprepository.Shard) (string, error) {
	allowedRegions := config.GetSettings().GetAllowedRegions()
	if len(allowedRegions) == 0 {
		return "", nil
	}
	var regionErr error
	for _, region := range append([]string{base.Region, controller.DecodeState(config).HomeRegion}, allowedRegions...) {
		if slices.Contains(allowedRegions, region) && p.request.RegionDestinations[region] != "" {
			if regionErr = p.regionErrors[region]; regionErr == nil {
				return region, nil
			}
		}
	}
	if regionErr != nil {
		return "", permanentError{regionErr}
	}
	return "", newInvalidError("it is restricted to the regions %q: pass --region-destination for one of them", allowedRegions)
}

// listSourceNodes returns the leader, which has applied the barrier, and then the other voters.
func listSourceNodes(leader *leadercommand.CommandReply) []topology.NodeID {
	nodes := []topology.NodeID{topology.NodeID(leader.Leader)}
	for _, member := range leader.Config.Members {
		if member.IsVoter() && member.Node() != nodes[0] {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

// createManifest records the failures, and adds one for each saved shard whose layers this node does not see.
func (p *partitionBackup) createManifest(failures map[*backuprepository.Shard]error) *backuprepository.Manifest {
	manifest := &backuprepository.Manifest{RestrictedDropSum: p.restrictedDropSum}
	for _, saved := range p.saved {
		if key := p.findMissingLayer(saved); key == "" {
			manifest.Shards = append(manifest.Shards, saved)
		} else {
			p.updateResult(func(result *TaskResult) { result.Totals.SucceededCount-- })
			failures[&backuprepository.Shard{Header: &backupfile.Header{Name: saved.Header.Name}}] = cmp.Or(p.regionErrors[saved.Region],
				fmt.Errorf("node %s does not find its object %s: expected a destination that all nodes share", p.config.Topology.Self().Name, key))
		}
	}
	for failed, err := range failures {
		p.recordFailure(failed.Name(), err)
		failed.Error, manifest.Shards = formatMessage(err.Error()), append(manifest.Shards, failed)
	}
	slices.SortFunc(manifest.Shards, func(a, b *backuprepository.Shard) int { return cmp.Compare(a.Name(), b.Name()) })
	return manifest
}
