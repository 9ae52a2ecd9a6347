package server_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/pipelistener"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/topology"
)

// startPubSubServer starts a virtualServer whose subscriptions work.
func startPubSubServer(t *testing.T, node *servertest.Server) *virtualServer {
	return startServerWithExecutor(t, node, kvtest.NewExecutor(command.Machine{}))
}

func startServerWithExecutor(t *testing.T, node *servertest.Server, executor kv.Executor) *virtualServer {
	s := &virtualServer{Server: node, t: t, listener: pipelistener.New()}
	node.Server = server.NewServer(server.Config{
		Clock: mono.NewSystemClock(), Topology: node, PubSub: node.StartPubSub(t), Executor: executor,
	})
	go func() { _ = s.Serve(s.listener) }()
	t.Cleanup(func() { _ = s.Shutdown(context.Background()) })
	return s
}

func (s *virtualServer) dialShardSubscriber() *resptest.Client {
	client := s.dial("ioredis")
	client.Expect("CLIENT SETNAME ioredis-cluster(ssubscriber)", "+OK")
	return client
}

// skipMapNotices returns the first reply that is not a sunsubscribe without a channel.
func skipMapNotices(client *resptest.Client) resptest.Reply {
	for {
		if reply := client.Receive(); !reply.Matches(`>["sunsubscribe" _nil...`) {
			return reply
		}
	}
}

func TestShardSubscriptionOfIoredisEndsWhenItsSlotMoves(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startPubSubServer(t, servertest.NewTopology(""))
			client, standalone, publisher := s.dialShardSubscriber(), s.dial(""), s.dial("")
			standalone.Call("SSUBSCRIBE", "{foo}c")
			client.Call("SSUBSCRIBE", "{foo}c")
			client.Call("SSUBSCRIBE", "{bar}c")
			s.assignOwners(s.Self(), secondNode)
			if reply := skipMapNotices(client); !reply.Matches(`>["sunsubscribe" "{foo}c" :1]`) {
				t.Fatalf("the subscriber got %s, expected the end of {foo}c", reply)
			}
			if isRepeated {
				client.Call("SSUBSCRIBE", "{bar}c")
			}
			if time.Sleep(time.Minute); !isRepeated {
				expectClosed(t, client)
				return
			}
			publisher.Call("SPUBLISH", "{foo}c", "moved")
			publisher.Call("SPUBLISH", "{bar}c", "kept")
			standalone.ExpectReplies(`>["smessage" "{foo}c" "moved"]`)
			client.ExpectReplies(`>["smessage" "{bar}c" "kept"]`)
		})
	}
}

func TestMovedShardSubscriptionGetsEachMessageOnce(t *testing.T) {
	const messageCount = 500
	for relayIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			previous, addedNode := startPubSubServer(t, servertest.NewTopology("")), servertest.NewTopology("")
			first := previous.dialShardSubscriber()
			first.Call("SSUBSCRIBE", "{foo}c")
			time.Sleep(time.Minute)
			addedNode.AssignRanges(splitSlots(previous.Self(), addedNode.Self())...)
			added := startPubSubServer(t, addedNode)
			go func() {
				targets := []*server.Server{previous.Server.Server, addedNode.Server}
				for number := range messageCount {
					targets[relayIndex].RelayShardMessage("foo", "{foo}c", strconv.Itoa(number), targets...)
					time.Sleep(10 * time.Millisecond)
				}
			}()
			time.Sleep(100 * time.Millisecond)
			previous.assignOwners(previous.Self(), added.Self())
			var second *resptest.Client
			for number, source := 0, first; number < messageCount; {
				switch reply := source.Receive(); {
				case reply.Matches(fmt.Sprintf(`>["smessage" "{foo}c" "%d"]`, number)):
					number++
				case !reply.Matches(`>["sunsubscribe"...`):
					t.Errorf("the subscriber got %s, expected message %d", reply, number)
					number = messageCount
				default:
					if second == nil {
						second = added.dialShardSubscriber()
						second.Send("SSUBSCRIBE {foo}c")
					}
					if reply.Matches(`>["sunsubscribe" "{foo}c" :0]`) {
						source = second
						second.ExpectReplies(`>["ssubscribe" "{foo}c" :1]`)
					}
				}
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestShardSubscriberWithAnOutdatedMapGetsMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology(""))
		s.assignOwners(secondNode, s.Self())
		s.dialShardSubscriber().Expect("SSUBSCRIBE {bar}c", "-MOVED 5061 127.0.0.1:2")
	})
}

func TestReturningNodeOmitsShardMessagesThatItsSubstituteDelivers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		substitute, returning := startPubSubServer(t, servertest.NewTopology("")), startPubSubServer(t, servertest.NewTopology(""))
		returning.assignOwners(substitute.Self(), returning.Self())
		time.Sleep(time.Minute)
		substitute.assignOwners(substitute.Self(), returning.Self())
		client := returning.dialShardSubscriber()
		client.Call("SSUBSCRIBE", "{foo}c")
		for _, payload := range []string{"before", "after"} {
			substitute.RelayShardMessage("foo", "{foo}c", payload, returning.Server.Server)
			time.Sleep(2 * time.Second)
		}
		client.ExpectReplies(`>["smessage" "{foo}c" "after"]`)
	})
}

func TestNodeThatHadAllSlotsConfirmsAShardSubscriptionAfterTheCutover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, owner := startPubSubServer(t, servertest.NewTopology("")), startPubSubServer(t, servertest.NewTopology(""))
		time.Sleep(time.Minute)
		for _, s := range []*virtualServer{relay, owner} {
			s.assignOwners(relay.Self(), owner.Self())
		}
		client := owner.dialShardSubscriber()
		client.Call("SSUBSCRIBE", "{foo}c")
		relay.RelayShardMessage("foo", "{foo}c", "first", owner.Server.Server)
		client.ExpectReplies(`>["smessage" "{foo}c" "first"]`)
	})
}

func TestLaterChangesDoNotPostponeACutover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, owner := startPubSubServer(t, servertest.NewTopology("")), startPubSubServer(t, servertest.NewTopology(""))
		time.Sleep(time.Minute)
		for changeIndex := range uint16(4) {
			ranges := splitSlots(relay.Self(), owner.Self())
			ranges[0].Last, ranges[1].First = ranges[0].Last-changeIndex, ranges[1].First-changeIndex
			time.AfterFunc(time.Duration(changeIndex)*time.Second, func() {
				relay.AssignRanges(ranges...)
				owner.AssignRanges(ranges...)
			})
		}
		time.Sleep(time.Millisecond)
		client := owner.dialShardSubscriber()
		client.Call("SSUBSCRIBE", "{foo}c")
		for _, payload := range []string{"first", "second"} {
			relay.RelayShardMessage("foo", "{foo}c", payload, owner.Server.Server)
			time.Sleep(10 * time.Second)
		}
		client.ExpectReplies(`>["smessage" "{foo}c" "first"]`, `>["smessage" "{foo}c" "second"]`)
	})
}

func TestStopAfterAJoinKeepsTheFilterAtThePreviousOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology(""))
		s.assignOwners(secondNode, s.Self())
		client := s.dialShardSubscriber()
		client.Call("SSUBSCRIBE", "{foo}c")
		time.Sleep(time.Minute)
		for _, firstOwner := range []topology.Node{secondNode, s.Self()} {
			ranges := splitSlots(s.Self(), thirdNode)
			ranges[0].First = 1
			s.AssignRanges(topology.SlotRange{Node: firstOwner}, ranges[0], ranges[1])
			time.Sleep(500 * time.Millisecond)
		}
		for _, payload := range []string{"before", "after"} {
			s.RelayShardMessage("foo", "{foo}c", payload, s.Server.Server)
			time.Sleep(time.Second)
		}
		// thirdNode delivers the message after the cutover.
		for _, expected := range []string{`>["smessage" "{foo}c" "before"]`, `>["sunsubscribe" "{foo}c" :0]`} {
			if reply := skipMapNotices(client); !reply.Matches(expected) {
				t.Errorf("the subscriber got %s, expected %s", reply, expected)
			}
		}
	})
}
