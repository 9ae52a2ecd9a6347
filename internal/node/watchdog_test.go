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
			if err := runWithWatchdog(ctx, loop); !errors.Is(err, expected) {
				t.Errorf("after a callback of %v: %v, expected %v", blockDuration, err, expected)
			}
			time.Sleep(blockDuration)
		})
	}
}
