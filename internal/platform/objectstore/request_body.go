package objectstore

import (
	"bytes"
	"sync"
)

// requestBody is a bytes.Reader that is safe for concurrent use. The HTTP transport can still read the body of a failed attempt
// while the S3 library rewinds it, or after the request has returned. An attempt that misses bytes fails its Content-MD5.
type requestBody struct {
	mutex  sync.Mutex
	reader *bytes.Reader
}

func newRequestBody(data []byte) *requestBody { return &requestBody{reader: bytes.NewReader(data)} }

func (b *requestBody) Read(destination []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reader.Read(destination)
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
}
