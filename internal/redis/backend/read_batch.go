package backend

import (
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/slowlog"
)

// maxReadRunCount bounds a connection's memory. Later runs of a batch count in the histogram only.
const maxReadRunCount = 16

// readRun counts consecutive reads with the same shard and cause.
type readRun struct {
	shard string
	cause kv.ReadCause
	count uint32
}

// ReadBatch counts successful reads that one clock reading times together. The zero value is ready.
type ReadBatch struct {
	counts [kv.ReadCauseCount]uint32
	runs   []readRun
}

// AddRead counts one read.
func (r *ReadBatch) AddRead(shard string, cause kv.ReadCause) {
	r.counts[cause]++
	if last := len(r.runs) - 1; last >= 0 && r.runs[last].shard == shard && r.runs[last].cause == cause {
		r.runs[last].count++
	} else if len(r.runs) < maxReadRunCount {
		r.runs = append(r.runs, readRun{shard, cause, 1})
	}
}

// ObserveReads records and empties a batch that was received at receiptTime and ends now. lastRequest is the connection's
// latest request. Concurrent callers should differ in stripeKey.
func (b *Backend) ObserveReads(stripeKey uint32, batch *ReadBatch, lastRequest *kv.Request, receiptTime mono.Time) {
	now := b.Clock.Now()
	latency := now.Sub(receiptTime)
	for cause, count := range batch.counts {
		if count > 0 {
			b.readSeconds.addSamples(stripeKey, kv.ReadCause(cause), latency, uint64(count))
		}
	}
	if latency > slowlog.ReadThreshold {
		for _, run := range batch.runs {
			request := kv.Request{Shard: run.shard}
			if !lastRequest.Write && lastRequest.Shard == run.shard {
				request.Payload = lastRequest.Payload
			}
			b.SlowLog.RecordSlowReads(now, &request, run.cause.String(), latency, uint64(run.count))
		}
	}
	*batch = ReadBatch{runs: batch.runs[:0]}
}

// IsEmpty reports whether the batch has no read.
func (r *ReadBatch) IsEmpty() bool { return len(r.runs) == 0 }
