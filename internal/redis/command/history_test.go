package command

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/version"
)

func TestXReadChecksTheHistoryOfItsIDs(t *testing.T) {
	h := newHarness(t)
	h.shard.ID = 0xa1
	h.call("XADD s 1 f v")
	h.call("XADD s 2 f v")
	for _, id := range []string{"1", "0-0", "+", "$"} {
		h.expect("XREAD STREAMS s "+id+"@a1", h.call("XREAD STREAMS s %s", id).String())
	}
	const expected = `-HISTORY a1 is the history of key "s", expected 0: its shard was created, dropped, restored or rolled back` + "\r\n"
	if reply := string(h.execute(h.encode("XREAD STREAMS other s 0@a1 1@0"))); reply != expected {
		t.Errorf("the reply for another history is %q, expected %q", reply, expected)
	}
	for _, id := range []string{"1@", "1@x", "1@a1@a1", "1@-1", "1@10000000000000000", "@a1"} {
		if reply := h.execute(h.encode("XREAD STREAMS s " + id)); string(reply[:4]) != "-ERR" {
			t.Errorf("the reply for the id %q is %q, expected a syntax error", id, reply)
		}
	}
}

func TestResumedReadFailsInAnotherHistory(t *testing.T) {
	for _, testCase := range []struct {
		id               string
		firstShardID     uint64
		isBeforeFinalize bool
		expectsError     bool
	}{
		{id: "0", firstShardID: 0xa1, expectsError: true},
		{id: "$", firstShardID: 0xa1, expectsError: true},
		{id: "$@a1", firstShardID: 0xa1, expectsError: true},
		{id: "0@0", expectsError: true},
		{id: "0"},
		{id: "0", firstShardID: 0xa1, isBeforeFinalize: true},
	} {
		h, versions := newHarness(t), version.NewGate(version.Supported)
		if h.shard.ID = testCase.firstShardID; !testCase.isBeforeFinalize {
			versions.Activate(historyVersion)
		}
		request := h.encode("XREAD BLOCK 0 STREAMS s " + testCase.id)
		payload, isBlocked := ResumeBlockedRead(request.Payload, h.execute(request), versions)
		if limit := ComputeMaxResumedBytes(request.Payload); !isBlocked || len(payload) > limit {
			t.Fatalf("%+v: isBlocked is %t with %d bytes, expected true with at most %d", testCase, isBlocked, len(payload), limit)
		}
		h.call("XADD s 1 f v")
		if _, reply := SplitBlockedResult(h.execute(kv.Request{Payload: payload})); reply[0] != '*' {
			t.Errorf("%+v: the reply in the same history is %q, expected the entry", testCase, reply)
		}
		h.shard.Epoch++
		if _, reply := SplitBlockedResult(h.execute(kv.Request{Payload: payload})); IsHistoryError(reply) != testCase.expectsError {
			t.Errorf("%+v: the reply in another history is %q", testCase, reply)
		}
	}
}
