package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/replication/raftlog"
)

const (
	// maxSpareCount and maxSpareListLength bound the memory that is kept for reuse.
	maxSpareCount      = 4096
	maxSpareListLength = 64
)

// buffers is the memory that the replicas of a node reuse between events.
type buffers struct {
	// received holds the decoded entries of the append that is being stepped.
	received []*entry
	// stepped is the memory of the Raft message that is being stepped.
	stepped        raftpb.Message
	fastMessage    fastMessageBuffer
	proposed       proposalBuffer
	spareOutputs   freeList[Output]
	spareMessages  freeList[Message]
	spareEntries   freeList[raftlog.Entry]
	spareLogWrites freeList[LogWrite]
	spareTasks     freeList[ApplyTask]
	spareRequests  freeList[requests]
}

// freeList holds emptied values for reuse.
type freeList[T any] []*T

func (l *freeList[T]) take() *T {
	if len(*l) == 0 {
		return new(T)
	}
	lastIndex := len(*l) - 1
	value := (*l)[lastIndex]
	(*l)[lastIndex], *l = nil, (*l)[:lastIndex]
	return value
}

func (l *freeList[T]) put(value *T) {
	if len(*l) < maxSpareCount {
		*l = append(*l, value)
	}
}

func recycleList[T any](list []T) []T {
	if cap(list) > maxSpareListLength {
		return nil
	}
	clear(list)
	return list[:0]
}
