package status

import (
	"fmt"
	"iter"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

const (
	codeIncompatible = "version_incompatible"

	maxClockOffsetSeconds = 5
	maxApplyMs            = 5000
	// A disk is filling below this share of its size, or below this multiple of its reserve.
	minFreeDiskShare, minFreeReserveFactor = 0.15, 1.25
)

// nodeCheck finds one condition in a node's report.
type nodeCheck struct {
	code string
	// describe returns the rest of a sentence whose subject is the node, or "" if the condition does not hold.
	describe func(*adminapi.NodeReport) string
}

func formatIf(holds bool, format string, arguments ...any) string {
	if !holds {
		return ""
	}
	return fmt.Sprintf(format, arguments...)
}

func formatShardCount(count int) string { return english.Plural(count, "shard", "") }

// isServing reports that the node has no warning from which a lack of leaders or of cluster time follows.
func isServing(r *adminapi.NodeReport) bool {
	return r.NotReadyReason == "" && r.Stats.DiskCheckWait == ""
}

func newBlockedCheck(code string, operation adminapi.Operation) nodeCheck {
	return nodeCheck{code, func(r *adminapi.NodeReport) string { return describeBlocked(r, operation) }}
}

func describeBlocked(r *adminapi.NodeReport, operation adminapi.Operation) string {
	shards := r.Blocked[operation]
	return formatIf(shards.Count > 0, "leads %s with an unfinished %s, such as %q: %s", formatShardCount(shards.Count), operation, shards.Name, shards.Cause)
}

// nodeChecks is the one source of a node's warnings and of their metric.
var nodeChecks = []nodeCheck{
	{codeIncompatible, func(r *adminapi.NodeReport) string { return r.Incompatibility }},
	{"disk_check_waiting", func(r *adminapi.NodeReport) string { return r.Stats.DiskCheckWait }},
	{"node_not_ready", func(r *adminapi.NodeReport) string {
		return formatIf(r.NotReadyReason != "" && r.Stats.DiskCheckWait == "", "is not ready: %s", r.NotReadyReason)
	}},
	{"shards_leaderless", func(r *adminapi.NodeReport) string {
		advice := "bring back their voters, or if their data directories are lost, see sunkv recover"
		if r.HearsOverdueQuorums {
			advice = "a quorum of their voters answers, so wait, or act on the other warnings"
		}
		return formatIf(r.Stats.OverdueLeaderCount > 0 && isServing(r), "knows no leader for %d of its shards: %s", r.Stats.OverdueLeaderCount, advice)
	}},
	{"cluster_time_unknown", func(r *adminapi.NodeReport) string {
		return formatIf(r.LacksClusterTime && isServing(r), "does not know cluster time, so the shards that it leads refuse relative expiries and generated stream ids: "+
			"start most nodes of most regions, and check their clocks")
	}},
	{"requests_timing_out", func(r *adminapi.NodeReport) string {
		return formatIf(r.Timeouts.RequestCount > 0, "has just had %d requests time out, the last for shard %q: %s", r.Timeouts.RequestCount, r.Timeouts.Shard, r.Timeouts.Cause)
	}},
	{"replicas_stopped", func(r *adminapi.NodeReport) string {
		return formatIf(r.Stats.StoppedReplicaCount > 0, "has stopped %s at a log entry that its binary does not know: restart it with the newest binary of the cluster",
			english.Plural(r.Stats.StoppedReplicaCount, "replica", ""))
	}},
	{"replicas_orphaned", func(r *adminapi.NodeReport) string { return describeOrphans(r.Stats.OrphanCount) }},
	{"replicas_fenced", func(r *adminapi.NodeReport) string {
		shards := r.Lifecycle.FencedShards
		return formatIf(shards.Count > 0, "holds replicas of %s that a recovery has stopped, such as %q: finish with sunkv recover, or if the name has another shard, see sunkv shard copies",
			formatShardCount(shards.Count), shards.Name)
	}},
	{"catalog_check_waiting", func(r *adminapi.NodeReport) string {
		names := r.Lifecycle.AwaitedNodes
		return formatIf(len(names) > 0 && r.Incompatibility == "", "refuses unknown shard names, because the catalog may have lost the records of shards on the silent nodes %s: "+
			"start them, or give up their disks with sunkv node accept-loss or sunkv node remove", strings.Join(names, ", "))
	}},
	{"fork_check_waiting", func(r *adminapi.NodeReport) string {
		names := r.Lifecycle.ForkCheckNodes
		return formatIf(len(names) > 0 && r.Incompatibility == "", "holds back replicas after an accepted loss, because their shards may have continued on the nodes %s, which are silent or commit nothing: "+
			"start or reconnect them, or give up the disks of silent ones with sunkv node accept-loss or sunkv node remove", strings.Join(names, ", "))
	}},
	{"removal_blocked", func(r *adminapi.NodeReport) string {
		return formatIf(r.Lifecycle.RemovalWait != "", "cannot leave the cluster, because %s", r.Lifecycle.RemovalWait)
	}},
	{"shards_degraded", func(r *adminapi.NodeReport) string {
		return formatIf(r.Stats.DegradedCount > 0, "leads %s with a lost voter: take no other node out of service until that is rebuilt",
			formatShardCount(r.Stats.DegradedCount))
	}},
	{"shards_missing", func(r *adminapi.NodeReport) string {
		return formatIf(r.Stats.MissingShardCount > 0, "has catalog records of at least %s whose voters are all lost, such as %q: see sunkv shard copies, and sunkv recover",
			formatShardCount(r.Stats.MissingShardCount), r.Stats.MissingShardName)
	}},
	{"shards_unreachable", func(r *adminapi.NodeReport) string {
		return formatIf(r.UnreachableShards.Count > 0, "has catalog records of at least %s without a voter on any node that answers, such as %q: "+
			"bring back the silent nodes", formatShardCount(r.UnreachableShards.Count), r.UnreachableShards.Name)
	}},
	{"replicas_differ", func(r *adminapi.NodeReport) string {
		stats := r.Stats.Checksums
		return formatIf(stats.DivergentCount > 0, "has found %s whose replicas hold different records, such as %q: see sunkv shard check",
			formatShardCount(stats.DivergentCount), stats.DivergentName)
	}},
	{"replicas_unverified", func(r *adminapi.NodeReport) string {
		stats := r.Stats.Checksums
		return formatIf(stats.UnverifiedCount > 0, "has voters of %s that may all be copies of one replica, such as %q: see sunkv shard check",
			formatShardCount(stats.UnverifiedCount), stats.UnverifiedName)
	}},
	{"replicas_archived", func(r *adminapi.NodeReport) string {
		stats := r.Stats.Archives
		return formatIf(stats.Count > 0, "holds %s with %s of replicas that differed or were replaced without a comparison, such as %s of shard %q: see sunkv backup --archive, and sunkv shard delete-archive",
			english.Plural(stats.Count, "archive", ""), humanize.Bytes(stats.SizeBytes), stats.ID, stats.ShardName)
	}},
	newBlockedCheck("voters_colocated", adminapi.OperationSeparation),
	newBlockedCheck("repair_blocked", adminapi.OperationRepair),
	newBlockedCheck("drain_blocked", adminapi.OperationDrain),
	{"restriction_blocked", func(r *adminapi.NodeReport) string {
		if shards := r.Lifecycle.ExcludedShards; shards.Count > 0 {
			return fmt.Sprintf("holds data of %s outside the allowed regions, because %s", formatShardCount(shards.Count), shards.Cause)
		}
		return describeBlocked(r, adminapi.OperationRestriction)
	}},
	newBlockedCheck("pin_blocked", adminapi.OperationPin),
	newBlockedCheck("restore_unfinished", adminapi.OperationRestore),
	{"names_reserved", func(r *adminapi.NodeReport) string {
		return formatIf(r.ReservedNameCount > 0, "has catalog records of %s that a restore has not reached: see sunkv shard list, "+
			"and finish or cancel with sunkv restore", formatShardCount(r.ReservedNameCount))
	}},
	{"disk_full", func(r *adminapi.NodeReport) string {
		return formatIf(r.Stats.Resources.IsDiskLow, "%s, so its shards refuse growth: delete data, or add space or a node", describeDisk(r.Stats.Resources))
	}},
	{"disk_filling", func(r *adminapi.NodeReport) string {
		disk := r.Stats.Resources
		minFreeBytes := max(minFreeDiskShare*float64(disk.DiskSizeBytes), minFreeReserveFactor*float64(disk.DiskReserveBytes))
		return formatIf(!disk.IsDiskLow && float64(disk.DiskAvailableBytes) < minFreeBytes, "%s, and its shards will refuse growth below %s: add space or a node",
			describeDisk(disk), humanize.Bytes(uint64(disk.DiskReserveBytes)))
	}},
	{"copies_exceed_disk", func(r *adminapi.NodeReport) string {
		return formatIf(r.OversizedCopyCount > 0, "%s, which is too little for %s that it must receive: add space or a node",
			describeDisk(r.Stats.Resources), formatShardCount(r.OversizedCopyCount))
	}},
	{"apply_stalled", func(r *adminapi.NodeReport) string {
		ageMs := r.Stats.Resources.LongestApplyMs
		return formatIf(ageMs > maxApplyMs, "has been applying one shard's writes for %d s, while its requests wait: check the disk and the CPU", ageMs/1000)
	}},
	{"connections_exhausted", func(r *adminapi.NodeReport) string {
		limit := r.Stats.Resources.MaxClientConnectionCount
		return formatIf(limit > 0 && r.Stats.Resources.ClientConnectionCount >= limit,
			"refuses new clients at its limit of %d: raise --max-connections and the open-file limit", limit)
	}},
	{"client_buffers_full", func(r *adminapi.NodeReport) string {
		return formatIf(r.Stats.Resources.AreClientBuffersScarce, "buffers %s for its clients, and pauses those that do not read their replies",
			humanize.Bytes(uint64(r.Stats.Resources.ClientBufferBytes)))
	}},
	{"clock_unbounded", func(r *adminapi.NodeReport) string {
		cause := r.BoundedClock.FallbackCause
		return formatIf(cause != "", "uses no clock error bound, so reads of hot keys wait for writes: %s", cause)
	}},
	{"vmclock_unused", func(r *adminapi.NodeReport) string {
		return formatIf(r.VMClockError != "", "cannot use its machine's VMClock device, so it would not notice a restored snapshot: %s", r.VMClockError)
	}},
	{"clock_offset", func(r *adminapi.NodeReport) string {
		return formatIf(math.Abs(r.ClockOffsetSeconds) > maxClockOffsetSeconds && isServing(r), "has a wall clock that is %+.0f s from cluster time", r.ClockOffsetSeconds)
	}},
}

func describeOrphans(count int) string {
	return formatIf(count > 0, "holds %s of its former node id, whose data no quorum is known to have: keep its data directory, and if that lasts, see sunkv recover and sunkv shard copies",
		english.Plural(count, "replica", ""))
}

func describeDisk(disk adminapi.Resources) string {
	usedPercent := 100 - 100*float64(disk.DiskAvailableBytes)/float64(disk.DiskSizeBytes)
	return fmt.Sprintf("has a disk that is %.0f%% full, with %s free", usedPercent, humanize.Bytes(uint64(disk.DiskAvailableBytes)))
}

// EvaluateChecks yields the code of every warning that a node can raise about itself, and whether report raises it.
func EvaluateChecks(report *adminapi.NodeReport) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for _, check := range nodeChecks {
			if !yield(check.code, check.describe(report) != "") {
				return
			}
		}
	}
}

func findNodeWarnings(node adminapi.NodeStatus) (warnings []adminapi.Warning) {
	addWarning := func(code, predicate string) {
		if predicate != "" {
			warnings = append(warnings, adminapi.Warning{Code: code, Message: "node " + node.Name + " " + predicate})
		}
	}
	switch {
	case node.Incompatibility != "":
		addWarning(codeIncompatible, "runs, but cannot connect: "+node.Incompatibility)
	case node.Report != nil && node.Report.Incompatibility != "" && !isServing(node.Report):
		// Its other warnings would take the nodes that refuse it for failed.
		addWarning(codeIncompatible, node.Report.Incompatibility)
	case node.Health == HealthNames[topology.Lost]:
		addWarning("node_lost", "is lost, so its replicas are rebuilt on other nodes")
	case node.Report == nil:
		addWarning("node_unreachable", "does not answer")
	default:
		for _, check := range nodeChecks {
			addWarning(check.code, check.describe(node.Report))
		}
	}
	return warnings
}
