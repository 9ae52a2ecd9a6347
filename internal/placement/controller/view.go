package controller

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	pollInterval = 250 * time.Millisecond
	// maxClockDrift is the real deviation of cluster time from monotonic time that counts as a step.
	maxClockDrift = 500 * time.Millisecond
	// A round trip must change by both of these before plans use the new value.
	roundTripToleranceShare = 0.15
	roundTripToleranceMs    = 5
)

type nodeHealth struct {
	id     topology.NodeID
	health topology.Health
}

// clusterView is the part of the topology that plans depend on. It is polled, so that every shard is planned again
// when it changes, and no shard needs a timer of its own.
type clusterView struct {
	timer        eventloop.Timer
	policy       planner.Policy
	clock        topology.ScenarioClock
	regions      []string
	regionHealth []topology.Health
	nodes        []nodeHealth
	roundTripMs  [][]float64
	// These are the results of topology.Topology.Locations.
	confirmedLocations, provisionalLocations topology.Locations
	// clusterTime was read at readAt.
	clusterTime      time.Time
	readAt           mono.Time
	version          uint64
	settings         topology.Settings
	review           review
	hasSecondHolders bool
	brokenPaths      map[topology.BrokenPath]brokenPathState
	// nextSequence is the lowest ViewSequence whose members have not been polled.
	nextSequence uint64
}

// findRegion returns the index of a region, or planner.NoRegion.
func (v *clusterView) findRegion(name string) int { return slices.Index(v.regions, name) }

func (v *clusterView) findRegions(names []string) (regions planner.RegionSet) {
	for _, name := range names {
		regions = regions.With(v.findRegion(name))
	}
	return regions
}

func (s *Service) pollCluster() {
	s.view.timer.Reset(eventloop.AlignDelay(s.config.Loop, pollInterval))
	hasNewPolicy, hasNewClock := s.pollSettings()
	previousNodes, previousRegionHealth := s.view.nodes, s.view.regionHealth
	hasNewMembers := s.pollMembers()
	if hasNewMembers {
		s.recordOutages()
	}
	hasNewHealth := s.pollUsedHealth() || hasNewMembers && (!slices.Equal(previousRegionHealth, s.view.regionHealth) || s.concernsPlans(previousNodes))
	version := s.config.ReadTopologyVersion()
	hasNewOwners := version != s.view.version
	s.view.version = version
	hasNewRoundTrips, hasNewPaths, hasNewLocations := s.pollRoundTrips(), s.pollBrokenPaths(), s.pollLocations()
	hasNewDrains := s.expireDrainNotices()
	if s.finishLeaseReturns() {
		s.requestReview()
	}
	if hasNewHealth {
		s.expediteStageRequests()
	}
	if hasNewClock || hasNewOwners {
		s.config.Demand.Reschedule()
	}
	hasNewSettings := hasNewOwners && s.pollAllSettings()
	if hasNewOwners {
		s.replanMovedShards()
	}
	if hasNewPolicy || hasNewClock || hasNewSettings || hasNewOwners && hasNewMembers || hasNewDrains {
		s.replanAll(hasNewPolicy || hasNewClock)
	} else if hasNewHealth || hasNewRoundTrips || hasNewPaths || hasNewLocations {
		s.requestReview()
	}
	s.expireStageRequesters(hasNewMembers)
	s.pollRanking()
	// A resumed shard that had nothing left to do leaves its capacity unused.
	s.resumeWaitingShards(s.limiter.maxChangeCount)
}

func (s *Service) pollSettings() (hasNewPolicy, hasNewClock bool) {
	view, settings := &s.view, s.config.Topology.Settings()
	now, clusterTime, clock := s.config.Loop.Now(), s.config.Clock.ClusterTime(), settings.ScenarioClock
	s.limiter.maxChangeCount = settings.MaxConcurrentChanges
	hasNewPolicy = view.policy != planner.Policy(settings.Policy)
	hasNewClock = !view.clock.RealOrigin.Equal(clock.RealOrigin) || !view.clock.ScenarioOrigin.Equal(clock.ScenarioOrigin) ||
		view.clock.DaySeconds != clock.DaySeconds || clusterTime.Sub(view.clusterTime.Add(now.Sub(view.readAt))).Abs() > maxClockDrift
	view.policy, view.clock, view.clusterTime, view.readAt = planner.Policy(settings.Policy), clock, clusterTime, now
	return hasNewPolicy, hasNewClock
}

func (s *Service) pollMembers() bool {
	clusterView, view := s.config.Topology, &s.view
	// Visiting every member four times a second would make the cost of an idle node grow with the cluster.
	if sequenced, ok := clusterView.(interface{ ViewSequence() uint64 }); ok {
		if sequenced.ViewSequence() < view.nextSequence {
			return false
		}
		view.nextSequence = sequenced.ViewSequence() + 1
	}
	regions := clusterView.Regions()
	regions = regions[:min(len(regions), planner.MaxRegionCount)]
	regionHealth := make([]topology.Health, len(regions))
	for index, region := range regions {
		regionHealth[index] = clusterView.RegionHealth(region)
	}
	nodes := make([]nodeHealth, 0, len(view.nodes))
	for _, node := range clusterView.Nodes() {
		nodes = append(nodes, nodeHealth{node.ID, clusterView.Health(node.ID)})
	}
	if slices.Equal(regions, view.regions) && slices.Equal(regionHealth, view.regionHealth) && slices.Equal(nodes, view.nodes) {
		return false
	}
	if !slices.Equal(regions, view.regions) {
		view.roundTripMs = make([][]float64, len(regions))
		for index := range regions {
			view.roundTripMs[index] = make([]float64, len(regions))
		}
	}
	view.regions, view.regionHealth, view.nodes = regions, regionHealth, nodes
	return true
}

func (s *Service) pollRoundTrips() (isChanged bool) {
	for from, row := range s.view.roundTripMs {
		for to := range row {
			if from == to {
				continue
			}
			measured := float64(s.config.Topology.RoundTrip(s.view.regions[from], s.view.regions[to])) / float64(time.Millisecond)
			if difference := math.Abs(measured - row[to]); difference > roundTripToleranceMs && difference > roundTripToleranceShare*row[to] {
				row[to], isChanged = measured, true
			}
		}
	}
	return isChanged
}

// readHealth is the topology's opinion of a node, and Suspect for a node that is shutting down.
func (s *Service) readHealth(node topology.NodeID) topology.Health {
	health := s.config.Topology.Health(node)
	s.view.review.recordConsulted(node, health)
	if health == topology.Live && s.IsShuttingDown(node) {
		return topology.Suspect
	}
	return health
}

// mustDrain reports whether the replicas on a node with this health must be replaced.
func mustDrain(health topology.Health) bool {
	return health == topology.Lost || health == topology.Draining
}

// findTarget returns the node of a region on which the shard's replica belongs, or 0 if the region has none. That is
// the slot's owner, unless it must be drained and the slot map has not been changed yet. A region without slot owners keeps its
// working voters and takes no other replica, so that repair and removals use another region.
func (s *Service) findTarget(region string, slot uint16, voter *shard.Member) topology.NodeID {
	clusterView := s.config.Topology
	owner := clusterView.SlotOwner(region, slot)
	if owner != 0 && !mustDrain(clusterView.Health(owner)) {
		return owner
	}
	if voter != nil && !mustDrain(clusterView.Health(voter.Node())) {
		return voter.Node()
	}
	if owner == 0 {
		return 0
	}
	var substitutes []topology.NodeID
	for _, node := range clusterView.Nodes() {
		if node.Region != region {
			continue
		}
		health := clusterView.Health(node.ID)
		if s.view.review.recordConsulted(node.ID, health); health == topology.Live {
			substitutes = append(substitutes, node.ID)
		}
	}
	if len(substitutes) == 0 {
		return 0
	}
	return substitutes[int(slot)%len(substitutes)]
}
