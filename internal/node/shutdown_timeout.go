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

// computeMessageDrainTimeout returns how long published messages may take to reach other nodes, if the drain has taken drainTime.
func computeMessageDrainTimeout(drainTime time.Duration) time.Duration {
	return max(maxDrainTime-drainTime-closeContactsTimeout, pubsub.StopNoticeTimeout)
}

// computeWorkerStopTimeout returns how long disk operations in progress may take, if the drain took drainTime.
func computeWorkerStopTimeout(drainTime time.Duration) time.Duration {
	const minTimeout = 400 * time.Millisecond
	return min(max(maxDrainTime-drainTime, minTimeout), workerStopTimeout)
}
