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
	// missingSession is the Poll.Session for a node without a session. The id of every session is odd.
	missingSession = 2
)

// recovery decides when the directory of a node that has started has the registrations of all reachable nodes. It polls
// them only if a query finds no complete directory, because a poll connects to every node of the cluster.
//
// A complete directory can still lack the registrations of silent nodes, and those that have expired or changed while its own
// node was isolated. It is unproven until those nodes have confirmed theirs, or their messages would no longer be kept.
type recovery struct {
	*Config
	local                    *directory
	registrar                *registrar
	notices                  *stopNotices
	polls                    *peer.Method
	timer                    eventloop.Timer
	startTime, pollStartTime mono.Time
	// pendingNodes have not confirmed their registrations. It is nil until polling starts.
	pendingNodes map[topology.NodeID]struct{}
	// silentNodes have not confirmed theirs either, but only the proof waits for them.
	silentNodes map[topology.NodeID]struct{}
	// proofStartTime is startTime, or the end of the last isolation.
	proofStartTime       mono.Time
	isComplete, isProven bool
	// sessionLossTime is startTime, or the end of the last isolation in which a session expired. hasLostSessions is set from then until a proof.
	sessionLossTime mono.Time
	hasLostSessions bool
}

func newRecovery(config *Config, local *directory, registrations *registrar, notices *stopNotices) *recovery {
	now := config.Loop.Now()
	r := &recovery{Config: config, local: local, registrar: registrations, notices: notices, startTime: now, proofStartTime: now, sessionLossTime: now, hasLostSessions: true}
	r.timer = config.Loop.NewTimer(r.pollNodes)
	r.polls = peer.NewMethod(config.Loop, config.Network, kindPoll, func(request peer.Message, reply func([]byte)) {
		if poll := new(Poll); poll.UnmarshalVT(request.Payload) == nil {
			reply(peer.Marshal(&PollReply{IsRegistered: registrations.verifyRegistration(request.From, poll)}))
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

// checkProof reports whether the directory is complete and proven. An isolation ends that.
func (r *recovery) checkProof() bool {
	if !r.checkCompletion() {
		return false
	}
	now := r.Loop.Now()
	isolationEnd := r.FindIsolationEnd(now)
	if isolationEnd > r.proofStartTime {
		r.proofStartTime, r.isProven, r.pendingNodes = isolationEnd, false, nil
	}
	if r.local.hasExpiredInIsolation && isolationEnd != now {
		r.local.hasExpiredInIsolation, r.sessionLossTime, r.hasLostSessions = false, isolationEnd, true
	}
	r.isProven = r.isProven || r.proofStartTime == r.startTime && r.IsInitialBoot() || r.pendingNodes != nil && len(r.pendingNodes)+len(r.silentNodes) == 0 ||
		now.Sub(r.proofStartTime) >= discoveryTimeout && !r.local.hasPartialSession()
	r.hasLostSessions = r.hasLostSessions && !r.isProven && (r.sessionLossTime != r.startTime || !r.IsInitialBoot())
	return r.isProven
}

// mayLackSessions follows checkProof. It reports whether a node that has not registered since sessionLossTime can have been
// silent for less than retentionTime. A node that runs begins to register within its idle interval.
func (r *recovery) mayLackSessions() bool {
	return r.hasLostSessions && (r.Loop.Now().Sub(r.sessionLossTime) < r.computeIdleInterval()+retentionTime || r.local.hasInterruptedSession())
}

func (r *recovery) startPolling() {
	if r.pendingNodes != nil {
		return
	}
	r.pendingNodes, r.silentNodes, r.pollStartTime = make(map[topology.NodeID]struct{}), make(map[topology.NodeID]struct{}), r.Loop.Now()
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
	if r.checkProof() || r.pendingNodes == nil {
		return
	}
	now := r.Loop.Now()
	for _, node := range slices.Sorted(maps.Keys(r.silentNodes)) {
		if r.isWorking(node) {
			r.pollNode(node)
		} else if now.Sub(max(r.FindSuspectTime(node), r.proofStartTime)) >= retentionTime {
			delete(r.silentNodes, node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(r.pendingNodes)) {
		// A node that has just started can suspect a peer to which it is still connecting.
		if r.notices.hasStoppedSince(node, r.proofStartTime) && !r.isWorking(node) {
			delete(r.pendingNodes, node)
		} else if !r.isWorking(node) && now.Sub(r.pollStartTime) >= silenceTimeout {
			delete(r.pendingNodes, node)
			r.silentNodes[node] = struct{}{}
		} else {
			r.pollNode(node)
		}
	}
	r.timer.Reset(pollInterval)
}

func (r *recovery) pollNode(node topology.NodeID) {
	poll, pendingNodes, silentNodes := &Poll{Boot: uint64(r.BootID), Session: missingSession}, r.pendingNodes, r.silentNodes
	if current := r.local.sessions[node]; current != nil {
		poll.Session = current.id
	}
	var gateway topology.NodeID
	if r.Loop.Now().Sub(r.pollStartTime) < silenceTimeout {
		gateway = r.routes.findGateway(node)
	}
	r.routes.useGateway(gateway, func() {
		r.polls.Call(node, peer.ClassReplication, peer.Marshal(poll), callTimeout, func(payload []byte, err error) {
			if reply := new(PollReply); err == nil && reply.UnmarshalVT(payload) == nil && reply.IsRegistered {
				delete(pendingNodes, node)
				delete(silentNodes, node)
			}
		})
	})
}
