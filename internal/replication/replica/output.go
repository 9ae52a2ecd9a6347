package replica

import (
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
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
	// ReadPoints must be opened before Apply and Reads run.
	ReadPoints []*ReadPoint
	// Apply must be run, and then passed to FinishApply.
	Apply *ApplyTask
	// Reads must be run, and each then passed to FinishRead.
	Reads []*Read
	// ResumedReads must make their next attempt.
	ResumedReads []*AsyncRead
	// ChangeScans must be run.
	ChangeScans []*ChangeScan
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

func (c *core) ensureOutput() *Output {
	if c.output == nil {
		c.output = c.env.spareOutputs.take()
	}
	return c.output
}

// Recycle takes back an output that the host has performed. Of its lists, only Reads stays valid.
func (e *Environment) Recycle(output *Output) {
	*output = Output{Messages: recycleList(output.Messages), LogWrites: recycleList(output.LogWrites), Callbacks: recycleList(output.Callbacks), ResumedReads: recycleList(output.ResumedReads)}
	e.spareOutputs.put(output)
}

func (c *core) reply(done func(shard.Outcome, []byte), outcome shard.Outcome, result []byte) {
	output := c.ensureOutput()
	output.Callbacks = append(output.Callbacks, Callback{done, outcome, result})
}

func (c *core) send(to lease.Peer, message *Message) {
	message.ShardId, message.From, message.To = uint64(c.shardID), c.id, to.Replica
	message.TermEpoch = shard.ComputeTermEpoch(c.term)
	output := c.ensureOutput()
	output.Messages = append(output.Messages, Envelope{To: to.Node, Message: message})
}
