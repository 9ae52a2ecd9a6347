package replica

import (
	"bytes"
	"cmp"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// A loading shard serves no reads. Each replica therefore collects committed loads of loadTaskFactor times
// Environment.MinBulkBytes, for up to maxLoadDelay, and ingests them as one table together with the applied state.
const (
	loadTaskFactor = 4
	maxLoadDelay   = 2 * time.Second
)

// computeLoadBacklogLimit returns the size of the loads that are collected or being ingested.
func (r *Replica) computeLoadBacklogLimit() int {
	if r.state.Config.Phase() != shard.Phase_PHASE_LOADING {
		return 0
	}
	return 2 * loadTaskFactor * r.env.MinBulkBytes
}

// measureLoads counts the leading loads among applicableCount entries, until they reach limitBytes.
func (r *Replica) measureLoads(applicableCount, limitBytes int) (count, sizeBytes int) {
	for ; count < applicableCount && sizeBytes < limitBytes && r.unapplied[count].write.IsLoad; count++ {
		sizeBytes += len(r.unapplied[count].write.Payload)
	}
	return count, sizeBytes
}

// finishCommittedLoads ends the proposals of loads before they are applied. Their outcome depends only on the phase, which
// no entry before them changes.
func (r *Replica) finishCommittedLoads() {
	if q := r.requests; q != nil && q.hasHadLoad && len(q.proposed) > 0 && q.proposed[0].write.IsLoad {
		count, _ := r.measureLoads(r.countApplicable(), r.computeLoadBacklogLimit())
		for len(q.proposed) > 0 && q.proposed[0].index <= r.state.Index+uint64(count) {
			q.finishProposals(&q.proposed, 1, shard.OutcomeDone)
		}
	}
}

// planLoadTask returns the number of loads that form the next task, which is 0 if they are too few to ingest.
func (r *Replica) planLoadTask(applicableCount int) (count int, isDeferred bool) {
	if r.state.UserBytes < uint64(r.env.MinBulkBytes/loadTaskFactor) {
		return 0, false // Thousands of small shards load at once.
	}
	limitBytes := r.computeLoadBacklogLimit() / 2
	count, sizeBytes := r.measureLoads(applicableCount, limitBytes)
	if count == applicableCount && sizeBytes < limitBytes && r.io.applyLimit == 0 && r.unapplied[len(r.unapplied)-1].write.IsLoad {
		if r.io.applyDeadline = cmp.Or(r.io.applyDeadline, r.env.Now.Add(maxLoadDelay)); !r.pollDeadline(r.io.applyDeadline) {
			return 0, true
		}
	}
	if sizeBytes < r.env.MinBulkBytes {
		return 0, false
	}
	return count, false
}

// PrepareIngestion reports whether the task must use Ingest instead of Run. It then keeps only the loads whose keys ascend.
func (t *ApplyTask) PrepareIngestion() bool {
	if t.minBulkBytes == 0 {
		return false
	}
	var lastKey []byte
	count, sizeBytes, isAscending := 0, 0, true
	for ; count < len(t.entries); count++ {
		payload := t.entries[count].write.Payload
		_ = shard.VisitRecords(payload, func(key, _ []byte) { isAscending, lastKey = isAscending && bytes.Compare(key, lastKey) > 0, key })
		if !isAscending {
			break
		}
		sizeBytes += len(payload)
	}
	if t.isIngestion = sizeBytes >= t.minBulkBytes; t.isIngestion {
		t.Truncate(count)
	}
	return t.isIngestion
}

// ingestionBatch does not read its own writes, which loads with ascending keys never do.
type ingestionBatch struct {
	storage.Reader
	storage.Writer
}

func (ingestionBatch) SkipCache() {}

// Ingest is Run with a storage.BulkBatch, which it commits.
func (t *ApplyTask) Ingest(engine storage.Engine, machine kv.StateMachine) error {
	batch := engine.NewBulkBatch()
	if err := t.Run(ingestionBatch{engine, batch}, machine, func() bool { return true }); err != nil {
		batch.Discard()
		return err
	}
	return batch.Commit()
}

// applyFragment applies a load with shard.Write.FragmentEnd, whose payload the proposer has validated.
func applyFragment(update *txn, write *shard.Write) {
	_ = shard.VisitRecords(write.Payload, func(key, fragment []byte) {
		value, _ := update.Get(key)
		update.Put(key, shard.MergeFragment(value, fragment, int(write.FragmentEnd)))
	})
}
