// Package catalog records which shards exist, in a fixed number of ordinary shards. A shard's record holds its first
// configuration, and is written only when the shard is created or dropped.
package catalog

import (
	"errors"
	"fmt"
	"sort"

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
)

var errNotJoined = fmt.Errorf("%w: this node has not joined an initialized cluster", kv.ErrUnavailable)

// Cluster is what a Catalog needs to know of the cluster.
type Cluster interface {
	topology.Topology
	// SystemShards returns the first configurations in the order of ListSystemShardNames, or nil before the node joins.
	SystemShards() []*shard.Config
	// HasRoundTrips reports whether the round trips between the responsive regions have been measured.
	HasRoundTrips() bool
	// IsHeardByPeer reports whether a node that answers this one's heartbeats also gets answers from node.
	IsHeardByPeer(node topology.NodeID) bool
	// ListLostNodes returns the nodes that are lost, removed or superseded, sorted by id.
	ListLostNodes() []topology.Node
	// ListSlotHolders returns the sorted nodes that own one of the slots first to last, or may still hold replicas of one.
	ListSlotHolders(first, last uint16) []topology.NodeID
}

// Catalog looks up, creates and lists shards. The comment on Store applies to its methods too.
type Catalog struct {
	// IsShuttingDown, if set, reports that a node is about to stop, and so must not become the first leader of a shard.
	IsShuttingDown func(topology.NodeID) bool

	store   *Store
	cluster Cluster
	// auditResults holds the last audit of each record shard that this node leads, by its index in SystemShards.
	auditResults map[int]*auditResult
	auditor      *auditor
	// startMethod asks a first voter to start its replicas.
	startMethod *peer.Method
	// pendingCreations holds the first configurations whose record this node is writing.
	pendingCreations map[*shard.Config]struct{}
	// reservedCounts holds the reserved names of each record shard, as of its last sweep by this node.
	reservedCounts map[int]int
	// startNoticeExpiries holds the end of each node's last notice from AnnounceStart.
	startNoticeExpiries map[topology.NodeID]mono.Time
}

// New returns a Catalog.
func New(store *Store, cluster Cluster) *Catalog {
	return &Catalog{store: store, cluster: cluster, pendingCreations: make(map[*shard.Config]struct{})}
}

// Lookup yields the first configuration of the shard with this name, or nil if it does not exist. It is linearizable.
// A reserved name yields shard.ErrReserved.
func (c *Catalog) Lookup(name string, deadline mono.Time, done func(*shard.Config, error)) {
	if recordShard, ok := c.findRecordShard(name, done); ok {
		c.store.Get(string(recordShard.Name), name, deadline, func(record *Record, err error) { done(decodeLookup(record, err)) })
	}
}

// Drop erases the record of a shard unless its name has another by now, so that Create gives the name a new shard, in
// the allowed regions of dropped. The caller must first have stopped that shard permanently.
func (c *Catalog) Drop(dropped *shard.Config, deadline mono.Time, done func(error)) {
	c.eraseRecord(dropped, func(*shard.Config) *Record { return &Record{Placeholder: encodePlaceholder(dropped)} }, deadline, done)
}

// DropAndReserve is Drop, and reserves the name in the same write.
func (c *Catalog) DropAndReserve(dropped *shard.Config, deadline mono.Time, done func(error)) {
	c.eraseRecord(dropped, func(*shard.Config) *Record { return &Record{Placeholder: encodePlaceholder(dropped), IsReserved: true} }, deadline, done)
}

func (c *Catalog) eraseRecord(dropped *shard.Config, buildTombstone func(recorded *shard.Config) *Record, deadline mono.Time, done func(error)) {
	name := string(dropped.Name)
	recordShard, ok := c.findRecordShard(name, func(_ *shard.Config, err error) {
		if err == nil {
			err = fmt.Errorf("system shard %q cannot be dropped", name)
		}
		done(err)
	})
	if !ok {
		return
	}
	c.store.Get(string(recordShard.Name), name, deadline, func(record *Record, err error) {
		config, err := decodeConfig(record, err)
		if config == nil || config.Id != dropped.Id {
			done(err)
			return
		}
		tombstone := buildTombstone(config)
		tombstone.Version = record.Version + 1
		c.store.PutIn(recordShard, name, tombstone, deadline, func(_ *Record, err error) { done(err) })
	})
}

// ErrInvalidCursor classifies a Cursor that no page has returned.
var ErrInvalidCursor = errors.New("the cursor is not that of a page")

// Cursor is a position in the listing of all shards. Its zero value is the start.
type Cursor struct {
	RecordShard int    `json:"record_shard"`
	Key         []byte `json:"key"`
}

// List yields the first configurations of up to limit shards, possibly none, and the cursor of the next page, which is
// nil after the last one. A listing includes each shard that exists throughout it exactly once. The
// configuration of a reserved name has the id 0.
func (c *Catalog) List(cursor Cursor, limit int, deadline mono.Time, done func([]*shard.Config, *Cursor, error)) {
	recordShardCount := len(c.cluster.SystemShards()) - 1
	if cursor.RecordShard < 0 || cursor.RecordShard >= recordShardCount {
		err := errNotJoined
		if recordShardCount > 0 {
			err = fmt.Errorf("%w: it names record shard %d, expected 0 to %d", ErrInvalidCursor, cursor.RecordShard, recordShardCount-1)
		}
		c.store.Loop.Defer(func() { done(nil, nil, err) })
		return
	}
	request := &Request{Key: cursor.Key, Limit: uint32(min(max(limit, 1), MaxPageSize))}
	c.store.submit(string(c.cluster.SystemShards()[1+cursor.RecordShard].Name), request, deadline, func(result *Result, err error) {
		var configs []*shard.Config
		for _, record := range result.Records {
			var config *shard.Config
			if config, err = decodeListedConfig(record, err); config != nil {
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
func (c *Catalog) findRecordShard(name string, done func(*shard.Config, error)) (*shard.Config, bool) {
	systemShards := c.cluster.SystemShards()
	if len(systemShards) == 0 {
		c.store.Loop.Defer(func() { done(nil, errNotJoined) })
		return nil, false
	}
	if !topology.IsSystemShard(name) {
		return systemShards[FindRecordShardIndex(systemShards, name)], true
	}
	config, err := c.FindSystemShard(name), error(nil)
	if config == nil {
		err = fmt.Errorf("%w: there is no system shard %q", kv.ErrUnavailable, name)
	}
	c.store.Loop.Defer(func() { done(config, err) })
	return nil, false
}

// FindRecordShardIndex returns the index in systemShards of the one that holds the record of a user shard's name.
func FindRecordShardIndex(systemShards []*shard.Config, name string) int {
	return FindSlotIndex(systemShards, topology.ComputeSlot(name))
}

// FindSlotIndex is FindRecordShardIndex for the names of slot.
func FindSlotIndex(systemShards []*shard.Config, slot uint16) int {
	return 1 + topology.FindEqualRange(slot, len(systemShards)-1)
}

// ListRecordHolders is Cluster.ListSlotHolders for the slots whose records are in the system shard with index.
func (c *Catalog) ListRecordHolders(index int) []topology.NodeID {
	findFirstSlot := func(index int) int {
		return sort.Search(topology.SlotCount, func(slot int) bool { return FindSlotIndex(c.cluster.SystemShards(), uint16(slot)) >= index })
	}
	return c.cluster.ListSlotHolders(uint16(findFirstSlot(index)), uint16(findFirstSlot(index+1)-1))
}

// FindRecordShardID implements router.Catalog.
func (c *Catalog) FindRecordShardID(name string) shard.ID {
	if systemShards := c.cluster.SystemShards(); len(systemShards) > 0 {
		return systemShards[FindRecordShardIndex(systemShards, name)].ShardID()
	}
	return 0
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

func encodePlaceholder(dropped *shard.Config) []byte {
	settings := &shard.Settings{AllowedRegions: dropped.Settings.GetAllowedRegions(), DroppedTokenExpiryMs: dropped.Settings.GetDroppedTokenExpiryMs()}
	return peer.Marshal(&shard.Config{Id: dropped.Id, Name: dropped.Name, Incarnation: dropped.Incarnation, Settings: settings})
}

func decodeLookup(record *Record, err error) (*shard.Config, error) {
	if record.GetIsReserved() {
		return nil, shard.ErrReserved
	}
	return decodeConfig(record, err)
}

func decodeConfig(record *Record, err error) (*shard.Config, error) {
	if err != nil {
		return nil, err
	}
	return unmarshalConfig(record.Value)
}

// unmarshalConfig returns nil if encoded is empty.
func unmarshalConfig(encoded []byte) (config *shard.Config, err error) {
	if len(encoded) > 0 {
		config = &shard.Config{}
		if err := config.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("catalog record is corrupt: %w", err)
		}
	}
	return config, nil
}
