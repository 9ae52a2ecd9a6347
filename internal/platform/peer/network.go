// Package peer defines messaging between nodes.
package peer

import (
	"time"

	"sunkv/internal/topology"
)

// Class is a traffic class. Each has its own connection and its own bounded queue per peer.
type Class uint8

// The classes, in priority order.
const (
	// ClassLiveness carries heartbeats and nothing large.
	ClassLiveness Class = iota
	// ClassReplication carries Raft, leases, forwarded writes and small control messages.
	ClassReplication
	// ClassRead carries forwarded reads and their results.
	ClassRead
	// ClassBulk carries copies and imports.
	ClassBulk
	// ClassPubSub carries published messages.
	ClassPubSub
	// ClassSubscription carries subscriptions, which must not wait behind a large message.
	ClassSubscription
	// ClassLargeWrite carries the log entries, and the results of forwarded writes, that would delay ClassReplication.
	ClassLargeWrite
	// ClassCount is the number of classes.
	ClassCount
)

// MeteredClassCount is the number of classes that Traffic distinguishes.
const MeteredClassCount = ClassPubSub + 1

// GetMeteredClass returns the class as which Traffic counts c.
func (c Class) GetMeteredClass() Class {
	switch c {
	case ClassSubscription:
		return ClassPubSub
	case ClassLargeWrite:
		return ClassReplication
	default:
		return c
	}
}

// Kind selects the handler of a message. Kinds are part of the peer format: never renumber one.
type Kind uint16

// KindsPerService is the distance between two bases.
const KindsPerService = 256

// Each service numbers its kinds upward from its base.
const (
	KindBaseLiveness Kind = KindsPerService * iota
	KindBaseMultiraft
	KindBaseRouter
	KindBaseMembership
	KindBaseStaging
	KindBaseBandwidth
	KindBasePlacement
	KindBaseRollback
	KindBaseAdmin
	KindBaseLifecycle
	KindBaseCatalog
	KindBaseChecksum
	KindBaseReadiness
	KindBasePubSub
	KindBaseUpgrade
	KindBaseBalancing
	KindBasePrefill
	KindBaseWarmup
)

// MaxPayloadBytes limits one message. A restore sends a record whole, and one of data format 3 can have 28 MiB.
const MaxPayloadBytes = 36 << 20

// Message is a received message. The handler owns Payload.
type Message struct {
	From     topology.NodeID
	FromBoot topology.BootID
	Class    Class
	Payload  []byte
	// Buffer is nil or the memory of Payload. A handler that keeps no part of Payload may pass it to bufferpool.Release.
	Buffer []byte
	// ClockOffset is this node's monotonic clock less the sender's, plus a one-way delay, as of the start of their connection. It is 0 if unknown.
	ClockOffset time.Duration
}

// Channel is the queue of ClassRead to one node. It is safe for concurrent use.
type Channel interface {
	// Send is Network.Send. expectsMore reports that further messages will probably follow soon, and can share a write.
	Send(kind Kind, payload []byte, expectsMore bool) bool
	// QueuedBytes is Network.QueuedBytes.
	QueuedBytes() int
}

// Network sends messages between nodes of one cluster. All methods are called, and all other callbacks than that of
// HandleConcurrently run, on the event loop.
// A message can be lost, delayed for any time, reordered or duplicated, but is never corrupted, and a duplicate
// never reaches a later boot of the receiver. Between two connection failures, a class delivers in order.
type Network interface {
	// Handle registers the handler of kind. A handler must tolerate any payload.
	Handle(kind Kind, handler func(Message))
	// HandleConcurrently registers a handler that gets each message of kind and ClassRead first, on any goroutine, and must not block.
	// It can overtake the earlier messages of other handlers. Unless it returns true, it must leave the message unchanged for that of Handle.
	HandleConcurrently(kind Kind, handler func(Message) (isHandled bool))
	// OpenReadChannel returns nil if to is unknown or this node.
	OpenReadChannel(to topology.NodeID) Channel
	// Send queues a copy of payload. Messages of one loop iteration are written together.
	// A message to this node itself is delivered later, like any other. If Send returns false, the queue is full or
	// the node is unknown, and the message will never be delivered.
	Send(to topology.NodeID, class Class, kind Kind, payload []byte) bool
	// QueuedBytes returns the bytes that were sent to a node in class and that it is not yet known to have received.
	// It falls to 0 when a connection fails.
	QueuedBytes(to topology.NodeID, class Class) int
	// Traffic returns the total bytes on the wire to and from the nodes of region in a class below MeteredClassCount,
	// and 0 for any other.
	Traffic(region string, class Class) (sentBytes, receivedBytes uint64)
	// AddNode records or updates a node's address. Nodes that connect to this one are recorded too.
	AddNode(node topology.Node)
	// Discover asks the process at a peer address who it is, and records the answer. clusterID is 0 if that node has
	// not joined a cluster yet.
	Discover(address string, done func(node topology.Node, clusterID uint64, err error))
	// SetClusterID makes the network reject nodes whose cluster id is neither 0 nor clusterID.
	SetClusterID(clusterID uint64)
}
