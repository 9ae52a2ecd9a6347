package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

// slowLinkExecutor fails each request whose result exceeds maxResultBytes.
type slowLinkExecutor struct {
	*kvtest.Executor
	maxResultBytes int
}

func (slowLinkExecutor) TryRead(*kv.Request, []byte) ([]byte, bool) { return nil, false }

func (e slowLinkExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.Executor.Submit(request, func(response kv.Response) {
		if len(response.Result) > e.maxResultBytes {
			response = kv.Response{Err: kv.ErrUnavailable}
		}
		done(response)
	})
}

func TestTailStreamLowersItsCountOnASlowLink(t *testing.T) {
	t.Parallel()
	const entryCount, entryBytes = 100, 1000
	executor := slowLinkExecutor{kvtest.NewExecutor(command.Machine{}), 40 * entryBytes}
	c := openClient(t, []string{servertest.StartServer(t, server.Config{Executor: executor, Deadline: time.Minute}).Address})
	for index := range entryCount {
		id := fmt.Sprint(index+1, "-0")
		expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "s", ID: id, Values: []string{"f", strings.Repeat("v", entryBytes)}}), id)
	}
	count := 0
	for entry, err := range c.TailStream(t.Context(), "s", "0") {
		if count++; err != nil || entry.ID != fmt.Sprint(count, "-0") {
			t.Fatalf("entry %d has the id %q and the error %v", count, entry.ID, err)
		} else if count == entryCount {
			break
		}
	}
}

// observedExecutor calls beforeSubmit with each request that reaches a faultyNode's store.
type observedExecutor struct {
	kv.Executor
	beforeSubmit func()
}

func (e observedExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.beforeSubmit()
	e.Executor.Submit(request, done)
}

// A node shortens only the reply to a blocking read. Neither a retry nor the trial of a suspect node blocks.
func TestTailOfLargeEntriesSurvivesARetryAndATrial(t *testing.T) {
	t.Parallel()
	var c *client.Client
	store, config := kvtest.NewExecutor(command.Machine{}), server.Config{Deadline: time.Minute}
	near := startFaultyNode(t, store, config)
	far := startFaultyNode(t, observedExecutor{store, func() {
		near.failure.Store(nil)
		c.SuspectAllNodes()
	}}, config)
	c, err := client.New(client.Options{Regions: [][]string{{near.address}, {far.address}}, AttemptTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for index := range 5 {
		id := fmt.Sprint(index+1, "-0")
		expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "s", ID: id, Values: []string{"f", strings.Repeat("v", 3<<20)}}), id)
	}
	near.failure.Store(&kv.ErrUnavailable)
	for entry, err := range c.TailStream(t.Context(), "s", "1-0") {
		if err != nil {
			t.Fatal(err)
		} else if entry.ID == "5-0" {
			break
		}
	}
}
