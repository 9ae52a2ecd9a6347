package multiraft

import (
	"errors"
	"sync"
	"sync/atomic"

	"sunkv/internal/storage"
)

// A read's size is known only while it runs, so thousands of connections could each allocate a large result at once.
// At most maxLargeReadCount calls of TryRead may have read more than largeReadBytes. Others take the slow path.
const (
	largeReadBytes    = 256 << 10
	maxLargeReadCount = 8
)

var errTooManyLargeReads = errors.New("too many large reads are running")

// meteredReader is the storage.Reader of one call of TryRead.
type meteredReader struct {
	storage.Reader
	// largeReadCount includes this reader once byteCount exceeds largeReadBytes.
	largeReadCount *atomic.Int32
	byteCount      int
	err            error
}

var meteredReaderPool = sync.Pool{New: func() any { return new(meteredReader) }}

func newMeteredReader(source storage.Reader, largeReadCount *atomic.Int32) *meteredReader {
	r := meteredReaderPool.Get().(*meteredReader)
	r.Reader, r.largeReadCount = source, largeReadCount
	return r
}

func (r *meteredReader) release() {
	if r.byteCount > largeReadBytes {
		r.largeReadCount.Add(-1)
	}
	*r = meteredReader{}
	meteredReaderPool.Put(r)
}

// countBytes reports whether the read may continue.
func (r *meteredReader) countBytes(byteCount int) bool {
	wasLarge := r.byteCount > largeReadBytes
	if r.byteCount += byteCount; !wasLarge && r.byteCount > largeReadBytes && r.largeReadCount.Add(1) > maxLargeReadCount {
		r.err = errTooManyLargeReads
	}
	return r.err == nil
}

func (r *meteredReader) Get(key, buffer []byte) (value []byte, found bool, err error) {
	if r.err == nil {
		if value, found, err = r.Reader.Get(key, buffer); !found || r.countBytes(len(value)-len(buffer)) {
			return value, found, err
		}
	}
	return buffer, false, r.err
}

func (r *meteredReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) (err error) {
	if r.err == nil {
		err = r.Reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
			return r.countBytes(len(key)+len(value)) && visit(key, value)
		})
	}
	return errors.Join(err, r.err)
}
