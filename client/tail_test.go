package client_test

import (
	"errors"
	"fmt"
	"iter"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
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
