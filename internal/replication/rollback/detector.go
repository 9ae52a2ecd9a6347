// Package rollback detects that a node has restarted on an old copy of its disk, before the node votes or answers.
//
// Every synced write advances the node's write sequence, and a peer stores that sequence before it relies on the
// write. After a cold boot, a replica waits until its other voters and a majority of the node's witnesses have
// compared the disk with what they have stored. A silent voter is skipped if the disk shows that contact with it was
// closed, because contact opens only after half of the witnesses have stored a later sequence. It is also skipped if
// it closed contact itself and left an attestation with its peers. Both rest on witnesses that have not rebooted too.
// Otherwise only an operator ends the wait, and never a timeout. docs/internals/rollback.md has the rules.
package rollback

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// tickInterval is the time between two beacons.
const tickInterval = liveness.HeartbeatInterval

const (
	kindBeacon = peer.KindBaseRollback + iota
	kindCheck
	kindCheckPrompt
	kindAccept
	kindPredecessor
	kindRelayedPosition
	kindFenceAnnouncement
)

// These keys are part of the stored format.
const (
	continuityKey = keyPrefix + "continuity"
	waiversKey    = keyPrefix + "waivers"
)

// Cluster is what a Detector needs to know of the other nodes. Its methods are called on the event loop.
type Cluster interface {
	// Nodes and Node are those of topology.Topology.
	Nodes() []topology.Node
	Node(id topology.NodeID) (topology.Node, bool)
	// Version is that of the cluster state.
	Version() uint64
	// ListJoiningNodes returns the nodes that have asked this one to join, and are not admitted.
	ListJoiningNodes() []adminapi.JoiningNode
	// ListWitnesses returns the nodes that should store this node's sequence.
	ListWitnesses() []topology.NodeID
	// AdmittedBootID returns a boot of this node that began before its id was first admitted, or 0.
	AdmittedBootID() uint64
	// ListSilentNodes returns the nodes that this node or a majority of regions does not hear.
	ListSilentNodes() []topology.NodeID
	// IsHeardByPeer reports whether a node that answers this one's heartbeats also gets answers from node.
	IsHeardByPeer(node topology.NodeID) bool
	// MeasureSilence returns how long a majority of regions has reported the member node silent, or 0.
	MeasureSilence(node topology.NodeID) time.Duration
	// IsRetired reports whether node was removed by an operator, so that it never takes part again.
	IsRetired(node topology.NodeID) bool
	// IsReplaced reports whether another node id has taken the name of node.
	IsReplaced(node topology.NodeID) bool
	// ListFormerIDs returns the other replaced ids with this node's name.
	ListFormerIDs() []topology.NodeID
	// ListPredecessors returns the id that node replaced when it was first admitted, the one that this id replaced, and so on.
	ListPredecessors(node topology.NodeID) []topology.NodeID
}

// Config holds a Detector's dependencies.
type Config struct {
	HasPartitions bool
	Loop          eventloop.Loop
	Network       peer.Network
	Store         Store
	Liveness      *liveness.Monitor
	Cluster       Cluster
	// Gate receives shard.HoldUnverifiedDisk.
	Gate *shard.Gate
	// Volatile belongs to this node id on this machine. If it is nil, every restart is a cold boot.
	Volatile VolatileStore
	Logger   *slog.Logger
}

// Detector implements shard.RollbackDetector. Its methods must be called on the event loop.
type Detector struct {
	fenceSequence, peerFenceSequence uint64
	noticeSequence                   uint64

	config       Config
	identity     *Identity
	startTime    mono.Time
	bootKind     bootKind
	continuity   *Continuity
	waivers      *Waivers
	contacts     map[topology.NodeID]*contact
	contactOrder []*contact
	writer       writer
	witnesses    witnesses
	checkMethod  *peer.Method
	acceptMethod *peer.Method
	tickTimer    eventloop.Timer
	tickCount    int
	// hasWitnessVerification is set once a quorum of the stored witnesses has verified this boot.
	hasWitnessVerification bool
	// durableWaiverCount is the length of the synced prefix of waivers, which is all that checks carry. A peer must get a
	// waiver before it checks a later boot of the issuer, or it would take that boot for a lost one.
	durableWaiverCount int
	// hasMissedWaivers is set by a waiver that arrives before hasWitnessVerification.
	hasMissedWaivers bool
	// verifiedFenceSequence is peerFenceSequence when hasWitnessVerification was set, and announcedFenceSequence that of a successor.
	verifiedFenceSequence, announcedFenceSequence uint64
	// waitResetTick is the tickCount at which resetWaitsForAbandonedIDs runs.
	waitResetTick int
	// nonces holds those of the last maxNonceCount ticks, oldest first.
	nonces []issuedNonce
	// isStopping is set by CloseContacts.
	isStopping bool
	// minimalQuorumBoots holds the cold boots that this process has confirmed without a spare witness.
	minimalQuorumBoots []*UnconfirmedBoot
	// skippedPredecessors holds the replaced ids that announceFence is dialing, or whose address has another node.
	skippedPredecessors map[topology.NodeID]bool
}

var _ shard.RollbackDetector = (*Detector)(nil)

// New starts the Detector of the boot that StartBoot recorded last.
func New(config Config) (*Detector, error) {
	if config.Volatile == nil {
		config.Volatile = &MemoryStore{}
	}
	d := &Detector{
		config: config, identity: &Identity{}, continuity: &Continuity{}, waivers: &Waivers{}, witnesses: witnesses{stored: &Witnesses{}},
		startTime: config.Loop.Now(), contacts: make(map[topology.NodeID]*contact), skippedPredecessors: make(map[topology.NodeID]bool),
	}
	if err := errors.Join(
		storage.LoadMessage(config.Store, identityKey, d.identity), storage.LoadMessage(config.Store, witnessesKey, d.witnesses.stored),
		storage.LoadMessage(config.Store, continuityKey, d.continuity), storage.LoadMessage(config.Store, waiversKey, d.waivers),
	); err != nil {
		return nil, err
	}
	if len(d.identity.Boots) == 0 {
		return nil, errors.New("the store has no node identity: call StartBoot first")
	}
	d.writer.prepared = d.currentBoot().Sequence
	d.writer.durable, d.witnesses.changeSequence = d.writer.prepared, d.writer.prepared
	d.durableWaiverCount = len(d.waivers.List)
	d.bootKind = classifyBoot(d.identity.Boots, config.Volatile)
	d.startContinuity()
	if err := scanContacts(config.Store, d.loadContact); err != nil {
		return nil, err
	}
	d.checkMethod = peer.NewMethod(config.Loop, config.Network, kindCheck, d.serveCheck)
	d.acceptMethod = peer.NewMethod(config.Loop, config.Network, kindAccept, d.serveAccept)
	config.Network.Handle(kindBeacon, d.receiveBeacon)
	config.Network.Handle(kindCheckPrompt, d.receiveCheckPrompt)
	config.Network.Handle(kindPredecessor, d.receivePredecessor)
	config.Network.Handle(kindRelayedPosition, d.receiveRelayedPosition)
	config.Network.Handle(kindFenceAnnouncement, d.receiveFenceAnnouncement)
	config.Gate.OnRechecked(d.advanceState)
	config.Gate.Hold(shard.HoldUnverifiedDisk, func(request shard.GateRequest) bool {
		return !d.verifyDisk(request.Voters, request.Learners, request.IsLearner)
	})
	config.Liveness.Observe(d)
	config.Liveness.OnReply(func(node topology.NodeID) { d.sendBeacons(node) })
	d.tickTimer = config.Loop.NewTimer(d.handleTick)
	d.tickTimer.Reset(0)
	return d, nil
}

// IsFirstBoot reports whether StartBoot created the node's id for this boot.
func (d *Detector) IsFirstBoot() bool { return len(d.identity.Boots) == 1 }

func (d *Detector) currentBoot() *Position { return d.identity.Boots[len(d.identity.Boots)-1] }

func scanContacts(store Store, visit func(topology.NodeID, *Contact)) error {
	var decodeErr error
	err := store.Scan([]byte(contactKeyPrefix), []byte(contactKeyLimit), false, func(key, value []byte) bool {
		var stored Contact
		if decodeErr = stored.UnmarshalVT(value); decodeErr != nil {
			return false
		}
		visit(topology.NodeID(binary.BigEndian.Uint64(key[len(contactKeyPrefix):])), &stored)
		return true
	})
	if err = errors.Join(err, decodeErr); err != nil {
		return fmt.Errorf("load the sequences of peers: %w", err)
	}
	return nil
}

// ObserveSequence implements shard.RollbackDetector.
func (d *Detector) ObserveSequence(from topology.NodeID, boot topology.BootID, sequence uint64) bool {
	c := d.ensureContact(from)
	if !d.recordSequence(c, boot, sequence) || d.config.Cluster.IsRetired(from) {
		return false
	}
	if c.phase == phaseClosed && d.config.Liveness.SilentFor(from) == 0 {
		d.openContact(c)
	}
	return d.ensureExchange(c)
}

// HasStoredSequence implements shard.RollbackDetector.
func (d *Detector) HasStoredSequence(node topology.NodeID) bool {
	return d.ensureContact(node).seenWriteSequence <= d.writer.durable
}

// MaySend implements shard.RollbackDetector.
func (d *Detector) MaySend(node topology.NodeID) bool {
	c := d.ensureContact(node)
	if c.phase == phaseClosed && d.config.Loop.Now().Sub(d.startTime) >= gossipDelay && !d.isSilent(node) {
		d.openContact(c)
	}
	return d.ensureExchange(c)
}

// IsDiskVerified reports whether a replica may take part in its shard, whose other voters are on these nodes. A true answer is
// final for a boot. learners are awaited only if a voter or the witnesses may have been restored with this node.
func (d *Detector) IsDiskVerified(voters []topology.NodeID, learners ...topology.NodeID) bool {
	return d.verifyDisk(voters, learners, false)
}

// verifyDisk is IsDiskVerified. isLearner is shard.GateRequest.IsLearner, and affects only Wait.HoldsOnlyLearners.
func (d *Detector) verifyDisk(voters, learners []topology.NodeID, isLearner bool) bool {
	if d.bootKind == bootFirst {
		return true
	}
	isVerified := d.hasWitnessVerification && !d.identity.IsAbandoned
	// If another voter may have been restored too, a learner can have the only copy of a write.
	hasRebootedVoter := false
	for index, node := range append(slices.Clip(voters), learners...) {
		if uint64(node) == d.identity.NodeId {
			continue
		}
		c := d.ensureContact(node)
		hasRebootedVoter = hasRebootedVoter || index < len(voters) && c.memorySequence > d.continuity.ColdBootSequence
		switch {
		case (index < len(voters) || hasRebootedVoter) && !d.isCleared(c):
			c.needsClearance = true
		case d.isInDoubt(c):
			c.needsConfirmation = true
		default:
			continue
		}
		isVerified, c.lastNeededTick = false, d.tickCount
		if !isLearner {
			c.lastVoterTick = d.tickCount
		}
		d.requestCheck(c)
	}
	return isVerified
}

// HasStarted reports whether the witnesses, and every awaited peer that is not unresponsive, have verified this boot.
func (d *Detector) HasStarted() bool {
	return d.hasWitnessVerification && !d.identity.IsAbandoned && !d.config.Gate.IsRechecking() && !slices.ContainsFunc(d.contactOrder, func(c *contact) bool {
		return c.isAwaited() && !d.isUnresponsive(c)
	})
}

// ListAwaitedNodes returns the peers whose verification some replica still waits for.
func (d *Detector) ListAwaitedNodes() []topology.NodeID {
	var nodes []topology.NodeID
	for _, c := range d.contactOrder {
		if c.isAwaited() {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

// OnPeerChange implements liveness.Observer.
func (d *Detector) OnPeerChange(node topology.NodeID) {
	if d.config.Liveness.IsResponsive(node) {
		c := d.ensureContact(node)
		d.openContact(c)
		if d.needsCheck(c) {
			d.requestCheck(c)
		}
	}
}

func (d *Detector) handleTick() {
	d.tickTimer.Reset(eventloop.AlignDelay(d.config.Loop, tickInterval))
	d.tickCount++
	d.updateWitnesses()
	d.closeSilentContacts()
	d.resetWaitsForAbandonedIDs()
	d.renewWaits()
	d.advanceState()
	d.probeMembers()
	d.probeWaivedNodes()
	d.deleteRetiredContacts()
	d.requestPeriodicSync()
	d.announcePredecessor()
	d.announceFence()
	d.sendBeacons(slices.DeleteFunc(d.config.Liveness.Peers(), d.config.Liveness.IsReplying)...)
}

// advanceState takes every step that a reply, a durable write or the passage of time has made possible.
func (d *Detector) advanceState() {
	// This cannot wait for the end of a recheck, whose next batch starts the replicas of every verified peer.
	d.abandonIfPositionIsMissing()
	// A waiver must list every awaited peer, and the verification must follow the first SetUncomparedLearners.
	if d.identity.IsAbandoned || d.config.Gate.IsRechecking() {
		return
	}
	mayVerifyMore, hadWitnessVerification := false, d.hasWitnessVerification
	var waiver *Waiver
	if sets := d.witnesses.stored.Sets; !d.hasWitnessVerification && len(sets) > 0 && d.awaitWitnesses(sets, 1, d.countBootQuorum) && !d.awaitsFenceAnnouncement() {
		d.hasWitnessVerification, d.continuity.HasWitnessVerification, d.writer.isContinuityDirty = true, true, true
		d.verifiedFenceSequence = d.peerFenceSequence
		mayVerifyMore = true
	}
	if d.confirmBoots() {
		d.writer.isContinuityDirty, mayVerifyMore = true, true
	}
	for _, c := range d.contactOrder {
		isAccepted := c.isLossAccepted && (!hadWitnessVerification || !d.isCleared(c) || c.needsLog)
		isBlocking := !c.isVerified || c.needsLog || c.isAwaited() && d.isInDoubt(c) && d.isConfirmationOverdue()
		if d.hasWitnessVerification && (isAccepted || isBlocking && d.config.Cluster.IsRetired(c.node)) {
			if waiver == nil {
				waiver = &Waiver{Boots: d.listKnownBoots()}
			}
			d.markChecked(c)
			waiver.SkippedNodes = append(waiver.SkippedNodes, uint64(c.node))
			waiver.HeardStateVersions = append(waiver.HeardStateVersions, c.heardStateVersion)
		}
		if c.uncomparedSequence != 0 && (c.hasSuccessor || slices.Contains(waiver.GetSkippedNodes(), uint64(c.node))) {
			d.finishComparison(c)
			mayVerifyMore = true
		}
		d.discardWaivedPosition(c)
		if c.needsClearance && d.isCleared(c) {
			c.needsClearance, mayVerifyMore = false, true
		}
		if c.needsConfirmation && !d.isInDoubt(c) {
			c.needsConfirmation, mayVerifyMore = false, true
		}
		if d.needsCheck(c) {
			d.requestCheck(c)
		}
		d.advanceContact(c)
		d.advanceRevocation(c)
	}
	if waiver != nil {
		d.issueWaiver(waiver)
	}
	d.finishWitnessChange()
	if mayVerifyMore {
		d.config.Loop.Defer(d.config.Gate.Release)
	}
}

// isExcluded reports whether the peer has abandoned its id, or an operator has given it up. No duration of silence has that effect.
func (d *Detector) isExcluded(c *contact) bool {
	return c.hasSuccessor || d.isWaivable(c)
}

// isWaivable reports whether an operator has accepted the loss of the peer, or its id is retired.
func (d *Detector) isWaivable(c *contact) bool {
	return c.isLossAccepted || d.config.Cluster.IsRetired(c.node)
}

func (d *Detector) deleteRetiredContacts() {
	d.contactOrder = slices.DeleteFunc(d.contactOrder, func(c *contact) bool {
		// Without its contact, a peer that was cleared for an unconfirmed boot would be in doubt again.
		holdsClearance := len(d.continuity.UnconfirmedBoots) > 0 && !d.isInDoubt(c) || c.requiredSequence != 0
		if c.isAwaited() || d.config.Gate.IsRechecking() || !c.isVerified || holdsClearance || !d.config.Cluster.IsRetired(c.node) || d.hasPendingAttestations(c) {
			return false
		}
		delete(d.contacts, c.node)
		c.isDeleted = true
		d.markDirty(c)
		return true
	})
}
