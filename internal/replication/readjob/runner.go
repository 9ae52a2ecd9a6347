// Package readjob runs on workers the reads that a replica or a cache could not serve at once.
package readjob

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/storage"
)

const (
	// maxShardReadJobCount leaves workers of eventloop.QueueRead to other shards, whatever one shard's reads cost.
	maxShardReadJobCount = 4
	// A job starts no further read after readJobSlice, or once its results have readJobResultBytes.
	readJobSlice       = 5 * time.Millisecond
	readJobResultBytes = 1 << 20
)

// Queue holds the waiting reads of one Source. The zero value is empty.
type Queue struct {
	queued       []*replica.Read
	runningCount int
}

// Snapshot serves the remaining reads of a job, which were admitted before it started. Records is nil until one needs it.
type Snapshot struct {
	Records storage.Snapshot
	TakenAt mono.Time
}

func (s *Snapshot) close() {
	if s.Records != nil {
		s.Records.Close()
	}
}

// Source is a replica or a cache.
type Source interface {
	// RunRead runs on a worker, and FinishReads afterwards on the event loop.
	RunRead(read *replica.Read, memory *Memory, snapshot *Snapshot) (isFinished bool, err error)
	FinishReads(reads []*replica.Read)
}

// Runner runs the jobs of all Sources of a node within one memory bound.
type Runner struct {
	loop   eventloop.Loop
	memory *readMemory
}

// NewRunner returns a Runner that uses eventloop.QueueRead.
func NewRunner(loop eventloop.Loop) *Runner {
	return &Runner{loop: loop, memory: &readMemory{largeReadPermits: make(chan struct{}, maxLargeReadCount)}}
}

// StartReads queues added, and starts a job unless source has maxShardReadJobCount.
func (r *Runner) StartReads(source Source, jobs *Queue, added []*replica.Read) {
	if jobs.queued = append(jobs.queued, added...); len(jobs.queued) == 0 || jobs.runningCount == maxShardReadJobCount {
		return
	}
	reads, finishedCount, memory := jobs.queued, 0, &Memory{readMemory: r.memory}
	jobs.queued = nil
	jobs.runningCount++
	r.loop.Submit(eventloop.QueueRead, func() (err error) {
		finishedCount, err = r.runReads(source, reads, memory)
		return err
	}, func() {
		memory.releaseResults()
		source.FinishReads(reads[:finishedCount])
		jobs.runningCount--
		jobs.queued = slices.Concat(reads[finishedCount:], jobs.queued)
		r.StartReads(source, jobs, nil)
	})
}

// runReads runs on a worker, and finishes a prefix of reads. That can be empty while earlier results wait for the loop.
func (r *Runner) runReads(source Source, reads []*replica.Read, memory *Memory) (finishedCount int, err error) {
	snapshot := new(Snapshot)
	defer snapshot.close()
	now := r.loop.Now()
	for endTime := now.Add(readJobSlice); finishedCount < len(reads) && now < endTime; now = r.loop.Now() {
		if memory.resultBytes >= readJobResultBytes || !memory.hasCapacity() {
			break
		}
		read := reads[finishedCount]
		if read.IsExpired = now > read.Request.Deadline; !read.IsExpired {
			if isFinished, err := source.RunRead(read, memory, snapshot); !isFinished {
				return finishedCount, err
			}
		}
		finishedCount++
	}
	return finishedCount, nil
}

// IsFinal reports whether a result with status answers request.
func IsFinal(status kv.ReadStatus, request *kv.Request) bool {
	return status == kv.ReadDone || status == kv.ReadEmpty && request.BlockFor == 0
}
