package server_test

import (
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
)

// slowReadExecutor delays each call of TryRead.
type slowReadExecutor struct {
	*kvtest.Executor
	delay time.Duration
}

func (e slowReadExecutor) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	time.Sleep(e.delay)
	return e.Executor.TryRead(request, buffer)
}

func TestStalledDirectReadIsAnsweredByTheDeadline(t *testing.T) {
	for text, expected := range map[string]string{
		"GET k": "-UNAVAILABLE...", "WATCH k": "+OK", "XREAD BLOCK 1 STREAMS s $": "_nil", "XTAIL tag BLOCK 0 STREAMS s $": "+OK",
	} {
		synctest.Test(t, func(t *testing.T) {
			const stallDuration = 20 * time.Second
			client := startVirtualServer(t, server.Config{Executor: slowReadExecutor{kvtest.NewExecutor(command.Machine{}), stallDuration}}).dial("")
			client.Expect("SET k v", "+OK")
			start := time.Now()
			client.Send("PING", text)
			client.ExpectReplies("+PONG", expected)
			client.Expect("ECHO during", `"during"`)
			if time.Since(start) > server.DefaultDeadline {
				t.Errorf("%s took %v", text, time.Since(start))
			}
			time.Sleep(stallDuration)
			client.Expect("ECHO after", `"after"`)
		})
	}
}

func TestSlowReadsDoNotHoldTheInputPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{Executor: slowReadExecutor{kvtest.NewExecutor(command.Machine{}), 100 * time.Millisecond}})
		for range max(runtime.GOMAXPROCS(0)/4, 1) {
			s.dial("").Send(append([]string{"SET {a}k v"}, slices.Repeat([]string{"GET " + strings.Repeat("k", 100)}, 100)...)...)
		}
		synctest.Wait()
		start := time.Now()
		s.dial("").Expect("SET {b}k "+strings.Repeat("v", 10_000), "+OK")
		if time.Since(start) > time.Second {
			t.Errorf("a large write took %v", time.Since(start))
		}
	})
}
