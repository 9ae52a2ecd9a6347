package operation

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

const (
	catalogTimeout = 3 * time.Second
	// RetryDelay separates two attempts of a step.
	RetryDelay = 100 * time.Millisecond
	// LargeReplyTimeout is the timeout of a call whose reply can hold megabytes.
	LargeReplyTimeout = 5 * time.Second
	// MaxAttemptCount bounds the attempts to start an export or to list a node's shards.
	MaxAttemptCount = 3
)

// ComputeCatalogDeadline returns the deadline of a catalog request that starts now.
func ComputeCatalogDeadline(loop eventloop.Loop) mono.Time { return loop.Now().Add(catalogTimeout) }

// RunAfter runs callback on loop after delay.
func RunAfter(loop eventloop.Loop, delay time.Duration, callback func()) {
	loop.NewTimer(callback).Reset(delay)
}
