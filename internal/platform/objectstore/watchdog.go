package objectstore

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// maxAbandonedCallCount limits the threads that one directory blocks. The runtime ends a process with 10,000.
const maxAbandonedCallCount = 512

// abandonedCallCounts holds an *atomic.Int32 for each directory's root, with the running calls that nobody waits for.
var abandonedCallCounts sync.Map

// startCall runs work in a goroutine, unless too many calls are blocked. The caller must call abandon once it stops waiting.
func (s directoryStore) startCall(work func()) (abandon func(), err error) {
	stored, _ := abandonedCallCounts.LoadOrStore(s.root, new(atomic.Int32))
	count := stored.(*atomic.Int32)
	if count.Load() >= maxAbandonedCallCount {
		return func() {}, fmt.Errorf("the directory has not responded to %d earlier calls", maxAbandonedCallCount)
	}
	// The first of the call's end and its abandonment sets isDecided.
	var isDecided atomic.Bool
	go func() {
		if work(); isDecided.Swap(true) {
			count.Add(-1)
		}
	}()
	return func() {
		if !isDecided.Swap(true) {
			count.Add(1)
		}
	}, nil
}

// watchdog ends the wait for a call without progress, such as one to a file system, which blocks on an unresponsive mount.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
}

// reset starts the timeout again, after progress.
func (w watchdog) reset() { w.timer.Reset(w.timeout) }

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("the directory has not responded for at least %v", timeout)
}

// runWithWatchdog returns the result of work, or abandons its goroutine once ctx ends or the watchdog expires.
func (s directoryStore) runWithWatchdog(ctx context.Context, work func(watchdog) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w, results := watchdog{timer: time.NewTimer(s.timeout), timeout: s.timeout}, make(chan error, 1)
	defer w.timer.Stop()
	abandon, err := s.startCall(func() { results <- work(w) })
	if err != nil {
		return err
	}
	defer abandon()
	select {
	case err := <-results:
		return err
	case <-w.timer.C:
		return newTimeoutError(s.timeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// unwatchedReader excludes its reads from the timeout of watchdog.
type unwatchedReader struct {
	io.Reader
	watchdog watchdog
}

func (r unwatchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.timer.Stop()
	defer r.watchdog.reset()
	return r.Reader.Read(buffer)
}

// watchedReader fails a read that takes longer than timeout.
type watchedReader struct {
	reader  *io.PipeReader
	writer  *io.PipeWriter
	timeout time.Duration
	abandon func()
	stop    func() bool
}

// newWatchedReader returns what fill writes in a goroutine of its own, and then the error of fill.
func (s directoryStore) newWatchedReader(ctx context.Context, fill func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	abandon, err := s.startCall(func() { writer.CloseWithError(fill(writer)) })
	if err != nil {
		writer.CloseWithError(err)
	}
	return watchedReader{reader: reader, writer: writer, timeout: s.timeout, abandon: abandon, stop: context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })}
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(r.timeout, func() { r.writer.CloseWithError(newTimeoutError(r.timeout)) }).Stop()
	return r.reader.Read(buffer)
}

func (r watchedReader) Close() error {
	r.stop()
	r.abandon()
	return r.reader.Close()
}
