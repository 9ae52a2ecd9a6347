package budget

import (
	"errors"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
)

// Turn is the priority of one connection among the waiters of an Admission: the least recently served goes first. So no
// connection overtakes a waiter twice, and one that seldom writes precedes those of a bulk load. A repeated write keeps
// its priority, whether the Admission or the shard has refused the earlier attempt. It is safe for concurrent use.
type Turn struct {
	// priorityTime is the mono.Time of the admission or the end of the last write that the shard has not refused.
	priorityTime atomic.Int64
}

// Start counts acceptTime as the end of a write, so that a client gains no priority by reconnecting.
func (t *Turn) Start(acceptTime mono.Time) { t.priorityTime.Store(int64(acceptTime)) }

// LoadPriorityTime returns the requestedAt for Admission.Reserve.
func (t *Turn) LoadPriorityTime() mono.Time { return mono.Time(t.priorityTime.Load()) }

// TransferTo moves the priority to an admitted write. Admission.Release returns it if the shard refuses that write.
func (t *Turn) TransferTo(reserved *Reservation) {
	reserved.turn, reserved.requestedAt = t, mono.Time(t.priorityTime.Swap(int64(reserved.startedAt)))
}

// updateTurn follows the end of the write at now. Only a refusal restores the priority, so that a write which can never
// succeed does not starve its shard.
func (r Reservation) updateTurn(err error, now mono.Time) {
	switch {
	case r.turn == nil:
	case errors.Is(err, kv.ErrUnavailable):
		r.turn.priorityTime.Store(int64(r.requestedAt))
	default:
		r.turn.priorityTime.Store(int64(now))
	}
}
