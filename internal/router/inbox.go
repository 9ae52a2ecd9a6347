package router

import (
	"sync"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// maxInboxDelay is how long the inbox may have a backlog before it is limited to backlogLimit.
const maxInboxDelay = 500 * time.Millisecond

var (
	// intakeLimit bounds what one iteration of the loop admits, so that heartbeats and the requests in progress go
	// ahead of a flood of new ones.
	intakeLimit = usage{count: 1024, byteCount: 4 << 20}
	// backlogLimit makes the goroutines of the clients refuse an overload, which then costs the loop nothing.
	backlogLimit = usage{count: 4 * intakeLimit.count, byteCount: 4 * intakeLimit.byteCount}
)

// inbox holds the submitted operations that the loop has not seen. It is safe for concurrent use.
type inbox struct {
	mutex      sync.Mutex
	operations []*operation
	usage      usage
	// backlogSince is when take first left operations behind, or 0 if it last left none.
	backlogSince mono.Time
	isOverloaded bool
}

// push reports whether it added op, and whether the inbox was empty.
func (b *inbox) push(op *operation) (isAdmitted, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limit := nodeLimit
	if b.isOverloaded {
		limit = backlogLimit
	}
	if !b.usage.isBelow(limit) && !topology.IsSystemShard(op.request.Shard) {
		return false, false
	}
	b.operations = append(b.operations, op)
	b.usage.add(op)
	return true, len(b.operations) == 1
}

// take appends the oldest operations to buffer, up to intakeLimit.
func (b *inbox) take(buffer []*operation, now mono.Time) (operations []*operation, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usage.isBelow(intakeLimit) {
		operations, b.operations = b.operations, buffer
		b.usage, b.backlogSince, b.isOverloaded = usage{}, 0, false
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
	if len(b.operations) == 0 {
		b.backlogSince = 0
	} else if b.backlogSince == 0 {
		b.backlogSince = now
	}
	b.isOverloaded = b.backlogSince != 0 && now.Sub(b.backlogSince) >= maxInboxDelay
	return operations, len(b.operations) > 0
}
