package replica

import (
	"cmp"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	minNodeLimitBytes     = 1 << 20
	initialNodeLimitBytes = 8 << 20
	// maxWriteDelay is the time beyond the round trip from which a write shows a queue.
	maxWriteDelay = 300 * time.Millisecond
	// maxLinkDelay replaces it on a link that is slower than any disk. A creation crosses that queue four times.
	maxLinkDelay = 150 * time.Millisecond
	// maxWindowTurnBytes is the size from which a shard's turn includes no further write.
	maxWindowTurnBytes = 64 << 10
)

// nodeWindow bounds the writes in flight of all shards of a node by the delay that they cause. That covers a disk or
// a processor that cannot keep up, and a link whose capacity is unknown or wrong.
//
// Busy shards may fill the limit, and quiet ones the rest of twice the limit, so neither class starves the other.
// Within a class, shards that do not fit take turns in the order of their arrival.
type nodeWindow struct {
	quiet, busy windowClass
	// activeShardCount is the number of shards with proposals in flight.
	activeShardCount int
	// limitBytes is 0 until its first adjustment.
	limitBytes  int
	decreasedAt mono.Time
}

type windowClass struct {
	// usedBytes covers proposals and granted turns.
	usedBytes int
	// waiting has the oldest first. While it is not empty, the class lacks the capacity for its first turn.
	waiting []*windowTurn
}

// windowTurn is a shard's request for byteCount bytes of a windowClass. It outlives writes that were refused meanwhile, so
// that their next attempts keep its position.
type windowTurn struct {
	replica                   *core
	class                     *windowClass
	byteCount, linkLimitBytes int
	// isGranted lasts until the end of the replica's next Process.
	isGranted bool
}

func (w *nodeWindow) readLimit() int { return cmp.Or(w.limitBytes, initialNodeLimitBytes) }

func (w *nodeWindow) sumUsedBytes() int { return w.quiet.usedBytes + w.busy.usedBytes }

func (w *nodeWindow) hasCapacity(class *windowClass, linkLimitBytes int) bool {
	limitBytes := min(linkLimitBytes, w.readLimit())
	if class == &w.busy {
		return w.busy.usedBytes < limitBytes
	}
	return w.quiet.usedBytes+min(w.busy.usedBytes, limitBytes) < 2*limitBytes
}

// grantTurns must follow every decrease of usedBytes.
func (w *nodeWindow) grantTurns() {
	for _, class := range [...]*windowClass{&w.quiet, &w.busy} {
		for len(class.waiting) > 0 && w.hasCapacity(class, class.waiting[0].linkLimitBytes) {
			turn := class.waiting[0]
			class.waiting[0], class.waiting = nil, class.waiting[1:]
			if c := turn.replica; !c.IsRemoved() {
				turn.isGranted, class.usedBytes = true, class.usedBytes+turn.byteCount
				c.env.Host.ScheduleProcess(c.shardID)
			}
		}
	}
}

// releaseGrantedTurn returns the bytes of the replica's turn if that is granted. The caller must then call grantTurns.
func (c *core) releaseGrantedTurn() (byteCount int) {
	turn := c.windowTurn
	if turn == nil || !turn.isGranted {
		return 0
	}
	turn.class.usedBytes -= turn.byteCount
	c.windowTurn = nil
	return turn.byteCount
}

func isSlowLinkWindow(windowBytes int) bool {
	return nodeWriteWindowCount*windowBytes < minNodeLimitBytes
}

// adjustLimit grows the limit by a quarter per round trip without delay, and shrinks it by a third with one. At its minimum,
// both classes together still have windowBytes, which fills a link.
func (w *nodeWindow) adjustLimit(byteCount, windowBytes int, proposedAt, now mono.Time, roundTrip time.Duration) {
	effectiveBytes := min(w.readLimit(), nodeWriteWindowCount*windowBytes)
	if w.sumUsedBytes() < effectiveBytes/2 {
		return
	}
	maxDelay := maxWriteDelay
	if isSlowLinkWindow(windowBytes) {
		maxDelay = maxLinkDelay
	}
	if now.Sub(proposedAt) < roundTrip+maxDelay {
		w.limitBytes = min(w.readLimit()+byteCount/4, maxNodeWriteBytes)
	} else if proposedAt >= w.decreasedAt {
		w.limitBytes, w.decreasedAt = max(effectiveBytes*2/3, min(minNodeLimitBytes, windowBytes/2)), now
	}
}
