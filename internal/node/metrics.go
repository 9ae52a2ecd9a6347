package node

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/admin"
	"sunkv/internal/node/status"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/pebblestore"
	"sunkv/internal/topology"
)

const (
	gauge   = prometheus.GaugeValue
	counter = prometheus.CounterValue

	maxConcurrentScrapes = 4
)

// samples accumulates one scrape's metrics.
type samples []prometheus.Metric

// add takes labels as alternating names and values.
func (s *samples) add(valueType prometheus.ValueType, name, help string, value float64, labels ...string) {
	var labelNames, labelValues []string
	for index := 0; index < len(labels); index += 2 {
		labelNames, labelValues = append(labelNames, labels[index]), append(labelValues, labels[index+1])
	}
	*s = append(*s, prometheus.MustNewConstMetric(prometheus.NewDesc("sunkv_"+name, help, labelNames, nil), valueType, value, labelValues...))
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

// nodeCollector reads the services' counters on the event loop, at each scrape.
type nodeCollector struct{ endpoints }

func (e endpoints) newMetricsHandler() http.Handler {
	e.registry.MustRegister(nodeCollector{e}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(e.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// Describe sends nothing, because the regions in the labels are not known in advance.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect omits the event loop's metrics if it does not respond.
func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	var isServing atomic.Bool
	collected, err := admin.Call(ctx, c.server, func() (collected samples) {
		c.sampleShards(&collected)
		c.sampleRequests(&collected)
		c.sampleCaches(&collected)
		isServing.Store(c.findServingBlocker() == "")
		return collected
	})
	collected.add(gauge, "ready", "Whether the node serves clients.", convertBool(err == nil && isServing.Load()))
	c.sampleProcess(&collected)
	c.sampleCluster(&collected)
	c.sampleBackups(&collected)
	for _, metric := range collected {
		metrics <- metric
	}
}

func (c nodeCollector) sampleShards(s *samples) {
	report := c.status.BuildReport()
	stats, backlog := report.Stats, report.Staging
	s.addResources(stats.Resources)
	s.addConditions(&report)
	s.add(gauge, "replicas", "Replicas on this node.", float64(stats.ReplicaCount))
	s.add(gauge, "leaders", "Replicas that lead their shard.", float64(stats.LeaderCount))
	s.add(gauge, "leaderless_replicas", "Voters that have known no leader for longer than a handoff takes.", float64(stats.OverdueLeaderCount))
	s.add(gauge, "degraded_shards", "Shards led here that have a voter on a lost node.", float64(stats.DegradedCount))
	s.add(counter, "checksum_bytes_total", "User data that this node's checks have compared.", float64(stats.Checksums.CheckedBytes))
	s.add(counter, "checksum_mismatches_total", "Shards whose replicas this node found to differ.", float64(stats.Checksums.DifferenceCount))
	s.add(gauge, "divergent_shards", "Shards whose replicas this node found to differ, and that are not repaired yet.", float64(stats.Checksums.DivergentCount))
	s.add(gauge, "unsummed_replicas", "Replicas on this node whose record sum is not established yet.", float64(stats.Checksums.UnsummedCount))
	s.add(gauge, "orphaned_replicas", "Replicas of a former node id, whose data no quorum is known to have.", float64(stats.OrphanCount))
	s.add(gauge, "joint_replicas", "Replicas in a joint configuration.", float64(stats.JointCount))
	s.add(gauge, "replica_bytes", "User data in replicas.", float64(stats.ReplicaBytes))
	s.add(gauge, "retained_bytes", "User data in retained and partly staged copies.", float64(stats.RetainedBytes))
	s.add(counter, "expired_promises_total", "Node leases of peers that expired.", float64(stats.ExpiredNodeLeaseCount))
	s.add(counter, "staged_bytes_total", "Bulk bytes received from other regions.", float64(stats.StagedBytes))
	s.add(gauge, "staging_shards", "Unfinished copies to this node.", float64(backlog.ShardCount))
	s.add(gauge, "staging_remaining_bytes", "Estimated bytes that unfinished copies lack.", float64(backlog.RemainingBytes))
	s.add(gauge, "staging_late_shards", "Copies that are expected to miss their deadline.", float64(backlog.LateShardCount))
	s.add(gauge, "clock_error_seconds", "Error bound of the clock, or 0 if none is used.", report.BoundedClock.ErrorSeconds)
	s.add(gauge, "clock_offset_seconds", "Wall clock minus cluster time.", report.ClockOffsetSeconds)
}

// addConditions adds the metrics from which each warning of the status follows.
func (s *samples) addConditions(report *adminapi.NodeReport) {
	for code, isRaised := range status.EvaluateChecks(report) {
		s.add(gauge, "warning", "Whether the status has a warning about this node.", convertBool(isRaised), "code", code)
	}
	s.add(gauge, "cluster_version", "The cluster version that this node has activated.", float64(report.Versions.Active))
	s.add(gauge, "max_cluster_version", "The highest cluster version that this binary supports.", float64(report.Versions.Supported.Max))
	s.add(gauge, "catalog_shards", "Shards of the whole catalog.", float64(report.Stats.Catalog.ShardCount))
	s.add(gauge, "catalog_leaders", "Shards of the catalog that this node serves as their leader.", float64(report.Stats.Catalog.LeaderCount))
	s.add(gauge, "joining_nodes", "Nodes that ask this one to join, and are not admitted.", float64(len(report.JoiningNodes)))
	s.add(gauge, "reserved_names", "Names that wait for a restore, in the catalog shards led here.", float64(report.ReservedNameCount))
}

func (c nodeCollector) sampleRequests(s *samples) {
	s.add(gauge, "peers", "Nodes with which heartbeats are exchanged.", float64(len(c.services.Liveness.Peers())))
	s.add(counter, "catalog_operations_total", "Reads and writes that this node's catalog replicas executed.", float64(c.services.CatalogMachine.OperationCount()))
	s.add(counter, "link_budget_messages_total", "Received reports and allocations of the link budget.", float64(c.services.Staging.BudgetMessageCount()))
	hotKeys := c.services.Host.HotKeyStats()
	s.add(counter, "waiting_reads_total", "Reads under a lease that waited for a write in flight.", float64(hotKeys.BlockedReadCount))
	s.add(counter, "conditional_commits_total", "Commits that were announced early to the farthest lease holder.", float64(hotKeys.ConditionalCommitCount))
	s.add(counter, "timed_writes_total", "Writes that were proposed with a visibility time.", float64(hotKeys.TimedWriteCount))
	stats := c.services.Router.Stats()
	for requestType, count := range map[string]uint64{"read": stats.ForwardedReadCount, "write": stats.ForwardedWriteCount} {
		s.add(counter, "forwarded_requests_total", "Requests sent to another node.", float64(count), "type", requestType)
	}
	s.add(counter, "overloaded_requests_total", "Requests that a limit refused.", float64(stats.OverloadCount))
	s.add(gauge, "pending_requests", "Requests that await their result.", float64(stats.PendingCount))
}

func (c nodeCollector) sampleProcess(s *samples) {
	s.add(gauge, "node_info", "Identity of the node.", 1, "name", c.self.Name, "region", c.self.Region, "version", Version())
	s.add(counter, "event_loop_busy_seconds_total", "Time that the event loop spent in callbacks.", c.loop.BusyTime().Seconds())
	s.add(counter, "storage_compacted_bytes_total", "Bytes that compactions have written.", float64(pebblestore.CountCompactedBytes(c.engine)))
	c.samplePartitions(s)
	compression := pebblestore.ReadCompressionStats(c.engine)
	s.add(gauge, "storage_recompression_pending_bytes", "Tables of the lowest level that await their rewrite with zstd.", float64(compression.PendingBytes))
	s.add(gauge, "storage_compression_ratio", "Disk space per byte of user data in the tables of records.", compression.Ratio)
	var expiryUnixSeconds int64
	if c.credentials != nil {
		expiryUnixSeconds = c.credentials.Current().Expiry.Unix()
	}
	s.add(gauge, "certificate_expiry_timestamp_seconds", "End of the node certificate's validity, or 0 without TLS.", float64(expiryUnixSeconds))
}

func (c nodeCollector) sampleCluster(s *samples) {
	clusterView := c.services.Topology
	memberCounts := map[topology.Health]float64{}
	for _, member := range clusterView.Nodes() {
		memberCounts[clusterView.Health(member.ID)]++
	}
	for health, name := range status.HealthNames {
		s.add(gauge, "members", "Members by their health, as this node sees it.", memberCounts[health], "health", name)
	}
	for _, region := range clusterView.Regions() {
		// Prometheus renames the label region if the scrape target has one too, so rules use peer_region.
		labels := []string{"region", region, "peer_region", region}
		health := clusterView.RegionHealth(region)
		s.add(gauge, "region_live", "Whether most nodes of a region answer.", convertBool(health == topology.Live || health == topology.Draining), labels...)
		s.add(gauge, "round_trip_seconds", "Smallest recent round trip to a region.", clusterView.RoundTrip(c.self.Region, region).Seconds(), labels...)
		for class := range peer.MeteredClassCount {
			sentBytes, receivedBytes := c.transport.Traffic(region, class)
			labels := append([]string{"class", status.ClassNames[class]}, labels...)
			s.add(counter, "peer_sent_bytes_total", "Bytes sent to the nodes of a region.", float64(sentBytes), labels...)
			s.add(counter, "peer_received_bytes_total", "Bytes received from the nodes of a region.", float64(receivedBytes), labels...)
		}
	}
}
