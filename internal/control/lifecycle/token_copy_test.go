package lifecycle_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// submitOnce submits a block with token that runs text in the shard "s".
func (f *fixture) submitOnce(region, token, text string, done func(kv.Response)) {
	var block command.Transaction
	for _, line := range []string{"ONCE {s} " + token, text} {
		words := bytes.Fields([]byte(line))
		f.requireSuccess(block.AddCommand(command.FindSpec(words[0]), words))
	}
	node, request := f.Node(region), block.Finish(resp.RESP2)
	request.Write, request.Deadline = true, node.Now().Add(5*time.Second)
	node.Executor.Submit(&request, done)
}

// runOnce repeats a block until it has a result.
func (f *fixture) runOnce(token, text string) (result string) {
	f.t.Helper()
	for attemptCount := 0; result == ""; attemptCount++ {
		isDone := false
		f.submitOnce("tokyo", token, text, func(response kv.Response) { result, isDone = string(response.Result), true })
		if f.WaitUntil("the block ends", 10*time.Second, func() bool { return isDone }); attemptCount == 10 {
			f.t.Fatalf("the block with the token %s got no result", token)
		}
	}
	return result
}

func (f *fixture) setLinkRates(mbitS float64) {
	for _, from := range f.Nodes {
		for _, to := range f.Nodes {
			f.SetLinkRate(from.Self.Region, to.Self.Region, mbitS)
		}
	}
}

func TestReplacementKeepsTokens(t *testing.T) {
	faults := map[string]func(*fixture){
		"command":      func(*fixture) {},
		"leader":       func(f *fixture) { f.Kill(f.Node("frankfurt")) },
		"power of all": func(f *fixture) { f.CutPower(f.Nodes...); f.Restart(f.Nodes...) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f, file := startDamagedShard(t)
			f.runUntilServed("tokyo", "SET", "{s}large", strings.Repeat("x", 2<<20))
			for _, token := range []string{"large-1", "large-2"} {
				f.runOnce(token, "GET {s}large")
			}
			f.runOnce("oversized", "MGET {s}large {s}large")
			expected := f.runOnce("small", "INCR {s}count")
			f.interruptReplacement(file, isArchived)
			injectFault(f.fixture)
			f.RunFor(30 * time.Second)
			f.expectFirstReply("tokyo", formatBulk("saved"), "GET", "{s}key")
			f.RunFor(9 * time.Minute)
			if result := f.runOnce("small", "INCR {s}count"); result != expected {
				t.Errorf("the repeat got %q, expected %q", result, expected)
			}
			if result := f.runOnce("large-2", "GET {s}large"); len(result) < 2<<20 {
				t.Errorf("the repeat of a read got %.80q, expected the stored value", result)
			}
			if result := f.runOnce("oversized", "MGET {s}large {s}large"); len(result) < 4<<20 {
				t.Errorf("the repeat of a block with 4 MiB of replies got %.80q, expected the stored values", result)
			}
			f.expectReply("tokyo", ":0\r\n", "EXISTS", "{s}count")
			f.RunFor(4 * time.Minute)
			f.runOnce("small", "INCR {s}count")
			f.expectReply("tokyo", ":1\r\n", "EXISTS", "{s}count")
		})
	}
}

func TestSwitchWaitsOnlyForTheNewestTokens(t *testing.T) {
	f, file := startDamagedShard(t)
	f.runUntilServed("tokyo", "SET", "{s}large", strings.Repeat("x", 600_000))
	for index := range 40 {
		f.runOnce(fmt.Sprint("early-", index), "GET {s}large")
	}
	results, lastSuccess, maxGap, isStopped := make(map[string]string), f.Now(), time.Duration(0), false
	var write func()
	write = func() {
		token := fmt.Sprint(f.Now())
		f.submitOnce("frankfurt", token, "INCR {s}count", func(response kv.Response) {
			if response.Err == nil {
				results[token], maxGap, lastSuccess = string(response.Result), max(maxGap, f.Now()-lastSuccess), f.Now()
			}
			if !isStopped {
				f.After(10*time.Millisecond, write)
			}
		})
	}
	write()
	_, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions)
	f.requireSuccess(err)
	f.RunFor(time.Second)
	isStopped = true
	if f.RunFor(time.Second); maxGap > 2500*time.Millisecond {
		t.Errorf("writes paused for %v, expected at most 2.5s", maxGap)
	}
	for token, expected := range results {
		f.submitOnce("frankfurt", token, "INCR {s}count", func(response kv.Response) {
			if string(response.Result) != expected {
				t.Errorf("the repeat with the token %s got %q and %v, expected %q", token, response.Result, response.Err, expected)
			}
		})
	}
	f.RunFor(6 * time.Second)
}

func TestSwitchOnSlowLinksWaitsForNoLargeToken(t *testing.T) {
	f, file := startDamagedShard(t)
	f.runUntilServed("tokyo", "SET", "{s}large", strings.Repeat("x", 3_000_000))
	f.runOnce("large", "GET {s}large")
	f.setLinkRates(3)
	f.interruptReplacement(file, isArchived)
	f.RunFor(3 * time.Second)
	f.expectReply("tokyo", formatBulk("saved"), "GET", "{s}key")
	f.setLinkRates(0)
	if result := f.runOnce("large", "GET {s}large"); len(result) < 3_000_000 {
		t.Errorf("the repeat got %.80q, expected the stored value", result)
	}
}
