package rollback

import (
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// A process that resumes from a snapshot of its machine repeats sequences, and they can catch up before it reaches a peer. Each
// beacon therefore has a nonce, which that process does not repeat. After a silence, a peer returns the last one that it has heard.

const (
	// maxNonceCount bounds the silence after which a returned nonce can be checked.
	maxNonceCount = int(time.Hour / tickInterval)
	// minNonceGapTickCount is the silence after which a nonce is returned. A sequence rarely catches up in a shorter one.
	minNonceGapTickCount = int(time.Second / tickInterval)
)

// issuedNonce was first sent with sequence.
type issuedNonce struct {
	sequence  uint64
	nonce     uint32
	tickCount uint32
}

// heardNonce is from the last beacon of a peer's boot, which arrived at tickCount.
type heardNonce struct {
	boot      topology.BootID
	sequence  uint64
	nonce     uint32
	tickCount int
}

// ensureNonce returns the nonce of this tick. It comes from the wall clock's nanoseconds, because a snapshot includes the state
// of a random generator.
func (d *Detector) ensureNonce() uint32 {
	if count := len(d.nonces); count == 0 || d.nonces[count-1].tickCount != uint32(d.tickCount) {
		nonce := max(uint32(d.config.Loop.WallTime().UnixNano()), 1)
		d.nonces = append(d.nonces[max(count+1-maxNonceCount, 0):], issuedNonce{sequence: d.writer.durable, nonce: nonce, tickCount: uint32(d.tickCount)})
	}
	return d.nonces[len(d.nonces)-1].nonce
}

// recordNonce takes a beacon of the boot that c has accepted.
func (d *Detector) recordNonce(c *contact, beacon *Beacon) {
	if beacon.Nonce == 0 {
		return
	}
	if last := c.heardNonce; last.boot == c.seenBoot && d.tickCount-last.tickCount >= minNonceGapTickCount {
		returned := &Attestation{Attester: d.identity.NodeId, Subject: uint64(c.node), Seen: &Position{BootId: uint64(last.boot), Sequence: last.sequence}, Nonce: last.nonce}
		d.config.Network.Send(c.node, peer.ClassLiveness, kindRelayedPosition, peer.Marshal(returned))
	}
	c.heardNonce = heardNonce{boot: c.seenBoot, sequence: beacon.Sequence, nonce: beacon.Nonce, tickCount: d.tickCount}
}

// lacksNonce reports whether this process has never sent the nonce of returned, whose position is of this boot. A nonce that was
// evicted was sent with at most the sequence of the oldest remaining one.
func (d *Detector) lacksNonce(returned *Attestation) bool {
	return returned.Nonce != 0 && len(d.nonces) > 0 && returned.Seen.Sequence > d.nonces[0].sequence &&
		!slices.ContainsFunc(d.nonces, func(issued issuedNonce) bool { return issued.nonce == returned.Nonce })
}
