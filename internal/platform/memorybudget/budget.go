// Package memorybudget divides the memory limit of a node's process. See journal/memory-budgets.md.
package memorybudget

import (
	"math"
	"runtime/debug"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// MinLimitBytes is the least limit that budgets follow. Below it, they would not hold the largest request.
const MinLimitBytes = 512 << 20

// Budget is a share of the memory limit.
type Budget int

// The budgets. The rest of the limit is for the state of replicas, the queues of single peers, and the page cache.
const (
	// StorageCache is the default size of the record and block caches, with the memtables.
	StorageCache Budget = iota
	// LeasedCaches holds records of shards without a local replica.
	LeasedCaches
	// HeapGrowth is the garbage between two collections of a busy node, unless the live heap is larger.
	HeapGrowth
	// ClientBuffers holds the large commands, pending requests and unsent replies of all connections.
	ClientBuffers
	// RoutedRequests holds the payloads that wait for a lease holder or a leader.
	RoutedRequests
	// Subscriptions holds the topics of all subscribers.
	Subscriptions
	// OutgoingMessages holds published messages until other nodes acknowledge them.
	OutgoingMessages
	// IncomingMessages holds published messages until they are written to subscribers.
	IncomingMessages
	// ChangeLists holds the changed keys of outgoing copies.
	ChangeLists
	// ImportedNames holds the shard names of an import of demand.
	ImportedNames
	// CompiledScripts holds the programs of recently used scripts.
	CompiledScripts
)

// shares gives each budget the inverse of divisor of the limit, up to the size beyond which more memory gains nothing.
var shares = [...]struct{ divisor, maxBytes int64 }{
	StorageCache:     {8, math.MaxInt64},
	LeasedCaches:     {16, math.MaxInt64},
	HeapGrowth:       {8, 1 << 30},
	ClientBuffers:    {8, 512 << 20},
	RoutedRequests:   {16, 256 << 20},
	Subscriptions:    {16, 1 << 30},
	OutgoingMessages: {32, 256 << 20},
	IncomingMessages: {64, 64 << 20},
	ChangeLists:      {64, 128 << 20},
	ImportedNames:    {64, 256 << 20},
	CompiledScripts:  {64, 128 << 20},
}

// defaultLimitBytes applies until SetLimit, so that tests and simulations do not depend on their machine.
const defaultLimitBytes = 16 << 30

var limitBytes atomic.Int64

// DetectLimit returns the least of the machine's memory, the cgroup's limit and GOMEMLIMIT.
func DetectLimit() int64 {
	detectedBytes := uint64(debug.SetMemoryLimit(-1))
	for _, provider := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if providedBytes, err := provider(); err == nil {
			detectedBytes = min(detectedBytes, providedBytes)
		}
	}
	return int64(detectedBytes)
}

// SetLimit sets the limit of this process. It must precede the start of the node.
func SetLimit(byteCount int64) { limitBytes.Store(max(byteCount, MinLimitBytes)) }

// LimitBytes returns the limit of this process.
func LimitBytes() int64 {
	if byteCount := limitBytes.Load(); byteCount != 0 {
		return byteCount
	}
	return defaultLimitBytes
}

// Bytes returns the size of b in this process.
func (b Budget) Bytes() int { return b.ComputeBytes(LimitBytes()) }

// ComputeBytes returns the size of b in a process with a limit of totalBytes.
func (b Budget) ComputeBytes(totalBytes int64) int {
	return int(min(max(totalBytes, MinLimitBytes)/shares[b].divisor, shares[b].maxBytes))
}
