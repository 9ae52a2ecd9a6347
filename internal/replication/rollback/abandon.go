package rollback

import (
	"errors"
	"fmt"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// ErrAbandoned stops a node whose disk is old. After StartBoot, it can start again with a new node id.
var ErrAbandoned = errors.New("node must restart with a new node id")

// Abandon gives up the node id, and then stops the node with ErrAbandoned. It deletes no data.
func (d *Detector) Abandon(cause error) {
	if d.identity.IsAbandoned {
		return
	}
	d.identity.IsAbandoned = true
	d.config.Logger.Warn("taking a new node id; each replica stays out of service, and is deleted once a quorum of its shard has its data", "cause", cause)
	encoded := peer.Marshal(d.identity)
	writeChanges, _ := d.PrepareSync()
	d.config.Loop.Submit(eventloop.QueueLog, func() error {
		return d.config.Store.CommitSynced(func(batch shard.RecordWriter) {
			writeChanges(batch)
			batch.Put([]byte(identityKey), encoded)
		})
	}, func() { d.config.Loop.Fail(fmt.Errorf("%w: %w", ErrAbandoned, cause)) })
}
