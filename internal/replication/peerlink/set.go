// Package peerlink exchanges the shard messages of a node with its peers. It sends one batch per peer and flush, measures each
// link's queue, and paces what lagging followers get.
package peerlink

import (
	"cmp"
	"log/slog"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Detector is the part of shard.RollbackDetector that guards the exchange of batches.
type Detector interface {
	DurableSequence() uint64
	ObserveSequence(from topology.NodeID, boot topology.BootID, sequence uint64) bool
	MaySend(node topology.NodeID) bool
}

// Config holds a Set's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  *flow.BacklogMeter
	Liveness *liveness.Monitor
	Topology topology.Topology
	Detector Detector
	Logger   *slog.Logger
	Self     topology.NodeID
	Versions *version.Gate
	// MinCompressedCount is the number of control messages from which a batch is compressed. 0 selects the default.
	MinCompressedCount int
	// StartedAt is the origin of the send times of batches.
	StartedAt mono.Time
	// ScheduleFlush requests a call of SendBatches after the current events.
	ScheduleFlush func()
	// Receive handles the encoded messages of a batch, up to the first that it cannot decode.
	Receive func(from topology.NodeID, encoded [][]byte) error
	// ReceiveRefused gets those of a batch that Detector refuses.
	ReceiveRefused func(from topology.NodeID, boot topology.BootID, encoded [][]byte)
	// RecycleMessage takes back a message that has been encoded.
	RecycleMessage func(*replica.Message)
	// Resync is replica.Replica.Resync for the replica of id, if that is present.
	Resync func(id shard.ID, node topology.NodeID, budgetBytes int) (sentBytes int, isPresent bool)
	// AwaitsReleases is replica.Replica.AwaitsReleases, or false without a replica of id.
	AwaitsReleases func(id shard.ID) bool
}

// Set holds the links of a node. It belongs to the event loop.
type Set struct {
	config Config
	clock  *eventloop.EventClock
	byNode map[topology.NodeID]*link
	// pending holds the links that send a batch in the current flush.
	pending []*link
	// received is reused for the messages of each batch.
	received [][]byte
}

var _ replica.Links = (*Set)(nil)

// NewSet returns a Set that receives the batches of config.Network.
func NewSet(config Config, clock *eventloop.EventClock) *Set {
	config.MinCompressedCount = cmp.Or(config.MinCompressedCount, defaultMinCompressedCount)
	s := &Set{config: config, clock: clock, byNode: make(map[topology.NodeID]*link)}
	config.Network.Handle(kindBatch, s.receiveBatch)
	return s
}

// OnPeerChange discards the state of the link to node that a liveness event outdates.
func (s *Set) OnPeerChange(node topology.NodeID) {
	s.cancelResync(node)
	s.resetDelayMeter(node)
}
