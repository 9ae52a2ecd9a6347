package replica

import (
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// maxSpareCount and maxSpareListLength bound the memory that is kept for reuse.
	maxSpareCount      = 1024
	maxSpareListLength = 64
)

// Envelope is a message and its destination.
type Envelope struct {
	To      topology.NodeID
	Message *Message
}

// Callback is the outcome of a request.
type Callback struct {
	done    func(shard.Outcome, []byte)
	outcome shard.Outcome
	result  []byte
}

// Call reports the outcome.
func (c *Callback) Call() { c.done(c.outcome, c.result) }

// Output is the work that Process hands to the host.
type Output struct {
	Messages []Envelope
	// LogWrites must be made durable in order, and each then passed to FinishLogWrite.
	LogWrites []*LogWrite
	// Apply must be run, and then passed to FinishApply.
	Apply *ApplyTask
	// Reads must be run, and each then passed to FinishRead.
	Reads []*Read
	// Callbacks report the outcomes of requests, and must be called in order.
	Callbacks []Callback
	// CatchUp, if set, must be passed to the Copier, and its result to OfferState.
	CatchUp *shard.CatchUpRequest
	// CancelCatchUp ends the catch-up. It precedes CatchUp.
	CancelCatchUp bool
	// PlanMaintenance asks for a call of ProposeMaintenance.
	PlanMaintenance bool
	// IsChanged reports an event of shard.Observer.
	IsChanged bool
	// WakeAt is when Process must run again at the latest, or 0.
	WakeAt mono.Time
}

func (r *Replica) ensureOutput() *Output {
	if r.output == nil {
		r.output = r.env.spareOutputs.take()
	}
	return r.output
}

// Recycle takes back an output that the host has performed. Of its lists, only Reads stays valid.
func (e *Environment) Recycle(output *Output) {
	*output = Output{Messages: recycleList(output.Messages), LogWrites: recycleList(output.LogWrites), Callbacks: recycleList(output.Callbacks)}
	e.spareOutputs.put(output)
}

// freeList holds emptied values for reuse.
type freeList[T any] []*T

func (l *freeList[T]) take() *T {
	if len(*l) == 0 {
		return new(T)
	}
	lastIndex := len(*l) - 1
	value := (*l)[lastIndex]
	(*l)[lastIndex], *l = nil, (*l)[:lastIndex]
	return value
}

func (l *freeList[T]) put(value *T) {
	if len(*l) < maxSpareCount {
		*l = append(*l, value)
	}
}

func recycleList[T any](list []T) []T {
	if cap(list) > maxSpareListLength {
		return nil
	}
	clear(list)
	return list[:0]
}
