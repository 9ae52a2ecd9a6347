package multiraft

import (
	"errors"
	"math"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// maintenanceSpacing separates the starts of two shards' maintenance on one node.
const maintenanceSpacing = 5 * time.Millisecond

// Beyond one per shard, a node has a limited number of entries in flight. Writes wait behind them, so that limit grows only while
// they take less than maxMaintenanceDuration. Each needs maintenanceDiskBytes above the disk reserve of every member.
const (
	minExtraMaintenanceCount = 8
	maxExtraMaintenanceCount = 64
	maxMaintenanceDuration   = 400 * time.Millisecond
	maintenanceDiskBytes     = 64 << 20
)

// The removal of a record writes its key up to four times, and frees space only after a sweep and a compaction. Below a
// member's disk reserve, a node's maintenance therefore removes in reclaimDuration only as many bytes of keys as that member
// has beyond half its reserve, and at least minRemovalBytesPerSecond.
const (
	reclaimDuration          = 100 * time.Second
	minRemovalBytesPerSecond = 128 << 10
	// removalOverheadBytes is what a stored key takes beyond its own size.
	removalOverheadBytes = 16
)

// maintenanceQueue paces the shards whose maintenance is due. Each entry reads cold records on every replica, so
// thousands at once would hold up the writes behind them for seconds.
type maintenanceQueue struct {
	groups    []*group
	nextStart mono.Time
	timer     eventloop.Timer
	// nextRemovalTime is when the removals on nearly full disks are back within their rate.
	nextRemovalTime mono.Time
	// extraWriteLimit is 0 until finishExtraWrites sets it.
	extraWriteCount, extraWriteLimit int
}

// finishExtraWrites adjusts the limit to the duration of a plan with writeCount further entries.
func (q *maintenanceQueue) finishExtraWrites(writeCount int, duration time.Duration) {
	limit := max(q.extraWriteLimit, minExtraMaintenanceCount)
	if writeCount > 0 && duration > maxMaintenanceDuration {
		q.extraWriteLimit = limit / 2
	} else if writeCount > 0 && q.extraWriteCount >= limit {
		q.extraWriteLimit = min(limit+1, maxExtraMaintenanceCount)
	}
	q.extraWriteCount -= writeCount
}

// queueMaintenance lets a shard with a backlog skip the queue, or it could fall behind its clients without bound.
func (h *Host) queueMaintenance(g *group) {
	if g.hasMaintenanceBacklog {
		h.planMaintenance(g)
		return
	}
	q := &h.maintenance
	if len(q.groups) == 0 {
		q.timer.Reset(max(q.nextStart.Sub(h.env.Now), 0))
	}
	q.groups = append(q.groups, g)
}

func (h *Host) startQueuedMaintenance() {
	h.readClock()
	q := &h.maintenance
	g := q.groups[0]
	q.groups[0], q.groups = nil, q.groups[1:]
	if q.nextStart = h.env.Now.Add(maintenanceSpacing); len(q.groups) > 0 {
		q.timer.Reset(maintenanceSpacing)
	}
	// A former leader may be replacing or deleting its records by now.
	if g.Status().IsLeader || g.IsSuspendedLeader() {
		h.planMaintenance(g)
	}
}

// computeRemovalRate returns the bytes of keys per second that maintenance may remove, or 0 if that is unlimited.
func (h *Host) computeRemovalRate(g *group) float64 {
	var headroomBytes int64 = math.MaxInt64
	for _, member := range g.counted.config.GetMembers() {
		if h.config.Liveness.IsDiskLow(member.Node()) {
			headroomBytes = min(headroomBytes, h.config.Liveness.ComputeDiskHeadroom(member.Node(), diskspace.MetadataFactor))
		}
	}
	if headroomBytes == math.MaxInt64 {
		return 0
	}
	return max(float64(headroomBytes)/reclaimDuration.Seconds(), minRemovalBytesPerSecond)
}

// paceRemovals delays the next maintenance of g for the records that it has lost since the state previous.
func (h *Host) paceRemovals(g *group, previous shard.Status) {
	status, q := g.Status(), &h.maintenance
	if bytesPerSecond := h.computeRemovalRate(g); bytesPerSecond > 0 && status.Term == previous.Term {
		removedBytes := status.DeletedKeyBytes - previous.DeletedKeyBytes + removalOverheadBytes*(status.DeletionCount-previous.DeletionCount)
		q.nextRemovalTime = max(q.nextRemovalTime, h.env.Now).Add(time.Duration(float64(removedBytes) / bytesPerSecond * float64(time.Second)))
		g.DelayMaintenance(q.nextRemovalTime)
	}
}

// reserveExtraMaintenance returns the number of further entries that g may propose for timerCount new timers.
func (h *Host) reserveExtraMaintenance(g *group, timerCount int) int {
	limit := int64(max(h.maintenance.extraWriteLimit, minExtraMaintenanceCount))
	for _, member := range g.counted.config.GetMembers() {
		limit = min(limit, h.config.Liveness.ComputeDiskHeadroom(member.Node(), diskspace.GrowthFactor)/maintenanceDiskBytes)
	}
	extraCount := min((timerCount+kv.MaintenanceTimerCount/2)/kv.MaintenanceTimerCount, max(int(limit)-h.maintenance.extraWriteCount, 0))
	h.maintenance.extraWriteCount += extraCount
	return extraCount
}

// backlogGrowth detects from a shard's stored size that maintenance falls behind, whichever writes cause that.
type backlogGrowth struct {
	// minUserBytes is the smallest size since the backlog began, and planCount the number of consecutive plans above it.
	minUserBytes uint64
	planCount    int
}

// recordSize returns the further timers that a plan should run at a size of userBytes: one more entry's than in the last plan,
// until the size is back at minUserBytes.
func (b *backlogGrowth) recordSize(userBytes uint64, hasBacklog bool) (timerCount int) {
	if !hasBacklog || userBytes <= b.minUserBytes {
		*b = backlogGrowth{minUserBytes: userBytes}
	} else {
		b.planCount = min(b.planCount+1, maxExtraMaintenanceCount)
	}
	return b.planCount * kv.MaintenanceTimerCount
}

// planMaintenance proposes one entry, and with a backlog as many more as the writes since the last plan, or the shard's growth,
// require. A shard thus keeps up with its clients, and a mass expiry in an idle one takes no larger share of the apply worker.
func (h *Host) planMaintenance(g *group) {
	timestampMs, startTime, extraCount := g.State().TimestampMs, h.env.Now, 0
	timerCount := max(g.TakeTimerEstimate(), g.backlogGrowth.recordSize(g.Status().UserBytes, g.hasMaintenanceBacklog))
	if g.hasMaintenanceBacklog {
		extraCount = h.reserveExtraMaintenance(g, timerCount)
	}
	var writes []kv.MaintenanceWrite
	var panicErr error
	view, acceptedIndex, isDamaged := g.ReadState().View(), g.State().AcceptedIndex, false
	h.config.Loop.Submit(eventloop.QueueRead, func() error {
		snapshot := h.config.Engine.NewSnapshot()
		defer snapshot.Close()
		reader := storage.NewShardReader(snapshot, uint64(g.id))
		defer reader.Release()
		reader.AcceptedIndex, reader.RequiresHashes = acceptedIndex, view.RequiresHashes
		panicErr = reader.RunMachine(func() {
			writes = g.machine.PlanMaintenance(reader, h.env.ComputeShardTimeMs(h.config.Loop.Now(), timestampMs), 1+extraCount)
		})
		if isDamaged = errors.Is(reader.Err(), storage.ErrDamagedRecord); isDamaged || errors.Is(reader.Err(), kv.ErrInconsistentRecords) {
			writes = nil
			return nil
		}
		return reader.Err()
	}, func() {
		h.readClock()
		if isDamaged {
			h.reportDamage(g, &view, acceptedIndex)
		}
		h.reportMachinePanic(g, panicErr)
		previous := g.Status()
		g.ProposeMaintenance(writes, func(hasBacklog bool) {
			h.maintenance.finishExtraWrites(extraCount, h.env.Now.Sub(startTime))
			if g.hasMaintenanceBacklog = hasBacklog; hasBacklog {
				h.paceRemovals(g, previous)
			}
			h.markDirty(g)
		})
		h.markDirty(g)
	})
}
