package subscription

import (
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/redis/failure"
)

func TestRoomMessageThatOneShardRefusesDoesNotSucceed(t *testing.T) {
	hub := newLoadedHub(0)
	hub.Failures = failure.NewCounter(nil)
	for subscriberCount, expected := range []string{"-UNAVAILABLE ", "-UNKNOWN "} {
		if reply := string(hub.encodePublishReply(subscriberCount, kv.ErrPublishWindowFull)); !strings.HasPrefix(reply, expected) {
			t.Errorf("with %d subscribers, the reply is %q, expected %q", subscriberCount, reply, expected)
		}
	}
}
