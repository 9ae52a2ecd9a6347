package rollback

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// acceptTimeout is how long AcceptLoss waits for each node.
const acceptTimeout = 2 * time.Second

// ErrNotSilent reports a name for which no node that answered knows an unresponsive peer.
var ErrNotSilent = errors.New("no node that answered has a silent peer of that name")

// Acceptance is the result of AcceptLoss. Both lists hold sorted node names.
type Acceptance struct {
	// AppliedNodes no longer wait for the named nodes.
	AppliedNodes []string
	// UnreachedNodes did not answer. It omits the named nodes.
	UnreachedNodes []string
}

// AcceptLoss makes this node and each of members stop waiting for the unresponsive nodes with these names. It does not
// use the catalog, and has no effect on later cold boots. done gets ErrNotSilent if no node applied any of names.
func (d *Detector) AcceptLoss(names []string, members []topology.Node, done func(Acceptance, error)) {
	d.SendAcceptRequest(&AcceptRequest{Names: names}, members, done)
}

// SendAcceptRequest is AcceptLoss for request.Names, except for request.RunningNodes.
func (d *Detector) SendAcceptRequest(request *AcceptRequest, members []topology.Node, done func(Acceptance, error)) {
	var result Acceptance
	names := request.Names
	self, pendingCount := topology.NodeID(d.identity.NodeId), 1
	finishCall := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		if len(result.AppliedNodes) == 0 {
			done(result, fmt.Errorf("%q: %w", names, ErrNotSilent))
			return
		}
		slices.Sort(result.AppliedNodes)
		slices.Sort(result.UnreachedNodes)
		done(result, nil)
	}
	if d.acceptLossLocally(request) {
		result.AppliedNodes = append(result.AppliedNodes, d.formatName(self))
	}
	encoded := peer.Marshal(request)
	for _, member := range members {
		if member.ID == self {
			continue
		}
		pendingCount++
		d.acceptMethod.Call(member.ID, peer.ClassLiveness, encoded, acceptTimeout, func(payload []byte, err error) {
			var reply AcceptReply
			if err = errors.Join(err, reply.UnmarshalVT(payload)); reply.IsApplied {
				result.AppliedNodes = append(result.AppliedNodes, member.Name)
			} else if err != nil && !slices.Contains(names, member.Name) {
				result.UnreachedNodes = append(result.UnreachedNodes, member.Name)
			}
			finishCall()
		})
	}
	d.config.Loop.Defer(finishCall)
}

func (d *Detector) serveAccept(message peer.Message, reply func([]byte)) {
	var request AcceptRequest
	if request.UnmarshalVT(message.Payload) == nil {
		reply(peer.Marshal(&AcceptReply{IsApplied: d.acceptLossLocally(&request)}))
	}
}

// acceptLossLocally reports whether any of request.Names is an unresponsive peer. A name also matches the ids that it had earlier.
func (d *Detector) acceptLossLocally(request *AcceptRequest) (isApplied bool) {
	for _, c := range d.contactOrder {
		if name := d.formatName(c.node); slices.Contains(request.Names, name) && d.isUnresponsive(c) && !slices.Contains(request.RunningNodes, uint64(c.node)) {
			d.config.Logger.Warn("an operator has accepted the loss of writes that only a silent node has", "node", name)
			c.isLossAccepted, isApplied = true, true
		}
	}
	d.advanceState()
	return isApplied
}
