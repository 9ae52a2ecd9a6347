package clusterstate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxRelayCount bounds the nodes of a region that send other nodes' reports to other regions.
const maxRelayCount = 10

// Layout is everything that follows from one State. It is immutable.
type Layout struct {
	State        *State
	Settings     topology.Settings
	SystemShards []*shard.Config
	Nodes        []topology.Node
	// RegionNames and Regions hold the regions with listed members. DeclaredRegions also has the others that nodes may join.
	RegionNames     []string
	Regions         map[string]*Region
	DeclaredRegions []string
	// Locations extends MeasuredLocations by the regions whose names differ only in case or spacing.
	MeasuredLocations, Locations topology.Locations
}

// Region is the members of one region that are listed.
type Region struct {
	// ByPosition has nil for a vacant position.
	ByPosition []*Member
	// initialCount is the result of State.findInitialCount.
	initialCount int
	// Working is sorted by position.
	Working []*Member
	// Slots covers every slot, unless it is empty. claims holds the members' ClaimedSlots.
	Slots, claims topology.SlotMap
	// hasPositionalSlots reports that the members store neither.
	hasPositionalSlots bool
	EarlierOwners      []*Member
}

// NewLayout validates and indexes state.
func NewLayout(state *State) (*Layout, error) {
	l := &Layout{State: state, Settings: DefaultSettings(), Regions: make(map[string]*Region)}
	if err := l.decodeState(); err != nil {
		return nil, fmt.Errorf("version %d of the cluster state is corrupt: %w", state.Version, err)
	}
	for _, member := range state.Members {
		if !member.IsUnlisted() {
			l.addMember(member)
		}
	}
	slices.Sort(l.RegionNames)
	l.indexRegions()
	slices.SortFunc(l.Nodes, func(a, b topology.Node) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name))
	})
	for _, name := range l.RegionNames {
		r := l.Regions[name]
		r.Working = slices.DeleteFunc(slices.Clone(r.ByPosition), func(member *Member) bool { return !member.IsWorking() })
		r.indexSlots()
	}
	return l, nil
}

// IsActive reports whether member exists and may own slots.
func IsActive(member *Member) bool { return member != nil && member.Status == Status_STATUS_ACTIVE }

func (l *Layout) decodeState() error {
	if l.State.Version == 0 {
		return nil
	}
	for _, member := range l.State.Members {
		if member.Position >= topology.MaxPositionCount {
			return fmt.Errorf("node %q has position %d", member.Name, member.Position)
		}
		if err := cmp.Or(validateSpans(member.Slots), validateSpans(member.ClaimedSlots), validateSpans(member.EarlierSlots)); err != nil {
			return fmt.Errorf("node %q: %w", member.Name, err)
		}
	}
	for _, initial := range l.State.InitialRegions {
		if initial.NodeCount == 0 || initial.NodeCount > topology.MaxPositionCount {
			return fmt.Errorf("region %q began with %d nodes", initial.Name, initial.NodeCount)
		}
	}
	for _, encoded := range l.State.SystemShards {
		config := &shard.Config{}
		if err := config.UnmarshalVT(encoded); err != nil {
			return err
		}
		l.SystemShards = append(l.SystemShards, config)
	}
	if len(l.SystemShards) < 2 {
		return fmt.Errorf("it lists %d system shards", len(l.SystemShards))
	}
	return json.Unmarshal(l.State.Settings, &l.Settings)
}

func (l *Layout) addMember(member *Member) {
	r := l.Regions[member.Region]
	if r == nil {
		r = &Region{initialCount: l.State.findInitialCount(member.Region)}
		l.Regions[member.Region] = r
		l.RegionNames = append(l.RegionNames, member.Region)
	}
	for len(r.ByPosition) <= int(member.Position) {
		r.ByPosition = append(r.ByPosition, nil)
	}
	r.ByPosition[member.Position] = member
	if len(member.EarlierSlots) > 0 {
		r.EarlierOwners = append(r.EarlierOwners, member)
	}
	l.Nodes = append(l.Nodes, member.ToNode())
}

// FindOwner returns the owner of slot, or nil. r may be nil.
func (r *Region) FindOwner(slot uint16) *Member {
	if r != nil {
		if position := r.Slots.Find(slot); position != topology.NoPosition {
			return r.ByPosition[position]
		}
	}
	return nil
}

// FindCounterpart returns the working node that corresponds to homePosition of the region home, or else a substitute,
// or nil if there is none. An initial position corresponds to the one that owns the middle of its slots.
func (r *Region) FindCounterpart(home *Region, homePosition uint32) *Member {
	position := int(homePosition) - home.initialCount + r.initialCount
	if int(homePosition) < home.initialCount {
		position = (2*int(homePosition) + 1) * r.initialCount / (2 * home.initialCount)
	}
	switch {
	case position < len(r.ByPosition) && r.ByPosition[position].IsWorking():
		return r.ByPosition[position]
	case len(r.Working) > 0:
		return r.Working[position%len(r.Working)]
	}
	return nil
}

func (l *Layout) ListCounterparts(self *Member) []topology.NodeID {
	var counterparts []topology.NodeID
	for _, name := range l.RegionNames {
		if counterpart := l.Regions[name].FindCounterpart(l.Regions[self.Region], self.Position); name != self.Region && counterpart != nil {
			counterparts = append(counterparts, counterpart.NodeID())
		}
	}
	return counterparts
}

// findRank returns the number of working nodes with a lower position than self.
func (r *Region) findRank(self *Member) int {
	rank, _ := slices.BinarySearchFunc(r.Working, self.Position, func(member *Member, position uint32) int { return cmp.Compare(member.Position, position) })
	return rank
}

// IsRelay reports whether self is one of up to maxRelayCount evenly spaced working nodes of its region.
func (l *Layout) IsRelay(self *Member) bool {
	home := l.Regions[self.GetRegion()]
	return self.IsWorking() && home.findRank(self)%((len(home.Working)+maxRelayCount-1)/maxRelayCount) == 0
}

// listRingNeighbors returns up to six nodes of the region of self: in a ring of n, those at distances of 1, n^(1/3)
// and n^(2/3) in both directions.
func (l *Layout) listRingNeighbors(self *Member) []topology.NodeID {
	ring, rank := l.Regions[self.Region].Working, l.Regions[self.Region].findRank(self)
	step := int(math.Round(math.Cbrt(float64(len(ring)))))
	var neighbors []topology.NodeID
	for _, distance := range []int{1, -1, step, -step, step * step, -step * step} {
		if len(ring) == 0 {
			break
		}
		if node := ring[((rank+distance)%len(ring)+len(ring))%len(ring)].NodeID(); node != self.NodeID() && !slices.Contains(neighbors, node) {
			neighbors = append(neighbors, node)
		}
	}
	return neighbors
}

// ListNeighbors returns the nodes that self watches and gossips with, sorted. Among working nodes the relation is
// symmetric, and every node has a neighbor in every region.
func (l *Layout) ListNeighbors(self *Member) []topology.NodeID {
	if self == nil || self.IsUnlisted() {
		return nil
	}
	neighbors := append(l.ListWitnesses(self), l.listRingNeighbors(self)...)
	for _, member := range l.State.Members {
		if member.IsWorking() && member.Region != self.Region && l.isRemoteWitness(self, member) {
			neighbors = append(neighbors, member.NodeID())
		}
	}
	slices.Sort(neighbors)
	return slices.Compact(neighbors)
}
