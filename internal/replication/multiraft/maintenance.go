package multiraft

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// maintenanceSpacing separates the starts of two shards' maintenance on one node.
const maintenanceSpacing = 5 * time.Millisecond

// maintenanceQueue paces the shards whose maintenance is due. Each entry reads cold records on every replica, so
// thousands at once would hold up the writes behind them for seconds.
type maintenanceQueue struct {
	groups    []*group
	nextStart mono.Time
	timer     eventloop.Timer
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
	if g.Status().IsLeader {
		h.planMaintenance(g)
	}
}

func (h *Host) planMaintenance(g *group) {
	timestampMs, write := g.State().TimestampMs, &shard.Write{}
	h.config.Loop.Submit(eventloop.QueueRead, func() error {
		snapshot := h.config.Engine.NewSnapshot()
		defer snapshot.Close()
		reader := storage.NewShardReader(snapshot, uint64(g.id))
		defer reader.Release()
		payload, keys := g.machine.PlanMaintenance(reader, h.computeTimestamp(h.config.Loop.Now(), timestampMs))
		write.Payload, write.KeyHashes, write.AllKeys = append([]byte(nil), payload...), keys.Hashes, keys.All
		return reader.Err()
	}, func() {
		h.readClock()
		g.ProposeMaintenance(write, func(result []byte) {
			g.hasMaintenanceBacklog = len(result) > 0
			h.markDirty(g)
		})
		h.markDirty(g)
	})
}
