package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// An amplified write can store far more than its payload. A replica must apply every committed entry of its log, also
// after a restart, so a node logs such a write only if its disk has free space for it and for all others that are unapplied.

const (
	// maxUncountedAppendBytes is the most committed payload in the last append of a backlog that a follower takes beyond its budget.
	// Deletions can reach it only behind the writes that were in flight when its disk filled.
	maxUncountedAppendBytes = 64 << 10
	// diskFullTimeout is how long a follower waits for free space for a committed entry before it copies the state instead.
	diskFullTimeout = 5 * time.Second
)

// diskReservation covers the unapplied amplified entries of one replica.
type diskReservation struct {
	entries []*entry
	bound   growthBound
}

// growthBound summarizes amplified entries.
type growthBound struct{ sumBytes, maxBytes, maxWorkLimit uint64 }

func (b growthBound) addEntry(amplifiedBytes, workLimit uint64) growthBound {
	return growthBound{sumBytes: b.sumBytes + amplifiedBytes, maxBytes: max(b.maxBytes, amplifiedBytes), maxWorkLimit: max(b.maxWorkLimit, workLimit)}
}

// computeBytes returns the most that the entries can add to state. Stored bytes count as work, so only one entry can
// pass the work limit.
func (b growthBound) computeBytes(state *shard.State) uint64 {
	if state.WorkBytes > b.maxWorkLimit {
		return 0
	}
	return min(b.sumBytes, b.maxWorkLimit-state.WorkBytes+b.maxBytes)
}

// computeDiskBudget returns the record bytes that node can store and still keep reserveFactor times its reserve.
func (e *Environment) computeDiskBudget(node topology.NodeID, reserveFactor float64) uint64 {
	return diskspace.ConvertToBudget(e.Liveness.ComputeDiskHeadroom(node, reserveFactor))
}

// boundAmplifiedBytes returns what a write with growth can add, if it is queued next.
func (q *requests) boundAmplifiedBytes(growth kv.Growth) int {
	if len(q.queued)+len(q.unapplied) == 0 {
		q.paddingBytes = 0
	}
	if growth.ShardSizeFactor == 0 {
		q.paddingBytes = min(q.paddingBytes+growth.AmplifiedBytes, math.MaxInt32)
		return growth.AmplifiedBytes
	}
	sizeBytes := int(q.state.UserBytes) + q.log.SizeBytes() + q.writeBytes + q.paddingBytes
	if own := q.diskReservation; own != nil && (len(q.proposed) == 0 || own.entries[0].index < q.proposed[0].index) {
		// paddingBytes may omit the entries that have no proposal.
		sizeBytes += int(own.bound.sumBytes)
	}
	return min(growth.AmplifiedBytes, growth.ShardSizeFactor*min(sizeBytes, growth.AmplifiedBytes))
}

// reserveDiskSpace adds an amplified entry that has entered the log.
func (c *core) reserveDiskSpace(added *entry) {
	if c.diskReservation == nil {
		c.diskReservation = &diskReservation{}
	}
	own := c.diskReservation
	own.entries, own.bound = append(own.entries, added), own.bound.addEntry(added.command.AmplifiedBytes, added.command.WorkLimit)
	c.updateDiskReservation()
}

// updateDiskReservation releases the space of the entries that were applied or replaced.
func (c *core) updateDiskReservation() {
	own := c.diskReservation
	if own == nil {
		return
	}
	for len(own.entries) > 0 && (c.IsRemoved() || !c.isUnapplied(own.entries[0])) {
		own.bound.sumBytes -= own.entries[0].command.AmplifiedBytes
		own.entries[0], own.entries = nil, own.entries[1:]
	}
	reservation := diskspace.Reservation{RecordBytes: own.bound.computeBytes(c.state)}
	if c.leader == c.id {
		for _, member := range c.state.Config.Members {
			reservation.Members = append(reservation.Members, member.Node())
		}
	}
	c.env.DiskSpace.Reserve(uint64(c.shardID), reservation)
	if len(own.entries) == 0 {
		c.diskReservation = nil
	}
}

func (c *core) isUnapplied(logged *entry) bool {
	return logged.index > c.state.Index && logged.index-c.state.Index <= uint64(len(c.unapplied)) && c.unapplied[logged.index-c.state.Index-1] == logged
}

// diskAdmission decides which of a replica's next amplified entries fit on its disk.
type diskAdmission struct {
	state                   *shard.State
	bound                   growthBound
	otherBytes, budgetBytes uint64
	// isFirst admits one entry whose bound exceeds the budget. Most entries store far less than their bound.
	isFirst bool
	// node has the disk, at a leader.
	node topology.NodeID
}

// beginDiskAdmission takes the node's reserved bytes that count against budgetBytes, and those that a first entry waits for.
func (c *core) beginDiskAdmission(budgetBytes, countedBytes, awaitedBytes uint64) diskAdmission {
	a := diskAdmission{state: c.state, otherBytes: countedBytes, budgetBytes: budgetBytes, isFirst: awaitedBytes == 0 && budgetBytes > 0}
	if own := c.diskReservation; own != nil {
		a.bound, a.otherBytes = own.bound, countedBytes-min(c.env.DiskSpace.FindReservedBytes(uint64(c.shardID)), countedBytes)
	}
	return a
}

// computeNodeDiskShare leaves an equal share of node's space to every peer of this node, since each may lead other
// shards there. An entry that the followers cannot take would block the deletions behind it.
func (e *Environment) computeNodeDiskShare(node topology.NodeID, reserveFactor float64) uint64 {
	return e.computeDiskBudget(node, reserveFactor) / uint64(e.Liveness.PeerCount()+1)
}

// computeDiskShare returns the smallest share among the members.
func (l *leadership) computeDiskShare(reserveFactor float64) uint64 {
	budgetBytes := uint64(math.MaxUint64)
	for _, member := range l.state.Config.Members {
		budgetBytes = min(budgetBytes, l.env.computeNodeDiskShare(member.Node(), reserveFactor))
	}
	return budgetBytes
}

// beginLeaderAdmission takes the member's disk with the least unreserved share.
func (l *leadership) beginLeaderAdmission() diskAdmission {
	computeFreeBytes := func(member *shard.Member) int64 {
		return int64(l.env.computeNodeDiskShare(member.Node(), diskspace.GrowthFactor)) - int64(l.env.DiskSpace.SumLeaderReservations(member.Node()))
	}
	node := slices.MinFunc(l.state.Config.Members, func(a, b *shard.Member) int { return cmp.Compare(computeFreeBytes(a), computeFreeBytes(b)) }).Node()
	reservedBytes := l.env.DiskSpace.SumLeaderReservations(node)
	admission := l.beginDiskAdmission(l.env.computeNodeDiskShare(node, diskspace.GrowthFactor), reservedBytes, reservedBytes)
	admission.node = node
	return admission
}

func (a *diskAdmission) admitEntry(amplifiedBytes, workLimit uint64) bool {
	if a.state.WorkBytes > workLimit {
		return true // It will be refused when it is applied.
	}
	wasFirst := a.isFirst
	a.bound, a.isFirst = a.bound.addEntry(amplifiedBytes, workLimit), false
	return wasFirst || a.otherBytes+a.bound.computeBytes(a.state) <= a.budgetBytes
}

// admitProposal reports whether the disks have free space for p. If not, Process runs again soon. admission starts as zero.
func (l *leadership) admitProposal(admission *diskAdmission, p *proposal) bool {
	if p.amplifiedBytes == 0 {
		return true
	}
	if admission.state == nil {
		*admission = l.beginLeaderAdmission()
	}
	queue, node := &l.env.DiskSpace.Waiters, admission.node
	earlier := l.findEarlierDiskWaiter()
	if earlier != nil {
		node = earlier.Node
	}
	if earlier != nil || !admission.admitEntry(p.amplifiedBytes, l.computeWorkLimit(p)) {
		queue.AddWaiter(uint64(l.shardID), node, l.env.Now)
		l.scheduleWakeup(l.env.Now.Add(diskspace.PollInterval))
		return false
	}
	// A waiter gets one write, so that no shard starves another.
	if queue.RemoveWaiter(uint64(l.shardID)) {
		if next := l.findEarlierDiskWaiter(); next != nil {
			l.env.Host.ScheduleProcess(shard.ID(next.ShardID))
		}
	}
	return true
}

func (c *core) findEarlierDiskWaiter() *diskspace.Waiter {
	return c.env.DiskSpace.Waiters.FindEarlierWaiter(uint64(c.shardID), c.env.Now, func(node topology.NodeID) bool { return c.state.Config.FindNode(node) != nil })
}

// countFittingEntries returns how many of the entries of an append with commitIndex a follower's disk has free space for.
func (c *core) countFittingEntries(received []*entry, commitIndex uint64) int {
	disk, committedBytes := c.env.DiskSpace, uint64(0)
	budgetBytes, isNearlyFull := disk.ComputeFollowerBudget()
	totalBytes, followerBytes := disk.SumReservations()
	// A first entry does not wait for this node's leaders, or two nodes could wait for each other.
	admission := c.beginDiskAdmission(budgetBytes, totalBytes, followerBytes)
	count := slices.IndexFunc(received, func(next *entry) bool {
		if c.hasUnappliedEntry(next.index, next.term) {
			return false
		}
		if next.index <= commitIndex {
			committedBytes += uint64(len(next.write.Payload))
		}
		amplifiedBytes := next.command.AmplifiedBytes
		if isNearlyFull && int64(amplifiedBytes) > disk.ComputeHeadroom(0) {
			return true
		}
		return amplifiedBytes > 0 && !admission.admitEntry(amplifiedBytes, next.command.WorkLimit)
	})
	endsBacklog := committedBytes > 0 && committedBytes <= maxUncountedAppendBytes && received[len(received)-1].index >= commitIndex
	if endsBacklog {
		budgetBytes = max(budgetBytes, disk.ComputeLastAppendBudget())
	}
	admitBacklog := func() bool {
		// An entry and its records are stored separately.
		return disk.ChargeBacklog(committedBytes, budgetBytes, c.env.Now) ||
			endsBacklog && c.isNeededForQuorum() && disk.ChargeQuorumBytes(2*diskspace.StoredCopyCount*int64(committedBytes))
	}
	switch {
	case len(received) > 0 && c.mustKeepFlushSpace(), committedBytes > 0 && !admitBacklog():
		count = 0
	case count < 0:
		return len(received)
	}
	refused, previous := EntryID{Term: c.term, Index: received[count].index}, c.io.refusedEntry
	// The appends in flight behind a refused one must not restart diskFullTimeout.
	followsPrevious := previous.Term == c.term && c.lastIndex < previous.Index && previous.Index < refused.Index
	if refused.Index <= commitIndex && refused != previous && !followsPrevious {
		c.io.refusedEntry, c.io.refusedSince = refused, c.env.Now
	}
	return count
}

// mustKeepFlushSpace reports whether the node's store needs all the free space, and voters with enough space can commit
// without this follower. Otherwise it takes uncommitted entries, since deletions could not be committed.
func (c *core) mustKeepFlushSpace() bool {
	return c.env.DiskSpace.ComputeHeadroom(0) < 0 && !c.isNeededForQuorum()
}

// isNeededForQuorum reports whether the voters that have enough space and reach the leader are no quorum.
func (c *core) isNeededForQuorum() bool {
	leader := c.state.Config.FindReplica(c.leader).Node()
	return !c.state.Config.HasQuorum(func(member *shard.Member) bool { return c.env.Liveness.CanAcknowledge(leader, member.Node()) })
}

// needsState reports whether the follower has long been stuck at an entry that does not fit. The shard's present state may
// fit, because later entries have deleted records.
func (c *core) needsState() bool {
	return c.io.refusedEntry.Term == c.term && c.io.refusedEntry.Index > c.commit && c.env.Now.Sub(c.io.refusedSince) >= diskFullTimeout
}
