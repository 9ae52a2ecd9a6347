package multiraft

import (
	"maps"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const electionBucketWidth = 100 * time.Millisecond

// Stats summarizes the replicas of user shards.
type Stats struct {
	ReadLeaseCount, OverdueLeaderCount, HandoffCount       int
	ReplicaCount, LeaderCount, JointCount, LeaderlessCount int
	ReplicaBytes, LeaderBytes                              uint64
	// StoppedCount is the number of replicas, of system shards too, that have stopped at an entry that this binary does not know.
	StoppedCount int
	// MaxLeaderless is the longest time that the winner of an election had known no leader while a quorum of its shard was responsive.
	MaxLeaderless time.Duration
}

// summary is a group's contribution to the totals. It is zero for a group that is not visible.
type summary struct {
	config    *shard.Config
	userBytes uint64

	isLeader, hasLease, isHandingOff, isLeaderless, isOverdue, hasDeletions, isStopped bool
}

func (s summary) withUserBytes(userBytes uint64) summary {
	s.userBytes = userBytes
	return s
}

// totals is kept up to date as groups are processed. Visiting them all would occupy the loop for 1 µs each.
type totals struct {
	stats Stats
	// ledCountByVoter counts the led shards, system shards included, that have a voter on each node.
	ledCountByVoter map[topology.NodeID]int
	// overdueCountByVoter is the same for the user shards in Stats.OverdueLeaderCount.
	overdueCountByVoter map[topology.NodeID]int
	withDeletions       shard.IDSet
	electionCounts      map[int64]int
}

func (g *group) summarize() summary {
	if !g.isVisible() || g.IsDestroying() {
		return summary{}
	}
	status := g.Status()
	isLeaderless := status.Leader == 0 && status.Config.FindReplica(g.ID()).IsVoter()
	return summary{
		config: status.Config, userBytes: status.UserBytes, isLeader: status.IsLeader, hasLease: status.HasLease,
		isHandingOff: status.IsLeader && g.IsHandingOff(), isLeaderless: isLeaderless, isOverdue: isLeaderless && g.IsLeaderOverdue(),
		hasDeletions: status.DeletionCount > 0, isStopped: g.IsStopped(),
	}
}

// update replaces the contribution of g.
func (t *totals) update(g *group) {
	previous, next := g.counted, g.summarize()
	if previous == next {
		return
	}
	g.counted = next
	g.recentReads.SetShardBytes(next.userBytes)
	if previous.withUserBytes(next.userBytes) == next {
		// This is the usual effect of a write, and needs neither the name nor the members.
		if !g.isSystem {
			t.addBytes(previous, -1)
			t.addBytes(next, 1)
		}
		return
	}
	if next.hasDeletions != previous.hasDeletions {
		t.withDeletions.Set(g.id, next.hasDeletions)
	}
	if next.isStopped && !previous.isStopped {
		t.stats.StoppedCount++
	} else if previous.isStopped && !next.isStopped {
		t.stats.StoppedCount--
	}
	if !g.isSystem {
		t.addCounts(previous, -1)
		t.addCounts(next, 1)
	}
	if next.isLeader && !previous.isLeader {
		t.addElection(g.ElectionDuration())
	}
	if previous.config != next.config || previous.isLeader != next.isLeader {
		t.addVoters(previous, -1)
		t.addVoters(next, 1)
	}
}

func (t *totals) addElection(duration time.Duration) {
	if t.electionCounts == nil {
		t.electionCounts = map[int64]int{}
	}
	t.electionCounts[(duration.Truncate(electionBucketWidth)+electionBucketWidth).Milliseconds()]++
}

func (t *totals) addBytes(added summary, sign int) {
	t.stats.ReplicaBytes += uint64(sign) * added.userBytes
	if added.isLeader {
		t.stats.LeaderBytes += uint64(sign) * added.userBytes
	}
}

func (t *totals) addCounts(added summary, sign int) {
	if added.config == nil {
		return
	}
	addIf := func(isIncluded bool, count *int) {
		if isIncluded {
			*count += sign
		}
	}
	stats := &t.stats
	stats.ReplicaCount += sign
	t.addBytes(added, sign)
	addIf(added.isLeader, &stats.LeaderCount)
	addIf(added.hasLease && !added.isLeader, &stats.ReadLeaseCount)
	addIf(added.config.IsJoint(), &stats.JointCount)
	addIf(added.isHandingOff, &stats.HandoffCount)
	addIf(added.isLeaderless, &stats.LeaderlessCount)
	addIf(added.isOverdue, &stats.OverdueLeaderCount)
	if added.isOverdue {
		if t.overdueCountByVoter == nil {
			t.overdueCountByVoter = map[topology.NodeID]int{}
		}
		addVoterCounts(t.overdueCountByVoter, added.config, sign)
	}
}

func (t *totals) addVoters(added summary, sign int) {
	if added.isLeader {
		addVoterCounts(t.ledCountByVoter, added.config, sign)
	}
}

func addVoterCounts(countByVoter map[topology.NodeID]int, config *shard.Config, sign int) {
	for _, member := range config.GetMembers() {
		if node := member.Node(); member.IsVoter() {
			if countByVoter[node] += sign; countByVoter[node] == 0 {
				delete(countByVoter, node)
			}
		}
	}
}

// Stats describes each replica as of its last event.
func (h *Host) Stats() Stats {
	stats := h.totals.stats
	stats.MaxLeaderless = h.env.MaxLeaderless
	return stats
}

// CountElections returns a histogram of the ElectionDuration of each election won here, handoffs and system shards
// included. A key is a bucket's upper bound in milliseconds.
func (h *Host) CountElections() map[int64]int { return maps.Clone(h.totals.electionCounts) }

// ReplicaBytes implements shard.Host.
func (h *Host) ReplicaBytes() uint64 { return h.totals.stats.ReplicaBytes }

// ListShardsWithDeletions implements shard.Host.
func (h *Host) ListShardsWithDeletions() []shard.ID {
	return h.totals.withDeletions.List()
}

// CountLedVoters returns how many voters of the shards that this node leads, system shards included, are on a node that matches.
func (h *Host) CountLedVoters(matches func(topology.NodeID) bool) (count int) {
	for node, ledCount := range h.totals.ledCountByVoter {
		if matches(node) {
			count += ledCount
		}
	}
	return count
}

// CountOverdueVoterNodes returns how many of the nodes that match have a voter of a shard in Stats.OverdueLeaderCount.
func (h *Host) CountOverdueVoterNodes(matches func(topology.NodeID) bool) (count int) {
	for node := range h.totals.overdueCountByVoter {
		if matches(node) {
			count++
		}
	}
	return count
}

// CountFailovers returns the number of elections won here with shard.Status.IsFailover, system shards included, and the
// time since the last one.
func (h *Host) CountFailovers() (count int, lastAge time.Duration) {
	if h.env.FailoverCount == 0 {
		return 0, 0
	}
	return h.env.FailoverCount, h.config.Loop.Now().Sub(h.env.LastFailoverAt)
}

// CountFastEntries returns the number of entries that this node's replicas have appended without the Raft library.
func (h *Host) CountFastEntries() uint64 { return h.env.FastEntryCount }
