package catalog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const roundTripPollInterval = 50 * time.Millisecond

// ErrNotReserved is the error of Creation.RequiresReservation.
var ErrNotReserved = errors.New("its name is no longer reserved, as after a drop")

// ErrConflictingRegions refuses a restore whose saved regions share too few with those that a drop or a recovery has left for its name.
var ErrConflictingRegions = errors.New("nothing shows which restriction is the later one")

// Creation describes a new shard.
type Creation struct {
	Name string
	// Settings are the shard's first. Its record replaces that of Settings.PredecessorId, and in PHASE_LOADING also a
	// reservation.
	Settings *shard.Settings
	// OverridesRegions keeps Settings.AllowedRegions even if the name's dropped shard had allowed regions, which the new
	// one otherwise inherits.
	OverridesRegions bool
	// RequiresReservation creates the shard only in place of a reservation. A free name yields ErrNotReserved.
	RequiresReservation bool
	// HomeRegion is where the shard is led from. This node's region replaces one that the cluster lacks.
	HomeRegion string
	// Voters, if set, is the result of ChooseSuccessorVoters, and replaces HomeRegion.
	Voters []topology.Node
}

// Create yields the first configuration of the shard with this name, and records one, led from this node's region, if
// there is none. The caller passes it to shard.Host.CreateShard. A reserved name yields shard.ErrReserved.
func (c *Catalog) Create(name string, deadline mono.Time, done func(*shard.Config, error)) {
	c.CreateWith(Creation{Name: name, Settings: &shard.Settings{}}, deadline, done)
}

// CreateWith is Create for a shard that starts with settings. Its voters are in the allowed regions.
func (c *Catalog) CreateWith(creation Creation, deadline mono.Time, done func(*shard.Config, error)) {
	if !creation.RequiresReservation {
		c.replaceRecord(creation, &Record{}, deadline, done)
		return
	}
	c.readRecord(creation.Name, deadline, func(record *Record, err error) {
		switch existing, err := decodeLookup(record, err); {
		case errors.Is(err, shard.ErrReserved):
			c.replaceRecord(creation, record, deadline, done)
		case existing == nil && err == nil:
			done(nil, ErrNotReserved)
		default:
			done(existing, err)
		}
	})
}

// LookupLast is Lookup, except that a name without a shard yields the id and the allowed regions of its dropped one, if it had one.
func (c *Catalog) LookupLast(name string, deadline mono.Time, done func(*shard.Config, error)) {
	c.readRecord(name, deadline, func(record *Record, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(decodeRecordedShard(record))
		}
	})
}

// readRecord yields the record of a user shard's name.
func (c *Catalog) readRecord(name string, deadline mono.Time, done func(*Record, error)) {
	if recordShard, ok := c.findRecordShard(name, func(_ *shard.Config, err error) { done(&Record{}, err) }); ok {
		c.store.Get(string(recordShard.Name), name, deadline, done)
	}
}

// replaceRecord creates the shard if the record of its name is still expected, and otherwise acts on the stored one.
func (c *Catalog) replaceRecord(creation Creation, expected *Record, deadline mono.Time, done func(*shard.Config, error)) {
	recordShard, ok := c.findRecordShard(creation.Name, done)
	if !ok {
		return
	}
	loop := c.store.Loop
	if !c.cluster.HasRoundTrips() && loop.Now().Add(roundTripPollInterval) < deadline {
		loop.NewTimer(func() { c.replaceRecord(creation, expected, deadline, done) }).Reset(roundTripPollInterval)
		return
	}
	config, err := c.buildFirstConfig(creation, expected)
	if err != nil {
		c.lookUpInstead(creation, err, deadline, done)
		return
	}
	version := expected.Version + 1
	config.Incarnation = recordShard.Incarnation + version
	request := &Request{Key: config.Name, Record: &Record{Version: version, Value: peer.Marshal(config)}, IsCreation: true, ShardId: recordShard.Id}
	c.pendingCreations[config] = struct{}{}
	c.store.submit(string(recordShard.Name), request, deadline, expectOneRecord(func(stored *Record, err error) {
		delete(c.pendingCreations, config)
		existing, err := decodeLookup(stored, err)
		if creation.Settings.PredecessorId != 0 && existing == nil && (err == nil || errors.Is(err, shard.ErrReserved)) {
			done(nil, fmt.Errorf("shard %q was dropped during its recovery", creation.Name))
			return
		}
		if expected.IsReserved && existing == nil && err == nil {
			done(nil, fmt.Errorf("the restore of shard %q was canceled", creation.Name))
			return
		}
		isRestore := errors.Is(err, shard.ErrReserved) && config.Phase() == shard.Phase_PHASE_LOADING
		if isRestore || err == nil && (existing == nil || existing.Id == config.Settings.PredecessorId) {
			c.replaceRecord(creation, stored, deadline, done)
			return
		}
		done(existing, err)
	}))
}

func (c *Catalog) buildFirstConfig(creation Creation, replaced *Record) (*shard.Config, error) {
	dropped, err := unmarshalConfig(replaced.Placeholder)
	if err != nil {
		return nil, err
	}
	predecessor, err := decodeRecordedShard(replaced)
	if err != nil {
		return nil, err
	}
	settings := creation.Settings.CloneVT()
	settings.DroppedTokenExpiryMs = max(settings.DroppedTokenExpiryMs, predecessor.Settings.GetDroppedTokenExpiryMs())
	inherited := dropped.GetSettings().GetAllowedRegions()
	if len(inherited) > 0 && !creation.OverridesRegions {
		if settings.AllowedRegions, err = c.inheritRegions(creation, dropped); err != nil {
			return nil, err
		}
		regions := c.cluster.Regions()
		if remaining := slices.DeleteFunc(slices.Clone(inherited), func(region string) bool { return !slices.Contains(regions, region) }); len(remaining) < shard.VoterCount {
			return nil, fmt.Errorf("%w: the name inherits the allowed regions %q of its dropped shard, of which only %q have nodes: choose others with sunkv shard create --regions, or restore --regions",
				kv.ErrUnavailable, inherited, remaining)
		}
	}
	if settings.Phase == shard.Phase_PHASE_LOADING && settings.PredecessorId == 0 {
		settings.HasRestoredRegions, settings.InheritedRegions = true, inherited
	}
	if !slices.Contains(c.cluster.Regions(), creation.HomeRegion) {
		creation.HomeRegion = c.cluster.Self().Region
	}
	voters := slices.Clone(creation.Voters)
	if voters == nil {
		voters, err = chooseFirstVoters(c.cluster, topology.ComputeSlot(creation.Name), creation.HomeRegion, settings.AllowedRegions)
	}
	if index := slices.IndexFunc(voters, c.canLead); index > 0 {
		voters[0], voters[index] = voters[index], voters[0]
	}
	config := shard.NewConfig(shard.ID(c.store.Loop.Rand().Uint64()|1), creation.Name, voters)
	config.Settings = settings
	return config, err
}

// inheritRegions returns the allowed regions of the shard dropped, and for a backup of another shard only those that it allows too.
func (c *Catalog) inheritRegions(creation Creation, dropped *shard.Config) ([]string, error) {
	inherited, saved, origin := dropped.Settings.AllowedRegions, creation.Settings.AllowedRegions, creation.Settings.Origin
	if origin == nil || origin.ShardId == dropped.Id || creation.Settings.PredecessorId != 0 || len(saved) == 0 {
		return inherited, nil
	}
	common := slices.DeleteFunc(slices.Clone(inherited), func(region string) bool { return !slices.Contains(saved, region) })
	usable := slices.DeleteFunc(slices.Clone(common), func(region string) bool { return !slices.Contains(c.cluster.Regions(), region) })
	if len(usable) < shard.VoterCount {
		return nil, fmt.Errorf("shard %q was saved with the allowed regions %q, and the catalog keeps the restriction %q for that name: %w", creation.Name, saved, inherited, ErrConflictingRegions)
	}
	return common, nil
}

func (c *Catalog) canLead(node topology.Node) bool {
	isStarting := c.store.Loop.Now() < c.startNoticeExpiries[node.ID]
	return c.cluster.Health(node.ID) == topology.Live && !isStarting && (c.IsShuttingDown == nil || !c.IsShuttingDown(node.ID))
}

// lookUpInstead answers a creation that has no voters. refusal applies only if the shard does not exist.
func (c *Catalog) lookUpInstead(creation Creation, refusal error, deadline mono.Time, done func(*shard.Config, error)) {
	c.Lookup(creation.Name, deadline, func(existing *shard.Config, err error) {
		switch {
		case err != nil && !errors.Is(err, shard.ErrReserved):
			regions := c.cluster.Regions()
			live := slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return c.cluster.RegionHealth(region) != topology.Live })
			done(nil, fmt.Errorf("node %s reaches %d of %d regions: %w", c.cluster.Self().Name, len(live), len(regions), err))
		case existing == nil || existing.Id == creation.Settings.PredecessorId:
			done(nil, refusal)
		default:
			done(existing, nil)
		}
	})
}
