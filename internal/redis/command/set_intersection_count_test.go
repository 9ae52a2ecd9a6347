package command

import (
	"fmt"
	"testing"
)

func TestSInterCardStopsAtItsLimit(t *testing.T) {
	h := newHarness(t)
	h.call("SADD all%s; SADD tens%s", repeatIndexed(" %d", 5000), repeatIndexed(" %d0", 2000))
	for _, limit := range []int{1, intersectionPageCount, 499, 500, 501, 1999, 2000} {
		h.expect(fmt.Sprint("SINTERCARD 2 all tens LIMIT ", limit), fmt.Sprint(":", min(limit, 500)))
		h.expect(fmt.Sprint("SINTERCARD 1 tens LIMIT ", limit), fmt.Sprint(":", limit))
	}
	for _, text := range []string{"SINTERCARD 2 all tens LIMIT 3", "SET key value; SINTERCARD 2 all tens LIMIT 3"} {
		if cost := h.measureCost(text); cost.Scanned > 2*intersectionPageCount {
			t.Errorf("%s scanned %d records, expected at most %d", text, cost.Scanned, 2*intersectionPageCount)
		}
	}
}
