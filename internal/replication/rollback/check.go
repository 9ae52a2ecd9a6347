package rollback

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// checkTimeout is how long a check may take before it is repeated.
	checkTimeout = time.Second
	// checkReplyTimeout is how long its reply still counts, which a slow link or disk can delay beyond checkTimeout.
	checkReplyTimeout = 30 * time.Second
	// checkSpacing is the least time between two failed checks of one peer, and between two prompts for one.
	checkSpacing = 200 * time.Millisecond
	// maxPendingReplyCount bounds the checks that wait for a stalled disk.
	maxPendingReplyCount = 4096
)

// recordSequence records a peer's sequence. It returns false for a boot that has not passed a check here, which is either a
// new one that may run on an old disk, or an earlier one whose messages were delayed.
func (d *Detector) recordSequence(c *contact, boot topology.BootID, sequence uint64) bool {
	if c.seenBoot != boot && c.seenBoot != 0 {
		if now := d.config.Loop.Now(); now >= c.nextCheckPrompt {
			c.nextCheckPrompt = now.Add(checkSpacing)
			d.config.Network.Send(c.node, peer.ClassLiveness, kindCheckPrompt, nil)
		}
		return false
	}
	if sequence > c.seenSequence {
		c.seenBoot, c.seenSequence, c.seenWriteSequence = boot, sequence, d.markDirty(c)
		d.resetStallCount(c)
	}
	return true
}

func (d *Detector) receiveCheckPrompt(message peer.Message) {
	d.sendCheck(d.ensureContact(message.From), false)
}

// needsCheck includes peers that no replica waits for yet, because they may be silent by the time that one does.
func (d *Detector) needsCheck(c *contact) bool {
	isOutdated := c.isLossAccepted || c.hasSuccessor || !d.hasSharedWaivers(c) || c.recordedSequence == 0 && d.bootKind != bootFirst ||
		!d.hasWitnessVerification && d.isUnverifiedWitness(c)
	return !c.isVerified || c.isAwaited() || isOutdated && d.config.Liveness.IsResponsive(c.node)
}

// requestCheck sends a check unless one is outstanding or has just failed.
func (d *Detector) requestCheck(c *contact) {
	if d.maySendCheck(c) {
		d.sendCheck(c, false)
	}
}

func (d *Detector) maySendCheck(c *contact) bool {
	return c.pendingCheckCount == 0 && d.config.Loop.Now() >= c.nextCheck
}

func (d *Detector) sendCheck(c *contact, isProbe bool) {
	c.pendingCheckCount++
	waiverCount := d.durableWaiverCount
	request := &CheckRequest{
		Boots: d.identity.Boots, Sequence: d.writer.durable, Waivers: d.waivers.List[c.sharedWaiverCount:waiverCount], MemoryId: d.continuity.MemoryId, IsProbe: isProbe,
		ArchivedPosition: c.archivedPosition, IsUncleared: !d.isCleared(c),
	}
	isOverdue := false
	retryTimer := d.config.Loop.NewTimer(func() {
		isOverdue = true
		c.pendingCheckCount--
		d.handleFailedCheck(c, peer.ErrTimeout)
	})
	retryTimer.Reset(checkTimeout)
	d.checkMethod.Call(c.node, peer.ClassLiveness, peer.Marshal(request), checkReplyTimeout, func(payload []byte, err error) {
		if !isOverdue {
			retryTimer.Stop()
			c.pendingCheckCount--
		}
		var reply CheckReply
		switch {
		case isOverdue && (err != nil || waiverCount < len(d.waivers.List)):
			// A waiver since the request may have voided the position that the reply reports as missing.
		case err != nil || reply.UnmarshalVT(payload) != nil:
			d.handleFailedCheck(c, err)
		case reply.Missing != nil && d.hasPosition(reply.Missing):
			c.archivedPosition = reply.Missing
			d.sendCheck(c, isProbe)
		case reply.Missing != nil:
			d.abandonOldDisk(c.node, reply.Missing)
		default:
			d.receiveWaivers(reply.Waivers)
			d.recordMissingPositions(reply.RelayedPositions)
			c.hasCheckTimedOut, c.isLossAccepted, c.hasSuccessor, c.lastHeardTick = false, false, false, d.tickCount
			c.sharedWaiverCount = max(c.sharedWaiverCount, waiverCount)
			d.peerFenceSequence = max(d.peerFenceSequence, reply.FenceSequence)
			d.RaiseNoticeSequence(reply.NoticeSequence)
			isRepeated := c.recordedSequence != 0
			c.recordedSequence = max(c.recordedSequence, request.Sequence)
			if c.isPeerUnverified = reply.IsUnverified; isRepeated && (reply.IsUnverified && !d.hasWitnessVerification || c.needsLog) {
				c.nextCheck = d.config.Loop.Now().Add(checkSpacing)
			}
			d.recordMemoryID(c, reply.MemoryId)
			d.recordUncleared(c, reply.IsUncleared)
			d.markChecked(c)
			d.advanceState()
		}
	})
}

func (d *Detector) abandonOldDisk(observer topology.NodeID, missing *Position) {
	d.Abandon(fmt.Errorf("the data directory is an old copy: node %x has seen write %d of boot %x, which it lacks", observer, missing.Sequence, missing.BootId))
}

func (d *Detector) handleFailedCheck(c *contact, err error) {
	c.nextCheck = d.config.Loop.Now().Add(checkSpacing)
	// A node that is no member has no address, so its checks fail without a timeout.
	_, isKnown := d.config.Cluster.Node(c.node)
	if isUnreachable := !isKnown && c.isAwaited() && d.config.Loop.Now().Sub(d.startTime) >= checkTimeout; !isUnreachable && !errors.Is(err, peer.ErrTimeout) {
		return
	}
	c.hasCheckTimedOut = true
	d.checkWithSuccessor(c)
	if c.isAwaited() && !c.hasWarned && d.IsSilenceEstablished(c.node) {
		c.hasWarned = true
		d.config.Logger.Warn("replicas wait for a silent peer to confirm that this node's data directory is current; "+
			"they resume when it answers: start it, check the network, or ask `sunkv status` in another region", "node", d.formatName(c.node))
	}
}

// serveCheck answers even before this node is verified itself, so that all nodes can restart together.
func (d *Detector) serveCheck(message peer.Message, reply func([]byte)) {
	var request CheckRequest
	if request.UnmarshalVT(message.Payload) != nil || len(request.Boots) == 0 || len(d.writer.waiters) >= maxPendingReplyCount {
		return
	}
	if request.PredecessorId != 0 {
		d.servePredecessorCheck(message.From, &request, reply)
		return
	}
	d.receiveWaivers(request.Waivers)
	if d.identity.IsAbandoned {
		return
	}
	c := d.ensureContact(message.From)
	c.lastHeardTick = d.tickCount
	if c.hasSeenBeyond(request.Boots) && !request.hasArchived(c.seenPosition()) {
		reply(peer.Marshal(&CheckReply{Missing: c.seenPosition()}))
		return
	}
	c.seenBoot, c.seenSequence, c.seenWriteSequence = message.FromBoot, max(c.seenSequence, request.Sequence), d.markDirty(c)
	d.recordMemoryID(c, request.MemoryId)
	d.recordUncleared(c, request.IsUncleared)
	d.afterDurable(c.seenWriteSequence, func() {
		reply(peer.Marshal(&CheckReply{
			FenceSequence: max(d.fenceSequence, d.peerFenceSequence), MemoryId: d.continuity.MemoryId, IsUnverified: !d.hasWitnessVerification, IsUncleared: !d.isCleared(c),
			Waivers: d.waivers.List[c.sharedWaiverCount:d.durableWaiverCount], NoticeSequence: d.noticeSequence,
			RelayedPositions: slices.DeleteFunc(slices.Clone(c.relayedPositions), func(relayed *Attestation) bool { return containsPosition(request.Boots, relayed.Seen) }),
		}))
	})
	if !request.IsProbe && d.config.Liveness.SilentFor(c.node) == 0 {
		d.openContact(c)
	}
}

// hasArchived reports whether the sender has found position in an ArchivedBoot.
func (r *CheckRequest) hasArchived(position *Position) bool {
	return position.BootId == r.ArchivedPosition.GetBootId() && position.Sequence <= r.ArchivedPosition.GetSequence()
}
