package server_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestPopReplyExceedsFullClientBuffers(t *testing.T) {
	const limitBytes = 4 << 20
	running := servertest.StartServer(t, server.Config{MaxBufferBytes: limitBytes})
	client, element := resptest.Dial(t, running.Address), strings.Repeat("x", 100_000)
	client.Expect("RPUSH a "+strings.Repeat(element+" ", 4)+"last", ":5")
	running.AddBufferedBytes(limitBytes)
	client.Expect("LINDEX a 0", "-UNAVAILABLE...")
	client.Expect("LPOP a", `"xxx...`)
	client.Expect("BLPOP a 1", `["a" "xxx...`)
	client.Expect("EVAL return(redis.call('lpop',KEYS[1])) 1 a", `"xxx...`)
	client.Send("MULTI", "LRANGE a 0 0", "LTRIM a 1 -1", "EXEC")
	client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", `[["xxx...`)
	running.AddBufferedBytes(limitBytes / 4)
	client.Expect("LPOP a", "-UNAVAILABLE...")
	client.Expect("BLPOP a 1", "-UNAVAILABLE...")
	client.Expect("LLEN a", ":1")
	running.AddBufferedBytes(-limitBytes - limitBytes/4)
}

func TestInputDuringACloseResetsNoUnsentReplyToAPop(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the unsent bytes of a socket")
	}
	address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
	element := strings.Repeat("x", 500_000)
	resptest.Dial(t, address).Expect("RPUSH a "+element, ":1")
	worker := resptest.Dial(t, address)
	worker.Send("LPOP a", "QUIT")
	for range 3 {
		time.Sleep(300 * time.Millisecond)
		worker.Send("PING")
	}
	worker.ExpectReplies(`"`+element+`"`, "+OK")
}

func TestEveryBlockWithATokenMayAwaitItsReply(t *testing.T) {
	f := newFixture(t)
	for _, first := range []string{"ONCE a token", "PING"} {
		f.client.Send("MULTI", first, "GET a", "SET a 1", "EXEC")
		block := f.takeSubmission(true)
		if expected := first != "PING"; block.request.HasToken != expected {
			t.Errorf("the block that starts with %s has HasToken %t, expected %t", first, block.request.HasToken, expected)
		}
		f.execute(block)
		f.client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "[...")
	}
}

func TestClosedConnectionStartsNoFurtherPop(t *testing.T) {
	for _, usesKill := range []bool{false, true} {
		f := newFixture(t)
		f.servesReads.Store(true)
		f.applyCommand("RPUSH a 1 2 3")
		f.client.Send("BLPOP a 5", "BLPOP a 5", "LPOP a", "SET b late")
		first, other := f.takeSubmission(true), resptest.Dial(t, f.server.Address)
		if usesKill {
			other.Expect("CLIENT KILL ADDR "+f.client.Conn.LocalAddr().String(), ":1")
		} else {
			f.client.Conn.Close()
		}
		testwait.Until(t, "the close has arrived", func() bool { return !first.request.Caller.IsConnected() })
		f.execute(first)
		testwait.Until(t, "the connection ends or submits", func() bool { return f.server.ConnectionCount() == 1 || len(f.submissions) > 0 })
		if len(f.submissions) > 0 {
			t.Fatalf("with usesKill %t, %q was submitted after the close", usesKill, f.takeSubmission(true).request.Payload)
		}
	}
}

func TestHalfClosedConnectionRunsAllCommandsButPops(t *testing.T) {
	f := newFixture(t)
	f.applyCommand("RPUSH a 1")
	f.client.Send("WATCH b", "LPOP a", "SET b 2")
	watch := f.takeSubmission(false)
	if err := f.client.Conn.(interface{ CloseWrite() error }).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the close has arrived", f.server.HasClosedConnection)
	f.execute(watch)
	f.execute(f.takeSubmission(true))
	f.client.ExpectReplies("+OK", "-UNAVAILABLE request was not applied: the client has closed its connection", "+OK")
}

func TestWaiterWhoseInputCanHideItsCloseTakesNoElement(t *testing.T) {
	store := kvtest.NewExecutor(command.Machine{})
	running := servertest.StartServer(t, server.Config{Executor: store})
	consumer, producer := resptest.Dial(t, running.Address), resptest.Dial(t, running.Address)
	consumer.Send("BLPOP a 0")
	testwait.Until(t, "the pop blocks", func() bool { return store.BlockedCount() == 1 })
	consumer.Send("SET b " + strings.Repeat("x", 60_000))
	producer.Expect("RPUSH a x", ":1")
	consumer.ExpectReplies("-UNAVAILABLE request was not applied: the input behind this blocking command...", "+OK")
	producer.Expect("LLEN a", ":1")
}

func TestDrainStartsNoBlockingPop(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
		client := s.dial("")
		client.Expect("RPUSH a 1 2 3 4", ":4")
		client.Send(slices.Repeat([]string{"BLPOP a 5"}, 4)...)
		time.Sleep(commitDelay / 2)
		go func() { _ = s.Shutdown(context.Background()) }()
		client.ExpectReplies(`["a" "1"]`, "_nil", "_nil", "_nil")
		executor.expectWriteCount(t, 2)
	})
}

func TestPopsAreResolvedUnlessTheirLibraryResends(t *testing.T) {
	for library, isResolved := range map[string]bool{"redis-py": true, "ioredis": true, "jedis": false, "go-redis(,go1.26)": true} {
		f := newFixture(t)
		f.servesReads.Store(true)
		f.applyCommand("RPUSH a 1 2")
		f.client.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
		for text, expected := range map[string]bool{"LPOP a": isResolved, "BLPOP a 0.01": true, "SET b 1": false} {
			f.client.Send(text)
			taken := f.takeSubmission(true)
			if actual := taken.request.ResolveUntil > taken.request.Deadline; actual != expected {
				t.Errorf("%s of %s is resolved beyond its deadline: %t, expected %t", text, library, actual, expected)
			}
			f.execute(taken)
			f.client.Receive()
		}
	}
}

func TestPopOfGoRedisIsResolvedUntilJustBeforeItsTimeout(t *testing.T) {
	for libraryVersion, expected := range map[string]time.Duration{"": 2800 * time.Millisecond, "9.21.0": 2800 * time.Millisecond, "9.22.0": 4800 * time.Millisecond} {
		f := newFixture(t)
		f.client.Expect("CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "+OK")
		if libraryVersion != "" {
			f.client.Expect("CLIENT SETINFO LIB-VER "+libraryVersion, "+OK")
		}
		f.client.Send("LPOP a")
		pop := f.takeSubmission(true)
		if actual := pop.request.ResolveUntil.Sub(f.clock.Now()); actual != expected {
			t.Errorf("with version %s, the pop is resolved for %v, expected %v", libraryVersion, actual, expected)
		}
		f.execute(pop)
	}
}

func TestPopOfJedisIsResolvedThroughAFailover(t *testing.T) {
	f := newFixture(t)
	f.client.Expect("CLIENT SETINFO LIB-NAME jedis", "+OK")
	f.client.Send("LPOP a")
	pop := f.takeSubmission(true)
	defer f.execute(pop)
	knownbug.ExpectFailure(t, "journal/bugs/commands/resending_libraries_lose_unresolved_pops.md", `resolved for 1\.8s`, func() error {
		if duration := pop.request.ResolveUntil.Sub(f.clock.Now()); duration < 4500*time.Millisecond {
			return fmt.Errorf("the pop is resolved for %v, expected 4.5s", duration)
		}
		return nil
	})
}

func TestPopInFlightDuringAPauseContinuesAsARefusal(t *testing.T) {
	f := newFixture(t)
	f.client.Send("LPOP a")
	pop := f.takeSubmission(true)
	f.clock.Suspend(3500 * time.Millisecond)
	caller := pop.request.Caller
	if caller.CheckStart() == nil || !caller.IsConnected() {
		t.Fatalf("CheckStart returned %v and IsConnected %t, expected an error and true", caller.CheckStart(), caller.IsConnected())
	}
	f.store.Submit(&kv.Request{Shard: pop.request.Shard, Write: true, Payload: caller.EncodeRefusal(caller.CheckStart())}, pop.done)
	f.client.ExpectReplies("-UNAVAILABLE request was not applied: the node was paused after its receipt")
}

// orderedExecutor applies each write within Submit, and so in the order of submission.
type orderedExecutor struct{ *kvtest.Executor }

func (e orderedExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.Executor.Submit(request, func(response kv.Response) { time.AfterFunc(commitDelay, func() { done(response) }) })
}

func TestOnePushServesWaitersInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The shared probes must end within the bubble.
		s := startVirtualServer(t, server.Config{Executor: orderedExecutor{kvtest.NewExecutor(command.Machine{})}})
		consumers, push := make([]*resptest.Client, 20), "RPUSH a"
		for index := range consumers {
			consumers[index], push = s.dial(""), fmt.Sprint(push, " ", index)
			consumers[index].Send("BLPOP a 0")
			time.Sleep(time.Second)
		}
		s.dial("").Expect(push, ":20")
		for index, consumer := range consumers {
			consumer.ExpectReplies(fmt.Sprintf(`["a" "%d"]`, index))
		}
	})
}

func TestGroupWaitersReceiveLargeEntriesTogether(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, executor *commitExecutor) {
		producer, consumers := s.dial(""), make([]*resptest.Client, 6)
		producer.Expect("XGROUP CREATE s g $ MKSTREAM", "+OK")
		for index := range consumers {
			consumers[index] = s.dial("")
			consumers[index].Send(fmt.Sprintf("XREADGROUP GROUP g c%d COUNT 1 BLOCK 0 STREAMS s >", index))
			time.Sleep(2 * commitDelay)
		}
		executor.writeCount.Store(0)
		producer.Call("EVAL", "for i = 1, 5 do redis.call('XADD', KEYS[1], '*', 'f', string.rep('x', 150000)) end", "1", "s")
		start := time.Now()
		for _, consumer := range consumers[:5] {
			consumer.ExpectReplies(`{"s" ...`)
		}
		if time.Since(start) != commitDelay {
			t.Errorf("the last entry took %v, expected %v", time.Since(start), commitDelay)
		}
		executor.expectWriteCount(t, 6)
	})
}

func TestStalledWaiterDelaysNoOtherWaiter(t *testing.T) {
	const limitBytes = 4 << 20
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The shared probes must end within the bubble.
		s := startVirtualServer(t, server.Config{MaxBufferBytes: limitBytes})
		stalled, healthy := s.dial(""), s.dial("")
		stalled.Send("PING", "BLPOP a 0")
		synctest.Wait()
		healthy.Send("BLPOP a 0")
		s.AddBufferedBytes(limitBytes / 2)
		time.Sleep(10 * time.Second)
		s.dial("").Expect("RPUSH a x y", ":2")
		start := time.Now()
		if healthy.ExpectReplies(`["a" "y"]`); time.Since(start) > 0 {
			t.Errorf("the second waiter was delayed by %v", time.Since(start))
		}
	})
}

func TestBlockingPopOutlastsAFailoverAtItsStartAndTimeout(t *testing.T) {
	f := newFixture(t)
	f.client.Send("BRPOP a 1")
	for range 2 {
		probe := f.takeSubmission(false)
		for ; probe.request.BlockFor > 0; probe = f.takeSubmission(false) {
			f.clock.advance(time.Second)
		}
		if timeout := probe.request.Deadline.Sub(f.clock.Now()); timeout != 4500*time.Millisecond {
			t.Errorf("the probe has %v, expected 4.5 s", timeout)
		}
		f.execute(probe)
	}
	f.client.ExpectReplies("*nil")
}

func TestRepliesBehindUnresolvedPopsLeaveMemoryForOtherClients(t *testing.T) {
	const limitBytes = 8 << 20
	f := &manualExecutor{t: t, store: kvtest.NewExecutor(command.Machine{}), submissions: make(chan submission, 100)}
	f.servesReads.Store(true)
	f.applyCommand("SET {docs}page " + strings.Repeat("x", 100_000))
	running := servertest.StartServer(t, server.Config{Executor: f, MaxBufferBytes: limitBytes, Deadline: time.Hour})
	worker := resptest.Dial(t, running.Address)
	worker.Send(append([]string{"LPOP {jobs}queue"}, slices.Repeat([]string{"GET {docs}page"}, 100)...)...)
	pop := f.takeSubmission(true)
	testwait.Until(t, "the replies fill half of the buffers", func() bool { return running.BufferedBytes() >= limitBytes/2 })
	other := resptest.Dial(t, running.Address)
	for range 20 {
		other.Send("GET {docs}page", "GET {docs}page")
		other.ExpectReplies(`"xxx...`, `"xxx...`)
	}
	f.execute(pop)
	worker.ExpectReplies(append([]string{"$nil"}, slices.Repeat([]string{`"xxx...`}, 100)...)...)
}
