package replica

import (
	"sunkv/internal/cluster"
	"sunkv/internal/mono"
	"sunkv/internal/shard"
)

const (
	// maxSpareOutputCount and maxSpareListLength bound the memory that is kept for reuse.
	maxSpareOutputCount = 1024
	maxSpareListLength  = 64
)

// Envelope is a message and its destination.
type Envelope struct {
	To      cluster.NodeID
	Message *Message
}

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
	Callbacks []func()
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
	if r.output != nil {
		return r.output
	}
	if spares := r.env.spareOutputs; len(spares) > 0 {
		r.output, r.env.spareOutputs = spares[len(spares)-1], spares[:len(spares)-1]
	} else {
		r.output = &Output{}
	}
	return r.output
}

// Recycle takes back an output that the host has performed. Of its lists, only Reads stays valid.
func (e *Environment) Recycle(output *Output) {
	if len(e.spareOutputs) < maxSpareOutputCount {
		*output = Output{Messages: recycleList(output.Messages), LogWrites: recycleList(output.LogWrites), Callbacks: recycleList(output.Callbacks)}
		e.spareOutputs = append(e.spareOutputs, output)
	}
}

func recycleList[T any](list []T) []T {
	if cap(list) > maxSpareListLength {
		return nil
	}
	clear(list)
	return list[:0]
}
