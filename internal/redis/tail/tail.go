// Package tail waits for the entries of streams without a goroutine per wait. It serves XTAIL, and XREAD BLOCK across shards.
package tail

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
)

const (
	// BlockInterval is the longest wait of one request. Between requests, a blocked read follows the shard to its new
	// lease holder and notices a client that has disconnected.
	BlockInterval = 2 * time.Second
	// MinBlockInterval paces a blocked read whose requests return at once.
	MinBlockInterval = 50 * time.Millisecond
	// BlockedFailureDeadlines is for how many deadlines a blocked read retries failed requests.
	BlockedFailureDeadlines = 3
	// maxTailInterval is the longest wait of one request of an idle tail. The waits double up to it from BlockInterval.
	maxTailInterval = 30 * time.Second
	// Requests for a missing shard return early. The pause after them doubles up to pausePerTail for each of the node's
	// tails, which bounds their total rate, and up to maxTailPause.
	pausePerTail = 400 * time.Microsecond
	maxTailPause = 4 * time.Second
	// maxTailCount limits a node's tails, and also their waiting requests.
	maxTailCount = pipeline.MaxExemptCount
)

var errTooManyTails = fmt.Errorf("%w: the node has the maximum of %d waiting stream reads", kv.ErrUnavailable, maxTailCount)

// tail repeats an XREAD until it has a result, without a goroutine.
type tail struct {
	set     *Set
	request kv.Request
	// onBlocked, unless it is nil, is called when the first request has found no entry. onReply is called at most once.
	onBlocked func()
	onReply   func(reply []byte)
	isEnded   atomic.Bool
	// resolvedPayload is that of request with "$" resolved by the first result.
	resolvedPayload []byte

	// interval is 0 until a request has succeeded.
	interval, pause         time.Duration
	startTime, failingSince mono.Time
	// receiptTime is the time of register.
	receiptTime mono.Time
	// firstVersion is the state that the first request read.
	firstVersion command.ReadVersion
	waitID       uint64
	// group holds the tail while it waits. Set.mutex guards it.
	group *tailGroup
}

// start runs the first request, which never blocks: it resolves "$" to an id.
func (t *tail) start() {
	if t.register() && !t.tryRead() {
		t.submit()
	}
}

// register counts a new tail. It finishes the tail and returns false if the node has too many.
func (t *tail) register() bool {
	t.receiptTime = t.set.Clock.Now()
	if t.set.count.Add(1) > maxTailCount {
		t.handleFailure(kv.CauseLocal, errTooManyTails)
		return false
	}
	return true
}

// tryRead reports whether it could run the first request without submitting it.
func (t *tail) tryRead() bool {
	response, ok := t.set.TryReadWithTimeout(t.request, budget.SoleReplyPolicy)
	if ok {
		t.answerMembers(response, t)
	}
	return ok
}

// end stops a started tail, and reports whether it was running.
func (t *tail) end() bool {
	if t.isEnded.Swap(true) {
		return false
	}
	t.set.count.Add(-1)
	t.set.leaveGroup(t)
	return true
}

func (t *tail) finish(reply []byte) {
	if t.end() {
		t.onReply(reply)
	}
}

func (t *tail) submit() {
	if t.isEnded.Load() {
		return
	}
	set := t.set
	t.startTime = t.set.Clock.Now()
	request := t.request
	request.Deadline = t.startTime.Add(request.BlockFor + t.set.Deadline)
	if request.BlockFor == 0 {
		t.set.SubmitRead(&request, budget.SoleReplyPolicy, func(response budget.Response) { go t.answerMembers(response, t) })
		return
	}
	request.WaitID = t.waitID
	if created, err := set.joinGroup(&request, t); err != nil {
		t.handleFailure(kv.CauseLocal, err)
	} else if created != nil {
		t.set.SubmitRead(&request, budget.SoleReplyPolicy, func(response budget.Response) {
			go func() { t.answerMembers(response, set.takeMembers(created, t)...) }()
		})
	}
}

// answerMembers passes on the response to a request of t. Its result can be older than the call of another member,
// which then reads by itself.
func (t *tail) answerMembers(response budget.Response, members ...*tail) {
	defer t.set.Memory.Add(-response.ReservedBytes)
	version, reply := command.SplitBlockedResult(response.Result)
	for _, member := range members {
		switch {
		case response.Err != nil:
			member.handleFailure(response.Cause, response.Err)
		case member == t || reply == nil || version.IsAfter(member.firstVersion):
			if member.resolvedPayload == nil {
				t.set.ObserveRead(&t.request, response.Cause, member.receiptTime, nil)
			}
			member.handleResult(response.Result)
		default:
			member.request.BlockFor = 0
			member.submit()
		}
	}
}

func (t *tail) handleFailure(cause kv.ReadCause, err error) {
	t.failingSince = cmp.Or(t.failingSince, t.set.Clock.Now())
	if t.interval == 0 || t.hasFailedTooLong(t.failingSince) {
		t.set.ObserveRead(&t.request, cause, t.set.Clock.Now(), err)
		t.finish(t.set.Failures.ChooseReply(nil, err))
		return
	}
	t.updatePause()
	t.interval, t.request.BlockFor = BlockInterval/2, 0
	t.set.Timers.AfterFunc(chooseRetryDelay(), t.submit)
}

func (t *tail) hasFailedTooLong(failingSince mono.Time) bool {
	return t.set.Clock.Now().Sub(failingSince) > (BlockedFailureDeadlines-1)*t.set.Deadline
}

func chooseRetryDelay() time.Duration { return MinBlockInterval + rand.N(4*MinBlockInterval) }

// finishAtTimeout finishes a blocked tail with the result of a final read, or with emptyReply if that finds no entry. An
// unanswered wait proves nothing, since either node can be paused or partitioned. The wait continues concurrently.
func (t *tail) finishAtTimeout(emptyReply []byte) {
	for failingSince := mono.Time(0); !t.isEnded.Load(); {
		request := kv.Request{Shard: t.request.Shard, Keys: t.request.Keys, Payload: t.resolvedPayload, Deadline: t.set.Clock.Now().Add(t.set.Deadline)}
		request.IsBackground = t.request.IsBackground
		response := t.set.AwaitRead(request, budget.SoleReplyPolicy)
		if response.Err == nil {
			_, reply := command.SplitBlockedResult(response.Result)
			if reply == nil {
				reply = emptyReply
			}
			t.finish(reply)
		} else if failingSince = cmp.Or(failingSince, t.set.Clock.Now()); t.hasFailedTooLong(failingSince) || t.set.IsDraining() {
			t.set.ObserveRead(&t.request, response.Cause, t.set.Clock.Now(), response.Err)
			t.finish(t.set.Failures.ChooseReply(nil, response.Err))
		} else {
			<-t.set.Timers.After(chooseRetryDelay())
		}
		t.set.Memory.Add(-response.ReservedBytes)
	}
}

// updatePause doubles the pause after a wait that has ended early, and clears it after any other wait.
func (t *tail) updatePause() (hasEndedEarly bool) {
	switch {
	case t.request.BlockFor == 0:
	case t.set.Clock.Now().Sub(t.startTime) < BlockInterval*3/4:
		t.pause = max(min(2*t.pause, time.Duration(t.set.count.Load())*pausePerTail, maxTailPause), MinBlockInterval)
		return true
	default:
		t.pause = 0
	}
	return false
}

func (t *tail) handleResult(result []byte) {
	version, reply := command.SplitBlockedResult(result)
	if reply != nil {
		t.finish(reply)
		return
	}
	t.failingSince = 0
	if t.interval == 0 {
		t.firstVersion, t.waitID = version, rand.Uint64()
		t.resolvedPayload, _ = command.ResumeBlockedRead(t.request.Payload, result, t.set.Versions)
		t.request.Payload = t.resolvedPayload
		if t.onBlocked != nil {
			t.onBlocked()
		}
	}
	pause := t.pause
	if !t.updatePause() {
		pause, t.interval = t.pause, min(max(2*t.interval, BlockInterval), maxTailInterval)
	}
	// Tails that start together drift apart.
	t.request.BlockFor = t.interval - rand.N(t.interval/4)
	if pause == 0 {
		t.submit()
	} else {
		t.set.Timers.AfterFunc(pause-rand.N(pause/4), t.submit)
	}
}
