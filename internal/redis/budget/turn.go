package budget

import (
	"cmp"
	"errors"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
)

// Turn is the priority of one connection among the waiters of an Admission. A repeated write keeps it, whether the
// Admission or the shard has refused the earlier attempt. It is safe for concurrent use.
type Turn struct {
	// requestedAt is the mono.Time of the first wait since a write was last admitted, or 0.
	requestedAt atomic.Int64
}

// StartWait returns the requestedAt for Admission.Reserve.
func (t *Turn) StartWait(now mono.Time) mono.Time {
	t.requestedAt.CompareAndSwap(0, int64(now))
	return mono.Time(t.requestedAt.Load())
}

// TransferTo moves the priority to an admitted write. Admission.Release returns it if the shard refuses that write.
func (t *Turn) TransferTo(reserved *Reservation) {
	reserved.turn, reserved.requestedAt = t, cmp.Or(mono.Time(t.requestedAt.Swap(0)), reserved.startedAt)
}

// restoreTurn ignores other errors, so that a write which can never succeed does not starve its shard.
func (r Reservation) restoreTurn(err error) {
	if r.turn != nil && errors.Is(err, kv.ErrUnavailable) {
		r.turn.requestedAt.Store(int64(r.requestedAt))
	}
}
