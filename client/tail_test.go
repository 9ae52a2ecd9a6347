package client_test

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/testing/testwait"
)

func TestTailStreamReportsOnlyTrimsOfUnreadEntries(t *testing.T) {
	c, _, _ := startRegions(t, client.Options{})
	addEntries := func(numbers ...int) {
		for _, number := range numbers {
			id := fmt.Sprint(number, "-0")
			expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "s", MaxLen: 1, ID: id, Values: []any{"f", "v"}}), id)
		}
	}
	readNext, stop := iter.Pull2(c.TailStream(t.Context(), "s", "0"))
	defer stop()
	addEntries(1)
	for number := 2; number <= 4; number++ {
		addEntries(number)
		if entry, err, _ := readNext(); err != nil || entry.ID != fmt.Sprint(number, "-0") {
			t.Fatalf("entry %d has id %q and error %v", number, entry.ID, err)
		}
	}
	addEntries(5, 6)
	if entry, err, _ := readNext(); !errors.Is(err, client.ErrTrimmed) {
		t.Errorf("after a trim of entry 5, the id is %q and the error %v, expected ErrTrimmed", entry.ID, err)
	}
	for afterID, expected := range map[string]error{"4-0": client.ErrTrimmed, "5-0": nil} {
		for _, err := range c.TailStream(t.Context(), "s", afterID) {
			if !errors.Is(err, expected) {
				t.Errorf("resuming after %s returned the error %v, expected %v", afterID, err, expected)
			}
			break
		}
	}
}

func TestTailsShareOneConnection(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{PoolSize: 1})
	const tailCount = 300
	var tails sync.WaitGroup
	for index := range tailCount {
		tails.Go(func() {
			for entry, err := range c.TailStream(t.Context(), fmt.Sprintf("{%d}s", index), "1-0") {
				if entry.ID != "2-0" {
					t.Errorf("tail %d yielded %v and the error %v", index, entry, err)
				}
				return
			}
		})
	}
	testwait.Until(t, "all tails block", func() bool { return near.Executor.(*kvtest.Executor).BlockedCount() == tailCount })
	if count := near.server.ConnectionCount(); count > 2 {
		t.Errorf("the client has %d connections", count)
	}
	for index := range tailCount {
		expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: fmt.Sprintf("{%d}s", index), ID: "2-0", Values: []any{"f", "v"}}), "2-0")
	}
	tails.Wait()
}

func TestTailLeavesASilentNode(t *testing.T) {
	c, near, _ := startRegions(t, client.Options{AttemptTimeout: time.Second, RetryTimeout: time.Minute})
	expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "s", ID: "2-0", Values: []any{"f", "v"}}), "2-0")
	near.isSilent.Store(true)
	for entry, err := range c.TailStream(t.Context(), "s", "1-0") {
		if entry.ID != "2-0" {
			t.Errorf("the tail yielded %v and the error %v", entry, err)
		}
		break
	}
}

func TestTailFromTheEndYieldsOnlyNewEntries(t *testing.T) {
	for _, change := range [][]any{{"xlen", "s"}, {"del", "s"}, {"xdel", "s", "2-0"}, {"xtrim", "s", "maxlen", 0}, {"xtrim", "s", "maxlen", 1}} {
		c, near, _ := startRegions(t, client.Options{})
		addEntry := func(id string) {
			expectResult(t, c.XAdd(t.Context(), &redis.XAddArgs{Stream: "s", ID: id, Values: []any{"f", "v"}}), id)
		}
		addEntry("1-0")
		addEntry("2-0")
		c.Do(t.Context(), change...)
		firstID := make(chan string, 1)
		go func() {
			for entry, err := range c.TailStream(t.Context(), "s", "$") {
				if err != nil {
					t.Error(err)
				}
				firstID <- entry.ID
				return
			}
		}()
		testwait.Until(t, "the tail blocks", func() bool { return near.Executor.(*kvtest.Executor).BlockedCount()+len(firstID) > 0 })
		addEntry("3-0")
		if id := testwait.Receive(t, firstID); id != "3-0" {
			t.Errorf("after %v, the first id is %q, expected 3-0", change, id)
		}
	}
}
