package router

import (
	"slices"
	"sync"

	"sunkv/internal/topology"
)

// intakeLimit bounds what one iteration of the loop takes, so that heartbeats and the requests in progress go ahead
// of a flood of new ones.
var intakeLimit = usage{count: 1024, byteCount: 4 << 20}

// maxIntakeCount is how many times intakeLimit one iteration takes, if those operations concern few shards.
const maxIntakeCount = 4

// inbox holds the submitted operations that the loop has not seen. It is safe for concurrent use.
type inbox struct {
	mutex      sync.Mutex
	operations []*operation
	usage      usage
}

// push reports whether it added op, and whether the inbox was empty.
func (b *inbox) push(op *operation) (isAdmitted, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.usage.isBelow(computeNodeLimit()) && !topology.IsSystemShard(op.request.Shard) {
		return false, false
	}
	b.operations = append(b.operations, op)
	b.usage.add(op)
	return true, len(b.operations) == 1
}

// remove returns the operations that matches accepts, in order.
func (b *inbox) remove(matches func(*operation) bool) (removed []*operation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.operations = slices.DeleteFunc(b.operations, func(op *operation) bool {
		if !matches(op) {
			return false
		}
		removed = append(removed, op)
		b.usage.remove(op)
		return true
	})
	return removed
}

// take appends the oldest operations to buffer, up to intakeLimit.
func (b *inbox) take(buffer []*operation) (operations []*operation, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usage.isBelow(intakeLimit) {
		operations, b.operations = b.operations, buffer
		b.usage = usage{}
		return operations, false
	}
	var taken usage
	for taken.count < len(b.operations) && taken.isBelow(intakeLimit) {
		op := b.operations[taken.count]
		taken.add(op)
		b.usage.remove(op)
	}
	operations = append(buffer, b.operations[:taken.count]...)
	clear(b.operations[:taken.count])
	b.operations = b.operations[taken.count:]
	return operations, len(b.operations) > 0
}
