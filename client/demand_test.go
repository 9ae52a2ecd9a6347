package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

// demandCounter sums the demand of the submitted requests.
type demandCounter struct {
	kv.Executor
	commandCount atomic.Uint32
}

func (d *demandCounter) Submit(request *kv.Request, done func(kv.Response)) {
	d.commandCount.Add(request.CountNewCommands())
	d.Executor.Submit(request, done)
}

func TestDisableDemandCoversReconnectsAndTails(t *testing.T) {
	for _, isDisabled := range []bool{false, true} {
		store := &demandCounter{Executor: kvtest.NewExecutor(command.Machine{})}
		node := startFaultyNode(t, store, server.Config{CheckPassword: servertest.AcceptPassword("secret")})
		c, err := client.New(client.Options{Regions: [][]string{{node.address}}, Password: "secret", DisableDemand: isDisabled})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		node.lostReplyCount.Store(1)
		expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "s", ID: "1-0", Values: []string{"f", "v"}}), "1-0")
		for entry, err := range c.TailStream(t.Context(), "s", "0") {
			if err != nil || entry.ID != "1-0" {
				t.Fatalf("the tail yielded %v and error %v, expected entry 1-0", entry, err)
			}
			break
		}
		if count := store.commandCount.Load(); (count == 0) != isDisabled {
			t.Errorf("%d commands count as demand with DisableDemand %t", count, isDisabled)
		}
	}
}
