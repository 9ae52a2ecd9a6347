package redundancy

import (
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// heldRoundInterval precedes each round over the held replicas. Most holds end sooner.
	heldRoundInterval = 15 * time.Second
	// maxHeldCheckCount is low, because all replicas of a node can be held during an outage.
	maxHeldCheckCount = 16
)

// scheduleHeldRound removes the held replicas whose shards have continued without them. They receive no message, so they
// would never learn of their removal. Only replicas that were loaded from disk are held, so the rounds end with the last.
func (c *Checker) scheduleHeldRound() {
	operation.RunAfter(c.config.Loop, heldRoundInterval, func() {
		if ids := c.config.Host.ListHeldReplicas(); len(ids) > 0 {
			operation.RunInPages(ids, maxHeldCheckCount, c.checkHeldReplica, func(error) { c.scheduleHeldRound() })
		}
	})
}

// checkHeldReplica keeps the records as a retained copy, or as an archive if the shard has since entered a later term epoch.
func (c *Checker) checkHeldReplica(id shard.ID, done func(error)) {
	host, self := c.config.Host, c.config.Topology.Self().ID
	held, _ := host.Inspect(id)
	replicaID := held.Config.FindNode(self).GetReplicaId()
	if replicaID == 0 || held.IsFenced {
		done(nil)
		return
	}
	check := &RedundancyCheck{ShardId: uint64(id), LastIndex: max(held.LastIndex, held.AppliedIndex), ReplicaId: replicaID, MemberIndex: held.Config.MemberIndex}
	c.sendCheck(string(held.Config.Name), check, func(reply *RedundancyCheckReply) {
		current, _ := host.Inspect(id)
		isUnchanged := current.Config.FindNode(self).GetReplicaId() == replicaID && !current.IsFenced
		// A leader of an earlier term epoch has a history that an accepted loss has discarded.
		if reply.IsRedundant && reply.IsRemoved && reply.TermEpoch >= shard.ComputeTermEpoch(current.LastTerm) && isUnchanged {
			host.PurgeOrphan(id, reply.TermEpoch)
		}
		done(nil)
	})
}

// isRemovedFrom reports whether config is later than that of the replica on node, and has neither a member there nor a need for its archive.
func (r *RedundancyCheck) isRemovedFrom(config *shard.Config, node topology.NodeID) bool {
	return r.ReplicaId != 0 && config.GetMemberIndex() > r.MemberIndex && config.FindNode(node) == nil &&
		!config.IsQuarantined(r.ReplicaId) && !config.IsUncompared(r.ReplicaId)
}
