package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Runner connects an Operator's goroutine to the event loop.
type Runner interface {
	// Post runs callback on the event loop.
	Post(callback func())
	// Wait blocks until ready is closed. It returns an error if the operation was canceled.
	Wait(ready <-chan struct{}) error
}

// Operator runs operations for one caller. Its methods block, and must not be called on the event loop. Each may be
// interrupted at any point, and called again.
type Operator struct {
	service *Service
	runner  Runner
}

// NewOperator is safe for concurrent use.
func (s *Service) NewOperator(runner Runner) *Operator { return &Operator{service: s, runner: runner} }

// await runs start on the event loop, and returns what it passes to done.
func await[T any](o *Operator, start func(done func(T, error))) (T, error) {
	var value, zero T
	var err error
	ready := make(chan struct{})
	o.runner.Post(func() {
		start(func(result T, resultErr error) {
			value, err = result, resultErr
			close(ready)
		})
	})
	if waitErr := o.runner.Wait(ready); waitErr != nil {
		return zero, waitErr
	}
	return value, err
}

func (o *Operator) runStep(action step) error {
	_, err := await(o, func(done func(struct{}, error)) { action(func(err error) { done(struct{}{}, err) }) })
	return err
}

// poll repeats check until it reports completion or fails. After timeout, it returns the last of check's reasons.
func (o *Operator) poll(timeout time.Duration, check func() (reason string, err error)) error {
	clock := o.service.config.Loop
	for deadline := clock.Now().Add(timeout); ; {
		reason, err := check()
		if reason == "" || err != nil {
			return err
		}
		if clock.Now() >= deadline {
			return fmt.Errorf("timed out after %v: %s", timeout, reason)
		}
		if err := o.runStep(func(done func(error)) { o.service.runAfter(retryDelay, func() { done(nil) }) }); err != nil {
			return err
		}
	}
}

// lookUp returns the first configuration of the shard with this name, or nil.
func (o *Operator) lookUp(name string) (*shard.Config, error) {
	s := o.service
	config, err := await(o, func(done func(*shard.Config, error)) { s.config.Catalog.Lookup(name, s.computeCatalogDeadline(), done) })
	return config, classifyReservation(err)
}

// requireShard is lookUp for a shard that must exist.
func (o *Operator) requireShard(name string) (*shard.Config, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	config, err := o.lookUp(name)
	if err == nil && config == nil {
		err = fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	return config, err
}

func (o *Operator) runCommand(name string, command *Command) (*CommandReply, error) {
	return await(o, func(done func(*CommandReply, error)) { o.service.runCommand(name, command, commandTimeout, done) })
}

func (o *Operator) collectInventory(query *Query) (inventory, error) {
	return await(o, func(done func(inventory, error)) { o.service.collectInventory(query, done) })
}

// createShard returns the first configuration of the shard with the name in creation, which applies only if it is new.
func (o *Operator) createShard(creation catalog.Creation) (*shard.Config, error) {
	s := o.service
	config, err := await(o, func(done func(*shard.Config, error)) {
		s.config.Catalog.CreateWith(creation, s.computeCatalogDeadline(), func(config *shard.Config, err error) {
			if err == nil {
				s.config.Router.LearnFirstConfig(config)
			}
			done(config, err)
		})
	})
	return config, classifyReservation(err)
}

func validateName(name string) error {
	if name == "" || len(name) > kv.MaxShardNameBytes || !utf8.ValidString(name) || strings.Contains(name, topology.SystemShardPrefix) {
		return newError(ErrInvalid, "the shard name is %.200q: expected 1 to %d bytes of UTF-8 without %q", name, kv.MaxShardNameBytes, topology.SystemShardPrefix)
	}
	return nil
}

// normalizeRegions returns regions in sorted order. They must be none, or enough of the cluster's for all voters.
func (o *Operator) normalizeRegions(regions []string) ([]string, error) {
	regions = slices.Compact(slices.Sorted(slices.Values(regions)))
	known := o.service.config.Topology.Regions()
	for _, region := range regions {
		if !slices.Contains(known, region) {
			return nil, newError(ErrInvalid, "unknown region %.200q: expected one of %s", region, strings.Join(known, ", "))
		}
	}
	if len(regions) > 0 && len(regions) < shard.VoterCount {
		return nil, newError(ErrInvalid, "the regions are %q: expected at least %d, one for each voter", regions, shard.VoterCount)
	}
	return regions, nil
}

// Create creates an empty shard, in the allowed regions of request or else in those of the name's dropped shard. If
// the shard exists, it must have the requested allowed regions, if request has any.
func (o *Operator) Create(request adminapi.Residency) error {
	regions, err := o.normalizeRegions(request.Regions)
	if err := cmp.Or(validateName(request.Name), err); err != nil {
		return err
	}
	config, err := o.lookUp(request.Name)
	if err == nil && config == nil {
		config, err = o.createShard(catalog.Creation{Name: request.Name, Settings: &shard.Settings{AllowedRegions: regions}, OverridesRegions: len(regions) > 0})
	}
	if err != nil {
		return err
	}
	leader, err := o.runCommand(request.Name, &Command{ShardId: config.Id})
	if current := leader.GetConfig().GetSettings().GetAllowedRegions(); err == nil && len(regions) > 0 && !slices.Equal(current, regions) {
		return newError(ErrConflict, "shard %q exists with the allowed regions %q: change them with sunkv shard restrict", request.Name, current)
	}
	return err
}

// Restrict replaces a shard's allowed regions. It returns once they are committed, which is before the shard has moved.
func (o *Operator) Restrict(request adminapi.Residency) error {
	regions, err := o.normalizeRegions(request.Regions)
	if err := cmp.Or(validateName(request.Name), err); err != nil {
		return err
	}
	_, err = o.runCommand(request.Name, &Command{Action: Command_ACTION_SET_REGIONS, AllowedRegions: regions})
	return err
}

// List returns a page of the shards, possibly empty. The zero cursor is the start.
func (o *Operator) List(cursor catalog.Cursor) (shards []*shard.Config, next *catalog.Cursor, err error) {
	type page struct {
		configs []*shard.Config
		next    *catalog.Cursor
	}
	s := o.service
	result, err := await(o, func(done func(page, error)) {
		s.config.Catalog.List(cursor, catalog.MaxPageSize, s.computeCatalogDeadline(), func(configs []*shard.Config, next *catalog.Cursor, err error) {
			done(page{configs, next}, err)
		})
	})
	if errors.Is(err, catalog.ErrInvalidCursor) {
		err = newError(ErrInvalid, "%v", err)
	}
	return result.configs, result.next, err
}

// describeReservation reports a reserved name as a shard with the id 0 and no copies.
func describeReservation(name string) adminapi.Copies {
	return inventory{}.describe(&shard.Config{Name: []byte(name)})
}

func (v inventory) describe(config *shard.Config) adminapi.Copies {
	copies := adminapi.Copies{Name: string(config.Name), ID: config.ShardID().FormatHex(), Copies: []adminapi.Copy{}, SilentNodes: []string{}}
	for _, replicaInfo := range v.replicaInfos {
		if replicaInfo.HasData {
			copies.Copies = append(copies.Copies, replicaInfo.describe())
		}
	}
	for _, archive := range v.listArchives() {
		copies.Copies = append(copies.Copies, archive.describe())
	}
	for _, node := range v.silentNodes {
		copies.SilentNodes = append(copies.SilentNodes, node.Name)
	}
	return copies
}

func (h nodeReplicaInfo) describe() adminapi.Copy {
	described := adminapi.Copy{Node: h.node.Name, Region: h.node.Region, Kind: adminapi.CopyKindIncomplete, Index: h.Index, SizeBytes: h.SizeBytes}
	if h.ArchiveId != 0 {
		described.Kind, described.ArchiveID = adminapi.CopyKindArchive, formatArchiveID(h.ArchiveId)
	} else if h.isQuarantined {
		described.Kind, described.ArchiveID = adminapi.CopyKindQuarantined, h.formatQuarantineID()
	} else if h.IsOrphan {
		described.Kind = adminapi.CopyKindOrphan
	} else if h.Config != nil {
		described.Kind = adminapi.CopyKindReplica
	} else if h.Index > 0 {
		described.Kind = adminapi.CopyKindRetained
	}
	if h.isSelected {
		described.ArchiveID = h.formatSelectionID()
	}
	if h.TimestampMs != 0 {
		described.ChangedAt = time.UnixMilli(h.TimestampMs).UTC()
	}
	return described
}
