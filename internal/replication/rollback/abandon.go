package rollback

import (
	"errors"
	"fmt"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
)

// ErrAbandoned stops a node whose disk is old. After StartBoot, it can start again with a new node id.
var ErrAbandoned = errors.New("node must restart with a new node id")

// Abandon gives up the node id and every replica, and then stops the node with ErrAbandoned.
func (g *Detector) Abandon(cause error) {
	if g.identity.IsAbandoned {
		return
	}
	g.identity.IsAbandoned = true
	g.config.Logger.Warn("discarding this node's replicas and taking a new node id", "cause", cause)
	encoded := peer.Marshal(g.identity)
	g.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := g.config.Engine.NewBatch()
		batch.Put([]byte(identityKey), encoded)
		return batch.Commit(true)
	}, func() { g.config.Loop.Fail(fmt.Errorf("%w: %w", ErrAbandoned, cause)) })
}
