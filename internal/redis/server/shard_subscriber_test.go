package server_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/resptest"
)

func TestShardSubscriptionOfIoredisEndsWhenItsSlotMoves(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		f := newFixture(t)
		standalone, publisher := resptest.Dial(t, f.server.Address), resptest.Dial(t, f.server.Address)
		standalone.Call("SSUBSCRIBE", "{foo}c")
		f.client.Expect("CLIENT SETNAME ioredis-cluster(ssubscriber)", "+OK")
		f.client.Call("SSUBSCRIBE", "{foo}c")
		f.client.Call("SSUBSCRIBE", "{bar}c")
		f.assignOwners(f.server.Self(), secondNode)
		f.client.ExpectReplies(`["sunsubscribe" "{foo}c" :1]`)
		if isRepeated {
			f.client.Call("SSUBSCRIBE", "{bar}c")
		}
		if f.clock.advance(time.Minute); !isRepeated {
			expectClosed(t, f.client)
			continue
		}
		publisher.Call("SPUBLISH", "{foo}c", "moved")
		publisher.Call("SPUBLISH", "{bar}c", "kept")
		standalone.ExpectReplies(`["smessage" "{foo}c" "moved"]`)
		f.client.ExpectReplies(`["smessage" "{bar}c" "kept"]`)
	}
}
