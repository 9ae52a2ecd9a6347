package peer

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// clockOffset is the least difference between a request's receipt time and its send time, on the clocks of two nodes.
type clockOffset struct {
	boot   topology.BootID
	offset time.Duration
}

// DelayEstimator measures how much longer a request has taken to arrive than the fastest one of its sender. That needs no
// synchronized clocks, but a sender whose clock falls behind looks delayed: a refusal must tell it, so that it can cause a
// Reset if it still waits. The zero value is ready to use.
type DelayEstimator struct {
	offsets map[topology.NodeID]clockOffset
}

// EstimateDelay returns the excess delay of request. sendTime is on its sender's monotonic clock.
func (e *DelayEstimator) EstimateDelay(request Message, sendTime, now mono.Time) time.Duration {
	offset := now.Sub(sendTime)
	if least, isKnown := e.offsets[request.From]; isKnown && least.boot == request.FromBoot && least.offset <= offset {
		return offset - least.offset
	}
	if e.offsets == nil {
		e.offsets = make(map[topology.NodeID]clockOffset)
	}
	e.offsets[request.From] = clockOffset{boot: request.FromBoot, offset: offset}
	return 0
}

// FindOffset returns the difference between the receipt time and the send time at which a request of this sender has no delay.
func (e *DelayEstimator) FindOffset(request Message) (offset time.Duration, isKnown bool) {
	least, isKnown := e.offsets[request.From]
	return least.offset, isKnown && least.boot == request.FromBoot
}

// Reset forgets the earlier requests of sender.
func (e *DelayEstimator) Reset(sender topology.NodeID) { delete(e.offsets, sender) }

// RaiseOffset corrects the estimate of a sender whose clock has fallen behind. offset is a proven lower bound of the least
// difference between the receipt time and the send time of its requests.
func (e *DelayEstimator) RaiseOffset(message Message, offset time.Duration) {
	if least, isKnown := e.offsets[message.From]; !isKnown || least.boot != message.FromBoot || least.offset < offset {
		e.Reset(message.From)
		e.EstimateDelay(message, 0, mono.Time(offset))
	}
}

// Seed lets EstimateDelay measure the first request of a sender against Message.ClockOffset.
func (e *DelayEstimator) Seed(request Message) {
	if request.ClockOffset != 0 && e.offsets[request.From].boot != request.FromBoot {
		e.EstimateDelay(request, 0, mono.Time(request.ClockOffset))
	}
}
