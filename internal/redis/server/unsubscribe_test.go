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
