package rollback

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// acceptCommand calls AcceptLoss with its arguments.
	acceptCommand = "sunkv node accept-loss"
	// minSilentTickCount is how long a node must be silent before acceptCommand is advised for it. Unlike time, ticks do
	// not pass while this node is stalled itself.
	minSilentTickCount = int(4 * time.Second / tickInterval)
	// waitResetTickCount is how long after a fence the messages of the fenced replicas may still arrive.
	waitResetTickCount = int(3 * time.Second / tickInterval)
	// The held replicas renew their waits every waitRenewalTickCount. One that none has renewed is no longer reported after obsoleteWaitTickCount.
	waitRenewalTickCount, obsoleteWaitTickCount = int(10 * time.Second / tickInterval), int(30 * time.Second / tickInterval)
)

// Wait is a step of a Detector that only the return of a silent node, or AcceptLoss, can complete.
type Wait struct {
	// SilentNodes is empty if the Detector has no such step.
	SilentNodes []topology.NodeID
	// Peer is the node with which contact cannot resume, or 0 if this boot cannot be verified.
	Peer topology.NodeID
	// IsWitnessChange reports that no replica waits yet, but that the next boot or contact would.
	IsWitnessChange bool
	// HoldsOnlyLearners reports that no voter of this node is known to wait, so that the wait is no evidence of a lost quorum.
	// It is set only by FindWait(nil).
	HoldsOnlyLearners bool
}

// FindWait returns what keeps a replica with these members out of service. If members is nil, it considers all replicas.
func (d *Detector) FindWait(members []topology.NodeID) Wait {
	if !d.hasWitnessVerification {
		return Wait{SilentNodes: d.listBlockingWitnesses(d.witnesses.stored.Sets, 1, d.countBootQuorum)}
	}
	var unchecked, unresumed Wait
	for _, c := range d.contactOrder {
		switch {
		case members != nil && !slices.Contains(members, c.node):
		case c.isAwaited() && d.isUnresponsive(c) && (members != nil || !d.isWaitObsolete(c)):
			unchecked.SilentNodes = append(unchecked.SilentNodes, c.node)
		case len(unresumed.SilentNodes) > 0 || c.phase != phaseOpening && c.revocationSequence == 0 || d.isSilent(c.node):
		case c.revocationSequence != 0:
			unresumed = Wait{SilentNodes: d.listBlockingWitnesses(d.witnesses.stored.Sets, c.revocationSequence, countHalf), Peer: c.node}
		default:
			unresumed = Wait{SilentNodes: d.listBlockingWitnesses(d.listOpeningSets(c), c.openSequence, countHalf), Peer: c.node}
		}
	}
	if len(unchecked.SilentNodes) > 0 {
		unchecked.HoldsOnlyLearners = members == nil && !slices.ContainsFunc(unchecked.SilentNodes, d.isAwaitedByVoter) &&
			len(unresumed.SilentNodes) == 0 && !d.isWitnessChangeBlocked()
		return unchecked
	}
	if members == nil && len(unresumed.SilentNodes) == 0 && d.isWitnessChangeBlocked() {
		return Wait{SilentNodes: d.listBlockingWitnesses(d.witnesses.stored.Sets[:1], d.witnesses.changeSequence, countHalf), IsWitnessChange: true}
	}
	return unresumed
}

// isWaitObsolete reports whether the replicas that waited for the peer are gone. The peer stays awaited, so that no waiver covers it unnamed.
func (d *Detector) isWaitObsolete(c *contact) bool {
	return !c.needsLog && d.tickCount-c.lastNeededTick >= obsoleteWaitTickCount
}

// isAwaitedByVoter reports whether a replica that may be a voter waits for node, which must have a contact.
func (d *Detector) isAwaitedByVoter(node topology.NodeID) bool {
	c := d.contacts[node]
	return c.needsLog || d.tickCount-c.lastVoterTick < obsoleteWaitTickCount
}

// renewWaits makes the held replicas repeat their calls of IsDiskVerified while a silent peer is awaited.
func (d *Detector) renewWaits() {
	if d.tickCount%waitRenewalTickCount == 0 && slices.ContainsFunc(d.contactOrder, func(c *contact) bool {
		return c.isAwaited() && d.isUnresponsive(c) && d.tickCount-c.lastVoterTick >= waitRenewalTickCount
	}) {
		d.config.Gate.Release()
	}
}

// PredictWait is FindWait for a replica with these voters that does not exist yet. It starts no wait.
func (d *Detector) PredictWait(voters []topology.NodeID) Wait {
	wait := d.FindWait(voters)
	if len(wait.SilentNodes) > 0 || d.bootKind == bootFirst {
		return wait
	}
	return Wait{SilentNodes: slices.DeleteFunc(slices.Clone(voters), func(node topology.NodeID) bool {
		c := cmp.Or(d.contacts[node], newContact(node))
		return uint64(node) == d.identity.NodeId || d.isCleared(c) || !d.isUnresponsive(c)
	})}
}

// isWitnessChangeBlocked reports whether the first stored set cannot be dropped without a replaced node, although a successor on its disk has had time to answer.
func (d *Detector) isWitnessChangeBlocked() bool {
	w := &d.witnesses
	return len(w.stored.Sets) > 1 && d.tickCount-w.changeTick >= minSilentTickCount && d.needsReplacedWitness(w.stored.Sets[0], w.changeSequence, countHalf)
}

// needsReplacedWitness reports whether no quorum of set can store sequence without a silent node that was replaced.
func (d *Detector) needsReplacedWitness(set *WitnessSet, sequence uint64, countQuorum func(int) int) bool {
	missing, neededCount := d.listMissingWitnesses(set, sequence, countQuorum)
	return len(slices.DeleteFunc(missing, func(c *contact) bool { return d.config.Cluster.IsReplaced(c.node) && d.IsSilenceEstablished(c.node) })) < neededCount
}

// resetWaitsForAbandonedIDs forgets which abandoned ids are awaited, because a fence may have retired the shards that waited.
// It clears no peer: a loaded replica renews its wait in the pass that this starts, and any other shard with its next message.
func (d *Detector) resetWaitsForAbandonedIDs() {
	if d.tickCount != d.waitResetTick {
		return
	}
	if d.config.Gate.IsRechecking() {
		// The replicas of earlier batches would not renew their waits before the pass ends, when a waiver can follow.
		d.waitResetTick++
		return
	}
	hasReset := false
	for _, c := range d.contactOrder {
		if c.hasSuccessor && c.isAwaited() {
			c.needsClearance, c.needsConfirmation, hasReset = false, false, true
		}
	}
	if hasReset {
		d.config.Gate.Release()
	}
}

// DescribeWait explains the result of FindWait to an operator. It returns "" if there is no wait.
func (d *Detector) DescribeWait(members []topology.NodeID) string {
	return d.formatWait(d.FindWait(members), d.IsSilenceEstablished)
}

// DescribeWaitToClient is DescribeWait for a reader that gets no report of another node. It needs isSilenceConfirmed to advise acceptCommand.
func (d *Detector) DescribeWaitToClient(members []topology.NodeID) string {
	return d.formatWait(d.FindWait(members), d.isSilenceConfirmed)
}

// FormatWait is DescribeWait for a wait that blocks a recovery. It therefore advises acceptCommand even if wait.HoldsOnlyLearners.
func (d *Detector) FormatWait(wait Wait) string {
	wait.HoldsOnlyLearners = false
	return d.formatWait(wait, d.IsSilenceEstablished)
}

// formatWait advises acceptCommand only for the nodes that isStopped accepts.
func (d *Detector) formatWait(wait Wait, isStopped func(topology.NodeID) bool) string {
	if len(wait.SilentNodes) == 0 {
		return ""
	}
	step := "has restarted, and cannot prove that its data directory is current"
	if wait.Peer != 0 {
		step = "cannot resume contact with node " + d.formatName(wait.Peer)
	} else if wait.IsWitnessChange {
		step = "cannot change its witnesses, which its next restart needs,"
	}
	incompatibilities := peer.FindIncompatibleNodes(d.config.Network)
	for _, node := range wait.SilentNodes {
		if cause := incompatibilities[node]; cause != "" {
			return fmt.Sprintf("%s while %s", step, cause)
		}
	}
	nodes := slices.DeleteFunc(slices.Clone(wait.SilentNodes), func(node topology.NodeID) bool { return !isStopped(node) })
	isEstablished := len(nodes) > 0
	if !isEstablished {
		nodes = wait.SilentNodes
	}
	names, descriptions := make([]string, len(nodes)), make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = d.formatName(node)
		if descriptions[index] = names[index]; d.config.Cluster.IsReplaced(node) {
			descriptions[index] = "a former data directory of " + names[index]
		}
	}
	if !isEstablished {
		return fmt.Sprintf("%s without an answer from %s, which may be running: wait, or check the network between them", step, strings.Join(descriptions, ", "))
	}
	if wait.HoldsOnlyLearners {
		return fmt.Sprintf("%s without an answer from %s: only learners are known to wait, so give up no disk while all shards serve", step, strings.Join(descriptions, ", "))
	}
	return fmt.Sprintf("%s without an answer from %s: start the silent node on its data directory, or run `%s %s` to risk losing the writes that only it has",
		step, strings.Join(descriptions, ", "), acceptCommand, strings.Join(names, " "))
}

// IsSilenceEstablished reports whether this boot has not heard node for minSilentTickCount, and no peer hears it either.
// While a handshake with a member fails for its versions, this node may be the one that is excluded.
func (d *Detector) IsSilenceEstablished(node topology.NodeID) bool {
	return d.tickCount-d.ensureContact(node).lastHeardTick >= minSilentTickCount && !d.config.Cluster.IsHeardByPeer(node) &&
		!d.hasIncompatibleMember()
}

// isSilenceConfirmed adds the evidence that this node is not the one behind a partition: it reaches a majority of regions, and
// such a majority reports node silent. Nobody reports an id that is no member.
func (d *Detector) isSilenceConfirmed(node topology.NodeID) bool {
	_, isMember := d.config.Cluster.Node(node)
	return d.IsSilenceEstablished(node) && (!isMember || d.config.Cluster.MeasureSilence(node) > 0) && d.reachesMostRegions()
}

func (d *Detector) reachesMostRegions() bool {
	regions, reachedRegions := make(map[string]bool), make(map[string]bool)
	for _, node := range d.config.Cluster.Nodes() {
		if regions[node.Region] = true; d.config.Liveness.IsResponsive(node.ID) {
			reachedRegions[node.Region] = true
		}
	}
	return 2*len(reachedRegions) > len(regions)
}

func (d *Detector) hasIncompatibleMember() bool {
	for node := range peer.FindIncompatibleNodes(d.config.Network) {
		if _, isMember := d.config.Cluster.Node(node); isMember {
			return true
		}
	}
	return false
}

func (d *Detector) formatName(id topology.NodeID) string {
	if node, isKnown := d.config.Cluster.Node(id); isKnown {
		return node.Name
	}
	return fmt.Sprintf("%x", id)
}

// listBlockingWitnesses returns the silent witnesses of a set whose other members are too few to store sequence.
func (d *Detector) listBlockingWitnesses(sets []*WitnessSet, sequence uint64, countQuorum func(int) int) []topology.NodeID {
	for _, set := range sets {
		var silent []topology.NodeID
		missing, neededCount := d.listMissingWitnesses(set, sequence, countQuorum)
		for _, c := range missing {
			if d.isUnresponsive(c) {
				silent = append(silent, c.node)
			}
		}
		if len(missing)-len(silent) < neededCount {
			var distinct []topology.NodeID
			for _, node := range silent {
				if !slices.Contains(distinct, node) {
					distinct = append(distinct, node)
				}
			}
			return distinct
		}
	}
	return nil
}

// isUnresponsive includes a node that answers heartbeats but no check, as one with a stalled disk does.
func (d *Detector) isUnresponsive(c *contact) bool { return c.hasCheckTimedOut || d.isSilent(c.node) }

func (d *Detector) isSilent(node topology.NodeID) bool {
	return d.config.Liveness.SilentFor(node) > 0 || slices.Contains(d.config.Cluster.ListSilentNodes(), node)
}

// IsUnverifiable reports whether this id needs a silent witness that was replaced, or waits for a node that isLost accepts
// because it stopped before it had stored any witnesses.
func (d *Detector) IsUnverifiable(isLost func(topology.NodeID) bool) bool {
	if d.hasWitnessVerification {
		return slices.ContainsFunc(d.continuity.UnconfirmedBoots, func(boot *UnconfirmedBoot) bool { return len(boot.WitnessSets) == 0 }) &&
			d.IsUnconfirmedAndAwaitsLostNode(isLost)
	}
	return slices.ContainsFunc(d.witnesses.stored.Sets, func(set *WitnessSet) bool { return d.needsReplacedWitness(set, 1, d.countBootQuorum) })
}

// IsUnconfirmedAndAwaitsLostNode reports whether this id has an unconfirmed boot, and waits for a node that isLost accepts.
func (d *Detector) IsUnconfirmedAndAwaitsLostNode(isLost func(topology.NodeID) bool) bool {
	return d.hasWitnessVerification && len(d.continuity.UnconfirmedBoots) > 0 &&
		slices.ContainsFunc(d.contactOrder, func(c *contact) bool { return c.isAwaited() && isLost(c.node) && d.IsSilenceEstablished(c.node) })
}
