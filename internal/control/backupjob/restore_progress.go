package backupjob

import (
	"time"

	"github.com/klauspost/compress/s2"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
)

// maxEagerFlagCount is the size up to which a partition encodes its checkpoint after each shard. A larger one does so
// once per ledgerInterval.
const maxEagerFlagCount = 4096

// restoreProgress maintains Checkpoint.RestoredFlags, so that a later attempt leaves the complete shards and their pins alone.
type restoreProgress struct {
	execution *execution
	indexes   map[*backuprepository.Shard]int
	// execution.mutex guards flags and encodingTime.
	flags        []byte
	encodingTime time.Time
}

// resumeRestore counts those of shards that the task's checkpoint has, and returns the others.
func (e *execution) resumeRestore(shards []*backuprepository.Shard) (progress *restoreProgress, pending []*backuprepository.Shard) {
	flags, err := backupfile.Decompress(nil, e.task.Checkpoint.GetRestoredFlags())
	if err != nil || len(flags) != len(shards) {
		flags = make([]byte, len(shards))
	}
	progress = &restoreProgress{execution: e, indexes: map[*backuprepository.Shard]int{}, flags: flags}
	for index, saved := range shards {
		if flags[index] == 0 {
			progress.indexes[saved], pending = index, append(pending, saved)
		} else {
			e.addTotals(describeRestoredShard(saved))
		}
	}
	return progress, pending
}

func describeRestoredShard(saved *backuprepository.Shard) *backuprepository.Totals {
	return &backuprepository.Totals{SucceededCount: 1, SizeBytes: saved.Header.SizeBytes, TransferredBytes: backuprepository.SumStoredBytes(saved.Layers)}
}

func (p *restoreProgress) markRestored(saved *backuprepository.Shard) {
	p.execution.updateResult(func(result *TaskResult) {
		if p.flags[p.indexes[saved]] = 1; len(p.flags) <= maxEagerFlagCount || time.Since(p.encodingTime) >= ledgerInterval {
			result.Checkpoint, p.encodingTime = &Checkpoint{RestoredFlags: s2.Encode(nil, p.flags)}, time.Now()
		}
	})
}
