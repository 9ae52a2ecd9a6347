// Package shard defines a shard's replicated state, and the contracts between the replicas of a node and the services
// around them.
package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/topology"
)

// ID identifies a shard. A shard that is created again under the same name has another ID.
type ID uint64

// FormatHex returns the id as the admin API shows it.
func (id ID) FormatHex() string { return fmt.Sprintf("%016x", uint64(id)) }

// VoterCount is the number of voters in each half of a configuration. A system shard can grow to SystemVoterCount.
const VoterCount, SystemVoterCount = 3, 5

// MaxMemberCount allows two replicas in each of six regions.
const MaxMemberCount = 12

// ErrReserved refuses a request for a name that has no shard yet, and belongs to a restore.
var ErrReserved = errors.New("the shard has not been restored yet")

// NewConfig returns the first configuration of a shard. The first of voters campaigns first.
func NewConfig(id ID, name string, voters []topology.Node) *Config {
	config := &Config{Id: uint64(id)&^0xff00 | uint64(HashPartitionName(name))<<8, Name: []byte(name), Generation: 1, NextReplicaId: 1, Settings: &Settings{}}
	for _, node := range voters {
		config.Members = append(config.Members, &Member{ReplicaId: config.NextReplicaId, NodeId: uint64(node.ID), Region: node.Region})
		config.NextReplicaId++
	}
	return config
}

// ShardID returns the shard's id.
func (c *Config) ShardID() ID { return ID(c.GetId()) }

// Phase returns the phase in the shard's settings.
func (c *Config) Phase() Phase { return c.GetSettings().GetPhase() }

// IsDetached is topology.IsDetachedShard for the shard's name.
func (c *Config) IsDetached() bool {
	return bytes.IndexByte(c.GetName(), topology.SystemShardPrefix[0]) > 0
}

// ListPredecessorIDs returns the shards that this one replaces after a recovery, newest first. c may be nil.
func (c *Config) ListPredecessorIDs() []uint64 {
	if settings := c.GetSettings(); settings.GetPredecessorId() != 0 {
		return append([]uint64{settings.PredecessorId}, settings.EarlierPredecessorIds...)
	}
	return nil
}

// FindNode returns the member on node, or nil.
func (c *Config) FindNode(node topology.NodeID) *Member {
	return c.findMember(func(member *Member) bool { return member.Node() == node })
}

// FindReplica returns the member with replicaID, or nil.
func (c *Config) FindReplica(replicaID uint64) *Member {
	return c.findMember(func(member *Member) bool { return member.ReplicaId == replicaID })
}

func (c *Config) findMember(matches func(*Member) bool) *Member {
	if index := slices.IndexFunc(c.GetMembers(), matches); index >= 0 {
		return c.Members[index]
	}
	return nil
}

// ListVoterNodes returns the nodes of the voters of both halves, except excluded.
func (c *Config) ListVoterNodes(excluded topology.NodeID) []topology.NodeID {
	var nodes []topology.NodeID
	for _, member := range c.GetMembers() {
		if member.IsVoter() && member.Node() != excluded {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

// ListLearnerNodes returns the nodes of the members that do not vote.
func (c *Config) ListLearnerNodes() (nodes []topology.NodeID) {
	for _, member := range c.GetMembers() {
		if !member.IsVoter() {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

// HasRemoved reports whether the replica was a member once and is none now. It never becomes one again.
func (c *Config) HasRemoved(replicaID uint64) bool {
	return replicaID < c.GetNextReplicaId() && c.FindReplica(replicaID) == nil
}

// IsJoint reports whether a voter swap has begun and not ended.
func (c *Config) IsJoint() bool {
	return c.findMember(func(member *Member) bool {
		return member.Role == Role_ROLE_INCOMING || member.Role == Role_ROLE_OUTGOING
	}) != nil
}

// AllowsVoterCount reports whether a half of the shard's configuration may have voterCount voters.
func (c *Config) AllowsVoterCount(voterCount int) bool {
	return voterCount == VoterCount || voterCount > VoterCount && voterCount <= SystemVoterCount && topology.IsSystemShard(string(c.GetName()))
}

// IsReader reports whether the settings give node a read lease.
func (c *Config) IsReader(node topology.NodeID) bool {
	return slices.Contains(c.GetSettings().GetReaderNodes(), uint64(node))
}

// AllowsRegion reports whether the shard's data may be placed in region.
func (c *Config) AllowsRegion(region string) bool {
	allowed := c.GetSettings().GetAllowedRegions()
	return len(allowed) == 0 || slices.Contains(allowed, region)
}

// HasQuorum reports whether the members that satisfy includes are a majority of both halves of the configuration.
func (c *Config) HasQuorum(includes func(*Member) bool) bool {
	var newMargin, oldMargin int
	for _, member := range c.GetMembers() {
		if !member.IsVoter() {
			continue
		}
		vote := -1
		if includes(member) {
			vote = 1
		}
		if member.Role != Role_ROLE_OUTGOING {
			newMargin += vote
		}
		if member.Role != Role_ROLE_INCOMING {
			oldMargin += vote
		}
	}
	return newMargin > 0 && oldMargin > 0
}

// Node returns the member's node, or 0 for a nil member.
func (m *Member) Node() topology.NodeID { return topology.NodeID(m.GetNodeId()) }

// IsVoter reports whether the member exists and votes in either half of the configuration.
func (m *Member) IsVoter() bool { return m != nil && m.Role != Role_ROLE_LEARNER }
