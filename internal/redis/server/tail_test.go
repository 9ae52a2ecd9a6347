package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func formatTailPush(id string) string {
	return fmt.Sprintf(`["xtail" "tag" [["s" [[%q ["f" "v"]]]]]]`, id)
}

// executeLaterSubmissions passes all submissions to the store until the end of the test.
func (f *fixture) executeLaterSubmissions() {
	go func() {
		for {
			select {
			case taken := <-f.submissions:
				f.execute(taken)
			case <-f.t.Context().Done():
				return
			}
		}
	}()
}

func TestXTailResolvesItsPositionBeforeLaterCommands(t *testing.T) {
	f := newFixture(t)
	f.client.Send("XTAIL tag BLOCK 0 STREAMS s $")
	firstRead := f.takeSubmission(false)
	f.client.Send("XADD s 1-0 f v")
	f.waitUntilReceived()
	f.execute(firstRead)
	f.executeLaterSubmissions()
	var replies []string
	for range 4 {
		replies = append(replies, f.client.Receive().String())
	}
	if !slices.Contains(replies, formatTailPush("1-0")) {
		t.Errorf("received %v, expected a push of entry 1-0", replies)
	}
}

func TestXTailRepliesAfterItsFirstRead(t *testing.T) {
	f := newFixture(t)
	f.client.Send("XTAIL tag BLOCK 0 STREAMS s $")
	firstRead := f.takeSubmission(false)
	f.waitUntilReceived()
	firstRead.done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies(`["xtail" "tag" -UNAVAILABLE...`, "+OK", "+OK")
}

func TestSharedResultIsAsFreshAsEachMembersOwnRead(t *testing.T) {
	for _, test := range []struct{ beforeJoin, afterJoin, expectedID string }{
		{"XADD s 1-0 f v; XDEL s 1-0", "XADD s 2-0 f v", "2-0"},
		{"XADD s 1-0 f v; XTRIM s MAXLEN 0", "XADD s 2-0 f v", "2-0"},
		{"XADD s 1-0 f v; DEL s", "XADD s 0-1 f v", "0-1"},
		{"XADD s 1-0 f v; RENAME s t; XADD u 2-0 f v", "RENAME u s", "2-0"},
		{"SET other v", "XADD s 1-0 f v; DEL s", "1-0"},
		{"XADD t 1-0 f v", "RENAME t s", "1-0"},
	} {
		for _, initial := range []string{"DEL s", "XADD s MAXLEN 0 0-1 f v"} {
			t.Run(initial+"; "+test.beforeJoin, func(t *testing.T) {
				f := newFixture(t)
				f.applyCommand(initial)
				f.servesReads.Store(true)
				f.client.Expect("XTAIL tag BLOCK 0 STREAMS s 0", "+OK")
				shared, responses := f.takeSubmission(false), make(chan kv.Response, 1)
				shared.request.BlockFor = time.Hour
				f.store.Submit(shared.request, func(response kv.Response) { responses <- response })
				for text := range strings.SplitSeq(test.beforeJoin, ";") {
					f.applyCommand(text)
				}
				joining := resptest.Dial(t, f.server.Address)
				joining.Expect("XTAIL tag BLOCK 0 STREAMS s 0", "+OK")
				for text := range strings.SplitSeq(test.afterJoin, ";") {
					f.applyCommand(text)
				}
				shared.done(testwait.Receive(t, responses))
				f.executeLaterSubmissions()
				f.client.ExpectReplies(formatTailPush("1-0"))
				joining.ExpectReplies(formatTailPush(test.expectedID))
			})
		}
	}
}

func TestTailSurvivesSeparateInterruptions(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Expect("XTAIL tag BLOCK 0 STREAMS s 0", "+OK")
	f.takeSubmission(false).done(kv.Response{Err: kv.ErrUnavailable})
	f.execute(f.takeSubmission(false))
	interrupted := f.takeSubmission(false)
	f.clock.advance(time.Minute)
	interrupted.done(kv.Response{Err: kv.ErrUnavailable})
	f.applyCommand("XADD s 1-0 f v")
	f.executeLaterSubmissions()
	f.client.ExpectReplies(formatTailPush("1-0"))
}

// cancelingExecutor is a manualExecutor that implements kv.ReadCanceler.
type cancelingExecutor struct {
	*manualExecutor
	canceled chan *kv.Request
}

func (e cancelingExecutor) CancelRead(request *kv.Request) { e.canceled <- request }

func TestEndedTailsDoNotHoldTheWaitLimit(t *testing.T) {
	const maxTailCount = 50_000
	executor := cancelingExecutor{newFixture(t).manualExecutor, make(chan *kv.Request, maxTailCount)}
	executor.servesReads.Store(true)
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Executor: executor}).Address)
	commands := make([]string, maxTailCount)
	for index := range commands {
		commands[index] = fmt.Sprintf("XTAIL %d BLOCK 0 STREAMS s%[1]d 0", index)
	}
	client.Send(commands...)
	client.ExpectReplies(slices.Repeat([]string{"+OK"}, maxTailCount)...)
	ended := executor.takeSubmission(false)
	client.Expect("XUNTAIL 0", ":1")
	client.Expect("XTAIL tag BLOCK 0 STREAMS s 0", "+OK")
	if len(executor.canceled) != 1 || <-executor.canceled != ended.request {
		t.Fatal("expected the cancellation of exactly the ended tail's request")
	}
	ended.done(kv.Response{Err: kv.ErrUnavailable})
	for range maxTailCount - 1 {
		executor.takeSubmission(false)
	}
	executor.applyCommand("XADD s 1-0 f v")
	executor.execute(executor.takeSubmission(false))
	client.ExpectReplies(formatTailPush("1-0"))
}

func TestTailsOfAnUnavailableShardDoNotStopTheirConnection(t *testing.T) {
	f := newFixture(t)
	var commands []string
	for index := range 5000 {
		commands = append(commands, fmt.Sprintf("XTAIL %d BLOCK 0 STREAMS {failed}s 0", index))
	}
	f.client.Send(append(commands, "GET {healthy}k")...)
	stalled, healthy := f.takeSubmission(false), f.takeSubmission(false)
	if healthy.request.Shard != "healthy" {
		t.Errorf("the second request is for the shard %s", healthy.request.Shard)
	}
	f.clock.advance(time.Minute)
	stalled.done(kv.Response{Err: kv.ErrUnavailable})
	f.execute(healthy)
}
