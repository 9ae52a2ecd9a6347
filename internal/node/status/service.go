// Package status collects each node's report, and summarizes them for operators.
package status

import (
	"encoding/json"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	kindReport = peer.KindBaseAdmin + iota
	kindActivity
	kindRegion
)

const (
	reportTimeout       = 2 * time.Second
	maxConcurrentCalls  = 128
	trafficSamplePeriod = 2 * time.Second
)

// ClassNames names each peer.Class in reports and metrics.
var ClassNames = [peer.MeteredClassCount]string{"liveness", "replication", "read", "bulk", "pubsub"}

// HealthNames names each topology.Health in reports and metrics.
var HealthNames = map[topology.Health]string{topology.Live: "live", topology.Suspect: "suspect", topology.Draining: "draining", topology.Lost: "lost"}

// Config holds a Service's dependencies. The functions run on the loop.
type Config struct {
	Loop        eventloop.Loop
	Network     peer.Network
	Topology    topology.Topology
	ClusterTime func() time.Time
	// BuildReport returns this node's report, except for its clock offset and traffic.
	BuildReport func() adminapi.NodeReport
	// BuildActivity returns this node's activity, except for the request rates, which follow from ReadRequestTotals.
	BuildActivity     func() adminapi.Activity
	ReadRequestTotals func() demand.RequestTotals
	// FindCutRegions maps each node that is silent for some nodes, but reachable through others, to the regions of the former.
	FindCutRegions func() map[topology.NodeID][]string
	// Host is scanned for the largest shards, unless it is nil.
	Host shard.Host
}

// Service answers other nodes' requests for this node's report. Its methods must be called on the loop.
type Service struct {
	config                       Config
	reports, activities, regions *peer.Method
	traffic                      *trafficMeter
	cuts                         *cutTracker
	region                       cachedValue[regionReport]
	overview                     cachedValue[adminapi.Overview]
	largestShards                cachedValue[[]adminapi.RankedShard]
}

// New registers the service with the network.
func New(config Config) *Service {
	s := &Service{config: config, traffic: startTrafficMeter(config), cuts: startCutTracker(config)}
	s.reports = peer.NewMethod(config.Loop, config.Network, kindReport, func(_ peer.Message, reply func([]byte)) { replyWithJSON(reply, s.BuildReport()) })
	s.activities = peer.NewMethod(config.Loop, config.Network, kindActivity, s.serveActivity)
	s.regions = peer.NewMethod(config.Loop, config.Network, kindRegion, s.serveRegion)
	return s
}

func replyWithJSON(reply func([]byte), value any) {
	if encoded, err := json.Marshal(value); err == nil {
		reply(encoded)
	}
}

// BuildReport returns this node's report.
func (s *Service) BuildReport() adminapi.NodeReport {
	report := s.config.BuildReport()
	report.ClockOffsetSeconds = s.config.Loop.WallTime().Sub(s.config.ClusterTime()).Seconds()
	report.SentMbitS = s.traffic.sentMbitS
	return report
}

// Collect asks every member for its report. A member that does not answer within 2 s is listed without one.
func (s *Service) Collect(done func(adminapi.Status)) {
	var nodes []adminapi.NodeStatus
	var cutRegions []regionReport
	runConcurrently(2, func(index int, finish func()) {
		if index == 0 {
			s.collectReports(func(result []adminapi.NodeStatus) { nodes = result; finish() })
		} else {
			s.findCutRegions(func(result []regionReport) { cutRegions = result; finish() })
		}
	}, func() {
		done(summarize(s.config.Topology, s.config.ClusterTime(), nodes, cutRegions, s.cuts.summarizeCuts()))
	})
}

func (s *Service) collectReports(done func([]adminapi.NodeStatus)) {
	clusterView := s.config.Topology
	members := clusterView.Nodes()
	nodes := make([]adminapi.NodeStatus, len(members))
	runConcurrently(len(nodes), func(index int, finish func()) {
		node := &nodes[index]
		*node = adminapi.NodeStatus{Node: members[index], Health: HealthNames[clusterView.Health(members[index].ID)]}
		s.reports.Call(node.ID, peer.ClassReplication, nil, reportTimeout, func(reply []byte, err error) {
			if report := new(adminapi.NodeReport); err == nil && json.Unmarshal(reply, report) == nil {
				node.Report = report
			}
			finish()
		})
	}, func() {
		causes := peer.FindIncompatibleNodes(s.config.Network)
		for index, node := range nodes {
			nodes[index].Incompatibility = causes[node.ID]
		}
		done(nodes)
	})
}

// runConcurrently starts count operations, at most maxConcurrentCalls at a time, and calls done after all have finished.
func runConcurrently(count int, start func(index int, finish func()), done func()) {
	if count == 0 {
		done()
	}
	nextIndex, finishedCount := 0, 0
	var startNext func()
	startNext = func() {
		if nextIndex++; nextIndex > count {
			return
		}
		start(nextIndex-1, func() {
			if finishedCount++; finishedCount == count {
				done()
			}
			startNext()
		})
	}
	for range min(count, maxConcurrentCalls) {
		startNext()
	}
}
