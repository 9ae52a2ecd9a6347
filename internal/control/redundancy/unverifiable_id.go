package redundancy

import (
	"errors"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var (
	// ErrUnverifiableID is the cause with which a node abandons an id that no shard needs.
	ErrUnverifiableID = errors.New("only lost nodes could verify the data directory, and each of its shards has a quorum without it")

	errNotRedundant = errors.New("no leader has confirmed a quorum without this node")
)

// AbandonUnverifiableID gives up an id that waits for lost nodes, once the leader of each of its shards has a quorum without
// it. Unlike an accepted loss, that risks no write: a new id needs no verification, and the replicas stay as orphans.
func (c *Checker) AbandonUnverifiableID() {
	config := c.config
	if c.isCheckingAbandonment || !c.isUnverifiable(false) {
		return
	}
	c.isCheckingAbandonment = true
	var shards []*shard.Config
	hasVoter, isUnverifiable := false, true
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		shards = append(shards, held)
		if !hasVoter && held.FindNode(config.Topology.Self().ID).IsVoter() {
			hasVoter, isUnverifiable = true, c.isUnverifiable(true)
		}
		return isUnverifiable
	}, func() {
		if c.isCheckingAbandonment = isUnverifiable; isUnverifiable {
			// The cluster shard must admit the new id.
			c.abandonIfRedundant(append(shards, config.Membership.SystemShards()[0]), hasVoter)
		}
	})
}

// isUnverifiable includes any unconfirmed boot that waits for a former id of this node, whose voters it could never take
// over. That requires !hasVoter: after a power loss, two voters can both have such a boot, and each could count for the
// quorum without the other.
func (c *Checker) isUnverifiable(hasVoter bool) bool {
	isLost := func(node topology.NodeID) bool { return c.config.Topology.Health(node) == topology.Lost }
	isLostPredecessor := func(id topology.NodeID) bool {
		node, isKnown := c.config.Topology.Node(id)
		return isKnown && node.Name == c.config.Topology.Self().Name && isLost(id)
	}
	return c.config.Detector.IsUnverifiable(isLost) || !hasVoter && c.config.Detector.IsUnconfirmedAndAwaitsLostNode(isLostPredecessor)
}

func (c *Checker) abandonIfRedundant(shards []*shard.Config, hasVoter bool) {
	config := c.config
	operation.RunInPages(shards, maxRedundancyCheckCount, func(held *shard.Config, done func(error)) {
		replica, _ := config.Host.Inspect(held.ShardID())
		if replica.IsFenced {
			done(nil)
			return
		}
		check := &RedundancyCheck{ShardId: held.Id, LastIndex: replica.LastIndex, OrphanOf: uint64(config.Topology.Self().ID)}
		c.sendCheck(string(held.Name), check, func(reply *RedundancyCheckReply) {
			if current, _ := config.Host.Status(held.ShardID()); reply.IsRedundant && !current.IsLeader {
				done(nil)
			} else {
				done(errNotRedundant)
			}
		})
	}, func(err error) {
		// An accepted loss or a returning node can end the wait during the checks.
		if c.isCheckingAbandonment = false; err == nil && c.isUnverifiable(hasVoter) {
			config.Detector.Abandon(ErrUnverifiableID)
		}
	})
}
