package server_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server/servertest"
)

func TestEndOfASubscriptionIsConfirmedAfterItsDirectoriesKnowIt(t *testing.T) {
	for text, reply := range map[string]string{"UNSUBSCRIBE c": `>["unsubscribe" "c" :0]`, "RESET": "+RESET"} {
		synctest.Test(t, func(t *testing.T) {
			s := startPubSubServer(t, servertest.NewTopology(""))
			client := s.dial("")
			client.Call("SUBSCRIBE", "c")
			var isResumed atomic.Bool
			resume := s.SuspendPubSub()
			defer resume()
			time.AfterFunc(time.Second, func() {
				isResumed.Store(true)
				resume()
			})
			if client.Expect(text, reply); !isResumed.Load() {
				t.Errorf("%s was answered while the directory still had the subscription", text)
			}
		})
	}
}

func TestPublishWaitsOnlyForTheEndOfASubscriptionThatItCounts(t *testing.T) {
	for text, expectedCount := range map[string]int{"UNSUBSCRIBE other": 0, "UNSUBSCRIBE c": 1, "PUNSUBSCRIBE c*": 1} {
		synctest.Test(t, func(t *testing.T) {
			s := startPubSubServer(t, servertest.NewTopology(""))
			client := s.dial("")
			client.Call("SUBSCRIBE", "c")
			client.Call("SUBSCRIBE", "other")
			client.Call("PSUBSCRIBE", "c*")
			resume := s.SuspendPubSub()
			client.Send(text, "PUBLISH c message")
			time.Sleep(100 * time.Millisecond)
			if count := s.CountWaitingTopicCommands(); count != expectedCount {
				t.Errorf("%d commands wait for %s, expected %d", count, text, expectedCount)
			}
			resume()
			for reply := client.Receive(); !reply.Matches(":1"); reply = client.Receive() {
				if reply.Matches(":2") && expectedCount == 0 {
					break
				}
			}
		})
	}
}
