package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// layout is everything that follows from one State. It is immutable.
type layout struct {
	state        *State
	settings     topology.Settings
	systemShards []*shard.Config
	nodes        []topology.Node
	regionNames  []string
	regions      map[string]*region
}

// region is the members of one region that are not retired.
type region struct {
	// byPosition has nil for a vacant position.
	byPosition []*Member
	// initialCount is that of slotmap.Compute.
	initialCount int
	// working is sorted by position.
	working       []*Member
	slots         topology.SlotMap
	earlierOwners []*Member
}

// newLayout validates and indexes state. It takes the slot maps that are unchanged from previous, which may be nil.
func newLayout(state *State, previous *layout) (*layout, error) {
	l := &layout{state: state, settings: DefaultSettings(), regions: make(map[string]*region)}
	if err := l.decodeState(); err != nil {
		return nil, fmt.Errorf("version %d of the cluster state is corrupt: %w", state.Version, err)
	}
	for _, member := range state.Members {
		if !member.isUnlisted() {
			l.addMember(member)
		}
	}
	slices.Sort(l.regionNames)
	slices.SortFunc(l.nodes, func(a, b topology.Node) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name))
	})
	var computed []*region
	for _, name := range previous.listRegionNames() {
		computed = append(computed, previous.regions[name])
	}
	for _, name := range l.regionNames {
		r := l.regions[name]
		r.working = slices.DeleteFunc(slices.Clone(r.byPosition), func(member *Member) bool { return !member.isWorking() })
		if index := slices.IndexFunc(computed, r.hasSameOwners); index >= 0 {
			r.slots = computed[index].slots
		} else {
			r.slots = r.computeSlots(isActive)
		}
		computed = append(computed, r)
	}
	return l, nil
}

func isActive(member *Member) bool { return member != nil && member.Status == Status_STATUS_ACTIVE }

func (l *layout) listRegionNames() []string {
	if l == nil {
		return nil
	}
	return l.regionNames
}

func (l *layout) decodeState() error {
	if l.state.Version == 0 {
		return nil
	}
	for _, member := range l.state.Members {
		if member.Position >= topology.MaxPositionCount {
			return fmt.Errorf("node %q has position %d", member.Name, member.Position)
		}
	}
	for _, initial := range l.state.InitialRegions {
		if initial.NodeCount == 0 || initial.NodeCount > topology.MaxPositionCount {
			return fmt.Errorf("region %q began with %d nodes", initial.Name, initial.NodeCount)
		}
	}
	for _, encoded := range l.state.SystemShards {
		config := &shard.Config{}
		if err := config.UnmarshalVT(encoded); err != nil {
			return err
		}
		l.systemShards = append(l.systemShards, config)
	}
	if len(l.systemShards) < 2 {
		return fmt.Errorf("it lists %d system shards", len(l.systemShards))
	}
	return json.Unmarshal(l.state.Settings, &l.settings)
}

func (l *layout) addMember(member *Member) {
	r := l.regions[member.Region]
	if r == nil {
		r = &region{initialCount: l.state.findInitialCount(member.Region)}
		l.regions[member.Region] = r
		l.regionNames = append(l.regionNames, member.Region)
	}
	for len(r.byPosition) <= int(member.Position) {
		r.byPosition = append(r.byPosition, nil)
	}
	r.byPosition[member.Position] = member
	if len(member.EarlierSlots) > 0 {
		r.earlierOwners = append(r.earlierOwners, member)
	}
	l.nodes = append(l.nodes, member.toNode())
}

func (r *region) hasSameOwners(other *region) bool {
	return r.initialCount == other.initialCount &&
		slices.EqualFunc(r.byPosition, other.byPosition, func(a, b *Member) bool { return isActive(a) == isActive(b) })
}

func (r *region) computeSlots(mayOwn func(*Member) bool) topology.SlotMap {
	isEligible := make([]bool, len(r.byPosition))
	for position, member := range r.byPosition {
		isEligible[position] = mayOwn(member)
	}
	return topology.ComputeSlotMap(r.initialCount, isEligible)
}

// findOwner returns the owner of slot, or nil. r may be nil.
func (r *region) findOwner(slot uint16) *Member {
	if r == nil || len(r.slots) == 0 {
		return nil
	}
	return r.byPosition[r.slots.Find(slot)]
}

// findCounterpart returns the working node that corresponds to homePosition of the region home, or else a substitute,
// or nil if there is none. An initial position corresponds to the one that owns the middle of its slots.
func (r *region) findCounterpart(home *region, homePosition uint32) *Member {
	position := int(homePosition) - home.initialCount + r.initialCount
	if int(homePosition) < home.initialCount {
		position = (2*int(homePosition) + 1) * r.initialCount / (2 * home.initialCount)
	}
	switch {
	case position < len(r.byPosition) && r.byPosition[position].isWorking():
		return r.byPosition[position]
	case len(r.working) > 0:
		return r.working[position%len(r.working)]
	}
	return nil
}

// listWitnesses returns the counterpart of self in each other region. With only two of those, it adds the next node of
// its own region if there is one, so that a quorum of the witnesses survives the loss of a region.
func (l *layout) listWitnesses(self *Member) []topology.NodeID {
	witnesses := l.listCounterparts(self)
	if ringNeighbors := l.listRingNeighbors(self); len(witnesses) < 3 && len(ringNeighbors) > 0 {
		witnesses = append(witnesses, ringNeighbors[0])
	}
	return witnesses
}

func (l *layout) listCounterparts(self *Member) []topology.NodeID {
	var counterparts []topology.NodeID
	for _, name := range l.regionNames {
		if counterpart := l.regions[name].findCounterpart(l.regions[self.Region], self.Position); name != self.Region && counterpart != nil {
			counterparts = append(counterparts, counterpart.nodeID())
		}
	}
	return counterparts
}

// findRank returns the number of working nodes with a lower position than self.
func (r *region) findRank(self *Member) int {
	rank, _ := slices.BinarySearchFunc(r.working, self.Position, func(member *Member, position uint32) int { return cmp.Compare(member.Position, position) })
	return rank
}

// isRelay reports whether self is one of up to maxRelayCount evenly spaced working nodes of its region.
func (l *layout) isRelay(self *Member) bool {
	home := l.regions[self.GetRegion()]
	return self.isWorking() && home.findRank(self)%((len(home.working)+maxRelayCount-1)/maxRelayCount) == 0
}

// listRingNeighbors returns up to six nodes of the region of self: in a ring of n, those at distances of 1, n^(1/3)
// and n^(2/3) in both directions.
func (l *layout) listRingNeighbors(self *Member) []topology.NodeID {
	ring, rank := l.regions[self.Region].working, l.regions[self.Region].findRank(self)
	step := int(math.Round(math.Cbrt(float64(len(ring)))))
	var neighbors []topology.NodeID
	for _, distance := range []int{1, -1, step, -step, step * step, -step * step} {
		if len(ring) == 0 {
			break
		}
		if node := ring[((rank+distance)%len(ring)+len(ring))%len(ring)].nodeID(); node != self.nodeID() && !slices.Contains(neighbors, node) {
			neighbors = append(neighbors, node)
		}
	}
	return neighbors
}

// listNeighbors returns the nodes that self watches and gossips with, sorted. Among working nodes the relation is
// symmetric, and every node has a neighbor in every region.
func (l *layout) listNeighbors(self *Member) []topology.NodeID {
	if self == nil || self.isUnlisted() {
		return nil
	}
	neighbors := append(l.listCounterparts(self), l.listRingNeighbors(self)...)
	home := l.regions[self.Region]
	for _, member := range l.state.Members {
		if member.isWorking() && member.Region != self.Region && home.findCounterpart(l.regions[member.Region], member.Position) == self {
			neighbors = append(neighbors, member.nodeID())
		}
	}
	slices.Sort(neighbors)
	return slices.Compact(neighbors)
}

func (l *layout) countFailedRegions(suspects map[topology.NodeID]bool) int {
	regions := make(map[string]bool)
	for _, member := range l.state.Members {
		if !member.isWorking() || suspects[member.nodeID()] {
			regions[member.Region] = true
		}
	}
	return len(regions)
}
