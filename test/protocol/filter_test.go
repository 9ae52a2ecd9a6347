package protocol

import (
	"flag"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const (
	kindHeartbeat         = peer.KindBaseLiveness
	kindHeartbeatResponse = peer.KindBaseLiveness + 1
	kindBatch             = peer.KindBaseMultiraft
	kindAttempt           = peer.KindBaseRouter
	kindAttemptReply      = peer.KindBaseRouter + 1
)

var isTracing = flag.Bool("trace-messages", false, "log each message of the shard under test when it is sent")

// condition selects messages of the fixture's shard.
type condition func(*replica.Message) bool

func hasKind(kinds ...replica.Kind) condition {
	return func(message *replica.Message) bool { return slices.Contains(kinds, message.Kind) }
}

func carriesCommit(index uint64) condition {
	return func(message *replica.Message) bool { return message.Commit >= index }
}

func carriesEntry(index uint64) condition {
	return func(message *replica.Message) bool {
		return len(message.Entries) > 0 && message.Index+uint64(len(message.Entries)) >= index
	}
}

var (
	isAppend         = hasKind(replica.Kind_KIND_APPEND)
	isAppendResponse = hasKind(replica.Kind_KIND_APPEND_RESPONSE)
	isGrant          = hasKind(replica.Kind_KIND_GRANT)
	isRelease        = hasKind(replica.Kind_KIND_RELEASE)
	isRevoke         = hasKind(replica.Kind_KIND_REVOKE)
	isPreVote        = hasKind(replica.Kind_KIND_PRE_VOTE)
	isVote           = hasKind(replica.Kind_KIND_VOTE)
	isTimeoutNow     = hasKind(replica.Kind_KIND_TIMEOUT_NOW)
	isFromLeader     = func(message *replica.Message) bool { return message.Kind.IsFromLeader() }
)

// filter captures packets, or single messages of the fixture's shard, on the way from one node to another. A nil node
// matches every node.
type filter struct {
	from, to *node
	// If matchesPacket is nil, the filter selects the shard messages that satisfy all conditions.
	matchesPacket func(*virtualtime.Packet) bool
	conditions    []condition
	// selectsOtherShards applies the filter to every shard except the fixture's.
	selectsOtherShards bool
	isDropping         bool
	captured           []virtualtime.Packet
}

func (f *fixture) addFilter(added *filter) *filter {
	f.filters = append(f.filters, added)
	return added
}

// drop withholds shard messages until removeFilters. deliver turns their loss into a delay.
func (f *fixture) drop(from, to *node, conditions ...condition) *filter {
	return f.addFilter(&filter{from: from, to: to, conditions: conditions, isDropping: true})
}

// record passes shard messages, and keeps a copy of each. deliver then duplicates them.
func (f *fixture) record(from, to *node, conditions ...condition) *filter {
	return f.addFilter(&filter{from: from, to: to, conditions: conditions})
}

// dropPackets withholds whole packets of kind.
func (f *fixture) dropPackets(from, to *node, kind peer.Kind) *filter {
	return f.addFilter(&filter{from: from, to: to, isDropping: true, matchesPacket: func(packet *virtualtime.Packet) bool { return packet.Kind == kind }})
}

// dropCopies withholds the data of all copies to a node.
func (f *fixture) dropCopies(to *node) *filter {
	return f.addFilter(&filter{to: to, isDropping: true, matchesPacket: func(packet *virtualtime.Packet) bool { return packet.Class == peer.ClassBulk }})
}

// dropRenewals lets the node lease of grantor to holder expire. The node lease in the other direction stays in force.
func (f *fixture) dropRenewals(grantor, holder *node) *filter {
	return f.dropPackets(holder, grantor, kindHeartbeat)
}

// endGrants ends the grants of each grantor to holder by the expiry of one node lease, and then restores contact.
func (f *fixture) endGrants(holder *node, grantors ...*node) {
	var renewals []*filter
	for _, grantor := range grantors {
		renewals = append(renewals, f.dropRenewals(grantor, holder))
	}
	f.RunFor(liveness.NodeLeaseDuration + 100*time.Millisecond)
	f.removeFilters(renewals...)
	f.RunFor(time.Second)
}

// dropCampaigns withholds the pre-votes of candidates, so that the schedule chooses the next leader.
func (f *fixture) dropCampaigns(candidates ...*node) {
	for _, candidate := range candidates {
		f.drop(candidate, nil, isPreVote)
	}
}

func (f *fixture) partition(first, second *node) {
	f.SetBlocked(first.ID(), second.ID(), true)
	f.SetBlocked(second.ID(), first.ID(), true)
}

func (f *fixture) removeFilters(removed ...*filter) {
	f.filters = slices.DeleteFunc(f.filters, func(active *filter) bool { return slices.Contains(removed, active) })
}

func (f *fixture) waitForCapture(source *filter) {
	f.t.Helper()
	f.WaitUntil("the filter has captured a message", recoveryTimeout, func() bool { return len(source.captured) > 0 })
}

// deliver hands everything that source has captured to the current boot of its receiver, whatever the filters.
func (f *fixture) deliver(source *filter) {
	f.t.Helper()
	f.require(len(source.captured) > 0, "the filter has captured no message to deliver")
	for _, packet := range source.captured {
		f.Deliver(&packet)
	}
}

// inject sends a message that the replica on from has not produced.
func (f *fixture) inject(from, to *node, message *replica.Message) {
	config := f.readStatus(from).Config
	message.ShardId, message.From, message.To = uint64(f.id), config.FindNode(from.ID()).ReplicaId, config.FindNode(to.ID()).ReplicaId
	active := f.filters
	f.filters = nil
	from.Send(to.ID(), peer.ClassReplication, kindBatch, peer.Marshal(&replica.Batch{Messages: []*replica.Message{message}}))
	f.filters = active
}

// traceMessage logs message, and selects none.
func (f *fixture) traceMessage(message *replica.Message) bool {
	summary := message.CloneVT()
	summary.ShardId, summary.Epoch, summary.Entries, summary.Config = 0, summary.Epoch%1000, nil, nil
	f.t.Logf("%v %v, %d entries", f.Now().Truncate(time.Millisecond), summary, len(message.Entries))
	return false
}

func (f *fixture) applyFilters(packet *virtualtime.Packet) (isPassed bool) {
	isPassed = true
	var messageFilters []*filter
	if *isTracing {
		messageFilters = append(messageFilters, &filter{conditions: []condition{f.traceMessage}})
	}
	for _, active := range f.filters {
		switch {
		case active.from != nil && active.from.ID() != packet.From, active.to != nil && active.to.ID() != packet.To:
		case active.matchesPacket == nil:
			messageFilters = append(messageFilters, active)
		case active.matchesPacket(packet):
			active.captured, isPassed = append(active.captured, *packet), isPassed && !active.isDropping
		}
	}
	if packet.Kind == kindBatch && len(messageFilters) > 0 {
		f.filterBatch(packet, messageFilters)
	}
	return isPassed
}

// filterBatch gives packet a payload without the dropped messages. Each captured message gets a batch of its own.
func (f *fixture) filterBatch(packet *virtualtime.Packet, filters []*filter) {
	batch := &replica.Batch{}
	err := virtualcluster.DecodeBatch(packet.Payload, batch)
	f.require(err == nil, "decode a batch of shard messages: %v", err)
	messages := batch.Messages
	var passed []*replica.Message
	for _, message := range messages {
		isPassed := true
		for _, active := range filters {
			if (message.ShardId == uint64(f.id)) == active.selectsOtherShards || slices.ContainsFunc(active.conditions, func(matches condition) bool { return !matches(message) }) {
				continue
			}
			single := *packet
			batch.Messages = []*replica.Message{message}
			single.Payload = peer.Marshal(batch)
			active.captured, isPassed = append(active.captured, single), isPassed && !active.isDropping
		}
		if isPassed {
			passed = append(passed, message)
		}
	}
	batch.Messages = passed
	packet.Payload = peer.Marshal(batch)
}
