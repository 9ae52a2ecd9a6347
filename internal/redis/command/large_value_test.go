package command

import (
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/redis/spec"
)

// largeValueBytes is the largest value that payloads of every version accept.
const largeValueBytes = 1 << 20

func expectReply(t *testing.T, h *harness, text, expected string) {
	t.Helper()
	if reply := h.call("%s", text); !reply.Matches(expected) {
		t.Fatalf("%.100s returned %.200s, expected %s", text, reply, expected)
	}
}

func TestValueLimitFollowsThePayloadVersion(t *testing.T) {
	h, value := newHarness(t), strings.Repeat("x", spec.MaxValueBytes-100)
	h.isFormat3 = true
	expectReply(t, h, "XADD s 1 f "+value[:largeValueBytes], "-ERR stream entry of 1048577 bytes exceeds the limit of 1048576")
	expectReply(t, h, "SETRANGE k 1048576 x", "-ERR string of 1048577 bytes exceeds the limit of 1048576")
	h.isFormat3 = false
	expectReply(t, h, "XADD s 1 f "+value, `"1-0"`)
	expectReply(t, h, "APPEND k "+value, fmt.Sprint(":", len(value)))
	expectReply(t, h, "APPEND k "+value[:101], "-ERR string of 4194305 bytes exceeds the limit of 4194304")
}
