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
	if c.isCheckingAbandonment || !c.isUnverifiable() {
		return
	}
	c.isCheckingAbandonment = true
	var shards []*shard.Config
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		shards = append(shards, held)
		return true
	}, func() {
		// The cluster shard must admit the new id.
		c.abandonIfRedundant(append(shards, config.Membership.SystemShards()[0]))
	})
}

func (c *Checker) isUnverifiable() bool {
	return c.config.Detector.IsUnverifiable(func(node topology.NodeID) bool { return c.config.Topology.Health(node) == topology.Lost })
}

func (c *Checker) abandonIfRedundant(shards []*shard.Config) {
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
		if c.isCheckingAbandonment = false; err == nil && c.isUnverifiable() {
			config.Detector.Abandon(ErrUnverifiableID)
		}
	})
}
