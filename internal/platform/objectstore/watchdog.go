package objectstore

import (
	"context"
	"fmt"
	"io"
	"time"
)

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
func runWithWatchdog(ctx context.Context, timeout time.Duration, work func(watchdog) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w, results := watchdog{timer: time.NewTimer(timeout), timeout: timeout}, make(chan error, 1)
	defer w.timer.Stop()
	go func() { results <- work(w) }()
	select {
	case err := <-results:
		return err
	case <-w.timer.C:
		return newTimeoutError(timeout)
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
	stop    func() bool
}

// newWatchedReader returns what fill writes in a goroutine of its own, and then the error of fill.
func newWatchedReader(ctx context.Context, timeout time.Duration, fill func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(fill(writer)) }()
	return watchedReader{reader: reader, writer: writer, timeout: timeout, stop: context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })}
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(r.timeout, func() { r.writer.CloseWithError(newTimeoutError(r.timeout)) }).Stop()
	return r.reader.Read(buffer)
}

func (r watchedReader) Close() error {
	r.stop()
	return r.reader.Close()
}
