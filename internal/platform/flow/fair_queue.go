package flow

// Class separates the shards that have little in flight from the others.
type Class uint8

// Busy shards may fill the limit of a FairQueue, and Quiet ones the rest of twice that limit, so neither class starves the other.
const (
	Quiet Class = iota
	Busy
	classCount
)

// Waiter is a shard's request for ByteCount bytes of a FairQueue.
type Waiter struct {
	ShardID   uint64
	Class     Class
	ByteCount int
	// MaxLimitBytes lowers the limit of the Window for this request.
	MaxLimitBytes int

	isGranted, isCanceled bool
}

// IsGranted reports whether the queue has added ByteCount to its Window for w, which may be nil.
func (w *Waiter) IsGranted() bool { return w != nil && w.isGranted }

// Cancel makes the queue skip w, which may be nil.
func (w *Waiter) Cancel() {
	if w != nil {
		w.isCanceled = true
	}
}

// FairQueue shares a Window among the shards of a node. Within a Class, the shards that do not fit are granted in order of arrival.
type FairQueue struct {
	Window
	// OnGrant receives the ShardID of each granted Waiter.
	OnGrant func(shardID uint64)

	usedBytes [classCount]int
	// waiters has the oldest first. While a list is not empty, its class lacks the capacity for the first.
	waiters [classCount][]*Waiter
}

// CanAdmit reports whether a shard of class may add bytes without waiting.
func (q *FairQueue) CanAdmit(class Class, maxLimitBytes int) bool {
	return len(q.waiters[class]) == 0 && q.hasCapacity(class, maxLimitBytes)
}

func (q *FairQueue) hasCapacity(class Class, maxLimitBytes int) bool {
	limitBytes := min(maxLimitBytes, q.limit)
	if class == Busy {
		return q.usedBytes[Busy] < limitBytes
	}
	return q.usedBytes[Quiet]+min(q.usedBytes[Busy], limitBytes) < 2*limitBytes
}

// AddBytes adds byteCount to the bytes in flight of class. If it is negative, the caller must then call GrantWaiters.
func (q *FairQueue) AddBytes(class Class, byteCount int) {
	q.usedBytes[class] += byteCount
	q.Used += byteCount
}

// Enqueue adds waiter behind the others of its class.
func (q *FairQueue) Enqueue(waiter *Waiter) {
	q.waiters[waiter.Class] = append(q.waiters[waiter.Class], waiter)
}

// GrantWaiters reserves the free capacity for as many waiters as fit.
func (q *FairQueue) GrantWaiters() {
	for class := range classCount {
		for waiters := &q.waiters[class]; len(*waiters) > 0 && q.hasCapacity(class, (*waiters)[0].MaxLimitBytes); {
			waiter := (*waiters)[0]
			(*waiters)[0], *waiters = nil, (*waiters)[1:]
			if !waiter.isCanceled {
				waiter.isGranted = true
				q.AddBytes(class, waiter.ByteCount)
				q.OnGrant(waiter.ShardID)
			}
		}
	}
}
