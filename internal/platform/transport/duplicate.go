package transport

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"sunkv/internal/topology"
)

const (
	// activeBootTimeout is how long after its last heartbeat a boot excludes other boots of its node id.
	activeBootTimeout = 750 * time.Millisecond
	// A node stops after rejections for duplicateTimeout, at most maxRejectionGap apart. Delayed bytes of its own
	// previous boot cause only brief ones.
	duplicateTimeout = 3 * time.Second
	maxRejectionGap  = time.Second
)

// errDuplicateNode is not an errRejected, because it ends as soon as the other process has stopped.
var errDuplicateNode = errors.New("another running process has this node id")

// activeBoots keeps a copy of a running node's data directory from taking over that node's connections and address.
// It is safe for concurrent use.
type activeBoots struct {
	mutex sync.Mutex
	// receivers holds the open inbound connection of the liveness class from each peer.
	receivers map[topology.NodeID]*receiver
	// The latest series of rejections of this node as a duplicate.
	firstRejectionTime, lastRejectionTime time.Time
}

func (b *activeBoots) add(r *receiver) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.receivers[r.dialer.Node.ID] = r
}

func (b *activeBoots) remove(r *receiver) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.receivers[r.dialer.Node.ID] == r {
		delete(b.receivers, r.dialer.Node.ID)
	}
}

// isDuplicate reports whether another boot with the node id of remote sends heartbeats to this node.
func (b *activeBoots) isDuplicate(remote *hello) bool {
	b.mutex.Lock()
	r := b.receivers[remote.Node.ID]
	b.mutex.Unlock()
	if r == nil || r.dialer.BootID == remote.BootID {
		return false
	}
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	return time.Since(r.lastReceiveTime) < activeBootTimeout
}

// recordRejection reports whether this node is the copy. Peers keep sending their heartbeats to the original.
func (b *activeBoots) recordRejection() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.lastRejectionTime) > maxRejectionGap {
		b.firstRejectionTime = now
	}
	b.lastRejectionTime = now
	return now.Sub(b.firstRejectionTime) >= duplicateTimeout && len(b.receivers) == 0
}

func (t *Transport) handleDuplicateRejection(acceptor *hello) {
	if t.activeBoots.recordRejection() {
		t.config.Loop.Post(func() {
			t.config.Loop.Fail(fmt.Errorf("%w, as node %q reports: stop that process, or start this one on an empty data directory instead of a copy",
				errDuplicateNode, acceptor.Node.Name))
		})
	}
}
