package command

import (
	"fmt"
	"testing"
)

func TestSRandMemberVariesWithinOneMillisecond(t *testing.T) {
	const memberCount = 10
	h := newHarness(t)
	for index := range memberCount {
		h.expect(fmt.Sprint("SADD set ", index), ":1")
	}
	for _, isWrite := range []bool{false, true} {
		request, replies := h.encode("SRANDMEMBER set"), make(map[string]bool)
		request.Write = isWrite
		for range 1000 {
			replies[string(h.execute(request))] = true
		}
		if len(replies) != memberCount {
			t.Errorf("SRANDMEMBER with Write %t returned %d distinct members, expected %d", isWrite, len(replies), memberCount)
		}
	}
}
