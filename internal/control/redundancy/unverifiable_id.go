package redundancy

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// repeatedCheckDelay exceeds the time in which a new shard elects its leader, and its voters catch up.
const repeatedCheckDelay = 2 * time.Second

// turnDelay exceeds the time for which a leader still counts the voter of an id that was just given up.
const turnDelay = 2 * time.Second

var (
	// ErrUnverifiableID is the cause with which a node abandons an id that no shard needs.
	ErrUnverifiableID = errors.New("only lost nodes could verify the data directory, and each of its shards has a quorum without it")

	errNotRedundant = errors.New("no leader has confirmed a quorum without this node")
)

// AbandonUnverifiableID gives up an id that waits for lost nodes, once the leader of each of its shards has a quorum without
// it. Unlike an accepted loss, that risks no write: a new id needs no verification, and the replicas stay as orphans.
func (c *Checker) AbandonUnverifiableID() {
	config := c.config
	if c.isCheckingAbandonment || config.Loop.Now() < c.nextAbandonmentTime || !c.isUnverifiable() {
		return
	}
	c.isCheckingAbandonment = true
	otherNodes := slices.DeleteFunc(slices.Clone(config.Topology.Nodes()), func(node topology.Node) bool {
		return node.ID == config.Topology.Self().ID || config.Topology.Health(node.ID).IsSilent()
	})
	var shards []*shard.Config
	checkedConfigs, needsExclusion := make(map[uint64]*shard.Config), false
	// waitingNodes holds the other unverifiable nodes, which have left the turn to this one.
	waitingNodes := make(map[topology.NodeID]bool)
	scanReplicas := func(visit func(*shard.Config) error) operation.Step {
		return func(done func(error)) {
			var err error
			config.Host.ScanReplicas(func(held *shard.Config) bool {
				needsExclusion = needsExclusion || c.mayNeedOtherNode(held)
				err = visit(held)
				return err == nil
			}, func() { done(err) })
		}
	}
	askOtherNodes := func(isAccepted func(topology.NodeID, *RedundancyCheckReply) bool) operation.Step {
		return func(done func(error)) {
			if !needsExclusion {
				done(nil)
				return
			}
			operation.RunInPages(otherNodes, maxRedundancyCheckCount, func(node topology.Node, done func(error)) { c.askNode(node.ID, isAccepted, done) }, done)
		}
	}
	operation.RunSteps([]operation.Step{
		scanReplicas(func(*shard.Config) error { return nil }),
		// This node already answers that it is checking, so at most one of two nodes passes.
		askOtherNodes(func(node topology.NodeID, reply *RedundancyCheckReply) bool {
			if reply.IsUnverifiable {
				waitingNodes[node] = true
			}
			return !reply.IsCheckingAbandonment
		}),
		func(done func(error)) {
			if needsExclusion {
				operation.RunAfter(config.Loop, turnDelay, func() { done(nil) })
			} else {
				done(nil)
			}
		},
		scanReplicas(func(held *shard.Config) error {
			shards, checkedConfigs[held.Id] = append(shards, held), held
			return nil
		}),
		func(done func(error)) {
			// The cluster shard must admit the new id.
			operation.RunInPages(append(shards, config.Membership.SystemShards()[0]), maxRedundancyCheckCount, c.requireQuorumWithoutSelf, done)
		},
		// A shard that was created meanwhile can have a second voter on any node.
		scanReplicas(func(held *shard.Config) error {
			if checkedConfigs[held.Id] != nil {
				return nil
			}
			if needsExclusion = true; slices.ContainsFunc(held.Members, func(member *shard.Member) bool { return waitingNodes[member.Node()] }) {
				return errNotRedundant
			}
			return nil
		}),
		askOtherNodes(func(node topology.NodeID, reply *RedundancyCheckReply) bool {
			return !reply.IsUnverifiable || waitingNodes[node]
		}),
		scanReplicas(func(held *shard.Config) error {
			if c.hasOtherVoters(held, checkedConfigs[held.Id]) {
				return errNotRedundant
			}
			return nil
		}),
	}, func(err error) {
		// An accepted loss or a returning node can end the wait during the checks.
		if err == nil && c.isUnverifiable() {
			config.Detector.Abandon(ErrUnverifiableID) // isCheckingAbandonment stays set until the restart.
			return
		}
		if c.isCheckingAbandonment = false; len(waitingNodes) > 0 {
			c.nextAbandonmentTime = config.Loop.Now().Add(time.Duration(config.Loop.Rand().Int64N(int64(2 * turnDelay))))
		}
	})
}

// hasOtherVoters reports whether this node votes in held, and the voters differ from those of checked, which may be nil.
// The quorum that a leader has confirmed then no longer counts. A new shard starts with voters that answer.
func (c *Checker) hasOtherVoters(held, checked *shard.Config) bool {
	if !held.FindNode(c.config.Topology.Self().ID).IsVoter() {
		return false
	}
	if checked == nil {
		return held.Generation > 1
	}
	return !slices.Equal(held.ListVoterNodes(0), checked.ListVoterNodes(0))
}

// mayNeedOtherNode reports whether this node may give up its id only while no other one does, because of its replica with held.
// After a power loss, two voters can both wait for a former id, and each could count for the quorum without the other.
func (c *Checker) mayNeedOtherNode(held *shard.Config) bool {
	if !held.FindNode(c.config.Topology.Self().ID).IsVoter() {
		return false
	}
	status, _ := c.config.Host.Status(held.ShardID())
	return status.Leader != 0 || !c.config.Detector.IsUnverifiable(c.isLost)
}

func (c *Checker) isLost(node topology.NodeID) bool {
	return c.config.Topology.Health(node) == topology.Lost
}

// isUnverifiable includes any unconfirmed boot that waits for a former id of this node, whose voters it could never take over.
func (c *Checker) isUnverifiable() bool {
	isLostPredecessor := func(id topology.NodeID) bool {
		node, isKnown := c.config.Topology.Node(id)
		return isKnown && node.Name == c.config.Topology.Self().Name && c.isLost(id)
	}
	return c.config.Detector.IsUnverifiable(c.isLost) || c.config.Detector.IsUnconfirmedAndAwaitsLostNode(isLostPredecessor)
}

// askNode fails unless node answers whether it may give up its id, with a reply that isAccepted accepts.
func (c *Checker) askNode(node topology.NodeID, isAccepted func(topology.NodeID, *RedundancyCheckReply) bool, done func(error)) {
	c.method.Call(node, peer.ClassReplication, peer.Marshal(&RedundancyCheck{AsksForVerifiability: true}), inventory.QueryTimeout, operation.DecodeReply(func(reply *RedundancyCheckReply, err error) {
		if err == nil && !isAccepted(node, reply) {
			err = errNotRedundant
		}
		done(err)
	}))
}

// requireQuorumWithoutSelf repeats a failed check once, since the other voters can lack this node's last entry, and a new shard its leader.
func (c *Checker) requireQuorumWithoutSelf(held *shard.Config, done func(error)) {
	replica, _ := c.config.Host.Inspect(held.ShardID())
	if replica.IsFenced {
		done(nil)
		return
	}
	check := &RedundancyCheck{ShardId: held.Id, LastIndex: replica.LastIndex, OrphanOf: uint64(c.config.Topology.Self().ID)}
	c.sendCheck(string(held.Name), check, func(reply *RedundancyCheckReply) {
		if reply.IsRedundant {
			done(nil)
			return
		}
		operation.RunAfter(c.config.Loop, repeatedCheckDelay, func() {
			c.sendCheck(string(held.Name), check, func(reply *RedundancyCheckReply) {
				if reply.IsRedundant {
					done(nil)
				} else {
					done(errNotRedundant)
				}
			})
		})
	})
}
