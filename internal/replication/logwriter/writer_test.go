package logwriter

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

func TestLogBatchFollowsTheRateOfTheDisk(t *testing.T) {
	job := Job[*int]{Write: &replica.LogWrite{Write: raftlog.Write{Entries: []*raftpb.Entry{{Data: make([]byte, 64<<10)}}}}}
	for bytesPerSecond, minExpectedBytes := range map[int]int{4 << 20: minLogBatchBytes, 400 << 20: maxLogBatchBytes} {
		var w Writer[*int]
		w.jobs.Queued = slices.Repeat([]Job[*int]{job}, 1000)
		for index := range 4 {
			_, sizeBytes := w.takeBatch()
			duration := time.Duration(sizeBytes) * time.Second / time.Duration(bytesPerSecond)
			w.recordBatch(sizeBytes, duration)
			if duration >= liveness.SilenceTimeout || index > 0 && sizeBytes < minExpectedBytes {
				t.Errorf("at %d bytes per second, batch %d has %d bytes and takes %v", bytesPerSecond, index, sizeBytes, duration)
			}
		}
	}
}

func TestSmallAppendPassesOnlyAppendsOfOtherShards(t *testing.T) {
	newAppend := func(id shard.ID, sizeBytes int) Job[*int] {
		return Job[*int]{Owner: new(int), ShardID: id, Write: &replica.LogWrite{Write: raftlog.Write{Entries: []*raftpb.Entry{{Data: make([]byte, sizeBytes)}}}}}
	}
	destruction := Job[*int]{Owner: new(int), ShardID: 3}
	jobs := []Job[*int]{newAppend(1, minLogBatchBytes), newAppend(1, minLogBatchBytes), newAppend(2, 1), newAppend(1, 1), newAppend(2, 1), destruction, newAppend(4, 1)}
	var w Writer[*int]
	w.jobs.Queued = slices.Clone(jobs)
	batch, _ := w.takeBatch()
	var order []int
	for _, taken := range slices.Concat(batch, w.jobs.Queued) {
		order = append(order, slices.IndexFunc(jobs, func(job Job[*int]) bool { return job.Owner == taken.Owner }))
	}
	if expected := []int{0, 2, 4, 1, 3, 5, 6}; len(batch) != 3 || !slices.Equal(order, expected) {
		t.Errorf("the batch has the first %d jobs of %v, expected 3 of %v", len(batch), order, expected)
	}
}
