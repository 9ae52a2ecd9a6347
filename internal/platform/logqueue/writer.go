// Package logqueue keeps a log output that blocks, such as a pipe that nobody reads, from stopping the process.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedRecordCount = 1024
	// writeTimeout is how long a caller waits for its record, which may be the last before the process exits.
	writeTimeout = 100 * time.Millisecond
)

type record struct {
	data    []byte
	written chan struct{}
}

// Writer queues records while its output is slow, and drops them when the queue is full. It is safe for concurrent use.
type Writer struct {
	records      chan record
	pendingCount atomic.Int32
	droppedCount atomic.Uint64
	// isStalled is set from a caller's timeout until the output has caught up.
	isStalled atomic.Bool
}

// NewWriter returns a Writer whose goroutine runs until the process exits.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{records: make(chan record, maxQueuedRecordCount)}
	go func() {
		for next := range w.records {
			if _, err := output.Write(next.data); err != nil {
				w.droppedCount.Add(1)
			}
			if w.pendingCount.Add(-1) == 0 {
				w.isStalled.Store(false)
			}
			close(next.written)
		}
	}()
	return w
}

// Write never fails. It waits for the output unless that is stalled.
func (w *Writer) Write(data []byte) (int, error) {
	pendingCount := w.pendingCount.Add(1)
	if pendingCount > maxQueuedRecordCount {
		w.pendingCount.Add(-1)
		w.droppedCount.Add(1)
		return len(data), nil
	}
	added := record{data: bytes.Clone(data), written: make(chan struct{})}
	w.records <- added
	if !w.isStalled.Load() {
		select {
		case <-added.written:
		case <-time.After(writeTimeout):
			w.isStalled.Store(true)
		}
	}
	return len(data), nil
}

// DroppedCount returns the number of records that did not reach the output.
func (w *Writer) DroppedCount() uint64 { return w.droppedCount.Load() }
