package pubsub

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// discoveryTimeout is the time after a start by which every node that can reach this one has begun to register.
	discoveryTimeout = 30 * time.Second
	pollInterval     = 100 * time.Millisecond
)

// recovery decides when the directory of a node that has started has the registrations of all reachable nodes. It polls
// them only if a query finds no complete directory, because a poll connects to every node of the cluster.
type recovery struct {
	*Config
	local                    *directory
	registrar                *registrar
	polls                    *peer.Method
	timer                    eventloop.Timer
	startTime, pollStartTime mono.Time
	// pendingNodes have not confirmed their registrations. It is nil until polling starts.
	pendingNodes map[topology.NodeID]struct{}
	isComplete   bool
}

func newRecovery(config *Config, local *directory, registrations *registrar) *recovery {
	r := &recovery{Config: config, local: local, registrar: registrations, startTime: config.Loop.Now()}
	r.timer = config.Loop.NewTimer(r.pollNodes)
	r.polls = peer.NewMethod(config.Loop, config.Network, kindPoll, func(request peer.Message, reply func([]byte)) {
		if poll := new(Poll); poll.UnmarshalVT(request.Payload) == nil {
			reply(peer.Marshal(&PollReply{IsRegistered: registrations.verifyRegistration(request.From, topology.BootID(poll.Boot))}))
		}
	})
	return r
}

// checkCompletion reports whether the directory is complete. It then stays so.
func (r *recovery) checkCompletion() bool {
	r.isComplete = r.isComplete || r.IsInitialBoot() || r.pendingNodes != nil && len(r.pendingNodes) == 0 ||
		r.Loop.Now().Sub(r.startTime) >= discoveryTimeout && !r.local.hasPartialSession()
	return r.isComplete
}

func (r *recovery) startPolling() {
	if r.pendingNodes != nil {
		return
	}
	r.pendingNodes, r.pollStartTime = make(map[topology.NodeID]struct{}), r.Loop.Now()
	for _, node := range r.Topology.Nodes() {
		r.pendingNodes[node.ID] = struct{}{}
	}
	if len(r.pendingNodes) == 0 { // This node has not received the cluster state yet.
		r.pendingNodes = nil
		return
	}
	r.pollNodes()
}

func (r *recovery) pollNodes() {
	if r.checkCompletion() {
		return
	}
	request := peer.Marshal(&Poll{Boot: uint64(r.BootID)})
	for _, node := range slices.Sorted(maps.Keys(r.pendingNodes)) {
		// A node that has just started can suspect a peer to which it is still connecting.
		if !r.isWorking(node) && r.Loop.Now().Sub(r.pollStartTime) >= silenceTimeout {
			delete(r.pendingNodes, node)
			continue
		}
		var gateway topology.NodeID
		if r.Loop.Now().Sub(r.pollStartTime) < silenceTimeout {
			gateway = r.routes.findGateway(node)
		}
		r.routes.useGateway(gateway, func() {
			r.polls.Call(node, peer.ClassReplication, request, callTimeout, func(payload []byte, err error) {
				if reply := new(PollReply); err == nil && reply.UnmarshalVT(payload) == nil && reply.IsRegistered {
					delete(r.pendingNodes, node)
				}
			})
		})
	}
	r.timer.Reset(pollInterval)
}
