package replica

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
)

// The work of a write is known only once it is applied, and commit does not wait for that. A window in payload bytes would
// therefore let a small pipeline commit minutes of work, or gigabytes of records. So the state counts the work of all
// writes, and each entry carries a limit for that count. Every replica refuses an entry that finds its limit exceeded,
// which takes no time.

// workWindowBytes bounds the work that is committed ahead of a write and that its leader has not applied yet.
const workWindowBytes = 512 << 20

// popWindowDivisor lowers that window for a pop. Its result is kept until its client takes it, and is less than its work.
const popWindowDivisor = 8

// Up to maxPopWindowShareCount shards with writes in flight share the window of pops, until a pop misses its limit.
const maxPopWindowShareCount = 16

// fullPopWindowTime is how long pops get the whole window after the work of other writes has made one miss its limit.
const fullPopWindowTime = 10 * time.Second

// minRewriteWindowBytes is the least to which a lack of disk space lowers that window.
const minRewriteWindowBytes = 2 << 20

// AddWork implements kv.WorkCounter.
func (t *txn) AddWork(workBytes int) {
	if t.workLimit != 0 {
		t.state.WorkBytes += uint64(workBytes)
	}
}

func (t *txn) exceedsWorkLimit() bool { return t.workLimit != 0 && t.state.WorkBytes > t.workLimit }

func (c *core) findWorkWindow() uint64 { return cmp.Or(c.env.MaxWorkWindowBytes, workWindowBytes) }

// hasWorkBacklog reports whether another leader had applied over a window more work than this replica has, when it proposed one of
// this replica's entries. The number of those entries says nothing about the time that they take.
func (c *core) hasWorkBacklog() bool {
	for _, logged := range slices.Backward(c.listEntriesOfOtherLeaders()) {
		if limit := logged.command.WorkLimit; limit != 0 {
			return limit > c.state.WorkBytes+2*c.findWorkWindow()
		}
	}
	return false
}

// listEntriesOfOtherLeaders returns the unapplied entries, without those of a term in which this replica leads.
func (c *core) listEntriesOfOtherLeaders() []*entry {
	if c.leader != c.id {
		return c.unapplied
	}
	if c.state.Term == c.term {
		return nil // The search would cost a cache miss per step.
	}
	count, _ := slices.BinarySearchFunc(c.unapplied, c.term, func(logged *entry, term uint64) int { return cmp.Compare(logged.term, term) })
	return c.unapplied[:count]
}

// computeWorkLimit returns Command.WorkLimit for a write that is proposed now. One that can store more than it carries
// also waits for a follower whose backlog might not fit on its disk, unless that copies or installs a state.
func (l *leadership) computeWorkLimit(p *proposal) uint64 {
	if p.write.Session == 0 {
		return 0 // Maintenance and loads have their own bounds.
	}
	limit, reserveFactor := l.state.WorkBytes+l.findWorkWindow(), diskspace.FollowerFactor
	if p.popWindowBytes > 0 {
		limit = l.state.WorkBytes + p.popWindowBytes
	}
	if p.amplifiedBytes > 0 {
		reserveFactor = diskspace.GrowthFactor
	} else if !p.mayRewrite {
		return limit
	}
	if p.mayRewrite {
		// Such writes are common and mostly small, so they share the space by their real work instead of reserving their bounds.
		shareBytes := l.computeDiskShare(reserveFactor) / uint64(max(l.env.WriteWindow.ActiveShardCount, 1))
		if p.amplifiedBytes > 0 {
			// A shard reserves at most its window and one bound. If those fit, any number of small scripts can be in flight.
			shareBytes /= 2
		}
		limit = min(limit, l.state.WorkBytes+max(shareBytes, minRewriteWindowBytes))
	}
	for _, peer := range l.peers {
		if f := peer.follower; f.applied != 0 && peer.isMember && l.isCaughtUp(peer) {
			limit = min(limit, f.workBytes+max(l.env.computeDiskBudget(peer.Node, reserveFactor), minRewriteWindowBytes))
		}
	}
	return limit
}

func (q *requests) choosePopWindow(l *leadership, p *proposal) {
	if p.proposer = l; p.isPop && q.env.Now >= l.fullPopWindowEnd {
		shareCount := uint64(1)
		if q.env.Now >= l.unsharedPopWindowEnd {
			shareCount = uint64(min(max(q.env.WriteWindow.ActiveShardCount, 1), maxPopWindowShareCount))
		}
		p.popWindowBytes, p.popResultBytes = q.findWorkWindow()/popWindowDivisor/shareCount, q.popResultBytes
	}
}

// observePop takes the outcome of a logged write. Behind costly writes with small results, each repeat of a pop would miss its limit again.
func (q *requests) observePop(p *proposal, outcome shard.Outcome, result []byte) {
	if !p.isPop {
		return
	}
	q.popResultBytes += uint64(len(result))
	if outcome != shard.OutcomeWorkExceeded {
		return
	}
	// The share has bounded the pops that were sent with a wrong estimate. Their routers now know the size of the results.
	if p.proposer.unsharedPopWindowEnd = q.env.Now.Add(fullPopWindowTime); q.popResultBytes-p.popResultBytes < p.popWindowBytes/popWindowDivisor {
		p.proposer.fullPopWindowEnd = q.env.Now.Add(fullPopWindowTime)
	}
}
