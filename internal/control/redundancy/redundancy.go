package redundancy

import (
	"time"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// orphanRoundInterval separates two rounds over all orphans.
	orphanRoundInterval = 200 * time.Millisecond
	// maxRedundancyCheckCount bounds the unanswered checks of orphans.
	maxRedundancyCheckCount = 512
	// confirmationLifetime is how long a check lets staging evict a copy. It counts from the request, so a pause cannot extend it.
	confirmationLifetime = 5 * time.Second
	// copyCheckInterval separates a reply from the next check of its copy, and maxCopyCount bounds Checker.copies.
	copyCheckInterval = 3 * time.Second
	maxCopyCount      = 4096
)

// Checker deletes an orphaned replica, and lets staging evict a copy, once the shard's leader has confirmed
// that a quorum has that data. Otherwise only the notice of a drop or a recovery deletes them: a shard that cannot be found keeps its data.
type Checker struct {
	config Config
	method *peer.Method
	timer  eventloop.Timer
	// isActive is set during a round and while the next one is scheduled.
	isActive bool
	// unchecked is the rest of the current round.
	unchecked    []shard.ID
	pendingCount int
	// copies holds, for each pending or recent check, the time at which its confirmation expires, or 0 without one.
	copies map[shard.ID]mono.Time
	// failedCheckCounts holds the consecutive failed checks of each excluded copy.
	failedCheckCounts map[shard.ID]int
	// isCheckingAbandonment is set while AbandonUnverifiableID waits for leaders.
	isCheckingAbandonment bool
	// nextAbandonmentTime leaves the turn to another unverifiable node.
	nextAbandonmentTime mono.Time
	release             copyRelease
}

// StartChecker starts a Checker, whose methods must be called on the event loop.
func StartChecker(config Config) *Checker {
	c := &Checker{config: config, copies: make(map[shard.ID]mono.Time), failedCheckCounts: make(map[shard.ID]int)}
	c.method = peer.NewMethod(config.Loop, config.Network, operation.KindRedundancyCheck, c.serveCheck)
	c.timer = config.Loop.NewTimer(c.startRound)
	config.Host.Observe(c)
	config.Staging.SetRedundancyCheck(c.isCopyRedundant)
	config.Staging.SetLeaderResolver(c.resolveLeader)
	c.scheduleHeldRound()
	return c
}

func (c *Checker) resolveLeader(archive *staging.Archive, done func(topology.NodeID)) {
	c.config.Router.ResolveID(string(archive.Name), shard.ID(archive.ShardId), true, func(location router.Location, err error) {
		if err != nil {
			done(0)
		} else {
			done(location.Leader)
		}
	})
}

// isCopyRedundant always asks the leader. This node's view of failures proves no quorum: it is incomplete after a start or a
// partition, and a voter on an old disk answers heartbeats.
func (c *Checker) isCopyRedundant(copied staging.Copy) bool {
	now := c.config.Loop.Now()
	expiryTime, isKnown := c.copies[copied.ID]
	if now < expiryTime {
		return true
	}
	if !isKnown && len(c.copies) < maxCopyCount {
		c.copies[copied.ID] = 0
		c.sendCheck(copied.Name, &RedundancyCheck{ShardId: uint64(copied.ID), LastIndex: copied.BaseIndex}, func(reply *RedundancyCheckReply) {
			if reply.IsRedundant {
				c.copies[copied.ID] = now.Add(confirmationLifetime)
				delete(c.failedCheckCounts, copied.ID)
			} else if copied.IsExcluded {
				c.failedCheckCounts[copied.ID]++
			}
			c.config.Loop.NewTimer(func() { delete(c.copies, copied.ID) }).Reset(copyCheckInterval)
		})
	}
	return false
}

// OnShardChange implements shard.Observer.
func (c *Checker) OnShardChange(shard.ID) {
	if !c.isActive && c.config.Host.OrphanCount() > 0 {
		c.isActive = true
		c.timer.Reset(0)
	}
}

func (c *Checker) startRound() {
	c.unchecked = c.config.Host.ListOrphans()
	if c.isActive = len(c.unchecked) > 0; c.isActive {
		c.continueRound()
	}
}

func (c *Checker) continueRound() {
	for ; len(c.unchecked) > 0 && c.pendingCount < maxRedundancyCheckCount; c.unchecked = c.unchecked[1:] {
		id := c.unchecked[0]
		orphan, _ := c.config.Host.Inspect(id)
		if orphan.OrphanOf == 0 {
			continue
		}
		c.pendingCount++
		check := &RedundancyCheck{ShardId: orphan.Config.Id, LastIndex: max(orphan.LastIndex, orphan.AppliedIndex), OrphanOf: uint64(orphan.OrphanOf)}
		c.sendCheck(string(orphan.Config.Name), check, func(reply *RedundancyCheckReply) {
			c.releaseOrphan(id, reply)
			c.pendingCount--
			c.continueRound()
		})
	}
	if c.pendingCount == 0 {
		c.timer.Reset(orphanRoundInterval)
	}
}

// releaseOrphan keeps the records of a redundant orphan if its applied state is certain to be a past state of the shard.
// The node's new id then fetches only what has changed since.
func (c *Checker) releaseOrphan(id shard.ID, reply *RedundancyCheckReply) {
	switch current, _ := c.config.Host.Inspect(id); {
	case !reply.IsRedundant || current.OrphanOf == 0:
		// An earlier round may have deleted the orphan, and a new replica may exist by now.
	case reply.HasWholeHistory && !c.config.Detector.HasWaivers() && current.OrphanOf != c.config.Topology.Self().ID:
		c.config.Host.RetainOrphan(id)
	case current.OrphanOf == c.config.Topology.Self().ID && c.config.Detector.HasWaivers():
		// A node that keeps its id after the waivers has seen no write that they void.
		c.config.Host.Purge(id)
	default:
		c.config.Host.PurgeOrphan(id, reply.TermEpoch)
	}
}

func (c *Checker) sendCheck(name string, check *RedundancyCheck, done func(*RedundancyCheckReply)) {
	c.config.Router.ResolveID(name, shard.ID(check.ShardId), true, func(location router.Location, err error) {
		if err != nil {
			done(&RedundancyCheckReply{})
			return
		}
		c.method.Call(location.Leader, peer.ClassReplication, peer.Marshal(check), inventory.QueryTimeout, operation.DecodeReply(func(reply *RedundancyCheckReply, err error) {
			reply.IsRedundant = reply.IsRedundant && err == nil
			// A removed node learns only from the waivers whether its replicas may hold lost writes.
			if reply.IsRedundant && !reply.HasWholeHistory && check.OrphanOf == uint64(c.config.Topology.Self().ID) && !c.config.Detector.HasWaivers() {
				c.config.Detector.RequestWaivers(location.Leader)
				reply.IsRedundant = false
			}
			done(reply)
		}))
	})
}

// serveCheck relies on the lease: the log of its holder contains every committed entry, so an orphan's entries beyond
// that log were never acknowledged.
func (c *Checker) serveCheck(message peer.Message, reply func([]byte)) {
	var check RedundancyCheck
	if check.UnmarshalVT(message.Payload) != nil {
		return
	}
	if check.AsksForVerifiability {
		reply(peer.Marshal(&RedundancyCheckReply{IsUnverifiable: c.isUnverifiable(), IsCheckingAbandonment: c.isCheckingAbandonment}))
		return
	}
	host, id := c.config.Host, shard.ID(check.ShardId)
	leader, _ := host.Inspect(id)
	hasEntries := func(member *shard.Member) bool {
		progress := host.Progress(id, member.Node())
		if leader.Config.IsQuarantined(member.ReplicaId) || member.Node() == leader.Leader && c.config.Staging.IsDamaged(id) {
			return false
		}
		return member.NodeId != check.OrphanOf &&
			(member.Node() == leader.Leader || progress.IsCaughtUp && progress.MatchIndex >= min(check.LastIndex, leader.LastIndex))
	}
	isRedundant := leader.IsLeader && leader.HasLease && !leader.IsFenced && leader.Config.HasQuorum(hasEntries)
	reply(peer.Marshal(&RedundancyCheckReply{
		IsRedundant: isRedundant, HasWholeHistory: !c.config.Detector.HasWaivers(), TermEpoch: shard.ComputeTermEpoch(leader.Term),
		IsRemoved: check.isRemovedFrom(leader.Config, message.From),
	}))
}
