package pubsub

import (
	"slices"

	"sunkv/internal/platform/eventloop"
)

const (
	// workPerStep is the work, in the unit of maxQueryWork, after which further queries wait for a later iteration.
	workPerStep = 256 << 10
	// baseQueryWork is the work of a query that examines no topic.
	baseQueryWork = 256
)

// queryScheduler bounds the work of queries in one iteration of the event loop. Shards with a backlog run round-robin.
type queryScheduler struct {
	task     *eventloop.Task
	usedWork int
	queues   map[string][]func() (work int)
	// shards holds the keys of queues in the order in which they run.
	shards []string
}

func newQueryScheduler(loop eventloop.Loop) *queryScheduler {
	s := &queryScheduler{queues: make(map[string][]func() int)}
	s.task = eventloop.NewTask(loop, s.runQueries)
	return s
}

// submitQuery may call run before it returns. With isLaterPage, run precedes the shard's other queries: if it waited behind them,
// all queries of a burst would reach their deadlines with only some of their pages.
func (s *queryScheduler) submitQuery(shard string, isLaterPage bool, run func() (work int)) {
	if s.usedWork < workPerStep && len(s.shards) == 0 {
		s.usedWork += baseQueryWork + run()
		return
	}
	if isLaterPage {
		s.queues[shard] = slices.Insert(s.queues[shard], 0, run)
	} else {
		s.queues[shard] = append(s.queues[shard], run)
	}
	if len(s.queues[shard]) == 1 {
		s.shards = append(s.shards, shard)
	}
	s.task.Schedule()
}

func (s *queryScheduler) runQueries() (hasMoreWork bool) {
	for s.usedWork = 0; s.usedWork < workPerStep && len(s.shards) > 0; {
		shard := popFront(&s.shards)
		queue := s.queues[shard]
		run := popFront(&queue)
		if len(queue) == 0 {
			delete(s.queues, shard)
		} else {
			s.queues[shard], s.shards = queue, append(s.shards, shard)
		}
		s.usedWork += baseQueryWork + run()
	}
	return len(s.shards) > 0
}

// popFront removes and returns the first item of queue, which must not be empty.
func popFront[Item any](queue *[]Item) Item {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return first
}
