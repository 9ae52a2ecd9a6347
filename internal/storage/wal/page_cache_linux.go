package wal

import "golang.org/x/sys/unix"

// EvictSegment advises the kernel to drop a sealed segment from its page cache. The segment stays readable.
func (l *Log) EvictSegment(segment uint32) {
	// The segment may have been removed, and a failure only leaves its pages cached.
	if file, err := l.segments.FileSystem.Open(l.segments.formatPath(segment)); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = file.Close()
	}
}
