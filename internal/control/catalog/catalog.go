// Package catalog records which shards exist, in a fixed number of ordinary shards. A shard's record holds its first
// configuration, and is written only when the shard is created or dropped.
package catalog

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// MinRecordShardCount is the number of record shards of a new cluster, unless its largest region has more nodes.
	MinRecordShardCount = 16
	// MaxPageSize limits the records that one call of List returns.
	MaxPageSize = 1000

	roundTripPollInterval = 50 * time.Millisecond
)

var errNotJoined = fmt.Errorf("%w: this node has not joined an initialized cluster", kv.ErrUnavailable)

// Cluster is what a Catalog needs to know of the cluster.
type Cluster interface {
	topology.Topology
	// SystemShards returns the first configurations in the order of ListSystemShardNames, or nil before the node joins.
	SystemShards() []*shard.Config
	// HasRoundTrips reports whether the round trips between the responsive regions have been measured.
	HasRoundTrips() bool
	// ListLostNodes returns the nodes that are lost, removed or superseded, sorted by id.
	ListLostNodes() []topology.Node
}

// Catalog looks up, creates and lists shards. The comment on Store applies to its methods too.
type Catalog struct {
	store   *Store
	cluster Cluster
	// findings holds the last audit of each record shard that this node leads, by its index in SystemShards.
	findings map[int]*finding
}

// New returns a Catalog.
func New(store *Store, cluster Cluster) *Catalog { return &Catalog{store: store, cluster: cluster} }

// Lookup yields the first configuration of the shard with this name, or nil if it does not exist. It is linearizable.
func (c *Catalog) Lookup(name string, deadline mono.Time, done func(*shard.Config, error)) {
	if recordShard, ok := c.findRecordShard(name, done); ok {
		c.store.Get(recordShard, name, deadline, func(record *Record, err error) { done(decodeConfig(record, err)) })
	}
}

// Create yields the first configuration of the shard with this name, and records one, led from this node's region, if
// there is none. The caller passes it to shard.Host.CreateShard.
func (c *Catalog) Create(name string, deadline mono.Time, done func(*shard.Config, error)) {
	c.CreateWith(name, &shard.Settings{}, deadline, done)
}

// CreateWith is Create for a shard that starts with settings. Its voters are in the allowed regions, and its record
// replaces that of settings.PredecessorId.
func (c *Catalog) CreateWith(name string, settings *shard.Settings, deadline mono.Time, done func(*shard.Config, error)) {
	recordShard, ok := c.findRecordShard(name, done)
	if !ok {
		return
	}
	loop := c.store.Loop
	if !c.cluster.HasRoundTrips() && loop.Now().Add(roundTripPollInterval) < deadline {
		loop.NewTimer(func() { c.CreateWith(name, settings, deadline, done) }).Reset(roundTripPollInterval)
		return
	}
	voters, err := chooseVoters(c.cluster, topology.ComputeSlot(name), c.cluster.Self().Region, settings.AllowedRegions)
	if err != nil {
		c.lookUpInstead(name, settings, err, deadline, done)
		return
	}
	config := shard.NewConfig(shard.ID(loop.Rand().Uint64()|1), name, voters)
	config.Settings = settings
	c.putFirstConfig(recordShard, config, 1, deadline, done)
}

// lookUpInstead answers a creation that has no voters. refusal applies only if the shard does not exist.
func (c *Catalog) lookUpInstead(name string, settings *shard.Settings, refusal error, deadline mono.Time, done func(*shard.Config, error)) {
	c.Lookup(name, deadline, func(existing *shard.Config, err error) {
		switch {
		case err != nil:
			regions := c.cluster.Regions()
			live := slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return c.cluster.RegionHealth(region) != topology.Live })
			done(nil, fmt.Errorf("node %s reaches %d of %d regions: %w", c.cluster.Self().Name, len(live), len(regions), err))
		case existing == nil || existing.Id == settings.PredecessorId:
			done(nil, refusal)
		default:
			done(existing, nil)
		}
	})
}

func (c *Catalog) putFirstConfig(recordShard string, config *shard.Config, version uint64, deadline mono.Time, done func(*shard.Config, error)) {
	config.Incarnation = version
	proposed := &Record{Version: version, Value: peer.Marshal(config)}
	request := &Request{Key: config.Name, Record: proposed, IsCreation: true}
	c.store.submit(recordShard, request, deadline, expectOneRecord(func(stored *Record, err error) {
		existing, err := decodeConfig(stored, err)
		if isReplaceable := err == nil && (existing == nil || existing.Id == config.Settings.GetPredecessorId()); isReplaceable {
			c.putFirstConfig(recordShard, config, stored.Version+1, deadline, done)
			return
		}
		done(existing, err)
	}))
}

// Drop erases the record of the shard with this name if it still has this id, so that Create gives the name a new
// shard. The caller must first have stopped that shard for good.
func (c *Catalog) Drop(name string, id shard.ID, deadline mono.Time, done func(error)) {
	recordShard, ok := c.findRecordShard(name, func(_ *shard.Config, err error) {
		if err == nil {
			err = fmt.Errorf("system shard %q cannot be dropped", name)
		}
		done(err)
	})
	if !ok {
		return
	}
	c.store.Get(recordShard, name, deadline, func(record *Record, err error) {
		config, err := decodeConfig(record, err)
		if config == nil || config.ShardID() != id {
			done(err)
			return
		}
		c.store.Put(recordShard, name, &Record{Version: record.Version + 1}, deadline, func(_ *Record, err error) { done(err) })
	})
}

// Cursor is a position in the listing of all shards. Its zero value is the start.
type Cursor struct {
	RecordShard int    `json:"record_shard"`
	Key         []byte `json:"key"`
}

// List yields the first configurations of up to limit shards, possibly none, and the cursor of the next page, which is
// nil after the last one. A listing includes each shard that exists throughout it exactly once.
func (c *Catalog) List(cursor Cursor, limit int, deadline mono.Time, done func([]*shard.Config, *Cursor, error)) {
	recordShardCount := len(c.cluster.SystemShards()) - 1
	if cursor.RecordShard < 0 || cursor.RecordShard >= recordShardCount {
		err := fmt.Errorf("cursor names record shard %d, but this node knows %d", cursor.RecordShard, max(recordShardCount, 0))
		c.store.Loop.Defer(func() { done(nil, nil, err) })
		return
	}
	request := &Request{Key: cursor.Key, Limit: uint32(min(max(limit, 1), MaxPageSize))}
	c.store.submit(string(c.cluster.SystemShards()[1+cursor.RecordShard].Name), request, deadline, func(result *Result, err error) {
		var configs []*shard.Config
		for _, record := range result.Records {
			var config *shard.Config
			if config, err = decodeConfig(record, err); config != nil {
				configs = append(configs, config)
			}
		}
		switch {
		case err != nil:
			done(nil, nil, err)
		case len(result.NextKey) > 0:
			done(configs, &Cursor{RecordShard: cursor.RecordShard, Key: result.NextKey}, nil)
		case cursor.RecordShard+1 < recordShardCount:
			done(configs, &Cursor{RecordShard: cursor.RecordShard + 1}, nil)
		default:
			done(configs, nil, nil)
		}
	})
}

// findRecordShard returns the system shard that holds the record of name. If none does, it answers through done.
func (c *Catalog) findRecordShard(name string, done func(*shard.Config, error)) (string, bool) {
	systemShards := c.cluster.SystemShards()
	if len(systemShards) == 0 {
		c.store.Loop.Defer(func() { done(nil, errNotJoined) })
		return "", false
	}
	if !topology.IsSystemShard(name) {
		recordShards := systemShards[1:]
		return string(recordShards[topology.FindEqualRange(topology.ComputeSlot(name), len(recordShards))].Name), true
	}
	config, err := c.FindSystemShard(name), error(nil)
	if config == nil {
		err = fmt.Errorf("%w: there is no system shard %q", kv.ErrUnavailable, name)
	}
	c.store.Loop.Defer(func() { done(config, err) })
	return "", false
}

// FindSystemShard returns the first configuration of the system shard with this name, or nil if this node knows none.
func (c *Catalog) FindSystemShard(name string) *shard.Config {
	for _, config := range c.cluster.SystemShards() {
		if string(config.Name) == name {
			return config
		}
	}
	return nil
}

func decodeConfig(record *Record, err error) (*shard.Config, error) {
	if err != nil || len(record.Value) == 0 {
		return nil, err
	}
	config := &shard.Config{}
	if err := config.UnmarshalVT(record.Value); err != nil {
		return nil, fmt.Errorf("catalog record is corrupt: %w", err)
	}
	return config, nil
}
