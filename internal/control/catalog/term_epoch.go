package catalog

import (
	"errors"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A system shard in a new term epoch may have lost committed records. Until a reconciliation has restored them from
// what the nodes hold, it refuses every request that depends on a record's absence.

// ReconciledKey holds a Record whose version is the last term epoch in which its system shard was reconciled.
const ReconciledKey = topology.SystemShardPrefix + "reconciled"

// termEpochStep is added to a new shard's incarnation for each term epoch, so that it exceeds those of lost records.
const termEpochStep = 1 << 10

var errUnreconciled = errors.New("it is being checked against all nodes after an accepted loss: see sunkv status")

func isUnreconciled(reader kv.Reader, request *Request) bool {
	return request.TermEpoch != 0 && !request.IsReconciliation && readRecord(reader, []byte(ReconciledKey)).Version < uint64(request.TermEpoch)
}

func encodeRefusal() []byte { return peer.Marshal(&Result{IsUnreconciled: true}) }

// raiseIncarnation puts the incarnation in created above that in replaced, and above those of earlier term epochs.
func raiseIncarnation(created, replaced *Record, termEpoch uint32) {
	config, _ := unmarshalConfig(created.Value)
	previous, _ := unmarshalConfig(slices.Concat(replaced.Value, replaced.Placeholder))
	if config != nil {
		config.Incarnation = max(config.Incarnation+uint64(termEpoch)*termEpochStep, previous.GetIncarnation()+1)
		created.Value = peer.Marshal(config)
	}
}

// TermEpochHost is a shard.Host that sets Request.TermEpoch in each request to a system shard.
type TermEpochHost struct{ shard.Host }

// findTermEpoch returns false unless id is a system shard with a replica here.
func (h TermEpochHost) findTermEpoch(id shard.ID) (uint32, bool) {
	status, exists := h.Status(id)
	return shard.ComputeTermEpoch(status.Term), exists && topology.IsSystemShard(string(status.Config.Name))
}

// appendTermEpoch relies on protobuf, which merges concatenated messages.
func appendTermEpoch(payload []byte, termEpoch uint32) []byte {
	return slices.Concat(payload, peer.Marshal(&Request{TermEpoch: termEpoch}))
}

// Read implements shard.Host.
func (h TermEpochHost) Read(id shard.ID, request *kv.Request, done func(shard.Outcome, []byte)) {
	termEpoch, isSystem := h.findTermEpoch(id)
	if !isSystem {
		h.Host.Read(id, request, done)
		return
	}
	extended := *request
	extended.Payload = appendTermEpoch(request.Payload, termEpoch)
	h.Host.Read(id, &extended, func(outcome shard.Outcome, result []byte) {
		if current, _ := h.findTermEpoch(id); current != termEpoch {
			outcome, result = shard.OutcomeRedirect, nil
		}
		done(outcome, result)
	})
}

// StartRead implements shard.Host. It leaves system shards to Read.
func (h TermEpochHost) StartRead(id shard.ID, request *kv.Request, done func(shard.ReadReport)) (isStarted bool) {
	return !topology.IsSystemShard(request.Shard) && h.Host.StartRead(id, request, done)
}

// Propose implements shard.Host.
func (h TermEpochHost) Propose(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	if termEpoch, isSystem := h.findTermEpoch(id); isSystem && termEpoch != 0 && !write.IsLoad {
		write = write.CloneVT()
		write.Payload = appendTermEpoch(write.Payload, termEpoch)
	}
	h.Host.Propose(id, write, done)
}
