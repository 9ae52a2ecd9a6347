package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

// testVersion5Subscriber runs test with a shard subscriber of ioredis 5 that has had channels for a minute, at a node with all slots.
func testVersion5Subscriber(t *testing.T, channels []string, test func(s *virtualServer, client *resptest.Client)) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology(""))
		client := s.dialVersion5("CLIENT SETNAME ioredis-cluster(ssubscriber)")
		for _, channel := range channels {
			client.Call("SSUBSCRIBE", channel)
		}
		time.Sleep(time.Minute)
		test(s, client)
	})
}

func TestPreviousOwnerRetainsShardSubscriptionsOfIoredis5(t *testing.T) {
	for _, lastCommand := range []string{"SSUBSCRIBE", "SUNSUBSCRIBE"} {
		testVersion5Subscriber(t, []string{"{foo}c", "{bar}c"}, func(s *virtualServer, client *resptest.Client) {
			s.assignOwners(s.Self(), secondNode)
			for range 20 {
				s.RelayShardMessage("foo", "{foo}c", "moved", s.Server.Server)
				client.ExpectReplies(`["smessage" "{foo}c" "moved"]`)
				time.Sleep(500 * time.Millisecond)
			}
			client.Expect("SSUBSCRIBE {foo}d", `["ssubscribe" "{foo}d" :3]`)
			s.RelayShardMessage("foo", "{foo}d", "added", s.Server.Server)
			client.ExpectReplies(`["smessage" "{foo}d" "added"]`)
			if client.Call(lastCommand, "{bar}c"); lastCommand == "SUNSUBSCRIBE" {
				client.ExpectReplies(`["sunsubscribe" "{foo}...`, `["sunsubscribe" "{foo}...`)
			}
			expectClosed(s.t, client)
		})
	}
}

func TestShardSubscriptionOfIoredis5EndsIfItHasFetchedTheMap(t *testing.T) {
	const changeDelay = 10 * time.Second
	for _, repeatDelay := range []time.Duration{0, changeDelay - time.Second, changeDelay + time.Second} {
		testVersion5Subscriber(t, []string{"{foo}c", "{bar}c"}, func(s *virtualServer, client *resptest.Client) {
			time.AfterFunc(changeDelay, func() { s.assignOwners(s.Self(), secondNode) })
			time.AfterFunc(changeDelay+2*time.Second, func() { s.RelayShardMessage("foo", "{foo}c", "duplicate", s.Server.Server) })
			time.Sleep(repeatDelay)
			client.Call("SSUBSCRIBE", "{bar}c")
			time.Sleep(changeDelay - repeatDelay)
			expectSubscriptionEnd(s.t, client)
		})
	}
}

func TestIoredis5IsDisconnectedIfAllItsShardChannelsMove(t *testing.T) {
	testVersion5Subscriber(t, []string{"{foo}c"}, func(s *virtualServer, client *resptest.Client) {
		s.assignOwners(s.Self(), secondNode)
		start := time.Now()
		// This subscription can follow a fetch of the map.
		client.Send("SSUBSCRIBE {bar}c")
		expectSubscriptionEnd(s.t, client)
		if expectClosed(s.t, client); time.Since(start) > 3*time.Second {
			s.t.Errorf("the connection closed %v after the change, expected at most 3s", time.Since(start))
		}
	})
}

// expectSubscriptionEnd expects the end of {foo}c in RESP2, before any message.
func expectSubscriptionEnd(t *testing.T, client *resptest.Client) {
	t.Helper()
	reply := client.Receive()
	for reply.Matches(`["sunsubscribe" $nil...`) || reply.Matches(`["ssubscribe"...`) {
		reply = client.Receive()
	}
	if !reply.Matches(`["sunsubscribe" "{foo}c" :1]`) {
		t.Errorf("the subscriber got %s, expected the end of {foo}c", reply)
	}
}
