package status

import (
	"encoding/json"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// activityTimeout applies within a region, and regionTimeout to the node that sums a region.
	activityTimeout = time.Second
	regionTimeout   = 3 * time.Second
	// maxDelegateCount bounds the nodes of a region that are asked in turn to sum it.
	maxDelegateCount = 2
	// An overview is cached for cacheTimePerNode for each member, which bounds the reports per second in any cluster.
	minCacheTime     = 500 * time.Millisecond
	cacheTimePerNode = 10 * time.Millisecond
)

// activityReport is a node's contribution to the overview of its region.
type activityReport struct {
	Report   adminapi.NodeReport `json:"report"`
	Activity adminapi.Activity   `json:"activity"`
}

// regionReport is a region's contribution to the overview.
type regionReport struct {
	adminapi.RegionOverview
	Totals clusterTotals `json:"totals"`
}

// cachedValue shares one collection among concurrent callers, and its result among later ones. Callers must not modify it.
type cachedValue[T any] struct {
	value     T
	expiresAt mono.Time
	waiters   []func(T)
}

func (c *cachedValue[T]) load(loop eventloop.Loop, lifetime time.Duration, collect func(done func(T)), done func(T)) {
	if loop.Now() < c.expiresAt {
		done(c.value)
		return
	}
	if c.waiters = append(c.waiters, done); len(c.waiters) > 1 {
		return
	}
	collect(func(value T) {
		waiters := c.waiters
		*c = cachedValue[T]{value: value, expiresAt: loop.Now().Add(lifetime)}
		for _, waiter := range waiters {
			waiter(value)
		}
	})
}

func (s *Service) computeCacheTime() time.Duration {
	return max(minCacheTime, time.Duration(len(s.config.Topology.Nodes()))*cacheTimePerNode)
}

// CollectOverview yields a recent overview, which the caller must not modify. One node of each region sums that region,
// so a single reply crosses each link.
func (s *Service) CollectOverview(done func(adminapi.Overview)) {
	clusterView, cacheTime := s.config.Topology, s.computeCacheTime()
	s.overview.load(s.config.Loop, cacheTime, func(done func(adminapi.Overview)) {
		names := clusterView.Regions()
		regions := make([]regionReport, len(names))
		runConcurrently(len(names), func(index int, finish func()) {
			s.requestRegion(names[index], s.listDelegates(names[index]), func(region regionReport) {
				regions[index] = region
				finish()
			})
		}, func() {
			s.relaySilentRegions(regions, func() {
				done(createOverview(clusterView, s.config.ClusterTime(), cacheTime, regions, s.cuts.summarizeCuts()))
			})
		})
	}, done)
}

func (s *Service) listMembers(region string) (members []adminapi.NodeStatus) {
	for _, node := range s.config.Topology.Nodes() {
		if node.Region == region {
			members = append(members, adminapi.NodeStatus{Node: node, Health: HealthNames[s.config.Topology.Health(node.ID)]})
		}
	}
	return members
}

func (s *Service) isResponsive(id topology.NodeID) bool {
	health := s.config.Topology.Health(id)
	return health == topology.Live || health == topology.Draining
}

// listDelegates gives every caller the same nodes, so that all dashboards share one cache per region.
func (s *Service) listDelegates(region string) []adminapi.NodeStatus {
	delegates := slices.DeleteFunc(s.listMembers(region), func(node adminapi.NodeStatus) bool { return !s.isResponsive(node.ID) })
	return delegates[:min(len(delegates), maxDelegateCount)]
}

func (s *Service) requestRegion(name string, delegates []adminapi.NodeStatus, done func(regionReport)) {
	if len(delegates) == 0 {
		done(sumRegion(name, s.listMembers(name), nil))
		return
	}
	s.regions.Call(delegates[0].ID, peer.ClassReplication, nil, regionTimeout, func(reply []byte, err error) {
		if region := (regionReport{}); err == nil && json.Unmarshal(reply, &region) == nil {
			done(region)
		} else {
			s.requestRegion(name, delegates[1:], done)
		}
	})
}

// serveRegion replies with the report of the region that the request names, or of this node's region if it is empty.
func (s *Service) serveRegion(request peer.Message, reply func([]byte)) {
	if name := string(request.Payload); name != "" {
		s.requestRegion(name, s.listDelegates(name), func(region regionReport) { replyWithJSON(reply, region) })
		return
	}
	s.region.load(s.config.Loop, s.computeCacheTime(), s.collectRegion, func(region regionReport) { replyWithJSON(reply, region) })
}

// collectRegion sums this node's region. It does not wait for nodes that are known to be silent.
func (s *Service) collectRegion(done func(regionReport)) {
	name := s.config.Topology.Self().Region
	members := s.listMembers(name)
	var activities []adminapi.Activity
	runConcurrently(len(members), func(index int, finish func()) {
		if !s.isResponsive(members[index].ID) {
			finish()
			return
		}
		s.activities.Call(members[index].ID, peer.ClassReplication, nil, activityTimeout, func(reply []byte, err error) {
			if decoded := new(activityReport); err == nil && json.Unmarshal(reply, decoded) == nil {
				members[index].Report, activities = &decoded.Report, append(activities, decoded.Activity)
			}
			finish()
		})
	}, func() { done(sumRegion(name, members, activities)) })
}

func (s *Service) serveActivity(_ peer.Message, reply func([]byte)) {
	activity := s.config.BuildActivity()
	activity.Requests = s.traffic.requestRates
	report := s.BuildReport()
	cacheTime := time.Duration(report.Stats.ReplicaCount) * sizeCacheTimePerReplica
	s.largestShards.load(s.config.Loop, cacheTime, s.scanLargestShards, func(largest []adminapi.RankedShard) {
		activity.Rankings.Sizes = largest
		replyWithJSON(reply, activityReport{Report: report, Activity: activity})
	})
}
