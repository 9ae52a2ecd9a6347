package objectstore

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

// unresponsiveStore fails each call after fileTimeout until hasRecovered.
type unresponsiveStore struct {
	Store
	hasRecovered atomic.Bool
	callCount    atomic.Int32
}

func (s *unresponsiveStore) Put(context.Context, string, io.Reader, uint64) error {
	if s.callCount.Add(1); s.hasRecovered.Load() {
		return nil
	}
	time.Sleep(fileTimeout)
	return newTimeoutError(fileTimeout)
}

func (s *unresponsiveStore) Open(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(s), nil
}

func (s *unresponsiveStore) Read(buffer []byte) (int, error) {
	if err := s.Put(context.Background(), "", nil, 0); err != nil {
		return 0, err
	}
	return iotest.ErrReader(ErrNotFound).Read(buffer)
}

func TestCallsToAnUnresponsiveStoreTakeNoTimeoutEach(t *testing.T) {
	for name, call := range map[string]func(Store) error{
		"write": func(store Store) error { return store.Put(context.Background(), "key", strings.NewReader(""), 0) },
		"read": func(store Store) error {
			object, err := store.Open(context.Background(), "key")
			if err == nil {
				_, err = io.ReadAll(object)
			}
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			const callCount = 1000
			inner := &unresponsiveStore{}
			store := breakerStore{Store: inner, location: t.Name() + name}
			countFailures := func() int32 {
				var group errgroup.Group
				var failureCount atomic.Int32
				group.SetLimit(maxSlowFailureCount)
				for range callCount {
					group.Go(func() error {
						if err := call(store); err != nil && !errors.Is(err, ErrNotFound) {
							failureCount.Add(1)
						}
						return nil
					})
				}
				_ = group.Wait() // No function fails.
				return failureCount.Load()
			}
			start := time.Now()
			if failureCount := countFailures(); failureCount != callCount || time.Since(start) > 3*fileTimeout || inner.callCount.Load() > 3*maxSlowFailureCount {
				t.Errorf("%d of %d calls of the kind %s failed in %v, and %d reached the store, expected all within %v, and at most %d",
					failureCount, callCount, name, time.Since(start), inner.callCount.Load(), 3*fileTimeout, 3*maxSlowFailureCount)
			}
			inner.hasRecovered.Store(true)
			time.Sleep(fileTimeout + time.Second)
			if failureCount := countFailures(); failureCount > 0 {
				t.Errorf("%d calls of the kind %s failed after the recovery, expected none", failureCount, name)
			}
		})
	}
}
