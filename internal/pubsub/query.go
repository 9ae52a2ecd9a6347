package pubsub

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	queryTimeout = time.Second
	// maxQueueTime is how long a query may wait in the queryScheduler. Its refusal then arrives within queryTimeout.
	maxQueueTime = 900 * time.Millisecond
	// secondReplyTimeout is how long a query that has one directory's reply waits for those of the others.
	secondReplyTimeout = 100 * time.Millisecond
	// A query that found only incomplete directories is repeated after queryRetryDelay. One without a deadline of its
	// own is repeated for queryRetryTimeout.
	queryRetryDelay   = 10 * time.Millisecond
	queryRetryTimeout = 1500 * time.Millisecond
	// replacementDelay is the time in which all reachable nodes register with a directory that replaces a failed one.
	replacementDelay = 1200 * time.Millisecond
)

var (
	errNoDirectory = fmt.Errorf("%w: no node with the shard's subscriptions replied", kv.ErrUnavailable)
	errTooMuchWork = fmt.Errorf("%w: matching the shard's subscriptions examines more than the limit of %d bytes", kv.ErrUnavailable, maxQueryWork)
	errOverloaded  = fmt.Errorf("%w: matching the shard's subscriptions for earlier commands took more than %v", kv.ErrUnavailable, maxQueueTime)
	errUnproven    = fmt.Errorf("%w: the nodes with the shard's subscriptions have restarted or been isolated, and may lack those of a silent node", kv.ErrUnavailable)
	errIncomplete  = fmt.Errorf("%w: a node that has just started or replaced another is still receiving the shard's subscriptions", kv.ErrUnavailable)
)

// querier sends queries to the directories of this region, and serves those for this node's directory.
type querier struct {
	*Config
	local     *directory
	recovery  *recovery
	calls     *peer.Method
	scheduler *queryScheduler
	// replacementTimes holds, by slot owner, since when queries go only to replacements.
	replacementTimes map[topology.NodeID]mono.Time
	retries          *eventloop.KeyedTimer[*pendingQuery]
}

// queryCallback takes the result of a query. Unless nextPattern is empty, found can lack that pattern and later ones.
type queryCallback func(found []*Registration, nextPattern string, err error)

// pendingQuery is one attempt of a query.
type pendingQuery struct {
	request      *Query
	deadline     mono.Time
	done         queryCallback
	timer        eventloop.Timer
	missingCount int
	found        []*Registration
	err          error
	isRetryable  bool
	isFinished   bool
	// unprovenNodes holds the nodes whose replies were complete but unproven. isProven is set by any other complete reply.
	unprovenNodes []topology.NodeID
	isProven      bool
	// hasAllSessions is set by a reply that suffices without a proof, and hasIsolatedReply by one that does if this node reaches no other region.
	hasAllSessions, hasIsolatedReply bool
	// nextPattern is the earliest QueryReply.NextPattern.
	nextPattern string
}

func newQuerier(config *Config, local *directory, startup *recovery) *querier {
	q := &querier{Config: config, local: local, recovery: startup, scheduler: newQueryScheduler(config.Loop), replacementTimes: make(map[topology.NodeID]mono.Time)}
	q.retries = eventloop.NewKeyedTimer(config.Loop, func(failed *pendingQuery) {
		failed.request.IsRetry = true
		q.runQuery(failed.request, failed.deadline, failed.done)
	})
	q.calls = peer.NewMethod(config.Loop, config.Network, kindQuery, func(request peer.Message, reply func([]byte)) {
		if query := new(Query); query.UnmarshalVT(request.Payload) == nil {
			q.serveQuery(query, func(result *QueryReply) { reply(peer.Marshal(result)) })
		}
	})
	return q
}

func newQuery(topic Topic) *Query {
	return &Query{Shard: topic.Shard, Kind: topic.Kind, Name: []byte(topic.Name)}
}

func (q *querier) serveQuery(query *Query, reply func(*QueryReply)) {
	isComplete, isProven := q.recovery.checkCompletion(), q.recovery.checkProof()
	mayLackSessions, hasExpiredSessions := q.recovery.mayLackSessions(), q.local.hasExpiredInIsolation
	if !isProven && query.IsRetry {
		q.recovery.startPolling()
	}
	if !isComplete && query.IsRetry {
		reply(&QueryReply{IsIncomplete: true})
		return
	}
	deadline := q.Loop.Now().Add(maxQueueTime)
	q.scheduler.submitQuery(query.Shard, len(query.FirstPattern) > 0, func() int {
		if q.Loop.Now() > deadline {
			reply(&QueryReply{IsOverloaded: true})
			return 0
		}
		result, work := q.local.answerQuery(query)
		result.IsIncomplete, result.IsUnproven = !isComplete, isComplete && !isProven
		result.MayLackSessions, result.HasExpiredSessions = result.IsUnproven && mayLackSessions, result.IsUnproven && hasExpiredSessions
		reply(result)
		return work
	})
}

// runQuery yields the sorted union of the replies of this region's directories of request.Shard. One of them may lack
// registrations, because it has just started or taken over the slot. If all have just started, it waits until deadline.
func (q *querier) runQuery(request *Query, deadline mono.Time, done queryCallback) {
	self := q.Topology.Self()
	slot := topology.ComputeSlot(request.Shard)
	nodes, replacements, failed := q.listSlotNodes(self.Region, slot)
	trustsReplacements := q.measureOutage(q.Topology.SlotOwner(self.Region, slot), len(replacements) == len(nodes)) >= replacementDelay &&
		!slices.ContainsFunc(failed, q.mayReturnWithSubscribers)
	pending := &pendingQuery{request: request, deadline: deadline, missingCount: len(nodes), err: errNoDirectory, done: done}
	if len(nodes) == 0 {
		q.finishQuery(pending)
	}
	incompleteCount := 0
	for index, node := range nodes {
		addReply := func(reply *QueryReply) {
			if index < directoryCount && reply.GetIsIncomplete() {
				if incompleteCount++; incompleteCount == directoryCount && len(nodes) > directoryCount && !request.IsRetry {
					q.requestPolling(nodes[0])
				}
			}
			if reply != nil && !trustsReplacements && slices.Contains(replacements, node) {
				reply.IsIncomplete = true
			}
			if reply.GetIsUnproven() {
				pending.unprovenNodes = append(pending.unprovenNodes, node)
			}
			q.addReply(pending, reply)
		}
		if node == self.ID {
			q.serveQuery(request, addReply)
			continue
		}
		q.calls.Call(node, peer.ClassReplication, peer.Marshal(request), queryTimeout, func(payload []byte, err error) {
			reply := new(QueryReply)
			if err != nil || reply.UnmarshalVT(payload) != nil {
				reply = nil
			}
			addReply(reply)
		})
	}
}

// requestPolling makes node complete and prove its directory. If an earlier owner still answers, no query then waits once that releases the slot.
func (q *querier) requestPolling(node topology.NodeID) {
	q.calls.Call(node, peer.ClassReplication, peer.Marshal(&Query{IsRetry: true}), queryTimeout, func([]byte, error) {})
}

// mayReturnWithSubscribers reports whether node has been silent for less than maxOutage. It cannot have registered
// with the directory that replaces its own, and neither can the nodes that fell silent with it.
func (q *querier) mayReturnWithSubscribers(node topology.NodeID) bool {
	return q.Loop.Now().Sub(q.FindSuspectTime(node)) < maxOutage
}

// measureOutage returns for how long queries have found that all regular directories of owner's slots have failed.
func (q *querier) measureOutage(owner topology.NodeID, haveAllFailed bool) time.Duration {
	if !haveAllFailed {
		delete(q.replacementTimes, owner)
		return 0
	}
	q.replacementTimes[owner] = cmp.Or(q.replacementTimes[owner], q.Loop.Now())
	return q.Loop.Now().Sub(q.replacementTimes[owner])
}

// addRegistrations takes a reply of any region, which can be nil.
func (p *pendingQuery) addRegistrations(reply *QueryReply) {
	p.found, p.hasAllSessions = append(p.found, reply.GetRegistrations()...), p.hasAllSessions || reply.hasAllSessions()
	p.nextPattern = chooseEarlierPattern(p.nextPattern, string(reply.GetNextPattern()))
}

// addReply takes a nil reply for a call that failed.
func (q *querier) addReply(pending *pendingQuery, reply *QueryReply) {
	pending.missingCount--
	if pending.isFinished {
		return
	}
	pending.addRegistrations(reply)
	pending.isProven = pending.isProven || reply.isProven()
	pending.hasIsolatedReply = pending.hasIsolatedReply || reply.GetHasExpiredSessions() && !reply.IsIncomplete && !reply.MayLackSessions
	switch {
	case reply.GetExceedsWorkLimit():
		pending.err, pending.missingCount, pending.isRetryable = errTooMuchWork, 0, false
	case reply == nil || pending.err == nil:
	case reply.IsOverloaded:
		pending.err, pending.isRetryable = errOverloaded, false
	case reply.IsIncomplete:
		pending.err, pending.isRetryable = errIncomplete, true
	default:
		pending.err = nil
	}
	if pending.missingCount == 0 {
		q.finishQuery(pending)
	} else if (pending.err == nil || pending.isRetryable) && pending.timer == nil {
		pending.timer = q.Loop.NewTimer(func() { q.finishQuery(pending) })
		pending.timer.Reset(secondReplyTimeout)
	}
}

func (q *querier) finishQuery(pending *pendingQuery) {
	pending.isFinished = true
	if pending.timer != nil {
		pending.timer.Stop()
	}
	switch {
	case pending.err == nil && !pending.isProven:
		q.queryOtherRegions(pending)
	case pending.err == nil && !pending.hasAllSessions && q.Loop.Now().Add(pollInterval) < pending.deadline:
		q.retries.Add(pending, pollInterval)
	case pending.err == nil && !pending.hasAllSessions:
		pending.done(nil, "", errUnproven)
	case pending.err == nil:
		q.recovery.registrar.correctOwnCounts(pending.request.Shard, pending.found)
		slices.SortStableFunc(pending.found, compareRegistrations)
		for index := len(pending.found) - 1; index > 0; index-- {
			if kept, duplicate := pending.found[index-1], pending.found[index]; compareRegistrations(kept, duplicate) == 0 {
				kept.UpdateSequence = max(kept.UpdateSequence, duplicate.UpdateSequence)
				kept.SubscriberCount = max(kept.SubscriberCount, duplicate.SubscriberCount)
			}
		}
		pending.done(slices.CompactFunc(pending.found, func(a, b *Registration) bool { return compareRegistrations(a, b) == 0 }), pending.nextPattern, nil)
	case pending.isRetryable && q.Loop.Now().Add(queryRetryDelay) < pending.deadline:
		q.retries.Add(pending, queryRetryDelay)
	default:
		pending.done(nil, "", pending.err)
	}
}

func compareRegistrations(a, b *Registration) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Name, b.Name), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Boot, b.Boot))
}
