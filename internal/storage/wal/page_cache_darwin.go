package wal

// EvictSegment does nothing, because macOS has no posix_fadvise.
func (l *Log) EvictSegment(uint32) {}
