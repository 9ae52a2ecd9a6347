package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/testing/knownbug"
)

// unresponsiveStore fails each call after fileTimeout until hasRecovered.
type unresponsiveStore struct {
	Store
	// blockedKey, if set, is the only key whose reads fail.
	blockedKey   string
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

func (s *unresponsiveStore) Open(_ context.Context, key string) (io.ReadCloser, error) {
	if s.blockedKey != "" && key != s.blockedKey {
		return io.NopCloser(iotest.ErrReader(ErrNotFound)), nil
	}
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

func TestUnresponsiveObjectsFailNoReadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := breakerStore{Store: &unresponsiveStore{blockedKey: "blocked"}, location: t.Name()}, time.Now()
		readObject := func(key string) error {
			object, err := store.Open(t.Context(), key)
			if err == nil {
				_, err = io.ReadAll(object)
			}
			return err
		}
		var group errgroup.Group
		group.SetLimit(maxSlowFailureCount)
		otherErrs := make(chan error, 1)
		time.AfterFunc(fileTimeout*3/2, func() { otherErrs <- readObject("other") })
		for range 10 * maxSlowFailureCount {
			group.Go(func() error { return readObject("blocked") })
		}
		if blockedErr, err := group.Wait(), <-otherErrs; blockedErr == nil || !errors.Is(err, ErrNotFound) {
			t.Errorf("the reads of the blocked and of the other key = %v and %v, expected a timeout and the store's answer", blockedErr, err)
		}
		knownbug.ExpectFailure(t, "journal/bugs/backup/retry_timeout_grows_with_shard_count.md", "^the reads took", func() error {
			if duration := time.Since(start); duration > 3*fileTimeout {
				return fmt.Errorf("the reads took %v, expected at most %v", duration, 3*fileTimeout)
			}
			return nil
		})
		time.Sleep(fileTimeout) // A probe ends meanwhile.
	})
}
