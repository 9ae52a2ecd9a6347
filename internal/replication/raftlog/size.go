package raftlog

// SizeBytesAfter returns the size of the data of the entries after index, or 0 if the log does not hold all of them.
func (l *Log) SizeBytesAfter(index uint64) int {
	if index < l.startIndex || index >= l.lastIndex() {
		return 0
	}
	return sumSizes(l.summaries[index-l.startIndex:])
}
