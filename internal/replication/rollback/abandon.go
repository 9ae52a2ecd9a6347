package rollback

import (
	"errors"
	"fmt"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
)

// ErrAbandoned stops a node whose disk is old. After StartBoot, it can start again with a new node id.
var ErrAbandoned = errors.New("node must restart with a new node id")

// Abandon gives up the node id, and then stops the node with ErrAbandoned. It deletes no data.
func (g *Detector) Abandon(cause error) {
	if g.identity.IsAbandoned {
		return
	}
	g.identity.IsAbandoned = true
	g.config.Logger.Warn("taking a new node id; each replica stays out of service, and is deleted once a quorum of its shard has its data", "cause", cause)
	encoded := peer.Marshal(g.identity)
	g.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := g.config.Engine.NewBatch()
		batch.Put([]byte(identityKey), encoded)
		return batch.Commit(true)
	}, func() { g.config.Loop.Fail(fmt.Errorf("%w: %w", ErrAbandoned, cause)) })
}
