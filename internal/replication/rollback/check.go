package rollback

import (
	"errors"
	"fmt"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// checkTimeout is how long a check may take before it is repeated.
	checkTimeout = time.Second
	// checkSpacing is the least time between two failed checks of one peer, and between two prompts for one.
	checkSpacing = 200 * time.Millisecond
	// maxPendingReplyCount bounds the checks that wait for a stalled disk.
	maxPendingReplyCount = 4096
)

// observe records a peer's sequence. It returns false for a boot that has not passed a check here, which is either a
// new one that may run on an old disk, or an earlier one whose messages were delayed.
func (g *Detector) observe(c *contact, boot topology.BootID, sequence uint64) bool {
	if c.seenBoot != boot && c.seenBoot != 0 {
		if now := g.config.Loop.Now(); now >= c.nextCheckPrompt {
			c.nextCheckPrompt = now.Add(checkSpacing)
			g.config.Network.Send(c.node, peer.ClassLiveness, kindCheckPrompt, nil)
		}
		return false
	}
	if sequence > c.seenSequence {
		c.seenBoot, c.seenSequence = boot, sequence
		g.markDirty(c)
	}
	return true
}

func (g *Detector) receiveCheckPrompt(message peer.Message) {
	g.sendCheck(g.ensureContact(message.From))
}

// requestCheck sends a check unless one is outstanding or has just failed.
func (g *Detector) requestCheck(c *contact) {
	if c.pendingCheckCount == 0 && g.config.Loop.Now() >= c.nextCheck {
		g.sendCheck(c)
	}
}

func (g *Detector) sendCheck(c *contact) {
	c.pendingCheckCount++
	request := &CheckRequest{Boots: g.identity.Boots, Sequence: g.writer.durable}
	g.checkMethod.Call(c.node, peer.ClassLiveness, peer.Marshal(request), checkTimeout, func(payload []byte, err error) {
		c.pendingCheckCount--
		var reply CheckReply
		switch {
		case err != nil || reply.UnmarshalVT(payload) != nil:
			g.handleFailedCheck(c, err)
		case reply.Missing != nil:
			g.abandonOldDisk(c.node, reply.Missing)
		default:
			c.hasCheckTimedOut = false
			g.peerFenceSequence = max(g.peerFenceSequence, reply.FenceSequence)
			c.recordedSequence = max(c.recordedSequence, request.Sequence)
			g.advance()
		}
	})
}

func (g *Detector) abandonOldDisk(observer topology.NodeID, missing *Position) {
	g.Abandon(fmt.Errorf("the data directory is an old copy: node %x has seen write %d of boot %x, which it lacks", observer, missing.Sequence, missing.BootId))
}

func (g *Detector) handleFailedCheck(c *contact, err error) {
	c.nextCheck = g.config.Loop.Now().Add(checkSpacing)
	if !errors.Is(err, peer.ErrTimeout) {
		return
	}
	c.hasCheckTimedOut = true
	g.config.Cluster.ProbeAddress(c.node)
	if c.isAwaited && !c.hasWarned {
		c.hasWarned = true
		g.config.Logger.Warn("replicas wait for a silent voter to confirm that this node's data directory is current; "+
			"they resume when it answers, or after repair_after_seconds", "voter", fmt.Sprintf("%x", c.node))
	}
}

// serveCheck answers even before this node is cleared itself, so that all nodes can restart together.
func (g *Detector) serveCheck(message peer.Message, reply func([]byte)) {
	var request CheckRequest
	if request.UnmarshalVT(message.Payload) != nil || len(request.Boots) == 0 || len(g.writer.waiters) >= maxPendingReplyCount {
		return
	}
	c := g.ensureContact(message.From)
	if seen := c.seenPosition(); c.seenBoot != 0 && !containsPosition(request.Boots, seen) {
		reply(peer.Marshal(&CheckReply{Missing: seen}))
		return
	}
	c.seenBoot, c.seenSequence = message.FromBoot, max(c.seenSequence, request.Sequence)
	g.afterDurable(g.markDirty(c), func() { reply(peer.Marshal(&CheckReply{FenceSequence: g.fenceSequence})) })
	if c.phase != phaseOpen && g.config.Liveness.SilentFor(c.node) == 0 {
		g.resumeContact(c)
	}
}

// SetFenceSequence sets a number that this node reports to each peer whose boot it clears.
func (g *Detector) SetFenceSequence(sequence uint64) { g.fenceSequence = sequence }

// PeerFenceSequence returns the highest such number that peers have reported. It rises before their clearance counts.
func (g *Detector) PeerFenceSequence() uint64 { return g.peerFenceSequence }
