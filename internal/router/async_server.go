package router

import (
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// The event loop serves the first forwarded read of each shard and of each sender, and leaves a copy of what a reply needs in a
// servingTable. Later reads are decoded, run and answered without it. They refuse nothing: whatever is unusual goes to the loop.
// No entry of the table affects linearizability, which rests on shard.Host.StartRead.

// servingLifetime is the longest time for which an entry is kept. The next read then shows the replica that it still has remote reads.
const servingLifetime = time.Second

// servedShard is a copy of the status of a replica with a lease.
type servedShard struct {
	name                       string
	routeVersion, appliedIndex uint64
}

// servedCaller is the sender of forwarded reads. Only pendingCount changes.
type servedCaller struct {
	boot topology.BootID
	// clockOffset is that of peer.DelayEstimator.FindOffset.
	clockOffset time.Duration
	channel     peer.Channel
	// pendingCount counts its reads that have started and have no reply.
	pendingCount atomic.Int32
}

// servingTable is changed only by the event loop, which also owns timer. Its maps are nil while that is stopped.
type servingTable struct {
	timer eventloop.Timer

	mutex   sync.RWMutex
	shards  map[shard.ID]servedShard
	callers map[topology.NodeID]*servedCaller
}

// findEntries is safe for concurrent use. caller is nil unless the table has both entries.
func (t *servingTable) findEntries(message *peer.Message, id shard.ID) (caller *servedCaller, served servedShard) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	served, hasShard := t.shards[id]
	if caller = t.callers[message.From]; !hasShard || caller == nil || caller.boot != message.FromBoot {
		return nil, served
	}
	return caller, served
}

func (t *servingTable) forgetShard(id shard.ID) {
	if _, hasShard := t.shards[id]; hasShard {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.shards, id)
	}
}

func (t *servingTable) forgetAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.shards, t.callers = nil, nil
}

// allowAsyncReads adds the entries for the reads that follow message, which is a read of shard id.
func (s *server) allowAsyncReads(message *peer.Message, id shard.ID) {
	t := &s.serving
	if caller, _ := t.findEntries(message, id); caller != nil {
		return
	}
	status, _ := s.host.Status(id)
	clockOffset, hasOffset := s.delays.FindOffset(*message)
	if !status.HasLease || status.Config.IsDetached() || !hasOffset {
		return
	}
	caller := t.callers[message.From]
	if caller == nil || caller.boot != message.FromBoot {
		caller = &servedCaller{boot: message.FromBoot, clockOffset: clockOffset, channel: s.router.config.Network.OpenReadChannel(message.From)}
	}
	if caller.channel == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shards == nil {
		t.shards, t.callers = make(map[shard.ID]servedShard), make(map[topology.NodeID]*servedCaller)
		t.timer.Reset(servingLifetime)
	}
	t.callers[message.From] = caller
	t.shards[id] = servedShard{name: string(status.Config.Name), routeVersion: computeStatusVersion(status), appliedIndex: status.AppliedIndex}
}

// tryServeRead precedes receiveAttempt, on any goroutine.
func (s *server) tryServeRead(message peer.Message) (isStarted bool) {
	var received Attempt
	if received.UnmarshalVT(message.Payload) != nil || !isPlainRead(&received) {
		return false
	}
	caller, served := s.serving.findEntries(&message, shard.ID(received.ShardId))
	if caller == nil || served.routeVersion > received.RouteVersion {
		return false
	}
	delay := s.router.loop.Now().Sub(decodeSendTime(&received)) - caller.clockOffset
	if isExpired(&received, delay) || s.router.isQueueFull(message.From, caller.channel.QueuedBytes(), true) {
		return false
	}
	address, request := s.buildReplyAddress(&received, &message), s.buildRequest(served.name, received.Read)
	caller.pendingCount.Add(1)
	isStarted = s.host.StartRead(address.shardID, request, func(report shard.ReadReport) {
		expectsMore := caller.pendingCount.Add(-1) > 0
		if report.HasResult() {
			s.asyncReplyCount.Add(1)
			reply := address.buildReply(s.limitReadResult(address.to, caller.channel.QueuedBytes(), report.Outcome, report.Result))
			reply.AppliedIndex = served.appliedIndex
			caller.channel.Send(kindReply, peer.Marshal(reply), expectsMore)
			return
		}
		s.router.loop.Post(func() {
			if report.Outcome == shard.OutcomeRedirect {
				s.sendReply(address, shard.OutcomeRedirect, nil)
			} else {
				s.host.Read(address.shardID, request, func(outcome shard.Outcome, result []byte) { s.sendReply(address, outcome, result) })
			}
		})
	})
	if !isStarted {
		caller.pendingCount.Add(-1)
	}
	return isStarted
}

// isPlainRead reports whether received is a read for this node that does not block and asks for no fill.
func isPlainRead(received *Attempt) bool {
	read := received.Read
	return read != nil && received.Write == nil && received.RelayTo == 0 && read.BlockForMs == 0 && !read.NeedsFill
}
