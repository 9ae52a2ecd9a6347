package replica

import (
	"slices"
	"time"

	"sunkv/internal/shard"
)

// A pop whose entry outlasts proposalTimeout keeps its callback. Its sender would otherwise need the result from the ResultCache,
// which the results of a slow commit can overflow.

// latePopTimeout is how long such a pop waits for its entry.
const latePopTimeout = time.Minute

// retainLatePop takes the callback of an expired proposal, if that is a pop in the log.
func (q *requests) retainLatePop(expired *proposal) {
	if !expired.isPop || expired.index == 0 {
		return
	}
	late := *expired
	late.deadline = q.env.Now.Add(latePopTimeout)
	q.latePops, expired.done = append(q.latePops, late), func(shard.Outcome, []byte) {}
}

func (q *requests) finishLatePop(applied *entry, result entryResult) {
	write := applied.command.Write
	if len(q.latePops) == 0 || write == nil {
		return
	}
	if late := q.latePops[0]; late.index == applied.index && late.write.Session == write.Session && late.write.Sequence == write.Sequence {
		q.reply(late.done, result.outcome, result.result)
		q.latePops = dropProposals(q.latePops, 1)
	}
}

// expireLatePops ends those that have timed out, or whose entries this replica will not apply.
func (q *requests) expireLatePops() {
	for len(q.latePops) > 0 && (q.IsRemoved() || q.latePops[0].index <= q.state.Index || q.pollDeadline(q.latePops[0].deadline)) {
		q.reply(q.latePops[0].done, shard.OutcomeUnknown, nil)
		q.latePops = dropProposals(q.latePops, 1)
	}
}

// abandonLatePops ends those whose entries were replaced, from firstIndex on.
func (q *requests) abandonLatePops(firstIndex uint64) {
	q.latePops = slices.DeleteFunc(q.latePops, func(late proposal) bool {
		if late.index >= firstIndex {
			q.reply(late.done, shard.OutcomeUnknown, nil)
		}
		return late.index >= firstIndex
	})
}
