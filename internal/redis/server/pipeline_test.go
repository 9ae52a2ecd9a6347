package server_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

func TestPipelinedWritesAreInFlightTogether(t *testing.T) {
	f := newFixture(t)
	f.client.Send("INCR {a}n", "INCR {a}n", "PING", "INCR {b}n")
	first, second, third := f.takeSubmission(true), f.takeSubmission(true), f.takeSubmission(true)
	f.execute(third, first, second)
	f.client.ExpectReplies(":1", ":2", "+PONG", ":1")
}

func TestReadWaitsForEarlierWritesToItsShard(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Send("SET {a}k v", "GET {a}k", "GET {b}k")
	write := f.takeSubmission(true)
	f.waitUntilReceived()
	f.execute(write)
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies("+OK", `"v"`, "$nil", "+OK")
}

func TestWriteWaitsForAnEarlierReadInFlight(t *testing.T) {
	f := newFixture(t)
	f.client.Send("GET {a}k")
	read := f.takeSubmission(false)
	f.client.Send("SET {a}k v")
	f.waitUntilReceived()
	f.execute(read)
	f.execute(f.takeSubmission(true))
	f.client.ExpectReplies("$nil", "+OK", "+OK")
}

func TestAlternatingReadsAndWritesTakeOneRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.client.Send("INCR k", "GET k", "INCR k", "GET k", "INCR k")
	var submissions []submission
	for range 5 {
		submissions = append(submissions, f.takeSubmission(true))
	}
	f.execute(submissions...)
	f.client.ExpectReplies(":1", `"1"`, ":2", `"2"`, ":3")
}

func TestConsecutiveReadsShareOneRequest(t *testing.T) {
	f := newFixture(t)
	f.client.Send("GET a", "EXISTS b", "TYPE c")
	merged := f.takeSubmission(false)
	if len(merged.request.Keys.Hashes) != 3 {
		t.Errorf("the request declares %v, expected 3 keys", merged.request.Keys)
	}
	f.execute(merged)
	f.client.ExpectReplies("$nil", ":0", "+none")
}

func TestMergedReadsKeepTheirOwnDeadlines(t *testing.T) {
	f := newFixture(t)
	f.client.Send("SET k v", "GET k")
	write := f.takeSubmission(true)
	f.waitUntilReceived()
	f.clock.advance(time.Second)
	f.client.Send("STRLEN k")
	f.waitUntilReceived()
	f.execute(write)
	merged := f.takeSubmission(false)
	f.clock.advance(server.DefaultDeadline - time.Second)
	merged.done(kv.Response{Err: kv.ErrUnavailable})
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies("+OK", "-UNAVAILABLE...", "+OK", ":1", "+OK")
}

func TestFailureCodes(t *testing.T) {
	for name, test := range map[string]struct {
		commands []string
		elapsed  time.Duration
		cause    error
		expected []string
	}{
		"write at its deadline":    {[]string{"SET k v"}, server.DefaultDeadline, kv.ErrUnavailable, []string{"-TRYAGAIN..."}},
		"read at its deadline":     {[]string{"GET k"}, server.DefaultDeadline, kv.ErrUnavailable, []string{"-TRYAGAIN..."}},
		"write refused early":      {[]string{"SET k v"}, time.Second, kv.ErrUnavailable, []string{"-UNAVAILABLE..."}},
		"write of unknown outcome": {[]string{"SET k v"}, server.DefaultDeadline, kv.ErrOutcomeUnknown, []string{"-UNKNOWN..."}},
		"read is never unknown":    {[]string{"GET k"}, time.Second, kv.ErrOutcomeUnknown, []string{"-UNAVAILABLE request was not applied"}},
		"first of a pipeline":      {[]string{"SET k v", "PING"}, server.DefaultDeadline, kv.ErrUnavailable, []string{"-UNAVAILABLE...", "+PONG"}},
		"last of a pipeline":       {[]string{"PING", "SET k v"}, server.DefaultDeadline, kv.ErrUnavailable, []string{"+PONG", "-UNAVAILABLE..."}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.client.Send(test.commands...)
			failed := f.takeSubmission(test.commands[0] != "GET k")
			f.clock.advance(test.elapsed)
			failed.done(kv.Response{Err: test.cause})
			f.client.ExpectReplies(test.expected...)
		})
	}
}

func TestNoTryAgainAfterALaterCommand(t *testing.T) {
	f := newFixture(t)
	f.client.Send("SET k v")
	failed := f.takeSubmission(true)
	f.waitUntilReceived()
	f.clock.advance(server.DefaultDeadline)
	failed.done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("-UNAVAILABLE...", "+OK")
}

func TestNoTryAgainForExec(t *testing.T) {
	f := newFixture(t)
	f.client.Expect("MULTI", "+OK")
	f.client.Expect("SET k v", "+QUEUED")
	f.client.Send("EXEC")
	failed := f.takeSubmission(true)
	f.clock.advance(server.DefaultDeadline)
	failed.done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("-UNAVAILABLE...")
}

func TestWriteThatWaitedPastItsDeadlineIsNotSubmitted(t *testing.T) {
	f := newFixture(t)
	f.client.Send("GET k")
	read := f.takeSubmission(false)
	f.client.Send("SET k v")
	f.waitUntilReceived()
	f.clock.advance(server.DefaultDeadline)
	f.execute(read)
	f.client.ExpectReplies("$nil", "-UNAVAILABLE...", "+OK")
}

func TestFailedWatchAbortsExec(t *testing.T) {
	f := newFixture(t)
	f.client.Send("WATCH k", "MULTI", "SET k v", "EXEC")
	f.takeSubmission(false).done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("-UNAVAILABLE...", "+OK", "+QUEUED", "-UNAVAILABLE...")
	f.client.Send("WATCH {a}k {b}k", "MULTI", "SET {a}k v", "EXEC")
	f.client.ExpectReplies("-CROSSSLOT...", "+OK", "+QUEUED", "-EXECABORT...")
	f.waitUntilReceived()
}

// Null would tell the client that no block with this token has run.
func TestOnceBlockAfterRepeatedWatchGetsAnError(t *testing.T) {
	f := newFixture(t)
	f.client.Send("WATCH k", "WATCH k", "MULTI", "ONCE k token", "INCR k", "EXEC")
	f.takeSubmission(false).done(kv.Response{Err: kv.ErrUnavailable})
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies("-UNAVAILABLE...", "+OK", "+OK", "+QUEUED", "+QUEUED", refusedAttemptPrefix+"...")
}

// reorderingExecutor takes every liberty of the kv.Executor contract: reads overtake and lag writes and each other.
type reorderingExecutor struct {
	store *kvtest.Executor

	mutex  sync.Mutex
	writes map[string][]submission
}

func (e *reorderingExecutor) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	if rand.IntN(2) == 0 {
		return nil, false
	}
	return e.store.TryRead(request, buffer)
}

func (e *reorderingExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	delay := func(run func()) { time.AfterFunc(rand.N(300*time.Microsecond), run) }
	delayedDone := func(response kv.Response) { delay(func() { done(response) }) }
	if !request.Write {
		delay(func() { e.store.Submit(request, delayedDone) })
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.writes[request.Shard] = append(e.writes[request.Shard], submission{request, delayedDone})
	delay(func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		oldest := e.writes[request.Shard][0]
		e.writes[request.Shard] = e.writes[request.Shard][1:]
		e.store.Submit(oldest.request, oldest.done)
	})
}

func TestPipelineEqualsSequentialExecution(t *testing.T) {
	executor := &reorderingExecutor{store: kvtest.NewExecutor(command.Machine{}), writes: make(map[string][]submission)}
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Executor: executor, Deadline: time.Hour}).Address)
	random := rand.New(rand.NewPCG(1, 0))
	var counters [3]int
	client.Send("SET {0} 0", "SET {1} 0", "SET {2} 0")
	expected := []string{"+OK", "+OK", "+OK"}
	for range 1000 {
		var commands []string
		for range 1 + random.IntN(12) {
			shard := random.IntN(len(counters))
			switch random.IntN(8) {
			case 0, 1:
				counters[shard]++
				commands, expected = append(commands, fmt.Sprintf("INCR {%d}", shard)), append(expected, fmt.Sprint(":", counters[shard]))
			case 2:
				commands = append(commands, "MULTI", fmt.Sprintf("GET {%d}", shard), "EXEC")
				expected = append(expected, "+OK", "+QUEUED", fmt.Sprintf(`["%d"]`, counters[shard]))
			default:
				commands, expected = append(commands, fmt.Sprintf("GET {%d}", shard)), append(expected, fmt.Sprintf(`"%d"`, counters[shard]))
			}
		}
		client.Send(commands...)
		readCount := random.IntN(len(expected) + 1)
		client.ExpectReplies(expected[:readCount]...)
		expected = expected[readCount:]
	}
	client.ExpectReplies(expected...)
}

func TestMergedReadsWithLargeRepliesAreAllAnswered(t *testing.T) {
	f := newFixture(t)
	f.client.Send("SETRANGE k 600000 x")
	f.execute(f.takeSubmission(true))
	f.client.Send("GET k", "GET k", "GET k", "STRLEN k")
	f.execute(f.takeSubmission(false))
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies(":600001", `"\x00...`, `"\x00...`, `"\x00...`, ":600001")
}

// Many clients write a whole pipeline before they read, so neither side's socket buffer may block the server's reads.
func TestPipelineLargerThanSocketBuffers(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Deadline: time.Hour}).Address)
	const pairCount = 20_000
	value := strings.Repeat("v", 1000)
	var pipeline []byte
	for range pairCount {
		pipeline = resp.AppendStrings(resp.AppendStrings(pipeline, "SET", "k", value), "GET", "k")
	}
	client.SendRaw(pipeline)
	for range pairCount {
		client.ExpectReplies("+OK", `"`+value+`"`)
	}
}
