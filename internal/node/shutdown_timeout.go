package node

import (
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/placement/controller"
	"sunkv/internal/pubsub"
)

const (
	// maxDrainTime leaves 500 ms of the documented 20 s for closing the store.
	maxDrainTime   = 19500 * time.Millisecond
	maxHandoffTime = controller.DrainTimeout + services.ForwardingGrace
	// connectionDrainTimeout is longer than the deadline of a command.
	connectionDrainTimeout = 5 * time.Second
)

// computeConnectionDrainTimeout returns how long clients may take to read their replies, if the handoffs took handoffTime.
func computeConnectionDrainTimeout(handoffTime time.Duration) time.Duration {
	return min(connectionDrainTimeout, maxDrainTime-min(handoffTime, maxHandoffTime)-pubsub.StopNoticeTimeout-closeContactsTimeout)
}
