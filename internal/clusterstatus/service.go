// Package clusterstatus collects each node's report, and summarizes them for operators.
package clusterstatus

import (
	"encoding/json"
	"time"

	"sunkv/internal/admin/api"
	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/peer"
)

const (
	kindReport          = peer.KindBaseAdmin
	reportTimeout       = 2 * time.Second
	maxConcurrentCalls  = 128
	trafficSamplePeriod = 2 * time.Second
)

// ClassNames names each peer.Class in reports and metrics.
var ClassNames = [peer.ClassCount]string{"liveness", "replication", "read", "bulk"}

// HealthNames names each cluster.Health in reports and metrics.
var HealthNames = map[cluster.Health]string{cluster.Live: "live", cluster.Suspect: "suspect", cluster.Draining: "draining", cluster.Lost: "lost"}

// Config holds a Service's dependencies. The functions run on the loop.
type Config struct {
	Loop        eventloop.Loop
	Network     peer.Network
	Topology    cluster.Topology
	ClusterTime func() time.Time
	// BuildReport returns this node's report, except for its clock offset and traffic.
	BuildReport func() api.NodeReport
}

// Service answers other nodes' requests for this node's report. Its methods must be called on the loop.
type Service struct {
	config  Config
	reports *peer.Method
	traffic *trafficMeter
}

// New registers the service with the network.
func New(config Config) *Service {
	s := &Service{config: config, traffic: startTrafficMeter(config)}
	s.reports = peer.NewMethod(config.Loop, config.Network, kindReport, func(_ peer.Message, reply func([]byte)) {
		if encoded, err := json.Marshal(s.BuildReport()); err == nil {
			reply(encoded)
		}
	})
	return s
}

// BuildReport returns this node's report.
func (s *Service) BuildReport() api.NodeReport {
	report := s.config.BuildReport()
	report.ClockOffsetSeconds = s.config.Loop.WallTime().Sub(s.config.ClusterTime()).Seconds()
	report.SentMbitS = s.traffic.sentMbitS
	return report
}

// Collect asks every member for its report. A member that does not answer within 2 s is listed without one.
func (s *Service) Collect(done func(api.Status)) {
	topology := s.config.Topology
	members := topology.Nodes()
	nodes := make([]api.NodeStatus, len(members))
	nextIndex, inFlightCount := 0, 0
	var callNext func()
	callNext = func() {
		for ; nextIndex < len(nodes) && inFlightCount < maxConcurrentCalls; nextIndex++ {
			node := &nodes[nextIndex]
			*node = api.NodeStatus{Node: members[nextIndex], Health: HealthNames[topology.Health(members[nextIndex].ID)]}
			inFlightCount++
			s.reports.Call(node.ID, peer.ClassReplication, nil, reportTimeout, func(reply []byte, err error) {
				if report := new(api.NodeReport); err == nil && json.Unmarshal(reply, report) == nil {
					node.Report = report
				}
				inFlightCount--
				callNext()
			})
		}
		if inFlightCount == 0 {
			done(summarize(topology, s.config.ClusterTime(), nodes))
		}
	}
	callNext()
}
