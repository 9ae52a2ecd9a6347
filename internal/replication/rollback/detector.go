// Package rollback detects that a node has restarted on an old copy of its disk, before the node votes or answers.
//
// Every synced write advances the node's write sequence, which its peers store. After a restart, a replica waits until
// its other voters and a quorum of the node's witnesses have compared the disk with what they have seen. A silent
// voter is skipped if the disk shows that contact with it was closed, because contact resumes only after a quorum of
// witnesses has stored a later sequence. It is also skipped if it closed contact itself, and left an attestation of
// what it had seen with its peers. docs/internals/membership.md has the argument.
package rollback

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// tickInterval is the time between two beacons, and bounds how long a peer's sequence stays only in memory.
const tickInterval = liveness.HeartbeatInterval

const (
	kindBeacon = peer.KindBaseDiskGuard + iota
	kindCheck
	kindCheckPrompt
)

// Cluster is what a Detector needs to know of the other nodes. Its methods are called on the event loop.
type Cluster interface {
	// Node is cluster.Topology.Node.
	Node(id topology.NodeID) (topology.Node, bool)
	// ListWitnesses returns the nodes, in different regions, that should store this node's sequence.
	ListWitnesses() []topology.NodeID
	// ListSilentNodes returns the nodes that this node or a majority of regions does not hear.
	ListSilentNodes() []topology.NodeID
	// IsRetired reports whether node was removed or superseded, so that it never takes part again.
	IsRetired(node topology.NodeID) bool
	// IsOverdue reports whether a majority of regions has reported node silent for the repair time, during this boot,
	// or whether ProbeAddress has found that it runs with another node id.
	IsOverdue(node topology.NodeID) bool
	ProbeAddress(node topology.NodeID)
}

// Config holds a Detector's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Liveness *liveness.Monitor
	Cluster  Cluster
	Logger   *slog.Logger
}

// Detector implements shard.DiskGuard. Its methods must be called on the event loop.
type Detector struct {
	fenceSequence, peerFenceSequence uint64

	config   Config
	identity *Identity
	started  mono.Time
	// isFirstBoot reports that the node id is new, so that no peer can know of a write that the disk lacks.
	isFirstBoot  bool
	contacts     map[topology.NodeID]*contact
	contactOrder []*contact
	writer       writer
	witnesses    witnesses
	checkMethod  *peer.Method
	tickTimer    eventloop.Timer
	onClearance  func()
	// hasWitnessClearance is set once a quorum of the stored witnesses has cleared this boot.
	hasWitnessClearance bool
}

var _ shard.DiskGuard = (*Detector)(nil)

// New starts the Detector of the boot that StartBoot recorded last.
func New(config Config) (*Detector, error) {
	g := &Detector{config: config, identity: &Identity{}, started: config.Loop.Now(), contacts: make(map[topology.NodeID]*contact)}
	g.witnesses.stored = &Witnesses{}
	if err := errors.Join(storage.LoadMessage(config.Engine, identityKey, g.identity), storage.LoadMessage(config.Engine, witnessesKey, g.witnesses.stored)); err != nil {
		return nil, err
	}
	if len(g.identity.Boots) == 0 {
		return nil, errors.New("the engine has no node identity: call StartBoot first")
	}
	g.isFirstBoot = len(g.identity.Boots) == 1
	g.hasWitnessClearance = g.isFirstBoot
	g.writer.prepared = g.identity.Boots[len(g.identity.Boots)-1].Sequence
	g.writer.durable, g.witnesses.changeSequence = g.writer.prepared, g.writer.prepared
	if err := g.loadContacts(); err != nil {
		return nil, err
	}
	g.checkMethod = peer.NewMethod(config.Loop, config.Network, kindCheck, g.serveCheck)
	config.Network.Handle(kindBeacon, g.receiveBeacon)
	config.Network.Handle(kindCheckPrompt, g.receiveCheckPrompt)
	config.Liveness.Observe(g)
	config.Liveness.OnReply(func(node topology.NodeID) { g.sendBeacons(node) })
	g.tickTimer = config.Loop.NewTimer(g.tick)
	g.tickTimer.Reset(0)
	return g, nil
}

func (g *Detector) loadContacts() error {
	var decodeErr error
	err := g.config.Engine.Scan([]byte(contactKeyPrefix), []byte(contactKeyLimit), false, func(key, value []byte) bool {
		var stored Contact
		if decodeErr = stored.UnmarshalVT(value); decodeErr != nil {
			return false
		}
		c := g.ensureContact(topology.NodeID(binary.BigEndian.Uint64(key[len(contactKeyPrefix):])))
		c.seenBoot, c.seenSequence = topology.BootID(stored.Seen.GetBootId()), stored.Seen.GetSequence()
		c.wasClosedAtBoot, c.needsWitnesses = stored.IsClosed, stored.NeedsWitnesses
		c.attestedSequence, c.revokedSequence, c.relayed = stored.AttestedSequence, stored.RevokedSequence, stored.Attestations
		if stored.IsClosed {
			c.phase = phaseClosed
		} else if stored.NeedsWitnesses {
			c.phase, c.phaseSequence = phaseResuming, g.writer.durable
		}
		return true
	})
	if err = errors.Join(err, decodeErr); err != nil {
		return fmt.Errorf("load the sequences of peers: %w", err)
	}
	return nil
}

// ObserveSequence implements shard.DiskGuard.
func (g *Detector) ObserveSequence(from topology.NodeID, boot topology.BootID, sequence uint64) bool {
	c := g.ensureContact(from)
	if !g.observe(c, boot, sequence) || g.identity.IsAbandoned || g.config.Cluster.IsRetired(from) {
		return false
	}
	if c.phase != phaseOpen && g.config.Liveness.SilentFor(from) == 0 {
		g.resumeContact(c)
	}
	return c.phase == phaseOpen
}

// IsDiskVerified implements shard.DiskGuard.
func (g *Detector) IsDiskVerified(voters []topology.NodeID) bool {
	if g.isFirstBoot {
		return true
	}
	isCleared := g.hasWitnessClearance && !g.identity.IsAbandoned
	for _, node := range voters {
		if uint64(node) == g.identity.NodeId {
			continue
		}
		if c := g.ensureContact(node); !g.hasClearance(c) {
			c.isAwaited, isCleared = true, false
			g.requestCheck(c)
		}
	}
	return isCleared
}

// OnClearance implements shard.DiskGuard.
func (g *Detector) OnClearance(callback func()) { g.onClearance = callback }

// HasStarted reports whether the witnesses, and every awaited voter that is not silent, have cleared this boot.
func (g *Detector) HasStarted() bool {
	return g.hasWitnessClearance && !g.identity.IsAbandoned && !slices.ContainsFunc(g.contactOrder, func(c *contact) bool {
		return c.isAwaited && !g.isSilent(c.node)
	})
}

// ListAwaitedNodes returns the voters whose clearance some replica still waits for.
func (g *Detector) ListAwaitedNodes() []topology.NodeID {
	var nodes []topology.NodeID
	for _, c := range g.contactOrder {
		if c.isAwaited {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

// OnPeerChange implements liveness.Observer.
func (g *Detector) OnPeerChange(node topology.NodeID) {
	if g.config.Liveness.IsResponsive(node) {
		c := g.ensureContact(node)
		g.resumeContact(c)
		if !g.hasClearance(c) || c.wasClosedAtBoot && c.recordedSequence == 0 {
			g.requestCheck(c)
		}
	}
}

func (g *Detector) tick() {
	g.tickTimer.Reset(eventloop.AlignDelay(g.config.Loop, tickInterval))
	g.updateWitnesses()
	g.closeSilentContacts()
	g.advance()
	g.forgetRetiredContacts()
	g.requestSync()
	g.sendBeacons(slices.DeleteFunc(g.config.Liveness.Peers(), g.config.Liveness.IsReplying)...)
}

// advance takes every step that a reply, a durable write or the passage of time has made possible.
func (g *Detector) advance() {
	if g.identity.IsAbandoned {
		return
	}
	mayClearMore := false
	if !g.hasWitnessClearance && g.awaitWitnesses(g.witnesses.stored.Sets, 1, countCheckQuorum) {
		g.hasWitnessClearance, mayClearMore = true, true
	}
	for _, c := range g.contactOrder {
		if c.isAwaited {
			if c.isSkipped = g.isGone(c.node); g.hasClearance(c) {
				c.isAwaited, mayClearMore = false, true
			} else {
				g.requestCheck(c)
			}
		}
		g.advanceContact(c)
		g.advanceRevocation(c)
	}
	g.finishWitnessChange()
	if mayClearMore && g.onClearance != nil {
		g.config.Loop.Defer(g.onClearance)
	}
}

// isGone reports whether node is treated as having lost its disk.
func (g *Detector) isGone(node topology.NodeID) bool {
	return g.config.Cluster.IsRetired(node) || g.config.Cluster.IsOverdue(node)
}

func (g *Detector) forgetRetiredContacts() {
	g.contactOrder = slices.DeleteFunc(g.contactOrder, func(c *contact) bool {
		if c.isAwaited || !g.config.Cluster.IsRetired(c.node) {
			return false
		}
		delete(g.contacts, c.node)
		c.isForgotten = true
		g.markDirty(c)
		return true
	})
}
