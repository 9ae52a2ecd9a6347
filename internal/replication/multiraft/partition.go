package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// groupHandler performs the effects of a Partition's groups on the state that the whole node shares.
type groupHandler interface {
	replica.Host
	// perform queues the messages and the jobs of output.
	perform(g *group, output *replica.Output)
	// finishProcess follows each call of Process, also one without output.
	finishProcess(g *group)
	// processDirtyCaches follows each pass over the dirty groups.
	processDirtyCaches()
	// startIO starts the queued jobs and sends the queued messages, once per flush.
	startIO()
	// reportChange follows markChanged, at the end of a flush.
	reportChange(g *group)
}

// Partition holds a set of groups and the state that only they use, and decides when each is processed.
type Partition struct {
	loop    eventloop.Loop
	handler groupHandler
	env     replica.Environment

	groups map[shard.ID]*group
	// groupOrder lets the partition visit the groups in a reproducible order.
	groupOrder []*group

	scheduler scheduler
	notifier  notifier
}

func newPartition(loop eventloop.Loop, handler groupHandler, view replica.NodeView, limits *replica.NodeLimits) *Partition {
	p := &Partition{loop: loop, handler: handler, groups: make(map[shard.ID]*group)}
	p.env = replica.Environment{NodeView: view, NodeLimits: limits, Host: handler, EventClock: eventloop.EventClock{Source: loop, Now: view.StartedAt}, Rand: loop.Rand()}
	p.notifier.timer = loop.NewPriorityTimer(p.continuePeerPass)
	p.scheduler.timer, p.scheduler.flush = loop.NewTimer(p.processBackground), p.flush
	return p
}

// readClock sets the time of the current event.
func (p *Partition) readClock() { p.env.ReadClock() }

func (p *Partition) countVisit(g *group) { p.loop.CountVisit(&g.visitMark) }

func (p *Partition) insertGroup(g *group) {
	p.groups[g.id], g.position = g, len(p.groupOrder)
	p.groupOrder = append(p.groupOrder, g)
}

func (p *Partition) deleteGroup(g *group) {
	last := p.groupOrder[len(p.groupOrder)-1]
	p.groupOrder[g.position], last.position = last, g.position
	p.groupOrder = slices.Delete(p.groupOrder, len(p.groupOrder)-1, len(p.groupOrder))
	delete(p.groups, g.id)
	if g.timer != nil {
		g.timer.Stop()
	}
}
