package server_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

// manualClock advances only when a test says so.
type manualClock struct {
	elapsed atomic.Int64
	// server sees no pause in advance.
	server *server.Server
}

func (c *manualClock) Now() mono.Time      { return mono.Time(1 + c.elapsed.Load()) }
func (c *manualClock) WallTime() time.Time { return time.Unix(0, c.elapsed.Load()) }

// Suspend moves the clock as a suspension of the machine does.
func (c *manualClock) Suspend(amount time.Duration) { c.elapsed.Add(int64(amount)) }

func (c *manualClock) advance(amount time.Duration) {
	c.server.RunWithoutPause(func() { c.Suspend(amount) })
}

type submission struct {
	request *kv.Request
	done    func(kv.Response)
}

// manualExecutor holds every submitted request until the test completes it.
type manualExecutor struct {
	t           *testing.T
	store       *kvtest.Executor
	servesReads atomic.Bool
	submissions chan submission
}

func (e *manualExecutor) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	if !e.servesReads.Load() {
		return nil, false
	}
	return e.store.TryRead(request, buffer)
}

func (e *manualExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.submissions <- submission{request, done}
}

func (e *manualExecutor) takeSubmission(expectedWrite bool) submission {
	e.t.Helper()
	taken := testwait.Receive(e.t, e.submissions)
	if taken.request.Write != expectedWrite {
		e.t.Fatalf("request %q has Write %t, expected %t", taken.request.Payload, taken.request.Write, expectedWrite)
	}
	return taken
}

func (e *manualExecutor) execute(submissions ...submission) {
	for _, taken := range submissions {
		e.store.Submit(taken.request, taken.done)
	}
}

// applyCommand runs a write on the store, as a client of another node does.
func (e *manualExecutor) applyCommand(text string) {
	e.t.Helper()
	var request kv.Request
	words := bytes.Fields([]byte(text))
	if err := command.FindSpec(words[0]).Encode(&request, resp.RESP2, words); err != nil {
		e.t.Fatal(err)
	}
	e.store.Submit(&request, func(kv.Response) {})
}

// fixture is one connection to a server whose clock and executor the test drives.
type fixture struct {
	*manualExecutor
	clock  *manualClock
	server *servertest.Server
	client *resptest.Client
}

func newFixture(t *testing.T) *fixture { return newFixtureWithDeadline(t, server.DefaultDeadline) }

func newFixtureWithDeadline(t *testing.T, deadline time.Duration) *fixture {
	f := &fixture{clock: new(manualClock)}
	f.manualExecutor = &manualExecutor{t: t, store: kvtest.NewExecutor(command.Machine{}), submissions: make(chan submission, 100_000)}
	f.server = servertest.StartServer(t, server.Config{Executor: f.manualExecutor, Clock: f.clock, Deadline: deadline})
	f.client, f.clock.server = resptest.Dial(t, f.server.Address), f.server.Server
	return f
}

// waitUntilReceived returns once the server has dispatched every command sent so far, by following them with a write
// to another shard. That adds the reply +OK.
func (f *fixture) waitUntilReceived() {
	f.t.Helper()
	f.client.Send("SET {marker} 1")
	marker := f.takeSubmission(true)
	if marker.request.Shard != "marker" {
		f.t.Fatalf("request %q was submitted too early", marker.request.Payload)
	}
	f.execute(marker)
}
