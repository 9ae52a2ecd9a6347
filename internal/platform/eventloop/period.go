package eventloop

import (
	"time"

	"sunkv/internal/platform/mono"
)

// AlignDelay returns the time until clock next reads a multiple of interval. Periodic timers that use it, with
// intervals that divide each other, fire in one iteration: an idle node then wakes once, and sends one packet per peer.
func AlignDelay(clock mono.Clock, interval time.Duration) time.Duration {
	return interval - time.Duration(clock.Now())%interval
}
