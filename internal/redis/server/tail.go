package server

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
)

const (
	// maxTailInterval is the longest wait of one request of an idle tail. The waits double up to it from blockInterval.
	maxTailInterval = 30 * time.Second
	// Requests for a missing shard return early. The pause after them doubles up to pausePerTail for each of the node's
	// tails, which bounds their total rate, and up to maxTailPause.
	pausePerTail = 400 * time.Microsecond
	maxTailPause = 4 * time.Second
	// maxTailCount limits a node's tails, and also their waiting requests. It is below the load that makes a router busy.
	maxTailCount = 50_000
)

var errTooManyTails = fmt.Errorf("%w: the node has the maximum of %d waiting stream reads", kv.ErrUnavailable, maxTailCount)

// tail repeats an XREAD until it has a result, without a goroutine.
type tail struct {
	server  *Server
	request kv.Request
	// onBlocked, unless it is nil, is called when the first request has found no entry. onReply is called at most once.
	onBlocked func()
	onReply   func(reply []byte)
	isEnded   atomic.Bool

	// interval is 0 until a request has succeeded.
	interval, pause         time.Duration
	startTime, failingSince mono.Time
	// group is the set that holds the tail while it waits. tailSet.mutex guards it.
	group map[*tail]struct{}
}

// tailSet lets the tails that wait at one position of a stream share one request.
type tailSet struct {
	count atomic.Int64
	mutex sync.Mutex
	// groups has an entry for the payload of each waiting request, even if all its tails have ended.
	groups map[string]map[*tail]struct{}
}

// start runs the first request, which never blocks: it resolves "$" to an id.
func (t *tail) start() {
	if t.server.tails.count.Add(1) > maxTailCount {
		t.handleResponse(kv.Response{Err: errTooManyTails})
	} else if response, ok := t.server.tryRead(&t.request, nil, soleReplyPolicy, new(largeReadPermit)); ok {
		t.server.answerTails(response, t)
	} else {
		t.submit()
	}
}

// end stops a started tail, and reports whether it was running.
func (t *tail) end() bool {
	if t.isEnded.Swap(true) {
		return false
	}
	set := &t.server.tails
	set.count.Add(-1)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(t.group, t)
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
	config, set := &t.server.config, &t.server.tails
	t.startTime = config.Clock.Now()
	request := cloneRequest(&t.request)
	request.Deadline = t.startTime.Add(request.BlockFor + config.Deadline)
	if request.BlockFor == 0 {
		t.server.submitRead(&request, soleReplyPolicy, func(response reservedResponse) { go t.server.answerTails(response, t) })
		return
	}
	key := string(request.Payload)
	if isFirst, err := set.joinGroup(key, t); err != nil {
		t.handleResponse(kv.Response{Err: err})
	} else if isFirst {
		t.server.submitRead(&request, soleReplyPolicy, func(response reservedResponse) {
			go func() { t.server.answerTails(response, set.takeGroup(key)...) }()
		})
	}
}

func (s *tailSet) joinGroup(key string, member *tail) (isFirst bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFirst = s.groups[key] == nil; isFirst && len(s.groups) >= maxTailCount {
		return false, errTooManyTails
	} else if isFirst {
		s.groups[key] = make(map[*tail]struct{})
	}
	member.group = s.groups[key]
	member.group[member] = struct{}{}
	return isFirst, nil
}

func (s *tailSet) takeGroup(key string) []*tail {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	members := slices.Collect(maps.Keys(s.groups[key]))
	delete(s.groups, key)
	return members
}

func (s *Server) answerTails(response reservedResponse, members ...*tail) {
	defer s.memory.add(-response.reservedBytes)
	for _, member := range members {
		member.handleResponse(response.Response)
	}
}

func (t *tail) handleResponse(response kv.Response) {
	now := t.server.config.Clock.Now()
	if response.Err != nil {
		t.failingSince = cmp.Or(t.failingSince, now)
		if t.interval == 0 || now.Sub(t.failingSince) > (blockedFailureDeadlines-1)*t.server.config.Deadline {
			t.finish(t.server.chooseReply(nil, response.Err))
			return
		}
		t.interval, t.request.BlockFor = blockInterval/2, 0
		time.AfterFunc(minBlockInterval+rand.N(4*minBlockInterval), t.submit)
		return
	}
	nextPayload, isBlocked := command.ResumeBlockedRead(t.request.Payload, response.Result)
	if !isBlocked {
		t.finish(response.Result)
		return
	}
	if t.interval == 0 && t.onBlocked != nil {
		t.onBlocked()
	}
	pause := t.pause
	if t.request.BlockFor > 0 && now.Sub(t.startTime) < blockInterval*3/4 {
		t.pause = max(min(2*t.pause, time.Duration(t.server.tails.count.Load())*pausePerTail, maxTailPause), minBlockInterval)
	} else {
		pause, t.pause, t.interval = 0, 0, min(max(2*t.interval, blockInterval), maxTailInterval)
	}
	// Tails that start together drift apart.
	t.request.Payload, t.request.BlockFor = nextPayload, t.interval-rand.N(t.interval/4)
	if pause == 0 {
		t.submit()
	} else {
		time.AfterFunc(pause-rand.N(pause/4), t.submit)
	}
}
