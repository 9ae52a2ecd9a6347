package multiraft

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Two voters that have rebooted together may both have lost a write, which then only a learner has. No check detects
// that if only these two had stored each other's last sequence. Such a voter therefore asks the learners for their last
// entries before it starts, and takes no part in the election of a candidate whose log is less up to date. That
// candidate fetches the entries from the learner. If the learner has truncated them, the shard elects no leader.

const (
	kindLogQuery = peer.KindBaseMultiraft + 8 + iota
	kindLogFetch
	kindLogHint
)

const (
	maxLogQueryCount = 2048
	// An unanswered query or fetch is repeated after logRetryInterval, and a late reply counts until logCallTimeout.
	logRetryInterval = 500 * time.Millisecond
	logCallTimeout   = 30 * time.Second
	// logRecheckInterval separates the calls of Gate.Release while a learner's log is awaited or ahead.
	logRecheckInterval = 250 * time.Millisecond
)

// learnerLogs is the state of the comparison with the learners' logs.
type learnerLogs struct {
	queryMethod, fetchMethod *peer.Method
	timer                    eventloop.Timer
	// lastEntries holds the learners' answers for a group, until it is released and its own log is as up to date.
	lastEntries map[shard.ID]map[topology.NodeID]replica.EntryID
	// queries holds the groups that await each learner, during startReleasedGroups.
	queries   map[topology.NodeID][]*group
	nextQuery map[topology.NodeID]mono.Time
	// hasFetched holds the groups with an unanswered fetch within logRetryInterval.
	hasFetched map[shard.ID]bool
}

func (h *Host) startLearnerLogs() {
	loop, network := h.config.Loop, h.config.Network
	h.learnerLogs = learnerLogs{
		queryMethod: peer.NewMethod(loop, network, kindLogQuery, h.serveLogQuery),
		fetchMethod: peer.NewMethod(loop, network, kindLogFetch, h.serveLogFetch),
		timer:       loop.NewTimer(func() { h.config.NodeLoop.Post(h.config.Gate.Release) }),
		lastEntries: make(map[shard.ID]map[topology.NodeID]replica.EntryID),
		queries:     make(map[topology.NodeID][]*group),
		nextQuery:   make(map[topology.NodeID]mono.Time),
		hasFetched:  make(map[shard.ID]bool),
	}
	network.Handle(kindLogHint, h.receiveLogHint)
}

// ListLearnerNodes is ListVoterNodes for the learners, whose logs the replica may wait for.
func (h *Host) ListLearnerNodes(id shard.ID) []topology.NodeID {
	if g := h.findGroup(id); g != nil {
		return g.ListLearnerNodes()
	}
	return nil
}

// requestLearnerLogs reports whether all learners that g must await have answered, and queues a query for the others.
func (h *Host) requestLearnerLogs(g *group) (isComplete bool) {
	l, isComplete := &h.learnerLogs, true
	for _, learner := range g.ListLearnerNodes() {
		if _, hasAnswered := l.lastEntries[g.id][learner]; !hasAnswered && h.useDetector().NeedsLearnerLog(g.ListVoterNodes(), learner) {
			l.queries[learner], isComplete = append(l.queries[learner], g), false
		}
	}
	return isComplete
}

// updateLearnerLogs sends the queued queries, discards obsolete answers, and reports the rest to the Detector.
// isAwaited maps each learner of a held group to false.
func (h *Host) updateLearnerLogs(isAwaited map[topology.NodeID]bool) {
	l := &h.learnerLogs
	for _, id := range slices.Sorted(maps.Keys(l.lastEntries)) {
		if g := h.groups[id]; g == nil || !g.IsHeld() {
			h.pruneLastEntries(id, g)
			for learner := range l.lastEntries[id] {
				isAwaited[learner] = h.config.Liveness.SilentFor(learner) > 0
			}
		}
	}
	for _, learner := range slices.Sorted(maps.Keys(l.queries)) {
		if isAwaited[learner] = true; h.env.Now >= l.nextQuery[learner] && h.config.Liveness.SilentFor(learner) == 0 && !h.Links.HasSendBacklog(learner) {
			h.sendLogQuery(learner, l.queries[learner][:min(len(l.queries[learner]), maxLogQueryCount)])
		}
	}
	if len(l.queries)+len(l.lastEntries) > 0 {
		l.timer.Reset(logRecheckInterval)
	}
	clear(l.queries)
	h.useDetector().SetUncomparedLearners(isAwaited)
}

// pruneLastEntries keeps the answers that are ahead of the log of g, which is nil if it was destroyed.
func (h *Host) pruneLastEntries(id shard.ID, g *group) {
	lastEntries := h.learnerLogs.lastEntries[id]
	maps.DeleteFunc(lastEntries, func(_ topology.NodeID, last replica.EntryID) bool {
		return g == nil || g.IsFenced() || !g.LastDurableEntry().Precedes(last)
	})
	aheadCount := len(lastEntries)
	maps.DeleteFunc(lastEntries, func(learner topology.NodeID, _ replica.EntryID) bool {
		return !h.useDetector().NeedsLearnerLog(g.ListVoterNodes(), learner)
	})
	if len(lastEntries) < aheadCount {
		// An operator may have given up the learner.
		h.raiseLoadedTermEpoch(g)
		h.markDirty(g)
	}
	if len(lastEntries) == 0 {
		delete(h.learnerLogs.lastEntries, id)
	}
}

func describeLog(g *group) *replica.Message {
	last := g.LastDurableEntry()
	return &replica.Message{ShardId: uint64(g.id), Index: last.Index, LogTerm: last.Term, Commit: min(g.CommitIndex(), last.Index)}
}

// findNewerLog returns the group that query names if its log is more up to date than the one that query describes, or nil.
func (h *Host) findNewerLog(query *replica.Message) *group {
	if g := h.groups[shard.ID(query.ShardId)]; g != nil && !g.IsDestroying() && query.EntryID().Precedes(g.LastDurableEntry()) {
		return g
	}
	return nil
}

func (h *Host) sendLogQuery(learner topology.NodeID, groups []*group) {
	l, request := &h.learnerLogs, &replica.Batch{}
	for _, g := range groups {
		request.Messages = append(request.Messages, describeLog(g))
	}
	l.nextQuery[learner] = h.env.Now.Add(logRetryInterval)
	l.queryMethod.Call(learner, peer.ClassReplication, peer.Marshal(request), logCallTimeout, func(payload []byte, err error) {
		var reply replica.Batch
		if err != nil || reply.UnmarshalVT(payload) != nil || len(reply.Messages) != len(groups) {
			return
		}
		for index, g := range groups {
			if !g.IsHeld() {
				continue
			}
			if l.lastEntries[g.id] == nil {
				l.lastEntries[g.id] = make(map[topology.NodeID]replica.EntryID)
			}
			h.recordLastEntry(g, learner, reply.Messages[index].EntryID())
		}
		delete(l.nextQuery, learner)
		l.timer.Reset(0)
	})
}

// recordLastEntry ignores an entry of an earlier term epoch than that of g, because an operator has accepted its loss.
func (h *Host) recordLastEntry(g *group, learner topology.NodeID, last replica.EntryID) {
	if shard.ComputeTermEpoch(last.Term) < shard.ComputeTermEpoch(g.Status().Term) {
		last = replica.EntryID{}
	}
	h.learnerLogs.lastEntries[g.id][learner] = last
}

// serveLogQuery answers even for a held replica. The answer for a log that is not ahead is empty.
func (h *Host) serveLogQuery(message peer.Message, reply func([]byte)) {
	var batch replica.Batch
	if batch.UnmarshalVT(message.Payload) != nil {
		return
	}
	for index, query := range batch.Messages {
		batch.Messages[index] = &replica.Message{}
		if g := h.findNewerLog(query); g != nil {
			batch.Messages[index] = describeLog(g)
		}
	}
	reply(peer.Marshal(&batch))
}

// RequireLogForElection makes the replica of id send and answer no vote request for a log that is less up to date than one
// that ends at term and index. That lasts until a restart. It reports whether an initialized replica of id exists.
func (h *Host) RequireLogForElection(id shard.ID, term, index uint64) bool {
	g := h.groups[id]
	if g == nil || !g.IsInitialized() {
		return false
	}
	if required := (replica.EntryID{Term: term, Index: index}); g.minElectableEntry.Precedes(required) {
		g.minElectableEntry = required
	}
	return true
}

// admitVoteRequest reports whether message, from a replica on the node candidate, may be sent or stepped. If it requests
// a vote for a log that is behind a learner's, the candidate is made to fetch that learner's entries instead.
func (h *Host) admitVoteRequest(g *group, candidate topology.NodeID, message *replica.Message) bool {
	if !message.Kind.IsVoteRequest() {
		return true
	}
	if message.EntryID().Precedes(g.minElectableEntry) {
		return false
	}
	lastEntries := h.learnerLogs.lastEntries[g.id]
	learners := slices.DeleteFunc(slices.Sorted(maps.Keys(lastEntries)), func(learner topology.NodeID) bool {
		return !message.EntryID().Precedes(lastEntries[learner])
	})
	if len(learners) == 0 {
		return true
	}
	// One learner may have truncated entries that another still has.
	if learner := learners[h.env.Rand.IntN(len(learners))]; candidate == h.config.Self.ID {
		h.fetchLogSuffix(g, learner)
	} else {
		hint := &replica.Message{ShardId: uint64(g.id), VoterNodes: []uint64{uint64(learner)}}
		h.config.Network.Send(candidate, peer.ClassReplication, kindLogHint, peer.Marshal(hint))
	}
	return false
}

// receiveLogHint handles a Message whose VoterNodes holds the node from which to fetch entries.
func (h *Host) receiveLogHint(message peer.Message) {
	var hint replica.Message
	if hint.UnmarshalVT(message.Payload) != nil || len(hint.VoterNodes) != 1 {
		return
	}
	if g := h.findGroup(shard.ID(hint.ShardId)); g != nil && !g.IsHeld() {
		h.fetchLogSuffix(g, topology.NodeID(hint.VoterNodes[0]))
	}
}

func (h *Host) fetchLogSuffix(g *group, learner topology.NodeID) {
	l := &h.learnerLogs
	if l.hasFetched[g.id] || !h.useDetector().MaySend(learner) {
		return
	}
	l.hasFetched[g.id] = true
	timer := h.config.Loop.NewTimer(func() { delete(l.hasFetched, g.id) })
	timer.Reset(logRetryInterval)
	l.fetchMethod.Call(learner, peer.ClassReplication, peer.Marshal(describeLog(g)), logCallTimeout, func(payload []byte, err error) {
		var reply replica.Batch
		if err != nil || reply.UnmarshalVT(payload) != nil || len(reply.Messages) == 0 || h.findGroup(g.id) != g {
			return
		}
		if _, isAhead := l.lastEntries[g.id][learner]; isAhead {
			h.recordLastEntry(g, learner, reply.Messages[0].EntryID())
		}
		for _, suffix := range reply.Messages[1:] {
			g.AppendLogSuffix(suffix, reply.Messages[0].EntryID())
			h.markDirty(g)
			timer.Reset(0)
		}
	})
}

// serveLogFetch replies with the answer of serveLogQuery, followed by the next entries if there are any.
func (h *Host) serveLogFetch(message peer.Message, reply func([]byte)) {
	var query replica.Message
	if query.UnmarshalVT(message.Payload) != nil || !h.useDetector().MaySend(message.From) || h.Links.HasSendBacklog(message.From) {
		return
	}
	messages := []*replica.Message{{}}
	if g := h.findNewerLog(&query); g != nil {
		messages[0] = describeLog(g)
		if suffix := g.ReadLogSuffix(&query); suffix != nil {
			messages = append(messages, suffix)
		}
	}
	reply(peer.Marshal(&replica.Batch{Messages: messages}))
}
