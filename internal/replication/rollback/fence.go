package rollback

import (
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// A booting node learns of a recovery from its witnesses. But the nodes that a recovery has replaced can be a majority of
// each other's witnesses, and know no address of their successors. So each successor keeps dialing its predecessors.

// fenceAnnouncementTickCount is how long a boot waits for that: a tick, a repeated dial, and two handshakes.
const fenceAnnouncementTickCount = int(1250 * time.Millisecond / tickInterval)

// SetFenceSequence sets a number that this node reports to each peer whose boot it verifies.
func (d *Detector) SetFenceSequence(sequence uint64) {
	if sequence > d.fenceSequence {
		d.waitResetTick = d.tickCount + waitResetTickCount
	}
	d.fenceSequence = sequence
}

// PeerFenceSequence returns the highest such number that peers have reported. It rises before their verification counts.
func (d *Detector) PeerFenceSequence() uint64 { return d.peerFenceSequence }

// RaiseNoticeSequence raises NoticeSequence to at least sequence.
func (d *Detector) RaiseNoticeSequence(sequence uint64) {
	d.noticeSequence = max(d.noticeSequence, sequence)
}

// NoticeSequence is the highest argument of RaiseNoticeSequence here, and at the peers when they answered a check.
func (d *Detector) NoticeSequence() uint64 { return d.noticeSequence }

// announceFence sends the fence sequence to each id that this node has replaced, if it runs at its last address.
func (d *Detector) announceFence() {
	if d.fenceSequence == 0 {
		return
	}
	for _, id := range d.config.Cluster.ListFormerIDs() {
		if d.skippedPredecessors[id] {
			continue
		}
		d.skippedPredecessors[id] = true
		predecessor, _ := d.config.Cluster.Node(id)
		d.config.Network.Discover(predecessor.PeerAddress, func(found topology.Node, _ uint64, err error) {
			if d.skippedPredecessors[id] = err == nil && found.ID != id; err == nil && found.ID == id {
				d.config.Network.Send(id, peer.ClassLiveness, kindFenceAnnouncement, peer.Marshal(&FenceAnnouncement{FenceSequence: d.fenceSequence}))
			}
		})
	}
}

func (d *Detector) receiveFenceAnnouncement(message peer.Message) {
	var announcement FenceAnnouncement
	if announcement.UnmarshalVT(message.Payload) == nil {
		d.peerFenceSequence = max(d.peerFenceSequence, announcement.FenceSequence)
		d.announcedFenceSequence = max(d.announcedFenceSequence, announcement.FenceSequence)
	}
}

// HasLateFence reports whether a successor has announced a fence that this node has not stored, and did not know of when
// its replicas started.
func (d *Detector) HasLateFence() bool {
	return d.hasWitnessVerification && d.announcedFenceSequence > max(d.verifiedFenceSequence, d.fenceSequence)
}

// awaitsFenceAnnouncement reports, during fenceAnnouncementTickCount, that some witness has not answered, and that all
// others have just restarted too.
func (d *Detector) awaitsFenceAnnouncement() (isAwaited bool) {
	for _, set := range d.witnesses.stored.Sets {
		for _, node := range set.Nodes {
			c := d.ensureContact(topology.NodeID(node))
			if c.recordedSequence != 0 && !c.isPeerUnverified {
				return false
			}
			isAwaited = isAwaited || c.recordedSequence == 0
		}
	}
	return isAwaited && d.tickCount <= fenceAnnouncementTickCount
}
