package reconciliation

import (
	"cmp"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A node's own check takes three round trips: for the query, the notice and the records. Usually no record is missing,
// which the leader can tell from the evidence in the first reply.

// maxComparedEvidenceCount keeps that reply small, since it shares its queue with replication.
const maxComparedEvidenceCount = 256

// evaluateReply adds node to checkedNodes if it has finished its own check, or if that would find nothing.
func (r *reconciliation) evaluateReply(node topology.NodeID, reply *CatalogReply, done func(error)) {
	// A node without a cluster state reports no evidence.
	hasAllEvidence := !r.comparedNodes[node] && reply.StoredVersion != 0 && len(reply.Evidence) <= maxComparedEvidenceCount
	r.comparedNodes[node] = true
	if reply.StoredSequence >= r.sequence && !slices.Contains(reply.UnreconciledIndexes, r.index) {
		r.checkedNodes[node] = true
	}
	if r.checkedNodes[node] || !hasAllEvidence {
		done(nil)
		return
	}
	operation.RunInPages(reply.Evidence, maxReconciliationCount, r.compareEvidence, func(err error) {
		r.checkedNodes[node] = err == nil
		done(err)
	})
}

// compareEvidence fails unless the record of its name lists the shard of evidence as existing. A replica that has missed
// a drop therefore leaves its node unchecked.
func (r *reconciliation) compareEvidence(evidence *shard.Config, done func(error)) {
	r.store.Get(string(r.config.Name), string(evidence.Name), operation.ComputeCatalogDeadline(r.service.config.Loop), func(record *catalog.Record, err error) {
		next, recordedID, mergeErr := catalog.MergeEvidence(record, evidence)
		if err = cmp.Or(err, mergeErr); err == nil && (next != nil || recordedID != evidence.ShardID() || len(record.Value) == 0) {
			err = errNodesPending
		}
		done(err)
	})
}
