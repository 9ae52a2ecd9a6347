package readiness

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// pausePerReplica exceeds the cost of a visit, so that surveys occupy less than half of the event loop.
const pausePerReplica = 5 * time.Microsecond

// voterState is what a local voter knows of its shard's redundancy.
type voterState struct {
	config    *shard.Config
	hasLeader bool
	// laggingVoters is empty at a follower, which leaves the progress of the voters to its leader's node.
	laggingVoters, quarantinedVoters []topology.NodeID
}

// appendKey appends an encoding of everything in s on which the result of a Scan depends.
func (s *voterState) appendKey(key []byte) []byte {
	for _, nodes := range [][]topology.NodeID{s.config.ListVoterNodes(0), s.laggingVoters, s.quarantinedVoters} {
		key = append(key, byte(len(nodes)))
		for _, node := range nodes {
			key = binary.LittleEndian.AppendUint64(key, uint64(node))
		}
	}
	if s.hasLeader {
		key = append(key, 1)
	}
	return key
}

// voterClass holds the local voters whose states have the same key. Slots determine placement, so a node has few classes.
type voterClass struct {
	sample voterState
	ids    []shard.ID
	// backlogConfig is that of a voter that has acknowledged much more than it has applied, or nil.
	backlogConfig *shard.Config
	isSorted      bool
}

// listIDs returns the lowest maxCount ids from firstID on.
func (c *voterClass) listIDs(firstID shard.ID, maxCount int) []shard.ID {
	if !c.isSorted {
		slices.Sort(c.ids)
		c.isSorted = true
	}
	start, _ := slices.BinarySearch(c.ids, firstID)
	return c.ids[start:min(start+maxCount, len(c.ids))]
}

// survey is the result of one visit of each local replica.
type survey struct {
	classes []*voterClass
	// recoveringConfig is that of a shard that a recovery is loading, or nil.
	recoveringConfig *shard.Config
}

// surveyor runs one survey at a time, for all requests that preceded it. Its cost does not depend on their number.
type surveyor struct {
	config   *Config
	waiters  []func(*survey)
	isActive bool
	// coVoters holds the other voters of this node's shards, sorted, as of the last survey.
	coVoters []topology.NodeID
}

// requestSurvey gives done a survey that has begun after this call.
func (s *surveyor) requestSurvey(done func(*survey)) {
	if s.waiters = append(s.waiters, done); !s.isActive {
		s.startSurvey()
	}
}

func (s *surveyor) startSurvey() {
	waiters := s.waiters
	if s.waiters, s.isActive = nil, len(waiters) > 0; !s.isActive {
		return
	}
	result, classesByKey, visitCount := &survey{}, make(map[string]*voterClass), 0
	var key []byte
	s.config.Host.ScanReplicas(func(config *shard.Config) bool {
		visitCount++
		id := config.ShardID()
		status, isInService := s.config.Host.Status(id)
		if isInService && config.Phase() == shard.Phase_PHASE_LOADING && config.Settings.PredecessorId != 0 {
			result.recoveringConfig = config
		}
		state, isVoter := s.readVoterState(status)
		if !isVoter {
			return true
		}
		key = state.appendKey(key[:0])
		class := classesByKey[string(key)]
		if class == nil {
			class = &voterClass{sample: state}
			classesByKey[string(key)], result.classes = class, append(result.classes, class)
		}
		class.ids = append(class.ids, id)
		if s.config.IsInstalling(id) || status.HasWorkBacklog || status.CommitIndex > status.AppliedIndex+maxApplyLag {
			class.backlogConfig = cmp.Or(class.backlogConfig, config)
		}
		return true
	}, func() {
		s.coVoters = result.listVoterNodes(s.config.Topology.Self().ID)
		for _, done := range waiters {
			done(result)
		}
		s.config.Loop.NewTimer(s.startSurvey).Reset(time.Duration(visitCount) * pausePerReplica)
	})
}

// readVoterState returns false unless status is that of a local voter.
func (s *surveyor) readVoterState(status shard.Status) (state voterState, isVoter bool) {
	self, config := s.config.Topology.Self().ID, status.Config
	if !config.FindNode(self).IsVoter() {
		return voterState{}, false
	}
	state = voterState{config: config, hasLeader: status.Leader != 0}
	for _, member := range config.Members {
		if !member.IsVoter() {
			continue
		}
		if status.IsLeader && member.Node() != self && !s.config.Host.Progress(config.ShardID(), member.Node()).IsCaughtUp {
			state.laggingVoters = append(state.laggingVoters, member.Node())
		}
		if config.IsQuarantined(member.ReplicaId) {
			state.quarantinedVoters = append(state.quarantinedVoters, member.Node())
		}
	}
	return state, true
}

func (s *survey) listVoterNodes(excluded topology.NodeID) (nodes []topology.NodeID) {
	for _, class := range s.classes {
		nodes = append(nodes, class.sample.config.ListVoterNodes(excluded)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
