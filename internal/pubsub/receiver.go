package pubsub

import (
	"cmp"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// clientEpochCapacity is the least number of clients whose epoch a receiver remembers.
const clientEpochCapacity = 1 << 17

// receiver delivers messages to this node's subscribers, and relays them to other nodes of its region.
type receiver struct {
	*Config
	outbox  *outbox
	deliver func(*Message)
	// onHandoff gets the messages without targets.
	onHandoff func(*Message)
	// lastSequences holds the last delivered sequence of each origin boot. Entries are never removed, because a
	// duplicate can arrive after any delay.
	lastSequences map[uint64]uint64
	// clientEpochs holds the last delivered epoch of each client that has changed its node. It replaces
	// previousClientEpochs at clientEpochCapacity entries.
	clientEpochs, previousClientEpochs map[uint64]uint64
}

func newReceiver(outbox *outbox) *receiver {
	return &receiver{Config: outbox.Config, outbox: outbox, deliver: func(*Message) {}, lastSequences: make(map[uint64]uint64)}
}

// receiveMessage handles an encoded Message. source is nil for a message of this node.
func (r *receiver) receiveMessage(data []byte, source *relayedSegment) {
	message := new(Message)
	if message.UnmarshalVT(data) != nil || len(message.UpdateSequences) != len(message.Targets) || len(message.TargetBoots) != len(message.Targets) {
		return
	}
	if len(message.Targets) == 0 {
		r.onHandoff(message)
		return
	}
	ownIndex, boots, updateSequences := -1, message.TargetBoots, message.UpdateSequences
	for index, target := range message.Targets {
		message.Targets, message.TargetBoots, message.UpdateSequences = []uint64{target}, boots[index:index+1], updateSequences[index:index+1]
		if topology.NodeID(target) != r.Topology.Self().ID {
			r.outbox.sendMessage(topology.NodeID(target), peer.Marshal(message), source)
		} else if boots[index] == uint64(r.BootID) {
			ownIndex = index
		}
	}
	if ownIndex < 0 {
		return
	}
	if message.Sequence <= r.lastSequences[message.OriginBoot] || !r.advanceClientEpoch(message.ClientId, message.ClientEpoch) {
		r.outbox.droppedCount.Add(1)
		return
	}
	r.lastSequences[message.OriginBoot] = message.Sequence
	message.UpdateSequences = updateSequences[ownIndex : ownIndex+1]
	r.deliver(message)
}

// advanceClientEpoch records epoch, and returns false if clientID has a later one.
func (r *receiver) advanceClientEpoch(clientID, epoch uint64) bool {
	if epoch < max(r.clientEpochs[clientID], r.previousClientEpochs[clientID]) {
		return false
	}
	if clientID != 0 && epoch > r.clientEpochs[clientID] {
		if r.clientEpochs == nil || len(r.clientEpochs) >= clientEpochCapacity {
			r.previousClientEpochs, r.clientEpochs = r.clientEpochs, make(map[uint64]uint64)
		}
		r.clientEpochs[clientID] = epoch
	}
	return true
}

// FollowsSubscription reports whether a delivered message was published after ReadUpdateSequence returned updateSequence.
// A subscriber that has come from another node may have got an earlier one there.
func (m *Message) FollowsSubscription(updateSequence uint64) bool {
	return m.UpdateSequences[0] > updateSequence
}

// PublisherKey is equal for all messages of one publisher. The connections of another node share one unless they have a ClientID.
func (m *Message) PublisherKey() uint64 {
	return cmp.Or(m.ClientId, m.OriginBoot+uint64(m.ConnectionId))
}
