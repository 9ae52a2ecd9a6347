package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
)

// sharedLog syncs the log writes of all partitions in one batch with one write sequence. The node lock guards it.
type sharedLog struct {
	queued []logRequest
	isBusy bool
}

type logRequest struct {
	host *Host
	jobs []logJob
	acks []deferredAck
}

func (h *Host) submitToSharedLog() {
	w, log := &h.logWriter, h.config.log
	if len(w.queued) == 0 && len(w.deferredAcks) == 0 {
		return
	}
	request := logRequest{h, w.queued, w.deferredAcks}
	w.queued, w.spare, w.deferredAcks = w.spare, nil, nil
	if w.submittedCount == 0 && len(request.acks) == 0 && !slices.ContainsFunc(request.jobs, logJob.needsSync) {
		h.config.Loop.Defer(func() { h.finishLogJobs(request.jobs) })
		return
	}
	w.submittedCount++
	defer h.config.Partition.UnlockNode(h.config.Partition.LockNode())
	if log.queued = append(log.queued, request); !log.isBusy {
		log.start(&h.config)
	}
}

func (log *sharedLog) start(config *Config) {
	requests, loop := log.queued, config.NodeLoop
	log.queued, log.isBusy = nil, true
	startTime := loop.Now()
	config.Liveness.SetLogPendingSince(startTime)
	writeSequence, onDurable := config.Detector.PrepareSync()
	loop.Submit(eventloop.QueueLog, func() error {
		batch, eventCount := config.Engine.NewBatch(), 0
		for _, request := range requests {
			eventCount += len(request.jobs) + len(request.acks)
			for _, job := range request.jobs {
				if job.write != nil {
					job.write.AddTo(batch)
				}
				for _, write := range job.extraWrites {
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
		slices.SortStableFunc(requests, func(a, b logRequest) int { return a.host.config.index - b.host.config.index })
		for rest := requests; len(rest) > 0; {
			h, count := rest[0].host, 1
			for count < len(rest) && rest[count].host == h {
				count++
			}
			own := rest[:count]
			finish := func() { h.finishLogRequests(own, eventCount >= minBusyJobCount) }
			if rest = rest[count:]; len(rest) == 0 && isIdle && eventCount < chunkLength {
				h.config.Partition.Dispatch(finish)
			} else {
				h.config.Partition.PostPriority(finish)
			}
		}
		return nil
	}, nil)
}

func (h *Host) finishLogRequests(requests []logRequest, isBusy bool) {
	if h.readClock(); isBusy {
		h.env.BusyUntil = h.env.Now.Add(busyDuration)
	}
	for _, request := range requests {
		h.finishLogJobs(request.jobs)
		handleInChunks(h, request.acks, h.dispatchDeferredAck)
		if h.logWriter.submittedCount--; h.logWriter.spare == nil {
			h.logWriter.spare = emptyList(request.jobs)
		}
	}
}
