package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// An amplified write can store far more than its payload. A replica must apply every committed entry of its log, also
// after a restart, so a node logs such a write only if its disk has room for it and for all others that are unapplied.

const (
	// These multiples of the disk's reserve must remain. A follower leaves less, so that it rarely drops an append.
	leaderReserveFactor, followerReserveFactor = 1, 0.25
	// storedCopyCount counts a new record in the write-ahead log and in a table.
	storedCopyCount = 2
	// maxUncountedAppendBytes is the most committed payload in the last append of a backlog that a follower takes beyond its budget.
	// Deletions can reach it only behind the writes that were in flight when its disk filled.
	maxUncountedAppendBytes = 64 << 10
	// A follower counts a backlog against its budget for one to two backlogChargeIntervals, until its measurements include it.
	backlogChargeInterval = 3 * time.Second
	// diskPollInterval is how often a leader checks whether a held write fits.
	diskPollInterval = 20 * time.Millisecond
	// unfittingEntryTimeout is how long a follower waits for room for a committed entry before it copies the state instead.
	unfittingEntryTimeout = 5 * time.Second
)

// diskReservations holds the reservations of a node's replicas.
type diskReservations struct {
	byReplica map[*core]*diskReservation
	// totalBytes is the sum of their reservedBytes, and followerBytes that of the replicas that do not lead.
	totalBytes, followerBytes uint64
	// floorBudget is half of the budget that was left when the disk was first found below followerReserveFactor, or 0.
	floorBudget uint64
	// backlogBytes holds the committed payload that followers took in the interval that ends at backlogIntervalEnd, and in the one before.
	backlogBytes       [2]uint64
	backlogIntervalEnd mono.Time
	// leaderBytes is that of the leaders with a member on each node.
	leaderBytes map[topology.NodeID]uint64
	queue       diskQueue
}

// diskReservation covers the unapplied amplified entries of one replica.
type diskReservation struct {
	entries []*entry
	bound   growthBound
	// These are its terms of the sums in diskReservations.
	reservedBytes, followerBytes uint64
	countedMembers               []*shard.Member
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
	return uint64(max(e.Liveness.ComputeDiskHeadroom(node, reserveFactor), 0)) / storedCopyCount
}

// computeFollowerBudget lets followers below followerReserveFactor use half of the space that they found, once. They get
// deletions only behind the writes that they have missed.
func (e *Environment) computeFollowerBudget() uint64 {
	all := &e.diskReservations
	if budgetBytes := e.computeDiskBudget(e.Node, followerReserveFactor); budgetBytes > 0 {
		all.floorBudget = 0
		return budgetBytes
	}
	budgetBytes := e.computeDiskBudget(e.Node, 0)
	all.floorBudget = cmp.Or(all.floorBudget, budgetBytes/2)
	// An entry and its records are stored separately.
	return (budgetBytes - min(all.floorBudget, budgetBytes)) / 2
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
	if own := q.env.diskReservations.byReplica[q.core]; own != nil && (len(q.proposed) == 0 || own.entries[0].index < q.proposed[0].index) {
		// paddingBytes may omit the entries that have no proposal.
		sizeBytes += int(own.bound.sumBytes)
	}
	return min(growth.AmplifiedBytes, growth.ShardSizeFactor*min(sizeBytes, growth.AmplifiedBytes))
}

// reserveDiskSpace adds an amplified entry that has entered the log.
func (c *core) reserveDiskSpace(added *entry) {
	all := &c.env.diskReservations
	if all.byReplica == nil {
		all.byReplica, all.leaderBytes = make(map[*core]*diskReservation), make(map[topology.NodeID]uint64)
	}
	if all.byReplica[c] == nil {
		all.byReplica[c] = &diskReservation{}
	}
	own := all.byReplica[c]
	own.entries, own.bound = append(own.entries, added), own.bound.addEntry(added.command.AmplifiedBytes, added.command.WorkLimit)
	c.updateDiskReservation()
}

// updateDiskReservation releases the space of the entries that were applied or replaced.
func (c *core) updateDiskReservation() {
	all := &c.env.diskReservations
	own := all.byReplica[c]
	if own == nil {
		return
	}
	for len(own.entries) > 0 && (c.IsRemoved() || !c.isUnapplied(own.entries[0])) {
		own.bound.sumBytes -= own.entries[0].command.AmplifiedBytes
		own.entries[0], own.entries = nil, own.entries[1:]
	}
	all.totalBytes, all.followerBytes = all.totalBytes-own.reservedBytes, all.followerBytes-own.followerBytes
	for _, member := range own.countedMembers {
		all.leaderBytes[member.Node()] -= own.reservedBytes
	}
	if own.reservedBytes, own.followerBytes, own.countedMembers = own.bound.computeBytes(c.state), 0, c.state.Config.GetMembers(); c.leader != c.id {
		own.followerBytes, own.countedMembers = own.reservedBytes, nil
	}
	for _, member := range own.countedMembers {
		all.leaderBytes[member.Node()] += own.reservedBytes
	}
	all.totalBytes, all.followerBytes = all.totalBytes+own.reservedBytes, all.followerBytes+own.followerBytes
	if len(own.entries) == 0 {
		delete(all.byReplica, c)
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
	if own := c.env.diskReservations.byReplica[c]; own != nil {
		a.bound, a.otherBytes = own.bound, countedBytes-min(own.reservedBytes, countedBytes)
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
	leaderBytes := l.env.diskReservations.leaderBytes
	computeFreeBytes := func(member *shard.Member) int64 {
		return int64(l.env.computeNodeDiskShare(member.Node(), leaderReserveFactor)) - int64(leaderBytes[member.Node()])
	}
	node := slices.MinFunc(l.state.Config.Members, func(a, b *shard.Member) int { return cmp.Compare(computeFreeBytes(a), computeFreeBytes(b)) }).Node()
	admission := l.beginDiskAdmission(l.env.computeNodeDiskShare(node, leaderReserveFactor), leaderBytes[node], leaderBytes[node])
	admission.node = node
	return admission
}

func (a *diskAdmission) admitEntry(amplifiedBytes, workLimit uint64) bool {
	if a.state.WorkBytes > workLimit {
		return true // It will be refused when its turn comes.
	}
	wasFirst := a.isFirst
	a.bound, a.isFirst = a.bound.addEntry(amplifiedBytes, workLimit), false
	return wasFirst || a.otherBytes+a.bound.computeBytes(a.state) <= a.budgetBytes
}

// admitProposal reports whether the disks have room for p. If not, Process runs again soon. admission starts as zero.
func (l *leadership) admitProposal(admission *diskAdmission, p *proposal) bool {
	if p.amplifiedBytes == 0 {
		return true
	}
	if admission.state == nil {
		*admission = l.beginLeaderAdmission()
	}
	queue, node := &l.env.diskReservations.queue, admission.node
	earlier := queue.findEarlierWaiter(l.core)
	if earlier != nil {
		node = earlier.node
	}
	if earlier != nil || !admission.admitEntry(p.amplifiedBytes, l.computeWorkLimit(p)) {
		queue.addWaiter(l.core, node)
		l.scheduleWakeup(l.env.Now.Add(diskPollInterval))
		return false
	}
	// A turn is one write, so that no shard starves another.
	if queue.removeWaiter(l.core) {
		if next := queue.findEarlierWaiter(l.core); next != nil {
			l.env.Host.ScheduleProcess(next.leader.shardID)
		}
	}
	return true
}

// countFittingEntries returns how many of the entries of an append with commitIndex a follower's disk has room for.
func (c *core) countFittingEntries(received []*entry, commitIndex uint64) int {
	all, committedBytes := &c.env.diskReservations, uint64(0)
	// A first entry does not wait for this node's leaders, or two nodes could wait for each other.
	admission := c.beginDiskAdmission(c.env.computeFollowerBudget(), all.totalBytes, all.followerBytes)
	count := slices.IndexFunc(received, func(next *entry) bool {
		if c.hasUnappliedEntry(next.index, next.term) {
			return false
		}
		if next.index <= commitIndex {
			committedBytes += uint64(len(next.write.Payload))
		}
		amplifiedBytes := next.command.AmplifiedBytes
		if all.floorBudget != 0 && int64(amplifiedBytes) > c.env.Liveness.ComputeDiskHeadroom(c.env.Node, 0) {
			return true
		}
		return amplifiedBytes > 0 && !admission.admitEntry(amplifiedBytes, next.command.WorkLimit)
	})
	budgetBytes := admission.budgetBytes
	endsBacklog := committedBytes > 0 && committedBytes <= maxUncountedAppendBytes && received[len(received)-1].index >= commitIndex
	if endsBacklog {
		// All such appends together leave half of floorBudget.
		totalBudget := c.env.computeDiskBudget(c.env.Node, 0)
		budgetBytes = max(budgetBytes, (totalBudget-min(all.floorBudget/2, totalBudget))/4)
	}
	admitBacklog := func() bool {
		// An entry and its records are stored separately.
		return all.chargeBacklog(committedBytes, budgetBytes, c.env.Now) ||
			endsBacklog && c.isNeededForQuorum() && c.env.Liveness.ChargeQuorumBytes(2*storedCopyCount*int64(committedBytes))
	}
	switch {
	case len(received) > 0 && c.mustKeepFlushSpace(), committedBytes > 0 && !admitBacklog():
		count = 0
	case count < 0:
		return len(received)
	}
	if refused := (EntryID{Term: c.term, Index: received[count].index}); refused.Index <= commitIndex && c.io.unfitting != refused {
		c.io.unfitting, c.io.unfittingSince = refused, c.env.Now
	}
	return count
}

// mustKeepFlushSpace reports whether the node's store needs all the free space, and voters with enough space can commit
// without this follower. Otherwise it takes uncommitted entries, since deletions could not be committed.
func (c *core) mustKeepFlushSpace() bool {
	return c.env.Liveness.ComputeDiskHeadroom(c.env.Node, 0) < 0 && !c.isNeededForQuorum()
}

// isNeededForQuorum reports whether the voters that have enough space and reach the leader are no quorum.
func (c *core) isNeededForQuorum() bool {
	leader := c.state.Config.FindReplica(c.leader).Node()
	return !c.state.Config.HasQuorum(func(member *shard.Member) bool { return c.env.Liveness.CanAcknowledge(leader, member.Node()) })
}

// chargeBacklog reports whether byteCount fits into budgetBytes beside the recent backlog of all followers, and if so adds it.
func (r *diskReservations) chargeBacklog(byteCount, budgetBytes uint64, now mono.Time) bool {
	if now >= r.backlogIntervalEnd {
		if r.backlogBytes = [2]uint64{0, r.backlogBytes[0]}; now.Sub(r.backlogIntervalEnd) >= backlogChargeInterval {
			r.backlogBytes[1] = 0
		}
		r.backlogIntervalEnd = now.Add(backlogChargeInterval)
	}
	if r.backlogBytes[0]+r.backlogBytes[1]+byteCount > budgetBytes {
		return false
	}
	r.backlogBytes[0] += byteCount
	return true
}

// needsState reports whether the follower has long been stuck at an entry that does not fit. The shard's present state may
// fit, because later entries have deleted records.
func (c *core) needsState() bool {
	return c.io.unfitting.Term == c.term && c.io.unfitting.Index > c.commit && c.env.Now.Sub(c.io.unfittingSince) >= unfittingEntryTimeout
}
