package simulator

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// The heartbeats of the liveness protocol, numbered beside the kinds of shard messages.
const (
	kindNodeHeartbeat replica.Kind = 100 + iota
	kindNodeHeartbeatResponse
)

// interceptedKinds lists the sets of messages that one rule can select.
var interceptedKinds = [][]replica.Kind{
	{kindNodeHeartbeat}, {kindNodeHeartbeatResponse},
	{replica.Kind_KIND_APPEND}, {replica.Kind_KIND_APPEND_RESPONSE},
	{replica.Kind_KIND_APPEND, replica.Kind_KIND_HEARTBEAT, replica.Kind_KIND_SNAPSHOT},
	{replica.Kind_KIND_VOTE}, {replica.Kind_KIND_VOTE_RESPONSE}, {replica.Kind_KIND_PRE_VOTE}, {replica.Kind_KIND_TIMEOUT_NOW},
	{replica.Kind_KIND_GRANT}, {replica.Kind_KIND_GRANT_ACK}, {replica.Kind_KIND_REVOKE}, {replica.Kind_KIND_RELEASE},
	{replica.Kind_KIND_MEMBERS},
	{replica.Kind_KIND_SUBSCRIBE, replica.Kind_KIND_OPEN}, {replica.Kind_KIND_UPDATE}, {replica.Kind_KIND_UPDATE_ACK}, {replica.Kind_KIND_CLOSE},
}

// triggerKinds mark the moments at which leases and leaders change hands.
var triggerKinds = []replica.Kind{
	replica.Kind_KIND_VOTE, replica.Kind_KIND_VOTE_RESPONSE, replica.Kind_KIND_PRE_VOTE_RESPONSE, replica.Kind_KIND_TIMEOUT_NOW,
	replica.Kind_KIND_GRANT, replica.Kind_KIND_RELEASE, replica.Kind_KIND_SNAPSHOT,
}

// interception is a fault that affects only some kinds of messages between some hosts. Faults of whole links rarely
// produce the schedules that break a lease protocol, such as a lost Revoke next to a delivered vote.
type interception struct {
	// from and to are nil for any host.
	from, to *host
	// kinds is nil for all shard messages.
	kinds []replica.Kind
	// isWithheld keeps the messages from arriving now, and isReplayed makes them arrive when the fault ends.
	isWithheld, isReplayed bool
	recorded               []*virtualtime.Packet
}

func (i *interception) matches(from, to *host, kind replica.Kind) bool {
	isSelected := i.kinds == nil && kind < kindNodeHeartbeat || slices.Contains(i.kinds, kind)
	return isSelected && (i.from == nil || i.from == from) && (i.to == nil || i.to == to)
}

func (s *simulation) startInterception(f *fault) {
	rule := &interception{from: f.targets[0], to: pickFrom(s.random, nil, pickRandom(s, s.hosts)), isWithheld: s.drawChance(0.75)}
	rule.isReplayed = !rule.isWithheld || s.drawChance(0.5)
	if s.drawChance(0.5) {
		rule.from, rule.to = rule.to, rule.from
	}
	for range s.random.IntN(4) {
		rule.kinds = append(rule.kinds, pickRandom(s, interceptedKinds)...)
	}
	s.tracef("FAULT intercepts %v from %v to %v, withheld %t, replayed %t", rule.kinds, rule.from, rule.to, rule.isWithheld, rule.isReplayed)
	f.interception = rule
	f.undo = func() {
		for _, packet := range rule.recorded {
			s.world.Deliver(packet)
		}
	}
}

// startShardMessageLoss makes a host answer heartbeats and receive no shard messages.
func (s *simulation) startShardMessageLoss(f *fault) {
	f.interception = &interception{to: f.targets[0], isWithheld: true}
}

// intercept applies the interceptions to one message, and reports whether it passes. encode returns it as a payload.
func (s *simulation) intercept(packet *virtualtime.Packet, kind replica.Kind, encode func() []byte) (isPassed bool) {
	from, to := s.hostsByNode[packet.From], s.hostsByNode[packet.To]
	for _, active := range s.faults {
		rule := active.interception
		if rule == nil || !rule.matches(from, to, kind) {
			continue
		}
		if rule.isReplayed {
			recorded := *packet
			recorded.Payload = encode()
			rule.recorded = append(rule.recorded, &recorded)
		}
		if rule.isWithheld {
			return false
		}
	}
	return true
}

func (s *simulation) filterPacket(packet *virtualtime.Packet) bool {
	switch packet.Kind {
	case peer.KindBaseLiveness, peer.KindBaseLiveness + 1:
		return s.intercept(packet, kindNodeHeartbeat+replica.Kind(packet.Kind-peer.KindBaseLiveness), func() []byte { return packet.Payload })
	case peer.KindBaseMultiraft:
		copy(s.recentBatches[1:], s.recentBatches[:])
		s.recentBatches[0], s.lastBatchTime = packet, s.world.Now()
		s.countElectionCoverage(packet)
		return s.filterBatch(packet)
	}
	return true
}

// countElectionCoverage samples the runs, because it decodes every batch.
func (s *simulation) countElectionCoverage(packet *virtualtime.Packet) {
	var batch replica.Batch
	if s.options.Seed%4 != 0 || batch.UnmarshalVT(packet.Payload) != nil {
		return
	}
	if len(batch.CompressedMessages) > 0 {
		s.coverage["compressed_batch"]++
	}
	for _, message := range batch.Messages {
		if message.Preference != 0 {
			s.coverage[fmt.Sprint("preference_", message.Preference)]++
		}
	}
}

// filterBatch treats each message of a batch as if it had been sent alone.
func (s *simulation) filterBatch(packet *virtualtime.Packet) bool {
	var batch replica.Batch
	isIntercepting := slices.ContainsFunc(s.faults, func(active *fault) bool { return active.interception != nil })
	if (isIntercepting || s.plan.TriggerShare > 0) && virtualcluster.DecodeBatch(packet.Payload, &batch) == nil {
		messages := batch.Messages
		passed := slices.DeleteFunc(slices.Clone(messages), func(message *replica.Message) bool {
			s.triggerFault(packet, message.Kind)
			return !s.intercept(packet, message.Kind, func() []byte {
				batch.Messages = []*replica.Message{message}
				return peer.Marshal(&batch)
			})
		})
		if len(passed) < len(messages) {
			batch.Messages = passed
			packet.Payload = peer.Marshal(&batch)
		}
	}
	if s.options.TraceShard != "" {
		for _, line := range s.formatBatch(packet, s.options.TraceShard) {
			s.tracef("%s", line)
		}
	}
	return true
}

// triggerFault sometimes hits the sender or the receiver of a message with a fault, about when the message arrives.
func (s *simulation) triggerFault(packet *virtualtime.Packet, kind replica.Kind) {
	const maxDelay = 150 * time.Millisecond
	if !s.injectsFaults || !slices.Contains(triggerKinds, kind) || !s.drawChance(s.plan.TriggerShare) {
		return
	}
	if target := s.hostsByNode[pickFrom(s.random, packet.From, packet.To)]; target != nil {
		s.world.After(pickFrom(s.random, 0, s.world.RandomDuration(maxDelay)), func() { s.injectFault(pickRandom(s, s.plan.Faults), []*host{target}) })
	}
}
