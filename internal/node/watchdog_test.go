package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/node/services"
)

// channelLoop runs the callbacks that it receives, in order.
type channelLoop chan func()

func (l channelLoop) Post(callback func()) { l <- callback }

func (l channelLoop) Run(ctx context.Context) error {
	for {
		select {
		case callback := <-l:
			callback()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func TestOnlyLastingBlockOfEventLoopStopsNode(t *testing.T) {
	for blockDuration, expected := range map[time.Duration]error{
		services.MaxDiskStall - time.Second:         context.DeadlineExceeded,
		services.MaxDiskStall + 2*loopProbeInterval: errLoopBlocked,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			loop := make(channelLoop, 2)
			loop.Post(func() { time.Sleep(blockDuration) })
			if err := runWithWatchdog(ctx, loop, func() {}); !errors.Is(err, expected) {
				t.Errorf("after a callback of %v: %v, expected %v", blockDuration, err, expected)
			}
			time.Sleep(blockDuration)
		})
	}
}

func TestWatchdogReportsOnlyABlockedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockDuration = 10 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		loop, start := make(channelLoop, 2), time.Now()
		loop.Post(func() { time.Sleep(blockDuration) })
		var callTimes []time.Duration
		_ = runWithWatchdog(ctx, loop, func() { callTimes = append(callTimes, time.Since(start)) }) // It returns the error of ctx.
		if len(callTimes) < 30 || callTimes[0] > loopProbeInterval+blockedPollInterval || callTimes[len(callTimes)-1] > blockDuration {
			t.Errorf("onBlocked ran at %v, expected every %v from the first probe until %v", callTimes, blockedPollInterval, blockDuration)
		}
	})
}
