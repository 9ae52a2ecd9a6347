// Package batching holds the lists in which a node batches the work of many shards.
package batching

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
)

// MaxShardCount bounds the shards of a batch of jobs, acknowledgments or notifications. One callback can finish three batches.
const MaxShardCount = eventloop.MaxVisitCount / 3

// FindEnd returns the length of the longest prefix of events that concerns at most MaxShardCount shards.
func FindEnd[Event any](events []Event, getShardID func(Event) shard.ID) int {
	if len(events) <= MaxShardCount {
		return len(events)
	}
	isIncluded := make(map[shard.ID]bool)
	for index, event := range events {
		if isIncluded[getShardID(event)] = true; len(isIncluded) > MaxShardCount {
			return index
		}
	}
	return len(events)
}

// EmptyList returns the memory of list for reuse, unless a burst has made it large.
func EmptyList[T any](list []T) []T {
	const maxReusedLength = 4096
	if cap(list) > maxReusedLength {
		return nil
	}
	clear(list)
	return list[:0]
}

// Queue runs one batch of jobs at a time. What is queued meanwhile forms the next batch.
type Queue[Job any] struct {
	Queued []Job
	IsBusy bool
	spare  []Job
}

// BeginBatch removes the first count jobs.
func (q *Queue[Job]) BeginBatch(count int) []Job {
	jobs := q.Queued
	q.Queued, q.IsBusy = append(q.spare, jobs[count:]...), true
	clear(jobs[count:])
	return jobs[:count]
}

// EndBatch takes back the result of BeginBatch.
func (q *Queue[Job]) EndBatch(jobs []Job) { q.spare, q.IsBusy = EmptyList(jobs), false }

const (
	// An event that concerns many idle replicas reaches BackgroundCount of them per BackgroundInterval, so that
	// heartbeats and requests get through meanwhile.
	BackgroundCount    = 256
	BackgroundInterval = 4 * time.Millisecond
)
