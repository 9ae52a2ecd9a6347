package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// A breaker opens after maxSlowFailureCount failures without a response between them, each of which took slowCallDuration.
	maxSlowFailureCount = 16
	slowCallDuration    = time.Second
	// probeKey names no object, so that the failures of some objects cannot keep the breaker open.
	probeKey = "probe"
)

// breakers holds the breaker of each URL whose last call has failed slowly, by that URL.
var breakers sync.Map

// breaker is a circuit breaker. Without it, each call to an unresponsive store takes its whole timeout, and in a directory a thread.
type breaker struct {
	mutex        sync.Mutex
	failureCount int
	lastErr      error
	// probe is nil unless one is running. It ends with that read, or after slowCallDuration.
	probe context.Context
}

// breakerStore fails the reads and writes of objects at once while its breaker is open.
type breakerStore struct {
	Store
	location string
}

// recordResult updates the breaker with the result of a call that has begun at start.
func (s breakerStore) recordResult(ctx context.Context, start time.Time, err error) {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConfiguration) {
		breakers.Delete(s.location)
	} else if ctx.Err() == nil && time.Since(start) >= slowCallDuration {
		stored, _ := breakers.LoadOrStore(s.location, &breaker{})
		b := stored.(*breaker)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.failureCount, b.lastErr = b.failureCount+1, err
	}
}

// requireResponse fails if the breaker is open, unless a probe closes it within slowCallDuration. It starts one if none runs.
func (s breakerStore) requireResponse() error {
	stored, exists := breakers.Load(s.location)
	if !exists {
		return nil
	}
	b := stored.(*breaker)
	b.mutex.Lock()
	if b.failureCount >= maxSlowFailureCount && b.probe == nil {
		var cancel context.CancelFunc
		b.probe, cancel = context.WithTimeout(context.Background(), slowCallDuration)
		go func() {
			defer cancel()
			s.runProbe(b)
		}()
	}
	probe, failureCount, lastErr := b.probe, b.failureCount, b.lastErr
	b.mutex.Unlock()
	if probe == nil {
		return nil
	}
	<-probe.Done()
	if current, _ := breakers.Load(s.location); current != stored {
		return nil
	}
	return fmt.Errorf("the last %d calls to the destination have failed, and it still does not respond: %s", failureCount, lastErr.Error())
}

// runProbe reads the first byte of probeKey.
func (s breakerStore) runProbe(b *breaker) {
	ctx, start := context.Background(), time.Now()
	object, err := s.Store.Open(ctx, probeKey)
	if err == nil {
		_, err = object.Read(make([]byte, 1))
		object.Close()
	}
	s.recordResult(ctx, start, err)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.probe = nil
}

func (s breakerStore) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	if err := s.requireResponse(); err != nil {
		return nil, err
	}
	object, err := s.Store.Open(ctx, key)
	if err != nil {
		return nil, err
	}
	return breakerReader{ReadCloser: object, ctx: ctx, store: s}, nil
}

type breakerReader struct {
	io.ReadCloser
	ctx   context.Context
	store breakerStore
}

func (r breakerReader) Read(buffer []byte) (int, error) {
	start := time.Now()
	count, err := r.ReadCloser.Read(buffer)
	r.store.recordResult(r.ctx, start, err)
	return count, err
}

func (s breakerStore) Put(ctx context.Context, key string, content io.Reader, expectedBytes uint64) error {
	if err := s.requireResponse(); err != nil {
		return err
	}
	start := time.Now()
	err := s.Store.Put(ctx, key, content, expectedBytes)
	// An error of content counts too, and then costs one probe.
	s.recordResult(ctx, start, err)
	return err
}
