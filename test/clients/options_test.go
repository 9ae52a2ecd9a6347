package clients_test

import (
	"context"
	"fmt"
	"os/exec"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
)

// silentExecutor applies each write at once, and withholds its response until lifetime ends.
type silentExecutor struct {
	*kvtest.Executor
	lifetime context.Context
}

func (e silentExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.Executor.Submit(request, func(response kv.Response) { context.AfterFunc(e.lifetime, func() { done(response) }) })
}

func TestRedisPyOptionsApplyAWriteOnce(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "python3", "-c", "import redis")
	address := servertest.StartServer(t, server.Config{Executor: silentExecutor{kvtest.NewExecutor(command.Machine{}), t.Context()}}).Address
	if output, err := exec.CommandContext(t.Context(), "python3", "testdata/check_redis_py_timeout.py", address).CombinedOutput(); err != nil {
		t.Fatalf("the script ended with %v:\n%s", err, output)
	}
	reader := resptest.Dial(t, address)
	reader.Expect("MGET {a}standalone {a}transaction", `["1" "1"]`)
	knownbug.ExpectIntermittentFailure(t, "journal/bugs/clients/redis_py_cluster_pipeline_applies_write_twice.md", `left the value "([2-9]|\d\d)`, func() error {
		if reply := reader.Call("GET", "{a}plain"); !reply.Matches(`"1"`) {
			return fmt.Errorf("one INCR in a plain cluster pipeline left the value %s", reply)
		}
		return nil
	})
}

func TestIoredis5OptionsCauseNoSecondDisconnect(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "node", "--eval", "require('ioredis5')")
	address := servertest.StartServer(t, server.Config{}).Address
	if output, err := exec.CommandContext(t.Context(), "node", "testdata/check_ioredis5_reconnect.js", address).CombinedOutput(); err != nil {
		t.Fatalf("the script ended with %v:\n%s", err, output)
	}
}
