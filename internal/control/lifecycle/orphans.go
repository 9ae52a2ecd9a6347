package lifecycle

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/router"
	"sunkv/internal/shard"
)

const (
	// orphanRoundInterval separates two rounds over all orphans.
	orphanRoundInterval = 200 * time.Millisecond
	// maxOrphanCheckCount bounds the unanswered checks.
	maxOrphanCheckCount = 512
)

// orphanCollector deletes each orphaned replica once the leader of its shard has confirmed that a quorum has its data.
// Only a notice that drops or replaces the shard deletes an orphan otherwise: a shard that cannot be found keeps it.
type orphanCollector struct {
	config Config
	method *peer.Method
	timer  eventloop.Timer
	// isActive is set during a round and while the next one is scheduled.
	isActive bool
	// unchecked is the rest of the current round.
	unchecked    []shard.ID
	pendingCount int
}

func startOrphanCollector(config Config) {
	c := &orphanCollector{config: config}
	c.method = peer.NewMethod(config.Loop, config.Network, kindOrphanCheck, c.serveCheck)
	c.timer = config.Loop.NewTimer(c.startRound)
	config.Host.Observe(c)
}

// OnShardChange implements shard.Observer.
func (c *orphanCollector) OnShardChange(shard.ID) {
	if !c.isActive && c.config.Host.OrphanCount() > 0 {
		c.isActive = true
		c.timer.Reset(0)
	}
}

func (c *orphanCollector) startRound() {
	c.unchecked = c.config.Host.ListOrphans()
	if c.isActive = len(c.unchecked) > 0; c.isActive {
		c.continueRound()
	}
}

func (c *orphanCollector) continueRound() {
	for ; len(c.unchecked) > 0 && c.pendingCount < maxOrphanCheckCount; c.unchecked = c.unchecked[1:] {
		id := c.unchecked[0]
		orphan, _ := c.config.Host.Inspect(id)
		if orphan.OrphanOf == 0 {
			continue
		}
		c.pendingCount++
		c.sendCheck(orphan, func(isRedundant bool) {
			// An earlier round may have purged the orphan, and a new replica may have taken its place.
			if current, _ := c.config.Host.Inspect(id); isRedundant && current.OrphanOf != 0 {
				c.config.Host.Purge(id)
			}
			c.pendingCount--
			c.continueRound()
		})
	}
	if c.pendingCount == 0 {
		c.timer.Reset(orphanRoundInterval)
	}
}

func (c *orphanCollector) sendCheck(orphan shard.Inspection, done func(isRedundant bool)) {
	c.config.Router.Resolve(string(orphan.Config.Name), true, func(location router.Location, err error) {
		if err != nil {
			done(false)
			return
		}
		check := &OrphanCheck{ShardId: orphan.Config.Id, LastIndex: max(orphan.LastIndex, orphan.AppliedIndex), OrphanOf: uint64(orphan.OrphanOf)}
		c.method.Call(location.Leader, peer.ClassReplication, peer.Marshal(check), queryTimeout, decodeReply(func(reply *OrphanCheckReply, err error) {
			done(err == nil && reply.IsRedundant)
		}))
	})
}

// serveCheck relies on the lease: the log of its holder contains every committed entry, so an orphan's entries beyond
// that log were never acknowledged.
func (c *orphanCollector) serveCheck(message peer.Message, reply func([]byte)) {
	var check OrphanCheck
	if check.UnmarshalVT(message.Payload) != nil {
		return
	}
	host, id := c.config.Host, shard.ID(check.ShardId)
	leader, _ := host.Inspect(id)
	hasEntries := func(member *shard.Member) bool {
		progress := host.Progress(id, member.Node())
		return member.Node() == leader.Leader ||
			member.NodeId != check.OrphanOf && progress.IsCaughtUp && progress.MatchIndex >= min(check.LastIndex, leader.LastIndex)
	}
	isRedundant := leader.IsLeader && leader.HasLease && !leader.IsFenced && leader.Config.HasQuorum(hasEntries)
	reply(peer.Marshal(&OrphanCheckReply{IsRedundant: isRedundant}))
}
