package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
)

const (
	// maxShardReadJobCount leaves workers of eventloop.QueueRead to other shards, whatever one shard's reads cost.
	maxShardReadJobCount = 4
	// A job starts no further read after readJobSlice, or once its results have readJobResultBytes.
	readJobSlice       = 5 * time.Millisecond
	readJobResultBytes = 1 << 20
)

// readJobs runs the reads of one group that were not served at once.
type readJobs struct {
	queued       []*replica.Read
	runningCount int
}

func (h *Host) startReads(g *group, added []*replica.Read) {
	jobs := &g.readJobs
	if jobs.queued = append(jobs.queued, added...); len(jobs.queued) == 0 || jobs.runningCount == maxShardReadJobCount {
		return
	}
	reads, finishedCount := jobs.queued, 0
	jobs.queued = nil
	jobs.runningCount++
	h.config.Loop.Submit(eventloop.QueueRead, func() (err error) {
		finishedCount, err = h.runReads(g, reads)
		return err
	}, func() {
		for _, read := range reads[:finishedCount] {
			g.FinishRead(read)
		}
		h.markDirty(g)
		jobs.runningCount--
		jobs.queued = slices.Concat(reads[finishedCount:], jobs.queued)
		h.startReads(g, nil)
	})
}

// runReads runs on a worker, and finishes a prefix of reads.
func (h *Host) runReads(g *group, reads []*replica.Read) (finishedCount int, err error) {
	startTime, resultBytes := h.config.Loop.Now(), 0
	for now := startTime; finishedCount < len(reads) && now.Sub(startTime) < readJobSlice && resultBytes < readJobResultBytes; now = h.config.Loop.Now() {
		read := reads[finishedCount]
		finishedCount++
		if read.IsExpired = now > read.Request.Deadline; read.IsExpired {
			continue
		}
		outcome := h.readSnapshot(g, read.Pending, read.View.TimestampMs, read.Request.Payload, nil)
		// Records that are being replaced or deleted can look corrupt. FinishRead discards such a result.
		if view := g.ReadState().View(); outcome.err != nil && view.HasSameRecords(&read.View) {
			return 0, outcome.err
		}
		read.Result, read.Status = outcome.result, outcome.status
		resultBytes += len(read.Result)
	}
	return finishedCount, nil
}
