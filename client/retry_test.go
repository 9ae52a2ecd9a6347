package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// hookedContext calls beforeErr at each check for cancellation.
type hookedContext struct {
	context.Context
	beforeErr func()
}

func (c hookedContext) Err() error {
	c.beforeErr()
	return c.Context.Err()
}

func TestWriteIsNotRepeatedAfterASuspensionInItsFirstAttempt(t *testing.T) {
	_, nearNodes, far := startLargeRegion(t, 1)
	nearNodes[0].failure.Store(&kv.ErrOutcomeUnknown)
	synctest.Test(t, func(t *testing.T) {
		c, suspendOnce := openClient(t, []string{nearNodes[0].address}, []string{far.address}), sync.OnceFunc(func() { time.Sleep(spec.TokenRetention) })
		err := c.Incr(hookedContext{context.Background(), func() {
			if nearNodes[0].requestCount.Load() > 0 {
				suspendOnce()
			}
		}}, "k").Err()
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("the write returned %v, expected ErrOutcomeUnknown instead of a repeat at the working node", err)
		}
	})
}
