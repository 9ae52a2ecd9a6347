package logwriter

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/batching"
)

// maxDispatchedEventCount is the size of a batch up to which the worker may run its completion itself.
const maxDispatchedEventCount = 16

// SharedLog syncs the log writes of all partitions in one batch with one write sequence. The node lock guards it.
type SharedLog[Owner any] struct {
	queued []request[Owner]
	isBusy bool
}

type request[Owner any] struct {
	writer *Writer[Owner]
	jobs   []Job[Owner]
	acks   []Ack
}

func (w *Writer[Owner]) submitToSharedLog() {
	if len(w.jobs.Queued) == 0 && len(w.deferredAcks) == 0 {
		return
	}
	log, added := w.config.Shared, request[Owner]{w, w.jobs.Queued, w.deferredAcks}
	w.jobs.Queued, w.spareJobs, w.deferredAcks = w.spareJobs, nil, nil
	if w.submittedCount == 0 && len(added.acks) == 0 && !slices.ContainsFunc(added.jobs, Job[Owner].needsSync) {
		w.config.Loop.Defer(func() { w.config.FinishJobs(added.jobs) })
		return
	}
	w.submittedCount++
	defer w.config.Partition.UnlockNode(w.config.Partition.LockNode())
	if log.queued = append(log.queued, added); !log.isBusy {
		log.start(&w.config)
	}
}

func (log *SharedLog[Owner]) start(config *Config[Owner]) {
	requests := log.queued
	log.queued, log.isBusy = nil, true
	config.Liveness.SetLogPendingSince(config.NodeLoop.Now())
	writeSequence, onDurable := config.PrepareSync()
	config.NodeLoop.Submit(eventloop.QueueLog, func() error {
		batch, eventCount := config.Engine.NewBatch(), 0
		for _, queued := range requests {
			eventCount += len(queued.jobs) + len(queued.acks)
			for _, job := range queued.jobs {
				if job.Write != nil {
					job.Write.AddTo(batch)
				}
				for _, write := range job.ExtraWrites {
					write(batch)
				}
			}
		}
		writeSequence(batch)
		if err := batch.Commit(true); err != nil {
			return err
		}
		isIdle := false
		config.Partition.RunWithNodeLock(func() {
			config.Liveness.SetLogPendingSince(0)
			onDurable()
			if log.isBusy, isIdle = false, len(log.queued) == 0; !isIdle {
				log.start(config)
			}
		})
		slices.SortStableFunc(requests, func(a, b request[Owner]) int { return a.writer.config.PartitionIndex - b.writer.config.PartitionIndex })
		for rest := requests; len(rest) > 0; {
			w, count := rest[0].writer, 1
			for count < len(rest) && rest[count].writer == w {
				count++
			}
			own := rest[:count]
			finish := func() { w.finishRequests(own, eventCount >= minBusyJobCount) }
			if rest = rest[count:]; len(rest) == 0 && isIdle && eventCount < maxDispatchedEventCount {
				w.config.Partition.Dispatch(finish)
			} else {
				w.config.Partition.PostPriority(finish)
			}
		}
		return nil
	}, nil)
}

func (w *Writer[Owner]) finishRequests(requests []request[Owner], isBusy bool) {
	if w.clock.ReadClock(); isBusy {
		w.config.Limits.BusyUntil = w.clock.Now.Add(busyDuration)
	}
	for _, finished := range requests {
		w.config.FinishJobs(finished.jobs)
		w.config.DispatchAcks(finished.acks)
		if w.submittedCount--; w.spareJobs == nil {
			w.spareJobs = batching.EmptyList(finished.jobs)
		}
	}
}
