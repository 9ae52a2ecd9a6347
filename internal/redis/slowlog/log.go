// Package slowlog keeps a node's latest slow requests, and ranks shards by slow reads and by writes, in bounded memory.
package slowlog

import (
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
)

const (
	// ReadThreshold is the latency above which a read is slow.
	ReadThreshold = 10 * time.Millisecond
	// writeThreshold exceeds the round trips between regions that a normal write takes.
	writeThreshold = time.Second
	// MaxEntryCount is the capacity of a Log.
	MaxEntryCount = 128
)

// Entry describes a slow request.
type Entry struct {
	ID      int64
	EndTime mono.Time
	Latency time.Duration
	// Words holds the command's name and first key, and never a value.
	Words        []string
	Shard, Cause string
}

// Log is safe for concurrent use. The zero value is ready.
type Log struct {
	slowReads, writes stripedCounter

	mutex           sync.Mutex
	entries         [MaxEntryCount]Entry
	firstID, nextID int64
}

// RecordSlowReads counts readCount slow reads of request.Shard, and adds one entry for them.
func (l *Log) RecordSlowReads(now mono.Time, request *kv.Request, cause string, latency time.Duration, readCount uint64) {
	l.slowReads.addCount(now, counterKey{request.Shard, cause}, readCount)
	l.addEntry(now, request, cause, latency)
}

// RecordWrite counts a write, and adds an entry if it was slow.
func (l *Log) RecordWrite(now mono.Time, request *kv.Request, latency time.Duration) {
	l.writes.addCount(now, counterKey{shard: request.Shard}, 1)
	if latency > writeThreshold {
		l.addEntry(now, request, "write", latency)
	}
}

func (l *Log) addEntry(now mono.Time, request *kv.Request, cause string, latency time.Duration) {
	words := command.DescribePayload(request.Payload)
	if !l.mutex.TryLock() {
		return // The concurrent request's entry stands for this one.
	}
	defer l.mutex.Unlock()
	l.entries[l.nextID%MaxEntryCount] = Entry{ID: l.nextID, EndTime: now, Latency: latency, Words: words, Shard: request.Shard, Cause: cause}
	l.nextID++
}

// ListEntries returns the entries, newest first.
func (l *Log) ListEntries() (entries []Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := l.nextID - 1; id >= max(l.firstID, l.nextID-MaxEntryCount); id-- {
		entries = append(entries, l.entries[id%MaxEntryCount])
	}
	return entries
}

// ResetEntries deletes the entries, and keeps the rankings.
func (l *Log) ResetEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.firstID = l.nextID
}

// RankShards returns the rankings by slow reads and by writes.
func (l *Log) RankShards(now mono.Time) adminapi.Rankings {
	return adminapi.Rankings{SlowReads: l.slowReads.rankShards(now), Writes: l.writes.rankShards(now)}
}
