package pipeline

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/backend"
)

// fixture drives a sequencer without a goroutine, as its executor and clock.
type fixture struct {
	kv.Executor
	mono.Clock
	t      *testing.T
	state  sequencer
	now    mono.Time
	output strings.Builder
	// events names the outputs since the last expectEvents. callbacks holds the function that completes each.
	events    []string
	callbacks map[string]func()
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: 1, callbacks: make(map[string]func())}
	f.state.Environment = NewEnvironment(backend.New(backend.Config{Executor: f, Clock: f, Deadline: time.Second, MaxBufferBytes: 1 << 20}))
	f.state.output, f.state.post = &f.output, func(completed completion) { f.state.applyCompletion(&completed) }
	return f
}

func (f *fixture) Now() mono.Time { return f.now }

func (f *fixture) Submit(request *kv.Request, done func(kv.Response)) {
	f.recordEvent(string(request.Payload), func() { done(kv.Response{Result: append(request.Payload, ' ')}) })
}

func (f *fixture) recordEvent(name string, callback func()) {
	f.events, f.callbacks[name] = append(f.events, name), callback
}

func (f *fixture) addRequest(name, shard string, isWrite bool) {
	f.state.addRequest(nil, &Request{Request: kv.Request{Shard: shard, Write: isWrite, Payload: []byte(name), Deadline: f.now.Add(time.Second)}})
}

func (f *fixture) addTopicCommand(name, shard string, kind TopicCommandKind) {
	f.state.addTopicCommand(nil, TopicCommand{
		Kind: kind, Shards: []string{shard},
		Reserve: func(waiting *TopicOperation) { f.recordEvent("reserve", waiting.MarkRegistered) },
		Collect: func() { f.recordEvent("collect", nil) },
		Start:   func(started *TopicOperation) { f.recordEvent(name, func() { started.Complete([]byte(name + " ")) }) },
	})
}

func (f *fixture) expectEvents(expected ...string) {
	f.t.Helper()
	f.state.advance()
	if !slices.Equal(f.events, expected) {
		f.t.Fatalf("got the events %q, expected %q", f.events, expected)
	}
	f.events = nil
}

func (f *fixture) completeAndExpect(name string, expected ...string) {
	f.t.Helper()
	f.callbacks[name]()
	f.expectEvents(expected...)
}

func (f *fixture) expectFinalOutput(expected string) {
	f.t.Helper()
	if usedBytes := f.state.Memory.UsedBytes(); f.output.String() != expected || len(f.state.queues) > 0 || usedBytes != 0 {
		f.t.Errorf("wrote %q, and kept %d queues and %d bytes, expected %q and none", f.output.String(), len(f.state.queues), usedBytes, expected)
	}
}

func TestShardsRunIndependentlyAndRepliesKeepTheirOrder(t *testing.T) {
	f := newFixture(t)
	f.addRequest("write", "a", true)
	f.addRequest("read", "a", false)
	f.addRequest("other", "b", false)
	f.expectEvents("write", "other")
	f.completeAndExpect("other")
	f.completeAndExpect("write", "read")
	f.completeAndExpect("read")
	f.expectFinalOutput("write read other ")
}

func TestWriteWaitsOnlyForTheRegistrationOfASubscription(t *testing.T) {
	f := newFixture(t)
	f.addRequest("earlier", "a", true)
	f.addTopicCommand("publish", "a", TopicQuery)
	f.addTopicCommand("subscribe", "a", TopicSubscribe)
	f.addRequest("later", "a", true)
	f.expectEvents("reserve", "earlier")
	f.completeAndExpect("reserve", "collect", "later")
	f.completeAndExpect("later")
	f.completeAndExpect("earlier", "publish")
	f.completeAndExpect("publish", "subscribe")
	f.completeAndExpect("subscribe")
	f.expectFinalOutput("earlier publish subscribe later ")
}

func TestExpiredRequestIsNotSubmitted(t *testing.T) {
	f := newFixture(t)
	f.addRequest("write", "a", true)
	f.addRequest("read", "a", false)
	f.expectEvents("write")
	f.now = f.now.Add(time.Second)
	f.completeAndExpect("write")
	f.expectFinalOutput("write -UNAVAILABLE " + errQueuedTooLong.Error() + "\r\n")
}
