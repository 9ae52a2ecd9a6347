// Package raftlog stores the Raft log and hard state of replicas.
package raftlog

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// maxReusedSummaryCount bounds the unused capacity that a truncated log keeps.
const maxReusedSummaryCount = 16

type entrySummary struct {
	term      uint64
	sizeBytes int
}

// Log is the durable part of one replica's log. It keeps the term and size of every entry in memory, and the entries
// that are not applied yet. It implements the log methods of raft.Storage.
type Log struct {
	reader storage.EntryReader
	shard  shard.ID

	startIndex, startTerm uint64
	summaries             []entrySummary
	sizeBytes             int
	// cache is a suffix of the log.
	cache []*raftpb.Entry
}

// NewLog returns an empty log that continues after the entry with index and term.
func NewLog(reader storage.EntryReader, id shard.ID, index, term uint64) Log {
	return Log{reader: reader, shard: id, startIndex: index, startTerm: term}
}

// LoadLog reads the log that continues after start, and caches the entries after appliedIndex.
func LoadLog(reader storage.EntryReader, id shard.ID, start *Position, appliedIndex uint64) (Log, error) {
	log := NewLog(reader, id, start.GetIndex(), start.GetTerm())
	err := log.scan(log.startIndex+1, math.MaxUint64, func(entry *raftpb.Entry) bool {
		log.Append([]*raftpb.Entry{entry})
		log.Evict(appliedIndex)
		return true
	})
	if err == nil && (appliedIndex < log.startIndex || appliedIndex > log.lastIndex()) {
		err = fmt.Errorf("log of shard %x is corrupt: it spans (%d, %d], and the applied index is %d", id, log.startIndex, log.lastIndex(), appliedIndex)
	}
	return log, err
}

// Append records that entries are durable. They replace any entries from their first index on.
func (l *Log) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if replacedCount := int(l.lastIndex() + 1 - entries[0].GetIndex()); replacedCount > 0 {
		keptCount := len(l.summaries) - replacedCount
		l.sizeBytes -= sumSizes(l.summaries[keptCount:])
		l.summaries = l.summaries[:keptCount]
		// Raft may still refer to the replaced entries, so the next append must not overwrite them.
		l.cache = slices.Clip(l.cache[:max(len(l.cache)-replacedCount, 0)])
	}
	for _, entry := range entries {
		l.summaries = append(l.summaries, entrySummary{term: entry.GetTerm(), sizeBytes: len(entry.Data)})
		l.sizeBytes += len(entry.Data)
	}
	l.cache = append(l.cache, entries...)
}

// Evict drops the entries up to index from memory.
func (l *Log) Evict(index uint64) {
	if keptCount := int(l.lastIndex() - min(index, l.lastIndex())); keptCount == 0 {
		l.cache = nil
	} else if keptCount < len(l.cache) {
		l.cache = l.cache[len(l.cache)-keptCount:]
	}
}

// Cached returns the entries that are in memory.
func (l *Log) Cached() []*raftpb.Entry { return slices.Clip(l.cache) }

// Truncate discards the entries up to index, which must be applied, and returns the write that deletes them.
func (l *Log) Truncate(index uint64) Write {
	write := Write{Shard: l.shard, DeleteFrom: l.startIndex + 1, DeleteTo: index + 1}
	removed := l.summaries[:index-l.startIndex]
	l.Evict(index)
	l.sizeBytes -= sumSizes(removed)
	l.startIndex, l.startTerm = index, removed[len(removed)-1].term
	if cap(l.summaries) <= maxReusedSummaryCount {
		l.summaries = slices.Delete(l.summaries, 0, len(removed))
	} else {
		l.summaries = slices.Clone(l.summaries[len(removed):])
	}
	write.Start = &Position{Index: l.startIndex, Term: l.startTerm}
	return write
}

// SizeBytes returns the size of the data of all entries.
func (l *Log) SizeBytes() int { return l.sizeBytes }

// StartIndex returns the index before the first entry.
func (l *Log) StartIndex() uint64 { return l.startIndex }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.startIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.lastIndex(), nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.startIndex:
		return 0, raft.ErrCompacted
	case index == l.startIndex:
		return l.startTerm, nil
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.summaries[index-l.startIndex-1].term, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.startIndex {
		return nil, raft.ErrCompacted
	}
	if high > l.lastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var totalBytes uint64
	for index := low; index < high; index++ {
		if totalBytes += uint64(l.summaries[index-l.startIndex-1].sizeBytes); totalBytes > maxBytes && index > low {
			high = index
		}
	}
	if cacheStart := l.lastIndex() + 1 - uint64(len(l.cache)); low >= cacheStart {
		return slices.Clip(l.cache[low-cacheStart : high-cacheStart]), nil
	}
	entries := make([]*raftpb.Entry, 0, high-low)
	err := l.scan(low, high, func(entry *raftpb.Entry) bool {
		entries = append(entries, entry)
		return true
	})
	if err == nil && uint64(len(entries)) != high-low {
		err = fmt.Errorf("log of shard %x is corrupt: entry %d is missing", l.shard, low+uint64(len(entries)))
	}
	return entries, err
}

func (l *Log) lastIndex() uint64 { return l.startIndex + uint64(len(l.summaries)) }

// scan visits the stored entries in [low, high), which must be consecutive from low on.
func (l *Log) scan(low, high uint64, visit func(*raftpb.Entry) bool) error {
	var corruption error
	err := l.reader.ScanEntries(uint64(l.shard), low, high, func(index uint64, value []byte) bool {
		entry := &Entry{}
		if entry.UnmarshalVT(value) != nil || index != low {
			corruption = fmt.Errorf("log of shard %x is corrupt: entry %d is missing or unreadable", l.shard, low)
			return false
		}
		low++
		return visit(entry.Decode(low - 1))
	})
	if err != nil {
		return err
	}
	return corruption
}

func sumSizes(summaries []entrySummary) (sizeBytes int) {
	for _, summary := range summaries {
		sizeBytes += summary.sizeBytes
	}
	return sizeBytes
}
