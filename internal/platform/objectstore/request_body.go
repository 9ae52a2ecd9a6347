package objectstore

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"
)

// requestBody is a bytes.Reader that is safe for concurrent use. The HTTP transport can still read the body of a failed attempt
// while the S3 library rewinds it, or after the request has returned. An attempt that misses bytes fails its Content-MD5.
type requestBody struct {
	mutex  sync.Mutex
	reader *bytes.Reader
	// watchdog is reset by each read, until release.
	watchdog watchdog
}

// sendBody calls send with a body of data, and cancels it once no byte has been read for timeout.
func sendBody(ctx context.Context, data []byte, timeout time.Duration, send func(context.Context, io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	body := &requestBody{reader: bytes.NewReader(data), watchdog: watchdog{timer: timer, timeout: timeout}}
	defer body.release()
	return send(ctx, body)
}

func (b *requestBody) Read(destination []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count, err := b.reader.Read(destination)
	if count > 0 {
		b.watchdog.reset()
	}
	return count, err
}

func (b *requestBody) Seek(offset int64, whence int) (int64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reader.Seek(offset, whence)
}

// release ends all use of the data, so that its buffer can be reused.
func (b *requestBody) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reader.Reset(nil)
	b.watchdog.timer.Stop()
}
